package org.skyshard.coordinator.api;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** This coordinator reaches no other node, so the client should repeat its request on another one. */
public final class RedirectException extends SkyshardException {
    private static final long serialVersionUID = 1;

    private final String baseUrl;

    public RedirectException(String baseUrl) {
        super(ErrorCode.UNAVAILABLE, "this coordinator is cut off from the cluster; repeat the request at " + baseUrl);
        this.baseUrl = baseUrl;
    }

    public String getBaseUrl() {
        return baseUrl;
    }
}

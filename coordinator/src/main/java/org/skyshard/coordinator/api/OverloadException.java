package org.skyshard.coordinator.api;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The refusal of a query by {@link QueryService#admitQuery}. */
public final class OverloadException extends SkyshardException {
    private static final long serialVersionUID = 1;

    public OverloadException() {
        super(
                ErrorCode.RESOURCE_EXHAUSTED,
                "this coordinator is overloaded: its queue of synchronous queries is full; send the query again later, or submit it as a job");
    }
}

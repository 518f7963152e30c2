package org.skyshard.tap.http;

import com.google.common.net.InetAddresses;
import java.util.List;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.util.URIUtil;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Keeps other web sites from using a browser's cached credentials, and remote callers from a server without any. */
final class BrowserGuard {
    private static final List<String> PROXY_HEADERS =
            List.of("Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP", "Via");

    private BrowserGuard() {}

    static void checkRequest(HttpCall call, boolean hasCredentials) {
        boolean isLink = call.getMethod().equals("GET")
                && "navigate".equals(call.getHeader("Sec-Fetch-Mode"))
                && "document".equals(call.getHeader("Sec-Fetch-Dest"));
        if (isFromOtherSite(call) && !isLink) {
            throw new SkyshardException(ErrorCode.FORBIDDEN, "requests from other web sites are not allowed");
        }
        if (hasCredentials) {
            return;
        }
        for (String header : PROXY_HEADERS) {
            if (call.getHeader(header) != null) {
                throw new SkyshardException(
                        ErrorCode.FORBIDDEN,
                        "a request through a proxy (header " + header
                                + ") is not allowed without credentials: set users or oidc in the HTTP configuration file");
            }
        }
        // A foreign host name that resolves to loopback would make its pages same-origin (DNS rebinding).
        String host = call.getHost();
        if (!host.equals("127.0.0.1") && !host.equalsIgnoreCase("localhost") && !InetAddresses.isUriInetAddress(host)) {
            throw new SkyshardException(
                    ErrorCode.FORBIDDEN,
                    "host name " + host + " is not allowed without credentials: use localhost, or set users or oidc");
        }
    }

    /** Browsers send Sec-Fetch-Site only to HTTPS and to some loopback addresses, but Origin with every POST and DELETE. */
    private static boolean isFromOtherSite(HttpCall call) {
        String site = call.getHeader("Sec-Fetch-Site");
        if (site != null) {
            return !site.equals("same-origin") && !site.equals("none");
        }
        String origin = call.getHeader("Origin");
        if (origin == null || origin.equalsIgnoreCase("http://" + call.getHeader("Host"))) {
            return false;
        }
        // A proxy may have replaced the Host header.
        HttpURI baseUrl = HttpURI.from(call.getBaseUrl());
        return !origin.equalsIgnoreCase(
                URIUtil.newURI(baseUrl.getScheme(), baseUrl.getHost(), baseUrl.getPort(), null, null));
    }
}

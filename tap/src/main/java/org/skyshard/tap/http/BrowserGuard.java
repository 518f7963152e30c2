package org.skyshard.tap.http;

import com.google.common.net.InetAddresses;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Keeps other web sites from using a browser's cached credentials, and remote callers from a server without any. */
final class BrowserGuard {
    private static final List<String> PROXY_HEADERS =
            List.of("Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP", "Via");

    private BrowserGuard() {}

    static void checkRequest(HttpCall call, boolean hasCredentials) {
        String site = call.getHeader("Sec-Fetch-Site");
        boolean isLink = call.getMethod().equals("GET") && "navigate".equals(call.getHeader("Sec-Fetch-Mode"));
        if (site != null && !site.equals("same-origin") && !site.equals("none") && !isLink) {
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
}

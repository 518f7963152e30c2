package org.skyshard.tap.http;

import com.google.common.net.InetAddresses;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Keeps other web sites from using a browser's cached credentials, or its access to a server on loopback. */
final class BrowserGuard {
    private BrowserGuard() {}

    static void checkRequest(HttpCall call, boolean hasCredentials, @Nullable URI publicUrl) {
        String site = call.getHeader("Sec-Fetch-Site");
        boolean isLink = call.getMethod().equals("GET") && "navigate".equals(call.getHeader("Sec-Fetch-Mode"));
        if (site != null && !site.equals("same-origin") && !site.equals("none") && !isLink) {
            throw new SkyshardException(ErrorCode.FORBIDDEN, "requests from other web sites are not allowed");
        }
        if (hasCredentials) {
            return;
        }
        // A foreign host name that resolves to loopback would make its pages same-origin (DNS rebinding).
        String host = call.getHost();
        if (!host.equals("127.0.0.1")
                && !host.equalsIgnoreCase("localhost")
                && !InetAddresses.isUriInetAddress(host)
                && (publicUrl == null || !host.equalsIgnoreCase(publicUrl.getHost()))) {
            throw new SkyshardException(
                    ErrorCode.FORBIDDEN,
                    "host name " + host + " is not allowed without credentials: use localhost, or set public_url");
        }
    }
}

package org.skyshard.tap.http;

import java.util.Locale;
import java.util.Set;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.MultiPart;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Refuses a body or a multipart part whose headers declare an encoding. Jetty would pass the encoded bytes on as the content. */
final class BodyEncodings {
    /** Some clients send their character set as the content encoding. */
    private static final Set<String> IDENTITY_ENCODINGS = Set.of("identity", "7bit", "8bit", "binary", "utf-8");

    private BodyEncodings() {}

    static void checkRequest(HttpFields headers) {
        checkHeader("the request", headers, "Content-Encoding", Set.of());
        checkHeader("the request", headers, "Transfer-Encoding", Set.of("chunked"));
    }

    static void checkPart(MultiPart.Part part) {
        String subject = "the part '" + part.getName() + "'";
        checkHeader(subject, part.getHeaders(), "Content-Transfer-Encoding", Set.of());
        checkHeader(subject, part.getHeaders(), "Transfer-Encoding", Set.of());
        // The table readers recognize gzip by its signature.
        checkHeader(subject, part.getHeaders(), "Content-Encoding", Set.of("gzip", "x-gzip"));
        String contentType = String.valueOf(part.getHeaders().get(HttpHeader.CONTENT_TYPE));
        if (contentType.matches("(?i)multipart/.*boundary=.*|message/.*")) {
            throw createError(subject, "Content-Type", contentType);
        }
    }

    private static void checkHeader(String subject, HttpFields headers, String name, Set<String> decodedEncodings) {
        for (String value : headers.getCSV(name, false)) {
            String encoding = value.toLowerCase(Locale.ROOT);
            if (!IDENTITY_ENCODINGS.contains(encoding) && !decodedEncodings.contains(encoding)) {
                throw createError(subject, name, value);
            }
        }
    }

    private static SkyshardException createError(String subject, String headerName, String value) {
        return new SkyshardException(
                ErrorCode.INVALID_INPUT,
                subject + " has the unsupported " + headerName + " '" + value + "'; send its content unencoded");
    }
}

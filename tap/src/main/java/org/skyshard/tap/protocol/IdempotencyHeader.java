package org.skyshard.tap.protocol;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.tap.http.HttpCall;

/** Parses the request header Idempotency-Key. */
final class IdempotencyHeader {
    private static final int MAXIMUM_LENGTH = 255;

    private IdempotencyHeader() {}

    /** Returns the key without its optional quotes, or an empty string if the request has none. */
    static String readKey(HttpCall call) {
        String header = call.getHeader(TapHeaders.IDEMPOTENCY_KEY);
        if (header == null) {
            return "";
        }
        String key = header.replaceFirst("^\"(.*)\"$", "$1");
        if (key.length() > MAXIMUM_LENGTH || !key.matches("[ -~]+")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "header " + TapHeaders.IDEMPOTENCY_KEY + " must have 1 to " + MAXIMUM_LENGTH
                            + " printable ASCII characters, such as a random UUID");
        }
        return key;
    }
}

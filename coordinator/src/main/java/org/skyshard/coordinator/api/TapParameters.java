package org.skyshard.coordinator.api;

import java.util.Map;
import java.util.OptionalLong;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Parses numeric TAP parameters, from a request or from a stored job. */
public final class TapParameters {
    private TapParameters() {}

    /** Returns the value of MAXREC, if it is present. */
    public static OptionalLong parseRowLimit(Map<String, String> parameters) {
        String text = parameters.get("MAXREC");
        return text == null ? OptionalLong.empty() : OptionalLong.of(parseInteger("MAXREC", text, 0));
    }

    public static long parseInteger(String name, String text, long minimum) {
        try {
            long value = Long.parseLong(text.strip());
            if (value >= minimum) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Reported below, like a value that is out of range.
        }
        throw new SkyshardException(
                ErrorCode.INVALID_INPUT,
                name + " must be an integer of at least " + minimum + ", but is '" + text + "'");
    }
}

package org.skyshard.ingest.manifest;

import java.util.regex.Pattern;

/** Compares the units that files declare, whose spelling depends on the writer. */
final class Units {
    private static final Pattern UNSPECIFIED =
            Pattern.compile("(?i)[-? ]*|none|null|n/?a|unknown|[(\\[]?(j2000(\\.0)?|icrs|fk5)[)\\]]?");
    private static final Pattern DEGREES = Pattern.compile(
            "(?i)(angle|arc|dec(imal)?)?[ _.(\\[\"']*(deg(ree)?s?|°)[ _.,()\\[\\]\"']*((icrs|fk5|j2000(\\.0)?)[ )\\]]*)*");

    private Units() {}

    static boolean isSpecified(String unit) {
        return !UNSPECIFIED.matcher(unit).matches();
    }

    static boolean isDegrees(String unit) {
        return DEGREES.matcher(unit).matches();
    }

    static boolean isSameUnit(String left, String right) {
        return normalizeUnit(left).equals(normalizeUnit(right));
    }

    /** Gives {@code mas / yr}, {@code mas.yr**-1} and {@code mas yr-1} one spelling. */
    private static String normalizeUnit(String unit) {
        return isDegrees(unit)
                ? "deg"
                : unit.replaceAll("[\\s.*^()']", "")
                        .replaceAll("/(\\p{L}++)(?!\\d)", "$1-1")
                        .replaceAll("/(\\p{L}+)", "$1-");
    }
}

package org.skyshard.testing.fuzz;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The only refusal of a generated query that is right: a distance is compared with, or subtracted from, an angle in another unit. */
final class UnitRefusals {
    private static final Pattern MESSAGE =
            Pattern.compile("this angle has the unit (arcmin|rad), but must be in degrees");
    /** Matches an angle in degrees that is no argument of IN_UNIT. */
    private static final Pattern DEGREES =
            Pattern.compile("(?<!IN_UNIT\\()\\b(DISTANCE|AREA|[A-Z]+_L(ONG|AT)ITUDE)\\(");

    private UnitRefusals() {}

    /** Returns {@code sql} with the correction that the error recommends, or null if {@code failure} is not such a refusal. */
    static @Nullable String findCorrection(String sql, Throwable failure) {
        Matcher message = MESSAGE.matcher(String.valueOf(failure.getMessage()));
        boolean mixesUnits = message.find()
                && sql.contains(", '" + message.group(1) + "')")
                && sql.contains("DISTANCE(")
                && DEGREES.matcher(sql).find();
        return mixesUnits
                ? sql.replace("IN_UNIT(", "(IN_UNIT(")
                        .replace(", 'arcmin')", ", 'deg') * 60.0)")
                        .replace(", 'arcsec')", ", 'deg') * 3600.0)")
                        .replace(", 'rad')", ", 'deg') * RADIANS(1))")
                : null;
    }
}

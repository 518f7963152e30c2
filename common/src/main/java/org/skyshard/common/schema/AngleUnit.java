package org.skyshard.common.schema;

import java.util.regex.Pattern;

/** The unit of a coordinate. */
public enum AngleUnit {
    DEGREE(
            1,
            "(angle|arc|dec(imal)?)?[ _.(\\[\"']*(deg(ree)?s?|°)[ _.,()\\[\\]\"']*((icrs|fk5|j2000(\\.0)?)[ )\\]]*)*"),
    RADIAN(180 / Math.PI, "rad(ian)?s?"),
    HOUR(15, "h|hrs?|hours?|hourangle|15 ?deg"),
    ARCMINUTE(1.0 / 60, "arcmin(ute)?s?"),
    ARCSECOND(1.0 / 3600, "arcsec(ond)?s?"),
    MILLIARCSECOND(1.0 / 3_600_000, "mas"),
    /** Any other unit, or several. It cannot be converted. */
    UNKNOWN(Double.NaN, ".*");

    private static final Pattern UNSPECIFIED =
            Pattern.compile("(?i)[-? ]*|none|null|n/?a|unknown|[(\\[]?(j2000(\\.0)?|icrs|fk5)[)\\]]?");

    private final double degrees;
    private final Pattern spellings;

    AngleUnit(double degrees, String spellings) {
        this.degrees = degrees;
        this.spellings = Pattern.compile(spellings, Pattern.CASE_INSENSITIVE);
    }

    /** A coordinate whose {@code unit} is not specified is in degrees. */
    public static AngleUnit parse(String unit) {
        if (!isSpecified(unit)) {
            return DEGREE;
        }
        for (AngleUnit candidate : values()) {
            if (candidate.spellings.matcher(unit).matches()) {
                return candidate;
            }
        }
        return UNKNOWN;
    }

    /** Returns false if {@code unit} is empty or a placeholder. */
    public static boolean isSpecified(String unit) {
        return !unit.isEmpty() && !UNSPECIFIED.matcher(unit).matches();
    }

    public double getDegrees() {
        return degrees;
    }
}

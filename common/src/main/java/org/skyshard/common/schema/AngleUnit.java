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

    /** Matches angle units that have no constant here, and a unit that a reader marked as unconfirmed, such as {@code h?}. */
    private static final Pattern OTHER_ANGLE = Pattern.compile(
            "(?i)[\\W\\de]*([mun]?(rad(ian)?|deg|arcsec|arcmin)s?|[uµ]as|[hd]+:?m+(:?s+)?|h|hours?)\\W*|.*\\?");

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

    /** As {@link #parse}, but a quantity that is no angle is used unchanged, as in a polygon on a color-magnitude diagram. */
    static AngleUnit parseForGeometry(String unit) {
        return isOtherQuantity(unit) ? DEGREE : parse(unit);
    }

    /** Returns true for a unit that is specified and no angle, such as {@code mag} or {@code mas/yr}. */
    public static boolean isOtherQuantity(String unit) {
        return parse(unit) == UNKNOWN && !OTHER_ANGLE.matcher(unit).matches();
    }

    /** Returns false if {@code unit} is empty or a placeholder. */
    public static boolean isSpecified(String unit) {
        return !unit.isEmpty() && !UNSPECIFIED.matcher(unit).matches();
    }

    public double getDegrees() {
        return degrees;
    }
}

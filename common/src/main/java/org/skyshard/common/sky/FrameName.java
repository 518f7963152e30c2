package org.skyshard.common.sky;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a celestial frame, which need not be one that {@link SkyFrame} converts. Years are Besselian in FK4, otherwise
 * Julian, and 0 if the system has no such parameter.
 *
 * @param epoch the year of observation, on which only FK4 depends
 */
public record FrameName(String system, double equinox, double epoch) {
    public static final FrameName ICRS = new FrameName("ICRS", 0, 0);
    public static final FrameName FK5 = new FrameName("FK5", 2000, 0);
    public static final FrameName FK4 = new FrameName("FK4", 1950, 1950);
    public static final FrameName GALACTIC = new FrameName("GALACTIC", 0, 0);
    public static final FrameName SUPERGALACTIC = new FrameName("SUPERGALACTIC", 0, 0);
    public static final FrameName ECLIPTIC = new FrameName("ECLIPTIC", 2000, 0);

    private static final Pattern YEAR = Pattern.compile("([BJ]?)([12]\\d{3}(\\.\\d*)?)");
    private static final double JULIAN_YEAR_OF_B1900 = 2000 + (2415020.31352 - 2451545) / 365.25;
    private static final double JULIAN_YEARS_PER_BESSELIAN_YEAR = 365.242198781 / 365.25;

    /** Reads the form of {@link #toString}: a system, then optionally an equinox and an epoch. */
    public static FrameName parse(String text) {
        List<String> words = List.of(text.strip().split("\\s+", 3));
        return create(words.getFirst(), words.size() > 1 ? words.get(1) : "", words.size() > 2 ? words.get(2) : "");
    }

    /**
     * @param system as STC-S, VOTable, FITS or astropy spell it
     * @param equinox a year such as {@code J2000}, {@code B1950.0} or {@code 1950}, or empty for the default; likewise {@code epoch}
     */
    public static FrameName create(String system, String equinox, String epoch) {
        String name = system.strip().toUpperCase(Locale.ROOT).replaceAll("\\s+", "_");
        FrameName frame = switch (name) {
            case "ICRS", "BARYCENTRIC" -> ICRS;
            case "GALACTIC", "GALACTIC_II" -> GALACTIC;
            case "SUPERGALACTIC", "SUPER_GALACTIC" -> SUPERGALACTIC;
            case "FK5", "EQ_FK5", "J2000" -> new FrameName("FK5", parseYear(equinox, false, 2000), 0);
            case "ECLIPTIC", "ECL_FK5", "BARYCENTRICMEANECLIPTIC" ->
                new FrameName("ECLIPTIC", parseYear(equinox, false, 2000), 0);
            case "FK4", "EQ_FK4", "B1950", "FK4-NO-E", "FK4NOETERMS" -> {
                double year = parseYear(equinox, true, 1950);
                yield new FrameName(name.contains("NO") ? "FK4-NO-E" : "FK4", year, parseYear(epoch, true, year));
            }
            default -> new FrameName(name, 0, 0);
        };
        return Double.isNaN(frame.equinox + frame.epoch)
                ? create((name + "(" + equinox + " " + epoch).strip() + ")", "", "")
                : frame;
    }

    /** Returns a modified Julian date as a year that {@link #create} accepts. */
    public static String formatModifiedJulianDate(double days) {
        return "J" + (2000 + (days - 51544.5) / 365.25);
    }

    /** Returns the modified Julian date of {@link #epoch}. */
    public double getEpochDate() {
        return 51544.5 + (toJulianYear(epoch) - 2000) * 365.25;
    }

    public boolean isEquatorial() {
        return equals(ICRS) || system.startsWith("FK");
    }

    /** Returns true for ICRS, and for FK5 at J2000, which is within 32 milliarcseconds of it. */
    public boolean isAlignedWithIcrs() {
        return equals(ICRS) || equals(FK5);
    }

    /** Omits an equinox and an epoch that are the defaults. */
    @Override
    public String toString() {
        if (epoch != 0 && epoch != equinox) {
            return system + " " + formatYear(equinox) + " " + formatYear(epoch);
        }
        return equals(create(system, "", "")) ? system : system + " " + formatYear(equinox);
    }

    /** Returns this frame's equinox or epoch with its prefix; empty if {@code year} is 0. */
    public String formatYear(double year) {
        return year == 0
                ? ""
                : (epoch == 0 ? "J" : "B")
                        + BigDecimal.valueOf(year).stripTrailingZeros().toPlainString();
    }

    /** Returns NaN for malformed text. Rounding to 0.00001 years changes a position by less than a milliarcsecond. */
    private static double parseYear(String text, boolean isBesselian, double defaultYear) {
        Matcher matcher = YEAR.matcher(text.strip().toUpperCase(Locale.ROOT));
        if (!matcher.matches()) {
            return text.isBlank() ? defaultYear : Double.NaN;
        }
        double year = Double.parseDouble(matcher.group(2));
        if (matcher.group(1).equals(isBesselian ? "J" : "B")) {
            year = isBesselian
                    ? 1900 + (year - JULIAN_YEAR_OF_B1900) / JULIAN_YEARS_PER_BESSELIAN_YEAR
                    : toJulianYear(year);
        }
        return BigDecimal.valueOf(year).setScale(5, RoundingMode.HALF_EVEN).doubleValue();
    }

    private static double toJulianYear(double besselianYear) {
        return JULIAN_YEAR_OF_B1900 + (besselianYear - 1900) * JULIAN_YEARS_PER_BESSELIAN_YEAR;
    }
}

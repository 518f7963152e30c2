package org.skyshard.ingest.reader.frame;

import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.FrameName;

/**
 * Reads a table's frame from the keywords of FITS 4.0, section 8.3, and of astropy's {@code SkyCoord.to_table}. Astropy and STILTS copy them to
 * the metadata of ECSV, Parquet, IPAC and VOTable files.
 */
public final class KeywordFrames {
    /** FRAME and COORDSYS also have other meanings, such as an exposure's number or the frame of a velocity. */
    private static final Pattern SYSTEM = Pattern.compile(
            "(?i)icrs|fk[45]|fk4noeterms|b1950|(super)?galactic|\\w*ecliptic|gcrs|cirs|tete|precessedgeocentric");

    /** EPOCH is the deprecated spelling of EQUINOX, but with another year it more often is the epoch of the positions. */
    private static final Pattern STANDARD_EQUINOX = Pattern.compile("(?i)[BJ]?(1855|1[89](00|25|50|75)|2000)(\\.0*)?");

    private static final Pattern YEAR = Pattern.compile("(?i)[BJ]?[12]\\d{3}.*");

    /** A later EPOCH without a system is that of the positions or of an ephemeris. */
    private static final Pattern BESSELIAN_YEAR = Pattern.compile("(?i)[BJ]?(18\\d\\d|19[0-7]\\d|198[0-3])(\\.\\d*)?");

    private static final Pattern DECIMAL_YEAR = Pattern.compile("(?i)[BJ]?(1[89]|20)\\d\\d(\\.\\d*)?");
    private static final String COORDINATE_WORD = "(?i:right ascension|declination|\\b(?:ra|dec?)\\b)";

    /** Matches the explanation of a coordinate in a byte-by-byte description, such as "Right ascension (B1950)". */
    private static final Pattern EXPLAINED_EQUINOX = Pattern.compile(
            "(?i)(?!.*(?:2000|icrs))(?=.*" + COORDINATE_WORD + ")(?:.*?(?:\\bB|\\(|\\b(?:eq|equinox|FK4)[ =:,.]*|"
                    + COORDINATE_WORD + "[ ,]+)(1855|1[89](?:00|25|50|75))(?!\\d)|.*\\bFK4\\b).*");

    /** Matches a citation, and the frame from which a position was converted. */
    private static final Pattern ORIGIN = Pattern.compile(
            "(?:\\b(?:from|by|see) (?!" + COORDINATE_WORD + ")\\p{Lu}\\p{Ll}[^()]*|et al\\.? *)\\(\\d{4}[a-z]?\\)"
                    + "|\\bfrom(?: (?:the|equinox|FK4|B?1[89]\\d\\d(?:\\.0*)?)\\b)++");

    private KeywordFrames() {}

    /** Gives FK4 to the columns whose CDS explanations state a Besselian equinox. */
    public static List<ColumnSchema> annotateExplanations(List<ColumnSchema> columns) {
        Map<Integer, FrameName> columnFrames = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            Matcher equinox = EXPLAINED_EQUINOX.matcher(
                    ORIGIN.matcher(columns.get(index).description()).replaceAll(""));
            if (equinox.matches()) {
                columnFrames.put(index, FrameName.create("FK4", Strings.nullToEmpty(equinox.group(1)), ""));
            }
        }
        return new FrameDeclarations(columnFrames, null).annotateColumns(columns);
    }

    /** {@code keywords} has uppercase keys. */
    public static List<ColumnSchema> annotateColumns(Map<String, String> keywords, List<ColumnSchema> columns) {
        return new FrameDeclarations(
                        Map.of(),
                        readKeywords(key -> keywords.getOrDefault(key, ""), false)
                                .toFrame())
                .annotateColumns(columns);
    }

    /**
     * @param getValue returns an empty string for an absent keyword
     * @param isFits only FITS defines EPOCH as the equinox. One that may or may not be the equinox gives a frame that cannot be converted.
     */
    static FrameKeywords readKeywords(UnaryOperator<String> getValue, boolean isFits) {
        String system = Stream.concat(
                        Stream.of("RADESYS", "RADECSYS").map(getValue),
                        Stream.of("FRAME", "COORDSYS").map(getValue).filter(SYSTEM.asMatchPredicate()))
                .filter(value -> !value.isEmpty())
                .findFirst()
                .orElse("");
        String equinox = getValue.apply("EQUINOX");
        String epoch = FrameKeywords.normalizeYear(getValue.apply("EPOCH"));
        if (FrameKeywords.normalizeYear(equinox).isEmpty()
                && DECIMAL_YEAR.matcher(epoch).matches()) {
            boolean isStandard = STANDARD_EQUINOX.matcher(epoch).matches();
            if (isStandard && (isFits || !system.isEmpty())) {
                equinox = epoch;
            } else if ((isFits || isStandard)
                    && (!system.isEmpty() || BESSELIAN_YEAR.matcher(epoch).matches())) {
                return new FrameKeywords(
                        system.isEmpty() ? FrameKeywords.getDefaultSystem(epoch) : system, "EPOCH=" + epoch, "");
            }
        }
        String observationTime = getValue.apply("OBSTIME");
        return FrameKeywords.parseKeywords(
                system,
                equinox,
                YEAR.matcher(observationTime).matches() && !observationTime.contains("-")
                        ? observationTime
                        : formatDate(getValue.apply("MJD-OBS")));
    }

    /** Returns an empty string unless {@code modifiedJulianDate} is a number. */
    static String formatDate(String modifiedJulianDate) {
        Double days = Doubles.tryParse(modifiedJulianDate);
        return days == null ? "" : FrameName.formatModifiedJulianDate(days);
    }
}

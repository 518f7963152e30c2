package org.skyshard.ingest.reader.frame;

import com.google.common.primitives.Doubles;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.FrameName;

/** What one scope of a file, such as a column, a table or a primary header, states about a frame. An absent part is empty. */
record FrameKeywords(String system, String equinox, String observationYear) {
    static final FrameKeywords NONE = new FrameKeywords("", "", "");

    private static final Pattern PLACEHOLDER = Pattern.compile(
            "[-?*]*|NONE|NULL|NAN|N/?A|UNKNOWN|(UN|IN)DEF(INED)?|ICRS|[BJ]?0*\\.?0*|-[\\d.]+|9{2,}\\.?[09]*");
    private static final Pattern SYSTEM_IN_EQUINOX = Pattern.compile("FK[45]");
    private static final Pattern NUMBER = Pattern.compile("\\d+\\.?\\d*[ED][-+]?\\d+");

    /** Matches one year with a prefix or a suffix, among words such as EQUINOX or YR. */
    private static final Pattern YEAR =
            Pattern.compile("(?:\\D*?(?<![A-Z])([BJ])\\W*|\\D*)([12]\\d{3}(?:\\.\\d*)?)\\W*(?:([BJ])(?![A-Z]))?\\D*");

    /** Accepts any notation of {@code equinoxText}. One that is neither a year nor a placeholder gives a frame that cannot be converted. */
    static FrameKeywords parseKeywords(String system, String equinoxText, String observationYear) {
        String text = equinoxText.strip().toUpperCase(Locale.ROOT);
        Matcher namedSystem = SYSTEM_IN_EQUINOX.matcher(text);
        return new FrameKeywords(
                system.isEmpty() && namedSystem.find() ? namedSystem.group() : system,
                normalizeYear(namedSystem.replaceAll("").strip()),
                observationYear);
    }

    /** Returns a year in the notation of {@link FrameName#create}, an empty string for a placeholder, and any other text in uppercase. */
    static String normalizeYear(String yearText) {
        String text = NUMBER.matcher(yearText.strip().toUpperCase(Locale.ROOT))
                .replaceAll(
                        number -> String.valueOf(Doubles.tryParse(number.group().replace('D', 'E'))));
        if (PLACEHOLDER.matcher(text).matches()) {
            return "";
        }
        Matcher year = YEAR.matcher(text);
        if (!year.matches()) {
            return text;
        }
        String prefix = year.group(1) != null ? year.group(1) : year.group(3);
        return (prefix == null ? "" : prefix) + year.group(2);
    }

    /** Returns null without a system and an equinox. */
    @Nullable
    FrameName toFrame() {
        return system.isEmpty() && equinox.isEmpty()
                ? null
                : FrameName.create(system.isEmpty() ? getDefaultSystem(equinox) : system, equinox, observationYear);
    }

    /** Returns these keywords, completed by those of an enclosing scope unless the two describe different frames. */
    FrameKeywords inheritFrom(FrameKeywords outer) {
        return contradicts(outer) ? this : addDefaults(outer);
    }

    FrameKeywords addDefaults(FrameKeywords defaults) {
        return new FrameKeywords(
                system.isEmpty() ? defaults.system : system,
                equinox.isEmpty() ? defaults.equinox : equinox,
                observationYear.isEmpty() ? defaults.observationYear : observationYear);
    }

    boolean contradicts(FrameKeywords outer) {
        if (!system.isEmpty() && !outer.system.isEmpty() && !getSystemName().equals(outer.getSystemName())) {
            return true;
        }
        return equinox.isEmpty()
                ? outer.system.isEmpty() && !admitsEquinox(outer.equinox)
                : system.isEmpty() && !outer.admitsEquinox(equinox);
    }

    /** Returns false for an equinox that in practice implies another system, although any can have it. */
    private boolean admitsEquinox(String year) {
        return system.isEmpty()
                || year.isEmpty()
                || switch (getSystemName()) {
                    case "FK4", "FK4-NO-E" -> getDefaultSystem(year).equals("FK4");
                    case "FK5", "ECLIPTIC" -> !year.matches("B.*|1950(\\.0*)?");
                    case "ICRS" -> year.matches("J?2000(\\.0*)?");
                    default -> false;
                };
    }

    private String getSystemName() {
        return FrameName.create(system, "", "").system();
    }

    static String getDefaultSystem(String equinox) {
        return equinox.startsWith("B") || equinox.compareTo("1984") < 0 ? "FK4" : "FK5";
    }
}

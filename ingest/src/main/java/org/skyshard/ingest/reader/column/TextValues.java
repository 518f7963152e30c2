package org.skyshard.ingest.reader.column;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/** The spellings of values in text files. Arguments have passed through {@link #normalizeText}. */
public final class TextValues {
    private static final Set<String> NULL_SPELLINGS =
            Set.of("NULL", "null", "\\N", "NA", "N/A", "n/a", "#N/A", "NaN", "nan", "<NA>");
    private static final String NULL_INITIALS =
            NULL_SPELLINGS.stream().map(text -> text.substring(0, 1)).distinct().collect(Collectors.joining());
    private static final Set<String> NON_TEXT_NULL_SPELLINGS =
            Set.of("null", "none", "nan", "-nan", "+nan", "na", "n/a", "nat", "-", "--", "---", "~");
    private static final Set<String> INFINITY_SPELLINGS =
            Set.of("inf", "+inf", "-inf", "infinity", "+infinity", "-infinity");
    private static final int LONGEST_NULL_SPELLING = 4;
    private static final int MAXIMUM_DECIMAL_DIGITS = 38;
    private static final int SAFE_LONG_DIGITS = 18;
    private static final int SAFE_DOUBLE_DIGITS = 15;
    private static final int MAXIMUM_DOUBLE_LENGTH = 400;
    private static final DateTimeFormatter TIMESTAMP_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("uuuu-M-d['T'H:mm[:ss[")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("]]['T']['UTC'][")
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
    /** The start of a date that names its month or is written with points, which always puts the day first. */
    private static final Pattern YEAR_LAST_DATE = Pattern.compile(
            "(?:\\d\\d?[ -][A-Za-z]{3,9}[ -]|[A-Za-z]{3,9} \\d\\d?, |\\d\\d?\\.\\d\\d?\\.)\\d{4}(?= |$)");

    private static final DateTimeFormatter YEAR_LAST_DATE_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[d MMMM uuuu][d MMM uuuu][MMMM d, uuuu][MMM d, uuuu][d.M.uuuu]")
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT);

    /** A Tycho identifier such as 1234-5-1: a date without padding, in a year that no observation has. */
    private static final Pattern TYCHO_IDENTIFIER = Pattern.compile("(?!1[89]|2[01])\\d{4}-(\\d-\\d\\d?|\\d\\d-\\d)");

    private static final Pattern TWELVE_HOUR_TIME =
            Pattern.compile("(?i) (0?[1-9]|1[0-2])(:[\\d:.]+)[ \u202f]?([AP])M$");

    private static final int EXACT_REAL_DIGITS = 6;

    private TextValues() {}

    /** Removes surrounding white space, and replaces the typographic minus sign. */
    public static String normalizeText(String text) {
        return stripSpaces(text).replace('\u2212', '-');
    }

    /** Unlike {@link String#strip}, this also removes no-break spaces. */
    public static String stripSpaces(String text) {
        return CharMatcher.whitespace().trimFrom(text);
    }

    /** Returns whether an unquoted field means NULL in a VARCHAR column. */
    public static boolean isNullText(String text) {
        return text.isEmpty() || text.length() <= LONGEST_NULL_SPELLING && NULL_SPELLINGS.contains(text);
    }

    /** {@link #isNullText(String)} for UTF-8 bytes; few strings are decoded. */
    public static boolean isNullText(byte[] data, int start, int end) {
        return end - start > 1
                && end - start <= LONGEST_NULL_SPELLING
                && NULL_INITIALS.indexOf(data[start]) >= 0
                && isNullText(new String(data, start, end - start, StandardCharsets.UTF_8));
    }

    /** Returns whether a field means NULL in a column of any other type. */
    public static boolean isNullValue(String text) {
        return isNullText(text)
                || text.length() <= LONGEST_NULL_SPELLING
                        && NON_TEXT_NULL_SPELLINGS.contains(text.toLowerCase(Locale.ROOT));
    }

    /** Returns the first of BIGINT, DECIMAL, DOUBLE, BOOLEAN, TIMESTAMP and VARCHAR that holds a non-NULL field. */
    public static DataType inferType(String text) {
        int start = skipSign(text, 0);
        int end = skipDigits(text, start);
        int digitCount = end - start;
        if (end == text.length() && digitCount > 0) {
            if (digitCount > MAXIMUM_DECIMAL_DIGITS) {
                return DataType.DOUBLE;
            }
            return digitCount <= SAFE_LONG_DIGITS || new BigInteger(text).bitLength() < Long.SIZE
                    ? DataType.BIGINT
                    : DataType.DECIMAL;
        }
        if (isNumber(text) || isInfinity(text)) {
            return DataType.DOUBLE;
        }
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return DataType.BOOLEAN;
        }
        boolean mayBeDate = digitCount == 4 && !TYCHO_IDENTIFIER.matcher(text).matches()
                || digitCount <= 2 && YEAR_LAST_DATE.matcher(text).lookingAt();
        return mayBeDate && parseTimestamp(text) != null ? DataType.TIMESTAMP : DataType.VARCHAR;
    }

    /** Returns whether the text is a decimal number, with an optional exponent after E or, as in Fortran, D. */
    public static boolean isNumber(String text) {
        int start = skipSign(text, 0);
        int end = skipDigits(text, start);
        int digitCount = end - start;
        if (end < text.length() && text.charAt(end) == '.') {
            start = end + 1;
            end = skipDigits(text, start);
            digitCount += end - start;
        }
        if (end < text.length()) {
            char marker = (char) (text.charAt(end) | 0x20);
            start = skipSign(text, end + 1);
            // Without the exponent's sign, a D is more likely part of an identifier, such as 12D3.
            boolean isExponent = marker == 'e' || marker == 'd' && start > end + 1;
            return isExponent && digitCount > 0 && start < text.length() && skipDigits(text, start) == text.length();
        }
        return digitCount > 0;
    }

    /** Returns whether an integer is padded like an identifier, such as 007, or is the -00 degrees of an angle. */
    static boolean hasSignificantZeros(String integer) {
        return integer.length() > 1 && integer.charAt(0) == '0' || integer.equals("-00");
    }

    /**
     * Returns whether a DOUBLE changes a number that has more than 15 digits before its decimal point. Other numbers are
     * measurements, whose last digits may be rounded. Requires {@link #isNumber} or {@link #isInfinity}.
     */
    static boolean losesDigitsAsDouble(String number) {
        int start = skipSign(number, 0);
        if (skipDigits(number, start) - start <= SAFE_DOUBLE_DIGITS) {
            return false;
        }
        double rounded = parseNumber(number, DataType.DOUBLE);
        if (number.length() > MAXIMUM_DOUBLE_LENGTH || Double.isInfinite(rounded)) {
            return true;
        }
        BigDecimal exact = new BigDecimal(normalizeExponent(number)).stripTrailingZeros();
        // The trailing zeros of a 64-bit integer are digits, unless it is as round as a measurement.
        boolean isIdentifier =
                exact.precision() > SAFE_DOUBLE_DIGITS && exact.scale() < 0 && Math.abs(rounded) <= 0x1p64;
        MathContext precision =
                isIdentifier ? MathContext.UNLIMITED : new MathContext(exact.precision(), RoundingMode.HALF_EVEN);
        return new BigDecimal(rounded, precision).compareTo(exact) != 0;
    }

    public static boolean isInfinity(String text) {
        return INFINITY_SPELLINGS.contains(text.toLowerCase(Locale.ROOT));
    }

    /** Requires {@link #isNumber}. A REAL is rounded once, from the decimal value. */
    public static double parseNumber(String text, DataType type) {
        String number = normalizeExponent(text);
        return type == DataType.REAL ? JavaFloatParser.parseFloat(number) : JavaDoubleParser.parseDouble(number);
    }

    static String normalizeExponent(String number) {
        return number.replace('D', 'E').replace('d', 'e');
    }

    public static @Nullable Boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> null;
        };
    }

    /** Returns a date or time in UTC, or null if the text is none or the order of its day and month is ambiguous. */
    static @Nullable LocalDateTime parseTimestamp(String text) {
        try {
            Matcher date = YEAR_LAST_DATE.matcher(text);
            String yearFirstText = date.lookingAt()
                    ? LocalDate.parse(date.group().replace('-', ' '), YEAR_LAST_DATE_FORMAT)
                            + text.substring(date.end())
                    : text;
            TemporalAccessor fields = TIMESTAMP_FORMAT.parse(convertTo24Hours(yearFirstText)
                    .replace(", ", " ")
                    .replace(' ', 'T')
                    .replace('/', '-'));
            if (fields.isSupported(ChronoField.OFFSET_SECONDS)) {
                return LocalDateTime.ofInstant(Instant.from(fields), ZoneOffset.UTC);
            }
            return fields.isSupported(ChronoField.HOUR_OF_DAY)
                    ? LocalDateTime.from(fields)
                    : LocalDate.from(fields).atStartOfDay();
        } catch (DateTimeException e) {
            return null;
        }
    }

    private static String convertTo24Hours(String text) {
        return text.endsWith("M") || text.endsWith("m")
                ? TWELVE_HOUR_TIME
                        .matcher(text)
                        .replaceFirst(time -> " "
                                + (Integer.parseInt(time.group(1)) % 12
                                        + (time.group(3).equalsIgnoreCase("P") ? 12 : 0))
                                + "$2")
                : text;
    }

    static long toEpochMicroseconds(LocalDateTime time) {
        return ChronoUnit.MICROS.between(LocalDate.EPOCH.atStartOfDay(), time.truncatedTo(ChronoUnit.MICROS));
    }

    private static int skipSign(String text, int index) {
        return index < text.length() && (text.charAt(index) == '-' || text.charAt(index) == '+') ? index + 1 : index;
    }

    private static int skipDigits(String text, int start) {
        int index = start;
        while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
            index++;
        }
        return index;
    }

    /** Returns whether {@code text} is a number that is neither a REAL nor a REAL rounded to the digits that it has. */
    public static boolean losesDigitsAsReal(String text) {
        if ((text.length() <= EXACT_REAL_DIGITS && text.lastIndexOf('-') <= 0) || !isNumber(text)) {
            return false;
        }
        double value = parseNumber(text, DataType.DOUBLE);
        if ((float) value == value || !Float.isFinite((float) value)) {
            return (float) value != value;
        }
        BigDecimal exact = new BigDecimal(normalizeExponent(text)).stripTrailingZeros();
        // Writers round a tie in either direction, and the shortest form of a power of two need not be the nearest.
        BigDecimal tolerance = BigDecimal.valueOf(5, exact.scale() + 1);
        return new BigDecimal((float) value).subtract(exact).abs().compareTo(tolerance) > 0
                && new BigDecimal(Float.toString((float) value)).compareTo(exact) != 0;
    }
}

package org.skyshard.executor.kernel.numeric;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.skyshard.common.DecimalText;

/** The text forms of values in CAST. A parser throws IllegalArgumentException or DateTimeException on invalid text. */
final class ValueText {
    private static final DateTimeFormatter TIMESTAMP_OUTPUT = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-MM-dd HH:mm:ss")
            .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
            .toFormatter(Locale.ROOT);
    private static final DateTimeFormatter TIMESTAMP_INPUT = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-M-d")
            .optionalStart()
            .appendLiteral('T')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[XXX][X]")
            .optionalEnd()
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private ValueText() {}

    /** Floating-point values get the shortest digits that identify them, with an exponent outside [1e-4, 1e16). */
    static String format(Object value) {
        if (!(value instanceof Double || value instanceof Float)) {
            return value.toString();
        }
        double number = ((Number) value).doubleValue();
        if (Double.isInfinite(number)) {
            return number > 0 ? "inf" : "-inf";
        }
        if (number == 0 || (Math.abs(number) >= 1e-3 && Math.abs(number) < 1e7)) {
            return value.toString();
        }
        BigDecimal digits = new BigDecimal(value.toString()).stripTrailingZeros();
        int exponent = digits.precision() - digits.scale() - 1;
        if (exponent < -4 || exponent >= 16) {
            return digits.movePointLeft(exponent).stripTrailingZeros().toPlainString()
                    + String.format(Locale.ROOT, "e%+03d", exponent);
        }
        return digits.setScale(Math.max(1, digits.scale())).toPlainString();
    }

    static String formatTimestamp(long microseconds) {
        return TIMESTAMP_OUTPUT.format(LocalDateTime.ofEpochSecond(
                Math.floorDiv(microseconds, 1_000_000), 1000 * Math.floorMod(microseconds, 1_000_000), ZoneOffset.UTC));
    }

    /** Returns microseconds since the epoch. Text with a UTC offset is converted to UTC. */
    static long parseTimestamp(String text) {
        Instant instant = OffsetDateTime.parse(text.strip().replace(' ', 'T'), TIMESTAMP_INPUT)
                .toInstant();
        return Math.addExact(Math.multiplyExact(instant.getEpochSecond(), 1_000_000L), instant.getNano() / 1000);
    }

    static boolean parseBoolean(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> throw new IllegalArgumentException(text);
        };
    }

    /** Returns a BigDecimal, or a Double if the text names an infinity or NaN. */
    static Number parseFloating(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            case "nan", "+nan", "-nan" -> Double.NaN;
            default -> DecimalText.parseDecimal(text.strip());
        };
    }
}

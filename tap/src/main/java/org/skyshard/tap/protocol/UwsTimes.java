package org.skyshard.tap.protocol;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The ISO 8601 times of UWS. A time without a zone is UTC. */
final class UwsTimes {
    private static final DateTimeFormatter OUTPUT_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
    private static final DateTimeFormatter INPUT_FORMAT = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendLiteral('T')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .optionalEnd()
            .appendPattern("[XXX]")
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private UwsTimes() {}

    /** Returns an empty string for null. */
    static String formatTime(@Nullable Instant time) {
        return time == null ? "" : OUTPUT_FORMAT.format(time);
    }

    static Instant parseTime(String name, String text) {
        try {
            return INPUT_FORMAT.parse(text.strip().replaceFirst("^(\\S{10}) ", "$1T"), Instant::from);
        } catch (DateTimeParseException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    name + " must be a time such as 2030-01-31T12:00:00Z, but is '" + text + "'",
                    e);
        }
    }
}

package org.skyshard.executor.kernel.numeric;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.kernel.text.TextBuilder;

/** Converts between timestamps and the ASCII bytes of their usual text. The formatters of {@link ValueText} take ten times as long. */
final class PlainTimestamps {
    static final long INVALID = Long.MIN_VALUE;

    private static final String LAYOUT = "0000-00-00 00:00:00.000000";
    private static final int WHOLE_SECOND_LENGTH = LAYOUT.indexOf('.');
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

    private PlainTimestamps() {}

    /** Returns {@link #INVALID} unless the text is a valid time in {@link #LAYOUT} up to its seconds or beyond, possibly with a T. */
    static long parseTimestamp(byte[] data, int start, int end) {
        int length = end - start;
        if (length < WHOLE_SECOND_LENGTH || length > LAYOUT.length()) {
            return INVALID;
        }
        for (int index = 0; index < length; index++) {
            char expected = LAYOUT.charAt(index);
            byte actual = data[start + index];
            if (expected == '0'
                    ? actual < '0' || actual > '9'
                    : actual != expected && (expected != ' ' || actual != 'T')) {
                return INVALID;
            }
        }
        int year = 100 * parsePair(data, start) + parsePair(data, start + 2);
        int month = parsePair(data, start + 5);
        int day = parsePair(data, start + 8);
        int hour = parsePair(data, start + 11);
        int minute = parsePair(data, start + 14);
        int second = parsePair(data, start + 17);
        if (month < 1
                || month > 12
                || day < 1
                || day > Month.of(month).length(Year.isLeap(year))
                || hour > 23
                || minute > 59
                || second > 59) {
            return INVALID;
        }
        long microseconds = 3600L * hour + 60L * minute + second;
        for (int index = WHOLE_SECOND_LENGTH + 1; index < LAYOUT.length(); index++) {
            microseconds = 10 * microseconds + (index < length ? data[start + index] - '0' : 0);
        }
        return LocalDate.of(year, month, day).toEpochDay() * MICROS_PER_DAY + microseconds;
    }

    /** The kernel of CAST of TIMESTAMP to VARCHAR. */
    static ColumnVector formatTimestamps(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn timestamps = (LongColumn) arguments[0];
        TextBuilder builder = new TextBuilder(rowCount, output);
        for (int row = 0; row < rowCount; row++) {
            if (timestamps.isNull(row)) {
                builder.appendNullRow();
            } else {
                appendTimestamp(timestamps.values()[row], builder);
                builder.finishRow();
            }
        }
        return builder.buildColumn();
    }

    private static void appendTimestamp(long microseconds, TextBuilder builder) {
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(microseconds, MICROS_PER_DAY));
        if (date.getYear() < 0 || date.getYear() > 9999) {
            builder.appendString(ValueText.formatTimestamp(microseconds));
            return;
        }
        long dayMicros = Math.floorMod(microseconds, MICROS_PER_DAY);
        int seconds = (int) (dayMicros / MICROS_PER_SECOND);
        int fraction = (int) (dayMicros % MICROS_PER_SECOND);
        builder.appendWord(formatPair(date.getYear() / 100) | formatPair(date.getYear() % 100) << 16, 4);
        appendField('-', date.getMonthValue(), builder);
        appendField('-', date.getDayOfMonth(), builder);
        appendField(' ', seconds / 3600, builder);
        appendField(':', seconds / 60 % 60, builder);
        appendField(':', seconds % 60, builder);
        if (fraction != 0) {
            long digits = formatPair(fraction / 10_000)
                    | formatPair(fraction / 100 % 100) << 16
                    | formatPair(fraction % 100) << 32;
            // The last digits are the most significant bytes.
            int digitCount = Long.BYTES - Long.numberOfLeadingZeros(digits & 0x0F0F0F0F0F0FL) / Byte.SIZE;
            builder.appendWord('.' | digits << Byte.SIZE, 1 + digitCount);
        }
    }

    private static void appendField(char separator, int value, TextBuilder builder) {
        builder.appendWord(separator | formatPair(value) << Byte.SIZE, 3);
    }

    /** Returns two digits, with the first in the lowest byte. */
    private static long formatPair(int value) {
        return 0x3030L | value / 10 | (long) (value % 10) << Byte.SIZE;
    }

    private static int parsePair(byte[] data, int offset) {
        return 10 * (data[offset] - '0') + (data[offset + 1] - '0');
    }
}

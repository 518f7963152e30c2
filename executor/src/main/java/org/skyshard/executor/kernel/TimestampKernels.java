package org.skyshard.executor.kernel;

import com.google.common.math.LongMath;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.plan.Function;

/** Calendar arithmetic in the proleptic Gregorian calendar, without time zones or leap seconds. */
public final class TimestampKernels {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MINIMUM_MICROS = toMicros(LocalDateTime.of(1, 1, 1, 0, 0));
    private static final long END_MICROS = toMicros(LocalDateTime.of(10_000, 1, 1, 0, 0));
    private static final long MAXIMUM_MONTH_COUNT = 12 * 10_000;

    private TimestampKernels() {}

    public static Operation create(Function function) {
        return switch (function) {
            case TIMESTAMP_ADD ->
                RowKernels.createFunction(
                        DataType.TIMESTAMP,
                        values -> addInterval((Long) values[0], (Long) values[1], (Long) values[2]));
            case TIMESTAMP_FIELD ->
                RowKernels.createFunction(
                        DataType.BIGINT, values -> toDateTime((Long) values[1]).getLong(getField((String) values[0])));
            case TIMESTAMP_MICROSECONDS -> RowKernels.createFunction(DataType.BIGINT, values -> values[0]);
            default -> throw new IllegalArgumentException("not a timestamp function: " + function);
        };
    }

    /** A day of the month that the resulting month lacks becomes its last day. */
    private static @Nullable Long addInterval(long timestamp, long monthCount, long micros) {
        if (monthCount < -MAXIMUM_MONTH_COUNT || monthCount > MAXIMUM_MONTH_COUNT) {
            return null;
        }
        long start =
                monthCount == 0 ? timestamp : toMicros(toDateTime(timestamp).plusMonths(monthCount));
        long sum = LongMath.saturatedAdd(start, micros);
        return sum >= MINIMUM_MICROS && sum < END_MICROS ? sum : null;
    }

    private static TemporalField getField(String name) {
        return name.equals("WEEK_OF_WEEK_BASED_YEAR") ? IsoFields.WEEK_OF_WEEK_BASED_YEAR : ChronoField.valueOf(name);
    }

    private static LocalDateTime toDateTime(long micros) {
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(micros, MICROS_PER_SECOND),
                1000 * (int) Math.floorMod(micros, MICROS_PER_SECOND),
                ZoneOffset.UTC);
    }

    private static long toMicros(LocalDateTime time) {
        return LongMath.saturatedAdd(
                LongMath.saturatedMultiply(time.toEpochSecond(ZoneOffset.UTC), MICROS_PER_SECOND),
                time.get(ChronoField.MICRO_OF_SECOND));
    }
}

package org.skyshard.executor.kernel;

import com.google.common.math.LongMath;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.plan.Function;

/**
 * Calendar arithmetic in the proleptic Gregorian calendar, without time zones or leap seconds. That calendar repeats every 400 years,
 * weekdays included, so each field of a date is read from a table of one cycle.
 */
public final class TimestampKernels {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final int DAYS_PER_CYCLE = 146_097;
    private static final int MONTHS_PER_CYCLE = 4_800;
    private static final long MINIMUM_MICROS = LocalDate.of(1, 1, 1).toEpochDay() * MICROS_PER_DAY;
    private static final long END_MICROS = LocalDate.of(10_000, 1, 1).toEpochDay() * MICROS_PER_DAY;
    private static final long MAXIMUM_MONTH_COUNT = 12 * 10_000;

    /** The first day of each month of the cycle that starts at the epoch, and of the next cycle. */
    private static final int[] MONTH_STARTS = IntStream.rangeClosed(0, MONTHS_PER_CYCLE)
            .map(month -> (int) LocalDate.EPOCH.plusMonths(month).toEpochDay())
            .toArray();

    private static final Map<TemporalField, DateField> DATE_FIELDS = new ConcurrentHashMap<>();

    /** @param values for each day of the cycle that starts at the epoch */
    private record DateField(short[] values, long increasePerCycle) {
        static DateField create(TemporalField field) {
            short[] values = new short[DAYS_PER_CYCLE];
            for (int day = 0; day < DAYS_PER_CYCLE; day++) {
                values[day] = (short) LocalDate.ofEpochDay(day).getLong(field);
            }
            return new DateField(values, LocalDate.ofEpochDay(DAYS_PER_CYCLE).getLong(field) - values[0]);
        }

        long getValue(long day) {
            return values[Math.floorMod(day, DAYS_PER_CYCLE)] + increasePerCycle * Math.floorDiv(day, DAYS_PER_CYCLE);
        }
    }

    private TimestampKernels() {}

    public static Operation create(Function function) {
        return switch (function) {
            case TIMESTAMP_ADD ->
                new Operation(TimestampKernels::addIntervals, DataType.TIMESTAMP, 2 * Operation.SCALAR_NANOS);
            case TIMESTAMP_FIELD ->
                new Operation(TimestampKernels::extractFields, DataType.BIGINT, 3 * Operation.SCALAR_NANOS);
            case TIMESTAMP_MICROSECONDS ->
                new Operation(TimestampKernels::copyValues, DataType.BIGINT, Operation.SIMD_NANOS);
            default -> throw new IllegalArgumentException("not a timestamp function: " + function);
        };
    }

    private static ColumnVector copyValues(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn timestamps = (LongColumn) arguments[0];
        long[] results = output.getLongs(rowCount);
        System.arraycopy(timestamps.values(), 0, results, 0, rowCount);
        return new LongColumn(results, timestamps.nulls());
    }

    /** The arguments are timestamps, months and microseconds. */
    private static ColumnVector addIntervals(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        long[] timestamps = ((LongColumn) arguments[0]).values();
        long[] monthCounts = ((LongColumn) arguments[1]).values();
        long[] micros = ((LongColumn) arguments[2]).values();
        long[] results = output.getLongs(rowCount);
        long[] nulls = null;
        DateField months = null;
        for (int row = 0; row < rowCount; row++) {
            long start = timestamps[row];
            boolean isValid = monthCounts[row] >= -MAXIMUM_MONTH_COUNT && monthCounts[row] <= MAXIMUM_MONTH_COUNT;
            if (monthCounts[row] != 0 && isValid) {
                months = months == null ? getDateField(ChronoField.PROLEPTIC_MONTH) : months;
                start = addMonths(start, monthCounts[row], months);
            }
            results[row] = LongMath.saturatedAdd(start, micros[row]);
            if (!isValid || results[row] < MINIMUM_MICROS || results[row] >= END_MICROS) {
                nulls = Nulls.setRow(nulls, row, rowCount);
            }
        }
        for (ColumnVector argument : arguments) {
            nulls = Nulls.unite(nulls, ((LongColumn) argument).nulls(), rowCount);
        }
        return new LongColumn(results, nulls);
    }

    /** A day of the month that the resulting month lacks becomes its last day. */
    private static long addMonths(long timestamp, long monthCount, DateField months) {
        long day = Math.floorDiv(timestamp, MICROS_PER_DAY);
        long month = months.getValue(day) - months.values()[0];
        long resultDay = Math.min(
                getFirstDay(month + monthCount) + day - getFirstDay(month), getFirstDay(month + monthCount + 1) - 1);
        return LongMath.saturatedAdd(timestamp, (resultDay - day) * MICROS_PER_DAY);
    }

    /** Both the month and the day count from the epoch. */
    private static long getFirstDay(long month) {
        return MONTH_STARTS[Math.floorMod(month, MONTHS_PER_CYCLE)]
                + DAYS_PER_CYCLE * Math.floorDiv(month, MONTHS_PER_CYCLE);
    }

    /** The arguments are the name of the field, which is constant, and timestamps. */
    private static ColumnVector extractFields(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        if (rowCount == 0) {
            return arguments[1];
        }
        BytesColumn names = (BytesColumn) arguments[0];
        String name = names.dictionary().getString(names.codes()[0]);
        TemporalField field =
                name.equals("WEEK_OF_WEEK_BASED_YEAR") ? IsoFields.WEEK_OF_WEEK_BASED_YEAR : ChronoField.valueOf(name);
        long[] timestamps = ((LongColumn) arguments[1]).values();
        long[] results = output.getLongs(rowCount);
        if (field.isDateBased()) {
            DateField dateField = getDateField(field);
            for (int row = 0; row < rowCount; row++) {
                results[row] = dateField.getValue(Math.floorDiv(timestamps[row], MICROS_PER_DAY));
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                results[row] = getTimeField((ChronoField) field, Math.floorMod(timestamps[row], MICROS_PER_DAY));
            }
        }
        return new LongColumn(results, ((LongColumn) arguments[1]).nulls());
    }

    private static long getTimeField(ChronoField field, long microsOfDay) {
        if (field == ChronoField.MICRO_OF_DAY) {
            return microsOfDay;
        } else if (field == ChronoField.HOUR_OF_DAY) {
            return microsOfDay / 3_600_000_000L;
        } else if (field == ChronoField.MINUTE_OF_HOUR) {
            return microsOfDay / 60_000_000 % 60;
        }
        return LocalTime.ofNanoOfDay(1000 * microsOfDay).getLong(field);
    }

    private static DateField getDateField(TemporalField field) {
        return DATE_FIELDS.computeIfAbsent(field, DateField::create);
    }
}

package org.skyshard.tap.format;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/** Writes the values of one column as text. Infinities are {@code +Inf} and {@code -Inf}, as VOTable spells them. */
interface ValueText {
    /** Appends a row's value, or nothing if it is NULL. */
    void appendValue(int row);

    /** Appends UTF-8 text in a format's own escaping. */
    interface StringWriter {
        void appendString(byte[] data, int start, int end);
    }

    /** {@code arrayWriter} receives each array that is not NULL. */
    static ValueText createForArrays(ColumnVector arrays, DataType type, Consumer<ArrayView> arrayWriter) {
        ArrayView array = new ArrayView(type);
        return row -> {
            if (array.selectRow(arrays, row)) {
                arrayWriter.accept(array);
            }
        };
    }

    /** {@code type} is no array type. */
    static ValueText create(ColumnVector vector, DataType type, OutputBuffer output, StringWriter strings) {
        return switch (vector) {
            case DoubleColumn(double[] values) ->
                row -> {
                    if (Double.isFinite(values[row])) {
                        output.appendDouble(values[row]);
                    } else {
                        appendNonFinite(values[row], output);
                    }
                };
            case FloatColumn(float[] values) ->
                row -> {
                    if (Float.isFinite(values[row])) {
                        output.appendFloat(values[row]);
                    } else {
                        appendNonFinite(values[row], output);
                    }
                };
            case IntColumn column ->
                row -> {
                    if (!column.isNull(row)) {
                        output.appendLong(column.values()[row]);
                    }
                };
            case LongColumn column
            when type == DataType.TIMESTAMP ->
                row -> output.appendText(column.isNull(row) ? "" : formatTimestamp(column.values()[row]));
            case LongColumn column ->
                row -> {
                    if (!column.isNull(row)) {
                        output.appendLong(column.values()[row]);
                    }
                };
            case BytesColumn column ->
                row -> {
                    if (!column.isNull(row)) {
                        int[] offsets = column.dictionary().offsets();
                        int code = column.codes()[row];
                        strings.appendString(column.dictionary().data(), offsets[code], offsets[code + 1]);
                    }
                };
            case BooleanColumn _, DecimalColumn _ ->
                row -> output.appendText(vector.isNull(row) ? "" : String.valueOf(vector.getObject(row)));
        };
    }

    /** Returns the DALI form, such as {@code 2026-01-31T23:59:00.25}. */
    static String formatTimestamp(long epochMicros) {
        return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                LocalDateTime.ofInstant(Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS), ZoneOffset.UTC));
    }

    private static void appendNonFinite(double value, OutputBuffer output) {
        if (!Double.isNaN(value)) {
            output.appendText(value > 0 ? "+Inf" : "-Inf");
        }
    }
}

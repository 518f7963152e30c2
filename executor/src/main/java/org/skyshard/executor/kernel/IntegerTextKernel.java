package org.skyshard.executor.kernel;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * CAST of an integer to VARCHAR. Small integers share one dictionary, so that later functions and grouping work on its
 * entries instead of on each row.
 */
final class IntegerTextKernel implements Kernel {
    private static final int MAXIMUM_LENGTH = 20;

    /** Dictionary i has the integers below 2^i. */
    private static final List<BytesDictionary> DICTIONARIES = IntStream.rangeClosed(0, 12)
            .mapToObj(bitCount -> createDictionary(1 << bitCount))
            .toList();

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn column = (LongColumn)
                (arguments[0] instanceof IntColumn
                        ? Casts.convertIntsToLongs(arguments, rowCount, output)
                        : arguments[0]);
        long usedBits = 0;
        for (int row = 0; row < rowCount; row++) {
            usedBits |= column.isNull(row) ? 0 : column.values()[row];
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        if (bitCount >= DICTIONARIES.size()) {
            return formatRows(column, rowCount, output);
        }
        int[] codes = output.getInts(rowCount);
        for (int row = 0; row < rowCount; row++) {
            codes[row] = column.isNull(row) ? BytesColumn.NULL_CODE : (int) column.values()[row];
        }
        return new BytesColumn(codes, DICTIONARIES.get(bitCount));
    }

    private static BytesDictionary createDictionary(int size) {
        long[] values = new long[size];
        Arrays.setAll(values, index -> index);
        return formatRows(new LongColumn(values, null), size, new VectorBuffer(new BufferPool()))
                .dictionary();
    }

    private static BytesColumn formatRows(LongColumn column, int rowCount, VectorBuffer output) {
        TextBuilder builder = new TextBuilder(rowCount, output);
        byte[] digits = new byte[MAXIMUM_LENGTH];
        for (int row = 0; row < rowCount; row++) {
            if (column.isNull(row)) {
                builder.appendNullRow();
            } else {
                builder.appendBytes(digits, writeDigits(column.values()[row], digits), MAXIMUM_LENGTH);
                builder.finishRow();
            }
        }
        return builder.buildColumn();
    }

    /** Writes the text to the end of {@code digits}, and returns its offset. */
    private static int writeDigits(long value, byte[] digits) {
        int offset = MAXIMUM_LENGTH;
        // Negative, because the least value has no positive counterpart.
        long rest = value < 0 ? value : -value;
        for (; rest <= -100; rest /= 100) {
            int pair = (int) -(rest % 100);
            digits[--offset] = (byte) ('0' + pair % 10);
            digits[--offset] = (byte) ('0' + pair / 10);
        }
        do {
            digits[--offset] = (byte) ('0' - rest % 10);
            rest /= 10;
        } while (rest != 0);
        if (value < 0) {
            digits[--offset] = '-';
        }
        return offset;
    }
}

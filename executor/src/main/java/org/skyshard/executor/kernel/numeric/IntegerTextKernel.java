package org.skyshard.executor.kernel.numeric;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.kernel.text.TextBuilder;

/**
 * CAST of an integer to VARCHAR. Small integers share one dictionary, so that later functions and grouping work on its
 * entries instead of on each row.
 */
final class IntegerTextKernel implements Kernel {
    /** The integers below this have one word of digits. */
    private static final long WORD_LIMIT = 100_000_000;

    private static final long ZERO_CHARACTERS = 0x3030303030303030L;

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
        long lastValue = 0;
        boolean hasValue = false;
        for (int row = 0; row < rowCount; row++) {
            long value = column.values()[row];
            if (column.isNull(row)) {
                builder.appendNullRow();
            } else if (hasValue && value == lastValue) {
                builder.repeatLastValue();
            } else {
                appendInteger(value, builder);
                builder.finishRow();
                lastValue = value;
                hasValue = true;
            }
        }
        return builder.buildColumn();
    }

    private static void appendInteger(long value, TextBuilder builder) {
        if (value < 0) {
            builder.appendWord('-', 1);
        }
        long leading = Math.abs(value / WORD_LIMIT);
        if (leading >= WORD_LIMIT) {
            appendDigits(leading / WORD_LIMIT, false, builder);
        }
        if (leading > 0) {
            appendDigits(leading % WORD_LIMIT, leading >= WORD_LIMIT, builder);
        }
        appendDigits(Math.abs(value % WORD_LIMIT), leading > 0, builder);
    }

    /** Splits eight digits into halves, pairs and single digits. Each step divides all fields of the word by one multiplication. */
    private static void appendDigits(long value, boolean keepsLeadingZeros, TextBuilder builder) {
        long halves = value / 10_000 | value % 10_000 << 32;
        long hundreds = halves * 10_486 >>> 20 & 0x0000007F0000007FL;
        long pairs = hundreds | halves - 100 * hundreds << 16;
        long tens = pairs * 103 >>> 10 & 0x000F000F000F000FL;
        long digits = tens | pairs - 10 * tens << 8;
        int skippedCount = keepsLeadingZeros ? 0 : Long.numberOfTrailingZeros(digits | 1L << 56) / Byte.SIZE;
        builder.appendWord((digits | ZERO_CHARACTERS) >>> skippedCount * Byte.SIZE, Long.BYTES - skippedCount);
    }
}

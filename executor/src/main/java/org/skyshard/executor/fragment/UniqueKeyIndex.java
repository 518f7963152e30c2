package org.skyshard.executor.fragment;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;

/** Builds the operation that maps an integer key to the row of a table that has it, or to -1. It is thread-safe. */
final class UniqueKeyIndex {
    static final int NO_ROW = -1;
    /** An array indexed by key is used if it has at most this many elements for each row. */
    private static final int MAXIMUM_ARRAY_FACTOR = 4;

    private UniqueKeyIndex() {}

    /** Returns nothing if a key occurs twice. */
    static Optional<Operation> create(ColumnVector keys, int rowCount) {
        if (rowCount > 0 && isSequence(keys, rowCount)) {
            return Optional.of(createSequenceLookup(getKey(keys, 0), rowCount));
        }
        LongSummaryStatistics range = summarizeKeys(keys, rowCount);
        return isDense(range, rowCount) ? createArrayLookup(keys, rowCount, range) : createHashLookup(keys, rowCount);
    }

    /** Returns the memory that {@link #create} allocates. */
    static long computeBytes(ColumnVector keys, int rowCount) {
        if (isSequence(keys, rowCount)) {
            return 0;
        }
        LongSummaryStatistics range = summarizeKeys(keys, rowCount);
        return isDense(range, rowCount)
                ? (range.getMax() - range.getMin() + 1) * Integer.BYTES
                : (long) HashCommon.arraySize(rowCount, Hash.DEFAULT_LOAD_FACTOR) * (Long.BYTES + Integer.BYTES);
    }

    private static LongSummaryStatistics summarizeKeys(ColumnVector keys, int rowCount) {
        return IntStream.range(0, rowCount)
                .filter(row -> !keys.isNull(row))
                .mapToLong(row -> getKey(keys, row))
                .summaryStatistics();
    }

    private static boolean isDense(LongSummaryStatistics range, int rowCount) {
        return range.getCount() > 0
                && Long.compareUnsigned(range.getMax() - range.getMin(), (long) MAXIMUM_ARRAY_FACTOR * rowCount) <= 0;
    }

    private static Optional<Operation> createHashLookup(ColumnVector keys, int rowCount) {
        Long2IntOpenHashMap rowsByKey = new Long2IntOpenHashMap(rowCount);
        rowsByKey.defaultReturnValue(NO_ROW);
        for (int row = 0; row < rowCount; row++) {
            if (!keys.isNull(row) && rowsByKey.put(getKey(keys, row), row) != NO_ROW) {
                return Optional.empty();
            }
        }
        return Optional.of(createLookup(rowsByKey::get, 6 * Operation.SCALAR_NANOS));
    }

    private static Optional<Operation> createArrayLookup(ColumnVector keys, int rowCount, LongSummaryStatistics range) {
        long firstKey = range.getMin();
        int[] rows = new int[(int) (range.getMax() - firstKey) + 1];
        Arrays.fill(rows, NO_ROW);
        for (int row = 0; row < rowCount; row++) {
            if (!keys.isNull(row)) {
                int index = (int) (getKey(keys, row) - firstKey);
                if (rows[index] != NO_ROW) {
                    return Optional.empty();
                }
                rows[index] = row;
            }
        }
        return Optional.of(createLookup(
                key -> Long.compareUnsigned(key - firstKey, rows.length) < 0 ? rows[(int) (key - firstKey)] : NO_ROW,
                Operation.SCALAR_NANOS));
    }

    private static boolean isSequence(ColumnVector keys, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (keys.isNull(row) || getKey(keys, row) != getKey(keys, 0) + row) {
                return false;
            }
        }
        return true;
    }

    static Operation createSequenceLookup(long firstKey, int tableRowCount) {
        Operation general = createLookup(
                key -> Long.compareUnsigned(key - firstKey, tableRowCount) < 0 ? (int) (key - firstKey) : NO_ROW,
                Operation.SIMD_NANOS);
        if (firstKey < Integer.MIN_VALUE || firstKey > Integer.MAX_VALUE - tableRowCount) {
            return general;
        }
        Kernel kernel = (arguments, rowCount, output) -> {
            if (!(arguments[0] instanceof IntColumn(int[] keys, long[] nulls)) || nulls != null) {
                return general.kernel().apply(arguments, rowCount, output);
            }
            int[] rows = output.getInts(rowCount);
            int offset = (int) firstKey;
            int lastRow = tableRowCount - 1;
            for (int index = 0; index < rowCount; index++) {
                int row = keys[index] - offset;
                rows[index] = row | (row | lastRow - row) >> 31;
            }
            return new IntColumn(rows, null);
        };
        return new Operation(kernel, DataType.INTEGER, Operation.SIMD_NANOS);
    }

    private static Operation createLookup(LongToIntFunction findRow, double nanosPerRow) {
        Kernel kernel = (arguments, rowCount, output) -> {
            int[] rows = output.getInts(rowCount);
            ColumnVector keys = arguments[0];
            long[] nulls = keys instanceof IntColumn column ? column.nulls() : ((LongColumn) keys).nulls();
            for (int index = 0; index < rowCount; index++) {
                rows[index] = Bitmaps.isSet(nulls, index) ? NO_ROW : findRow.applyAsInt(getKey(keys, index));
            }
            return new IntColumn(rows, null);
        };
        return new Operation(kernel, DataType.INTEGER, nanosPerRow);
    }

    static long getKey(ColumnVector keys, int row) {
        return keys instanceof IntColumn column ? column.values()[row] : ((LongColumn) keys).values()[row];
    }
}

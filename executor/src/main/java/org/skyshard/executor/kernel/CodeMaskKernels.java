package org.skyshard.executor.kernel;

import java.lang.reflect.Array;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;

/** Looks the rows of {@link CodeMasks} up in a table that has a value for each dictionary entry. */
public final class CodeMaskKernels {
    /** Compressing one vector takes as long as looking this many rows up by their codes. */
    private static final int ROWS_PER_VECTOR = 2;

    private CodeMaskKernels() {}

    /** Returns null if {@link LookupKernels#lookUpCodes} is faster, or if {@code table} has a NULL bitmap or ends within a mask. */
    public static @Nullable ColumnVector lookUpMasks(
            ColumnVector table, CodeMasks codes, int rowCount, VectorBuffer output) {
        return switch (table) {
            case BooleanColumn(long[] values, long[] nulls)
            when nulls == null -> new BooleanColumn(lookUpBits(values, codes, output.getBitmap(rowCount)), null);
            case IntColumn(int[] values, long[] nulls)
            when nulls == null && shouldCompress(values, codes, rowCount) ->
                new IntColumn(lookUpValues(values, codes, rowCount, output::getInts), null);
            case LongColumn(long[] values, long[] nulls)
            when nulls == null && shouldCompress(values, codes, rowCount) ->
                new LongColumn(lookUpValues(values, codes, rowCount, output::getLongs), null);
            case FloatColumn(float[] values)
            when shouldCompress(values, codes, rowCount) ->
                new FloatColumn(lookUpValues(values, codes, rowCount, output::getFloats));
            case DoubleColumn(double[] values)
            when shouldCompress(values, codes, rowCount) ->
                new DoubleColumn(lookUpValues(values, codes, rowCount, output::getDoubles));
            case BytesColumn strings
            when shouldCompress(strings.codes(), codes, rowCount) ->
                new BytesColumn(lookUpValues(strings.codes(), codes, rowCount, output::getInts), strings.dictionary());
            default -> null;
        };
    }

    private static boolean shouldCompress(Object table, CodeMasks codes, int rowCount) {
        return Array.getLength(table) >>> 6 >= Bitmaps.getWordCount(codes.entryCount())
                && codes.maskCount() * (Long.SIZE / CompressKernels.getLaneCount(table)) * ROWS_PER_VECTOR <= rowCount;
    }

    private static <T> T lookUpValues(T table, CodeMasks codes, int rowCount, IntFunction<T> allocator) {
        T results = allocator.apply(rowCount + ArrayLease.PADDING);
        CompressKernels.compressBlocks(table, codes.masks(), codes.wordIndexes(), codes.maskCount(), results, 0);
        return results;
    }

    private static long[] lookUpBits(long[] table, CodeMasks codes, long[] bitmap) {
        long[] masks = codes.masks();
        int[] wordIndexes = codes.wordIndexes();
        long pendingBits = 0;
        int row = 0;
        for (int index = 0; index < codes.maskCount(); index++) {
            long bits = Long.compress(table[wordIndexes[index]], masks[index]);
            int endRow = row + Long.bitCount(masks[index]);
            pendingBits |= bits << row;
            bitmap[row >>> 6] = pendingBits;
            // Whether a mask completes its word is unpredictable, so no branch depends on it.
            long incompleteMask = (endRow >>> 6) - (row >>> 6) - 1L;
            pendingBits = pendingBits & incompleteMask | bits >>> 1 >>> ~row;
            row = endRow;
        }
        if ((row & 63) != 0) {
            bitmap[row >>> 6] = pendingBits;
        }
        return bitmap;
    }
}

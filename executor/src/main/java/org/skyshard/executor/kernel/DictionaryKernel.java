package org.skyshard.executor.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/**
 * Applies a function of one VARCHAR column to each dictionary entry once, and looks the rows' results up by code.
 * The function cannot fail, and its other arguments are constant. For one thread.
 */
public final class DictionaryKernel implements Kernel {
    private final Kernel function;
    private final int columnIndex;
    private @Nullable BytesDictionary dictionary;
    /** The result for NULL, then one for each entry. */
    private @Nullable ColumnVector results;

    private DictionaryKernel(Kernel function, int columnIndex) {
        this.function = function;
        this.columnIndex = columnIndex;
    }

    public static Operation wrap(Operation operation, int columnIndex) {
        return new Operation(
                new DictionaryKernel(operation.kernel(), columnIndex), operation.type(), 2 * Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        BytesColumn column = (BytesColumn) arguments[columnIndex];
        if (results == null || column.dictionary() != dictionary) {
            if (column.dictionary().size() > 2L * rowCount + 8) {
                return function.apply(arguments, rowCount, output);
            }
            results = applyToEntries(arguments, column.dictionary());
            dictionary = column.dictionary();
        }
        int[] codes = column.codes();
        if (results instanceof BooleanColumn(long[] values, long[] nulls)) {
            int size = column.dictionary().size();
            return new BooleanColumn(
                    lookUpBits(values, size, codes, rowCount, output.getBitmap(rowCount)),
                    nulls == null ? null : lookUpBits(nulls, size, codes, rowCount, Bitmaps.allocate(rowCount)));
        }
        int[] rows = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            rows[row] = codes[row] + 1;
        }
        return Vectors.gather(results, rows, rowCount);
    }

    private ColumnVector applyToEntries(ColumnVector[] arguments, BytesDictionary entries) {
        int count = entries.size() + 1;
        int[] codes = new int[count];
        Arrays.setAll(codes, index -> index - 1);
        ColumnVector[] entryArguments = new ColumnVector[arguments.length];
        for (int index = 0; index < arguments.length; index++) {
            entryArguments[index] = index == columnIndex
                    ? new BytesColumn(codes, entries)
                    : Vectors.gather(arguments[index], new int[count], count);
        }
        return function.apply(entryArguments, count, new VectorBuffer(new BufferPool()));
    }

    private static long[] lookUpBits(long[] table, int entryCount, int[] codes, int rowCount, long[] bitmap) {
        if (entryCount < Integer.SIZE) {
            BitmapKernels.lookUpSmallTable((int) table[0], codes, rowCount, bitmap);
        } else {
            BitmapKernels.lookUpTable(table, codes, rowCount, bitmap);
        }
        return bitmap;
    }
}

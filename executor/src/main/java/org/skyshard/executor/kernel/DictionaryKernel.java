package org.skyshard.executor.kernel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/**
 * Applies a function of VARCHAR columns once to each combination of their dictionary entries and NULL, and looks the
 * rows' results up by code. The function cannot fail, and its other arguments are constant. For one thread.
 */
public final class DictionaryKernel implements Kernel {
    /** Few enough combinations to compute them all even for a single row. */
    private static final int SMALL_COMBINATION_COUNT = 10;

    private final Kernel function;
    private final int[] columnIndexes;
    private final @Nullable BytesDictionary[] dictionaries;
    /** Indexed in mixed radix, with the first column most significant and each digit a code plus one. */
    private @Nullable ColumnVector results;

    private int combinationCount;

    private DictionaryKernel(Kernel function, int[] columnIndexes) {
        this.function = function;
        this.columnIndexes = columnIndexes;
        dictionaries = new BytesDictionary[columnIndexes.length];
    }

    /** @param columnIndexes the arguments that are not constant */
    public static Operation wrap(Operation operation, int[] columnIndexes) {
        return new Operation(
                new DictionaryKernel(operation.kernel(), columnIndexes), operation.type(), 2 * Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        ColumnVector table = loadResults(arguments, rowCount, output);
        if (table == null) {
            return function.apply(arguments, rowCount, output);
        }
        VectorBuffer scratch = output.createScratch();
        int[] codes = combineCodes(arguments, rowCount, scratch);
        ColumnVector result;
        if (table instanceof BooleanColumn(long[] values, long[] nulls)) {
            result = new BooleanColumn(
                    lookUpBits(values, codes, rowCount, output.getBitmap(rowCount)),
                    nulls == null ? null : lookUpBits(nulls, codes, rowCount, Bitmaps.allocate(rowCount)));
        } else {
            int[] rows = scratch.getInts(rowCount);
            for (int row = 0; row < rowCount; row++) {
                rows[row] = codes[row] + 1;
            }
            result = Vectors.gather(table, rows, rowCount);
        }
        scratch.release();
        return result;
    }

    /** Returns null if there are too many combinations for the rows. */
    private @Nullable ColumnVector loadResults(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double count = 1;
        boolean isRepeated = true;
        for (int column = 0; column < columnIndexes.length; column++) {
            BytesDictionary dictionary = getColumn(arguments, column).dictionary();
            count *= dictionary.size() + 1.0;
            if (dictionary != dictionaries[column]) {
                dictionaries[column] = dictionary;
                results = null;
                isRepeated = false;
            }
        }
        // Computed strings have a new dictionary in each batch, often with an entry for each row.
        if (results == null && count <= (isRepeated ? 2.0 : 0.5) * rowCount + SMALL_COMBINATION_COUNT) {
            combinationCount = (int) count;
            results = applyToCombinations(arguments, output);
        }
        return results;
    }

    private ColumnVector applyToCombinations(ColumnVector[] arguments, VectorBuffer output) {
        ColumnVector[] combinations = new ColumnVector[arguments.length];
        Arrays.setAll(
                combinations, index -> Vectors.gather(arguments[index], new int[combinationCount], combinationCount));
        int stride = combinationCount;
        for (int column = 0; column < columnIndexes.length; column++) {
            BytesColumn values = getColumn(combinations, column);
            int radix = values.dictionary().size() + 1;
            stride /= radix;
            for (int index = 0; index < combinationCount; index++) {
                values.codes()[index] = index / stride % radix - 1;
            }
        }
        VectorBuffer scratch = output.createScratch();
        ColumnVector values = Vectors.gather(
                function.apply(combinations, combinationCount, scratch),
                IntStream.range(0, combinationCount).toArray(),
                combinationCount);
        scratch.release();
        return values;
    }

    /** Returns each row's index in the results, minus one. */
    private int[] combineCodes(ColumnVector[] arguments, int rowCount, VectorBuffer scratch) {
        int[] codes = getColumn(arguments, 0).codes();
        for (int column = 1; column < columnIndexes.length; column++) {
            int[] digits = getColumn(arguments, column).codes();
            int radix = getColumn(arguments, column).dictionary().size() + 1;
            int[] combined = scratch.getInts(rowCount);
            for (int row = 0; row < rowCount; row++) {
                combined[row] = (codes[row] + 1) * radix + digits[row];
            }
            codes = combined;
        }
        return codes;
    }

    private BytesColumn getColumn(ColumnVector[] arguments, int column) {
        return (BytesColumn) arguments[columnIndexes[column]];
    }

    private long[] lookUpBits(long[] table, int[] codes, int rowCount, long[] bitmap) {
        if (combinationCount <= Integer.SIZE) {
            BitmapKernels.lookUpSmallTable((int) table[0], codes, rowCount, bitmap);
        } else {
            BitmapKernels.lookUpTable(table, 1, codes, rowCount, bitmap);
        }
        return bitmap;
    }
}

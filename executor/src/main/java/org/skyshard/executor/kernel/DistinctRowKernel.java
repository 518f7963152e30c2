package org.skyshard.executor.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;

/**
 * Applies a function of long texts or arrays once to each distinct combination of arguments. A join repeats such values by their
 * codes, and the rows then also share their results.
 */
public record DistinctRowKernel(Kernel function) implements Kernel {
    /** Finding the equal rows takes longer than copying shorter values. */
    public static final int MINIMUM_MEAN_VALUE_BYTES = 256;

    public static Operation wrap(Operation operation) {
        return new Operation(
                new DistinctRowKernel(operation.kernel()),
                operation.type(),
                operation.nanosPerRow(),
                operation.canFail());
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        if (!hasLongValues(arguments, rowCount)) {
            return function.apply(arguments, rowCount, output);
        }
        Map<List<@Nullable Object>, Integer> indexesByKey = new HashMap<>();
        int[] distinctRows = new int[rowCount];
        int[] resultIndexes = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            resultIndexes[row] = indexesByKey.computeIfAbsent(createKey(arguments, row), _ -> indexesByKey.size());
            distinctRows[resultIndexes[row]] = row;
        }
        ColumnVector[] distinctArguments = new ColumnVector[arguments.length];
        Arrays.setAll(distinctArguments, index -> Vectors.gather(arguments[index], distinctRows, indexesByKey.size()));
        return Vectors.gather(function.apply(distinctArguments, indexesByKey.size(), output), resultIndexes, rowCount);
    }

    private static boolean hasLongValues(ColumnVector[] arguments, int rowCount) {
        long byteCount = 0;
        for (ColumnVector argument : arguments) {
            if (argument instanceof BytesColumn column) {
                for (int row = 0; row < rowCount; row++) {
                    byteCount += column.getLength(row);
                }
            }
        }
        return byteCount > (long) MINIMUM_MEAN_VALUE_BYTES * rowCount;
    }

    /** Returns a key that is equal for rows with the same values and dictionary codes. */
    public static List<@Nullable Object> createKey(ColumnVector[] arguments, int row) {
        List<@Nullable Object> key = new ArrayList<>(arguments.length);
        for (ColumnVector argument : arguments) {
            key.add(argument instanceof BytesColumn column ? (Object) column.codes()[row] : argument.getObject(row));
        }
        return key;
    }
}

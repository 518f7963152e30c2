package org.skyshard.executor.model.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * Turns features into columns of integer keys, so that every kind of split is "go right if the key is above a threshold". A missing
 * value is the least or the greatest key, so a feature has up to two columns, and two more for each category that a split tests. Column 0 has only zeros.
 */
public final class SplitKeys {
    /** @param category NaN for the order of the feature; otherwise the key is 1 for this value, and 0 for any other */
    public record KeyColumn(int feature, boolean isMissingRight, double category) {}

    private final Tensor input;

    /** For each feature, its distinct thresholds, among which a key is a rank. Null if features and thresholds are floats, whose bits are keys. */
    private final double @Nullable [][] thresholds;

    private final List<KeyColumn> columns = new ArrayList<>();
    private final Map<KeyColumn, Integer> indexesByColumn = new HashMap<>();

    /** @param thresholds ascending for each feature, and without -0.0 */
    public SplitKeys(Tensor input, double @Nullable [][] thresholds) {
        this.input = input;
        this.thresholds = thresholds;
    }

    public int addColumn(KeyColumn column) {
        return indexesByColumn.computeIfAbsent(column, _ -> {
            columns.add(column);
            return columns.size();
        });
    }

    public int getColumnCount() {
        return columns.size() + 1;
    }

    /** Keys have the order of the values, and no value's key is between those of two adjacent integers. */
    public int computeKey(int feature, double value) {
        if (thresholds == null) {
            return computeFloatKey((float) value);
        }
        int index = Arrays.binarySearch(thresholds[feature], value + 0.0);
        return index >= 0 ? 2 * index + 1 : 2 * ~index;
    }

    private static int computeFloatKey(float value) {
        int bits = Float.floatToRawIntBits(value);
        return ((bits & Integer.MAX_VALUE) ^ (bits >> 31)) - (bits >> 31);
    }

    void computeKeys(Workspace workspace, int[] keys, int keyStride) {
        for (int index = 0; index < columns.size(); index++) {
            KeyColumn column = columns.get(index);
            int missingKey = column.isMissingRight() ? Integer.MAX_VALUE : Integer.MIN_VALUE;
            int source = column.feature() * workspace.stride;
            int target = (index + 1) * keyStride;
            if (thresholds == null && Double.isNaN(column.category())) {
                convertFloats(workspace.getFloats(input), source, missingKey, keys, target, workspace.rowCount);
                continue;
            }
            for (int row = 0; row < workspace.rowCount; row++) {
                double value = workspace.getValue(input, source + row);
                keys[target + row] = Double.isNaN(value)
                        ? missingKey
                        : Double.isNaN(column.category())
                                ? computeKey(column.feature(), value)
                                : value == column.category() ? 1 : 0;
            }
        }
    }

    private static void convertFloats(
            float[] values, int source, int missingKey, int[] keys, int target, int rowCount) {
        for (int row = 0; row < rowCount; row += FloatKernels.FLOATS.length()) {
            IntVector bits = FloatVector.fromArray(FloatKernels.FLOATS, values, source + row)
                    .reinterpretAsInts();
            IntVector magnitude = bits.and(Integer.MAX_VALUE);
            magnitude
                    .blend(magnitude.neg(), bits.lt(0))
                    .blend(
                            missingKey,
                            magnitude.compare(VectorOperators.GT, Float.floatToRawIntBits(Float.POSITIVE_INFINITY)))
                    .intoArray(keys, target + row);
        }
    }
}

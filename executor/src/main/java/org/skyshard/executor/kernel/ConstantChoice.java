package org.skyshard.executor.kernel;

import jdk.incubator.vector.LongVector;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;

/** {@code CASE WHEN condition THEN trueValue ELSE falseValue END} for BIGINT constants, as in a conditional count. */
public record ConstantChoice(long trueValue, long falseValue) implements Kernel {
    private static final int LANE_COUNT = LongVector.SPECIES_PREFERRED.length();

    /** For each group of condition bits, a vector that is -1 in the lanes of the set bits. */
    private static final long[] LANE_MASKS = createLaneMasks();

    public Operation toOperation() {
        return new Operation(this, DataType.BIGINT, Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        long[] conditions = ((BooleanColumn) arguments[0]).values();
        long[] results = output.getLongs(rowCount + LANE_COUNT);
        long difference = trueValue - falseValue;
        for (int row = 0; row < rowCount; row += LANE_COUNT) {
            int bits = (int) (conditions[row >>> 6] >>> row) & (1 << LANE_COUNT) - 1;
            LongVector.fromArray(LongVector.SPECIES_PREFERRED, LANE_MASKS, bits * LANE_COUNT)
                    .and(difference)
                    .add(falseValue)
                    .intoArray(results, row);
        }
        return new LongColumn(results, null);
    }

    private static long[] createLaneMasks() {
        long[] masks = new long[LANE_COUNT * (1 << LANE_COUNT)];
        for (int index = 0; index < masks.length; index++) {
            masks[index] = -(index / LANE_COUNT >>> index % LANE_COUNT & 1);
        }
        return masks;
    }
}

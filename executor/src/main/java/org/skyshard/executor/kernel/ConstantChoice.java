package org.skyshard.executor.kernel;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;

/** {@code CASE WHEN condition THEN trueValue ELSE falseValue END} for INTEGER constants, as in a conditional count. */
public record ConstantChoice(int trueValue, int falseValue) implements Kernel {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** Moves bit i of lane i into its sign. */
    private static final IntVector SHIFTS =
            IntVector.zero(INTS).addIndex(1).neg().add(Integer.SIZE - 1);

    public Operation toOperation() {
        return new Operation(this, DataType.INTEGER, Operation.SIMD_NANOS);
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        int[] results = output.getInts(rowCount + INTS.length());
        chooseValues(((BooleanColumn) arguments[0]).values(), rowCount, results);
        return new IntColumn(results, null);
    }

    private void chooseValues(long[] conditions, int rowCount, int[] results) {
        for (int row = 0; row < rowCount; row += INTS.length()) {
            IntVector.broadcast(INTS, (int) (conditions[row >>> 6] >>> row))
                    .lanewise(VectorOperators.LSHL, SHIFTS)
                    .lanewise(VectorOperators.ASHR, Integer.SIZE - 1)
                    .and(trueValue - falseValue)
                    .add(falseValue)
                    .intoArray(results, row);
        }
    }
}

package org.skyshard.executor.aggregate.fit;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.FitStep;
import org.skyshard.plan.Function;

/** Runs a {@link FitProgram} on a block of rows. A condition is 1, 0 or NaN. For one thread. */
final class ModelEvaluator {
    /** The functions that need no kernel. */
    static final Set<Function> FUNCTIONS =
            Sets.union(EnumSet.range(Function.AND, Function.CASE), EnumSet.range(Function.ADD, Function.DIVIDE));

    final double[][] registers;

    private final FitProgram program;
    private final VectorBuffer buffer = new VectorBuffer(new BufferPool());

    ModelEvaluator(FitProgram program, int blockRowCount) {
        this.program = program;
        registers = new double[program.registerCount][blockRowCount];
    }

    void evaluateBlock(double[] parameters, int blockRowCount) {
        for (FitProgram.Instruction instruction : program.instructions) {
            FitStep step = instruction.step();
            double[] results = registers[instruction.result().index()];
            Function function = instruction.function();
            if (function != null) {
                applyFunction(
                        function,
                        instruction,
                        results,
                        instruction.result().isUniform() ? BlockKernels.LANE_COUNT : blockRowCount);
            } else {
                Arrays.fill(
                        results,
                        0,
                        BlockKernels.LANE_COUNT,
                        step.hasParameter() ? parameters[step.getParameter()] : step.getConstant());
            }
        }
    }

    private void applyFunction(Function function, FitProgram.Instruction instruction, double[] results, int rowCount) {
        FitProgram.Register[] operands = instruction.operands();
        FitProgram.Register first = operands[0];
        FitProgram.Register last = operands[operands.length - 1];
        double[] left = registers[first.index()];
        double[] right = registers[last.index()];

        switch (function) {
            case ADD -> BlockKernels.addBlocks(left, first.getMask(), right, last.getMask(), results, rowCount);
            case SUBTRACT ->
                BlockKernels.subtractBlocks(left, first.getMask(), right, last.getMask(), results, rowCount);
            case MULTIPLY ->
                BlockKernels.multiplyBlocks(left, first.getMask(), right, last.getMask(), results, rowCount);
            case DIVIDE -> BlockKernels.divideBlocks(left, first.getMask(), right, last.getMask(), results, rowCount);
            case CASE ->
                BlockKernels.selectBlocks(
                        expandRegister(first, rowCount),
                        expandRegister(operands[1], rowCount),
                        expandRegister(last, rowCount),
                        results,
                        rowCount);
            default -> {
                Kernel kernel = instruction.kernel();
                if (kernel == null) {
                    for (int row = 0; row < rowCount; row++) {
                        results[row] =
                                testCondition(function, left[row & first.getMask()], right[row & last.getMask()]);
                    }
                } else {
                    ColumnVector[] arguments = {
                        new DoubleColumn(expandRegister(first, rowCount)),
                        new DoubleColumn(expandRegister(last, rowCount))
                    };
                    System.arraycopy(
                            ((DoubleColumn) kernel.apply(arguments, rowCount, buffer)).values(),
                            0,
                            results,
                            0,
                            rowCount);
                }
            }
        }
    }

    private double[] expandRegister(FitProgram.Register register, int rowCount) {
        double[] values = registers[register.index()];
        if (register.isUniform()) {
            Arrays.fill(values, BlockKernels.LANE_COUNT, rowCount, values[0]);
        }
        return values;
    }

    private static double testCondition(Function function, double left, double right) {
        boolean isTrue = switch (function) {
            case AND -> left == 1 && right == 1;
            case OR -> left == 1 || right == 1;
            case NOT -> left == 0;
            case IS_NULL -> Double.isNaN(left);
            case IS_NOT_NULL -> !Double.isNaN(left);
            case EQUAL -> left == right;
            case NOT_EQUAL -> left < right || left > right;
            case LESS -> left < right;
            case LESS_OR_EQUAL -> left <= right;
            case GREATER -> left > right;
            case GREATER_OR_EQUAL -> left >= right;
            default -> throw new IllegalArgumentException("not a condition of a fit: " + function);
        };
        boolean isDecided = function == Function.IS_NOT_NULL || (function == Function.AND && (left == 0 || right == 0));
        return isTrue ? 1 : isDecided || !(Double.isNaN(left) || Double.isNaN(right)) ? 0 : Double.NaN;
    }
}

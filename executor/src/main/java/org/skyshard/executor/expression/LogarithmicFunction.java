package org.skyshard.executor.expression;

import org.jspecify.annotations.Nullable;
import org.skyshard.executor.expression.Arithmetic.WithConstant;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.numeric.LogarithmBinKernel;
import org.skyshard.plan.Function;

/** A function that differs from {@code scale * log2(x) + offset} by {@code error} at most, for any positive x in the range of REAL. */
record LogarithmicFunction(double scale, double offset, double error) {
    private static final double RELATIVE_STEP_ERROR = 0x1p-49;

    /** Returns the node for FLOOR of the value, or null unless the value is such a function of a REAL or DOUBLE. */
    static @Nullable Node createFloor(Node value) {
        MonotoneFunction exact = MonotoneFunction.findIgnoringRounding(value);
        LogarithmicFunction linear = exact == null ? null : find(value);
        if (exact == null || linear == null) {
            return null;
        }
        LogarithmBinKernel kernel = new LogarithmBinKernel(linear.scale, linear.offset, linear.error, exact.operator());
        return kernel.isAccurate()
                ? value.graph.applyOperation(new Floor(value), kernel.toOperation(), exact.input())
                : null;
    }

    private record Floor(Node value) {}

    /** The node is a {@link MonotoneFunction}. */
    private static @Nullable LogarithmicFunction find(Node node) {
        if (node.signature == Function.LN || node.signature == Function.LOG10) {
            return createRounded(node.signature == Function.LN ? Math.log(2) : Math.log10(2), 0, 0);
        }
        if (!(node.signature instanceof WithConstant(Function function, double constant))
                || !(find(node.arguments[0])
                        instanceof LogarithmicFunction(double scale, double offset, double error))) {
            return null;
        }
        return switch (function) {
            case ADD -> createRounded(scale, offset + constant, error);
            case SUBTRACT -> createRounded(-scale, constant - offset, error);
            case MULTIPLY -> createRounded(scale * constant, offset * constant, error * Math.abs(constant));
            case DIVIDE -> createRounded(scale / constant, offset / constant, error / Math.abs(constant));
            default -> null;
        };
    }

    /** Adds the rounding errors of one step, underflow included, in the function and in its coefficients. */
    private static LogarithmicFunction createRounded(double scale, double offset, double error) {
        double magnitude = Math.abs(scale) * LogarithmBinKernel.MAXIMUM_LOGARITHM + Math.abs(offset) + error;
        return new LogarithmicFunction(scale, offset, error + magnitude * RELATIVE_STEP_ERROR + Double.MIN_NORMAL);
    }
}

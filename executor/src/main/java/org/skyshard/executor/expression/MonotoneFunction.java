package org.skyshard.executor.expression;

import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.executor.expression.Arithmetic.WithConstant;
import org.skyshard.executor.expression.Comparisons.FloatingRange;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.kernel.numeric.Logarithm;
import org.skyshard.plan.Function;

/**
 * A function of one REAL value that is monotone as computed, rounding included, so that a range of its results is
 * exactly a range of its input: {@code 31.4 - 2.5 * LOG10(flux) < 24} becomes one comparison of {@code flux}.
 *
 * <p>Correctly rounded operations with a constant are monotone. A logarithm is not correctly rounded, so it qualifies
 * only when applied to the REAL itself, whose neighboring values differ by far more than its error.
 *
 * @param lowestInput the least input whose result is not NULL
 */
record MonotoneFunction(Node input, float lowestInput, boolean isIncreasing, DoubleUnaryOperator operator) {
    private static final int MAXIMUM_DEPTH = 8;

    /** Returns null if the node is not such a function. */
    static @Nullable MonotoneFunction find(Node node) {
        return node.type == DataType.DOUBLE ? find(node, MAXIMUM_DEPTH, false) : null;
    }

    /** As {@link #find(Node)}, but the input may be the DOUBLE argument of a logarithm. {@link #findPreimage} is then invalid. */
    static @Nullable MonotoneFunction findIgnoringRounding(Node node) {
        return node.type == DataType.DOUBLE ? find(node, MAXIMUM_DEPTH, true) : null;
    }

    /** Returns the inputs whose results are in the closed range; its minimum exceeds its maximum if there is none. */
    FloatingRange findPreimage(double minimum, double maximum) {
        long first = findFirstKey(result -> isIncreasing ? result >= minimum : result <= maximum);
        long end = findFirstKey(result -> isIncreasing ? result > maximum : result < minimum);
        return first < end ? new FloatingRange(toValue(first), toValue(end - 1)) : new FloatingRange(1, 0);
    }

    private static @Nullable MonotoneFunction find(Node node, int depth, boolean allowsDoubleInput) {
        if (node.arguments.length != 1 || depth == 0 || node instanceof ParentNode) {
            return null;
        }
        Node argument = node.arguments[0];
        if (node.signature == Function.CAST && argument.type == DataType.REAL) {
            return new MonotoneFunction(argument, Float.NEGATIVE_INFINITY, true, DoubleUnaryOperator.identity());
        }
        Node source = Conversions.removeWidening(argument);
        if ((source.type == DataType.REAL || allowsDoubleInput)
                && (node.signature == Function.LN || node.signature == Function.LOG10)) {
            Logarithm logarithm = node.signature == Function.LN ? Logarithm.NATURAL : Logarithm.DECIMAL;
            return new MonotoneFunction(
                    source.type == DataType.REAL ? source : argument, Float.MIN_VALUE, true, logarithm::compute);
        }
        // A zero or infinite constant can turn an infinite or zero operand into NaN.
        if (!(node.signature instanceof WithConstant(Function function, double constant))
                || constant == 0
                || Double.isInfinite(constant)) {
            return null;
        }
        MonotoneFunction inner = find(argument, depth - 1, allowsDoubleInput);
        if (inner == null) {
            return null;
        }
        return switch (function) {
            case ADD -> inner.append(true, value -> value + constant);
            case SUBTRACT -> inner.append(false, value -> constant - value);
            case MULTIPLY -> inner.append(constant > 0, value -> value * constant);
            case DIVIDE -> inner.append(constant > 0, value -> value / constant);
            default -> null;
        };
    }

    private MonotoneFunction append(boolean isStepIncreasing, DoubleUnaryOperator step) {
        return new MonotoneFunction(input, lowestInput, isIncreasing == isStepIncreasing, operator.andThen(step));
    }

    /** Bisects for the first input whose result passes a test that all later ones pass too. */
    private long findFirstKey(DoublePredicate test) {
        long low = toKey(lowestInput);
        long high = toKey(Float.POSITIVE_INFINITY) + 1;
        while (low < high) {
            long middle = (low + high) >> 1;
            if (test.test(operator.applyAsDouble(toValue(middle)))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Consecutive floats have consecutive keys, and both zeros have key 0. */
    private static long toKey(float value) {
        int magnitude = Float.floatToRawIntBits(Math.abs(value));
        return value < 0 ? -magnitude : magnitude;
    }

    private static float toValue(long key) {
        float magnitude = Float.intBitsToFloat((int) Math.abs(key));
        return key < 0 ? -magnitude : magnitude;
    }
}

package org.skyshard.executor.expression;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.sky.Cone;
import org.skyshard.executor.expression.Arithmetic.WithConstant;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Comparison;
import org.skyshard.executor.kernel.PredicateKernels;
import org.skyshard.executor.kernel.ScaledComparison;
import org.skyshard.executor.kernel.numeric.GeometryKernels;
import org.skyshard.plan.Function;

/**
 * Builds comparisons as conditions. A comparison of a number with a constant becomes a test against a closed range, in
 * the narrowest type that gives the same answer: a REAL column is compared as floats, 16 to an instruction.
 */
final class Comparisons {
    /** The coordinate bounds of a larger cone reject too few rows. */
    private static final double MAXIMUM_BOUNDED_RADIUS = 60;

    private Comparisons() {}

    record FloatingRange(double minimum, double maximum) {}

    /** Wraps around if {@code minimum > maximum}. */
    private record IntegerRange(int mask, long minimum, long maximum) {}

    /** The product, in double precision, of a REAL and a constant. */
    private record ScaledReal(Node value, double factor) {
        static @Nullable ScaledReal find(Node node) {
            ScaledReal product = node.signature instanceof WithConstant(Function function, double constant)
                            && function == Function.MULTIPLY
                    ? new ScaledReal(Conversions.removeWidening(node.arguments[0]), constant)
                    : new ScaledReal(Conversions.removeWidening(node), 1);
            return product.value.type == DataType.REAL ? product : null;
        }
    }

    /** The operands have one type. */
    static Node create(Comparison comparison, Node left, Node right) {
        if (left instanceof ConstantNode && !(right instanceof ConstantNode)) {
            return create(comparison.getConverse(), right, left);
        }
        if (right instanceof ConstantNode constant) {
            switch (constant.value) {
                case null -> {
                    return createFalse(left);
                }
                case Float _, Double _ -> {
                    return compareFloating(comparison, left, ((Number) constant.value).doubleValue());
                }
                case Integer _, Long _ -> {
                    return compareInteger(comparison, left, ((Number) constant.value).longValue());
                }
                default -> {}
            }
        }
        boolean swaps = comparison == Comparison.GREATER || comparison == Comparison.GREATER_OR_EQUAL;
        Comparison operator = swaps ? comparison.getConverse() : comparison;
        Node first = Conversions.widen(swaps ? right : left);
        Node second = Conversions.widen(swaps ? left : right);
        ScaledReal lesser = ScaledReal.find(first);
        ScaledReal greater = ScaledReal.find(second);
        if (lesser != null && greater != null && operator == Comparison.LESS) {
            ScaledComparison kernel = new ScaledComparison(lesser.factor(), greater.factor());
            return left.graph.applyOperation(kernel, kernel.toOperation(), lesser.value(), greater.value());
        }
        return left.graph.applyOperation(
                operator, PredicateKernels.createComparison(operator, first.type), first, second);
    }

    /** Replaces conjuncts that test one floating-point value against ranges by one test. */
    static Collection<Node> mergeRanges(Collection<Node> conjuncts) {
        Map<Object, Node> merged = new LinkedHashMap<>();
        for (Node conjunct : conjuncts) {
            if (conjunct.signature instanceof FloatingRange) {
                merged.merge(List.of(conjunct.arguments[0]), conjunct, Comparisons::intersectRanges);
            } else {
                merged.put(conjunct, conjunct);
            }
        }
        return merged.values();
    }

    private static Node intersectRanges(Node first, Node second) {
        FloatingRange left = (FloatingRange) first.signature;
        FloatingRange right = (FloatingRange) second.signature;
        return applyFloatingRange(
                first.arguments[0],
                Math.max(left.minimum(), right.minimum()),
                Math.min(left.maximum(), right.maximum()));
    }

    private static Node compareFloating(Comparison comparison, Node value, double constant) {
        double infinity = Double.POSITIVE_INFINITY;
        return switch (comparison) {
            case EQUAL -> createFloatingRange(value, constant, constant);
            case NOT_EQUAL ->
                Conditions.createOr(
                        value.graph,
                        List.of(
                                compareFloating(Comparison.LESS, value, constant),
                                compareFloating(Comparison.GREATER, value, constant)));
            case LESS ->
                constant == -infinity
                        ? createFalse(value)
                        : createFloatingRange(value, -infinity, Math.nextDown(constant));
            case LESS_OR_EQUAL -> createFloatingRange(value, -infinity, constant);
            case GREATER ->
                constant == infinity ? createFalse(value) : createFloatingRange(value, Math.nextUp(constant), infinity);
            case GREATER_OR_EQUAL -> createFloatingRange(value, constant, infinity);
        };
    }

    private static Node createFloatingRange(Node value, double minimum, double maximum) {
        Node source = Conversions.removeWidening(value);
        MonotoneFunction function = MonotoneFunction.find(source);
        if (function != null) {
            FloatingRange inputs = function.findPreimage(minimum, maximum);
            return applyFloatingRange(function.input(), inputs.minimum(), inputs.maximum());
        }
        if (source.signature == Function.DISTANCE && maximum < MAXIMUM_BOUNDED_RADIUS) {
            return Conditions.createAnd(
                    source.graph,
                    List.of(createConeBounds(source, maximum), applyFloatingRange(source, minimum, maximum)));
        }
        if (Conversions.isInt(source.type)) {
            return createIntegerRange(source, (long) Math.ceil(minimum), (long) Math.floor(maximum));
        }
        if (source.type == DataType.DOUBLE) {
            return applyFloatingRange(source, minimum, maximum);
        }
        float low = (float) minimum;
        float high = (float) maximum;
        return applyFloatingRange(
                source, low < minimum ? Math.nextUp(low) : low, high > maximum ? Math.nextDown(high) : high);
    }

    /** Returns a condition that is cheaper than a distance, and holds wherever that is at most the radius. */
    private static Node createConeBounds(Node distance, double radius) {
        for (int center = 0; center <= 2; center += 2) {
            if (distance.arguments[center] instanceof ConstantNode first
                    && distance.arguments[center + 1] instanceof ConstantNode second
                    && first.value instanceof Double ra
                    && second.value instanceof Double dec) {
                Cone cone = new Cone(ra, dec, radius);
                return distance.graph.applyOperation(
                        cone,
                        GeometryKernels.createConeBounds(cone),
                        distance.arguments[2 - center],
                        distance.arguments[3 - center]);
            }
        }
        return distance.graph.getConstant(DataType.BOOLEAN, true);
    }

    private static Node applyFloatingRange(Node value, double minimum, double maximum) {
        return value.graph.applyOperation(
                new FloatingRange(minimum, maximum), PredicateKernels.createFloatingRange(minimum, maximum), value);
    }

    private static Node compareInteger(Comparison comparison, Node value, long constant) {
        return switch (comparison) {
            case EQUAL -> createIntegerRange(value, constant, constant);
            case NOT_EQUAL -> createIntegerRange(value, constant, constant, true);
            case LESS -> createIntegerRange(value, constant, Long.MAX_VALUE, true);
            case LESS_OR_EQUAL -> createIntegerRange(value, Long.MIN_VALUE, constant);
            case GREATER -> createIntegerRange(value, Long.MIN_VALUE, constant, true);
            case GREATER_OR_EQUAL -> createIntegerRange(value, constant, Long.MAX_VALUE);
        };
    }

    private static Node createIntegerRange(Node value, long minimum, long maximum) {
        return createIntegerRange(value, minimum, maximum, false);
    }

    /** Tests for a value inside the range or, if {@code negated}, for one outside it. */
    private static Node createIntegerRange(Node value, long minimum, long maximum, boolean negated) {
        Node source = Conversions.removeWidening(value);
        int mask = -1;
        if (source.signature == Function.BIT_AND
                && source.arguments[1] instanceof ConstantNode constant
                && constant.value instanceof Long bits
                && bits == bits.intValue()
                && Conversions.isInt(Conversions.removeWidening(source.arguments[0]).type)) {
            mask = bits.intValue();
            source = Conversions.removeWidening(source.arguments[0]);
        }
        boolean isInt = Conversions.isInt(source.type);
        long typeMinimum = isInt ? Integer.MIN_VALUE : Long.MIN_VALUE;
        long typeMaximum = isInt ? Integer.MAX_VALUE : Long.MAX_VALUE;
        long low = Math.max(minimum, typeMinimum);
        long high = Math.min(maximum, typeMaximum);
        if (low > high || low == typeMinimum && high == typeMaximum) {
            return (low > high) == negated ? Conditions.createIsNotNull(source) : createFalse(source);
        }
        IntegerRange range = negated ? new IntegerRange(mask, high + 1, low - 1) : new IntegerRange(mask, low, high);
        return source.graph.applyOperation(
                range, PredicateKernels.createIntegerRange(mask, range.minimum(), range.maximum()), source);
    }

    /** Returns FALSE, but keeps the errors of the value. */
    private static Node createFalse(Node value) {
        if (!value.canFail) {
            return value.graph.getConstant(DataType.BOOLEAN, false);
        }
        Node isPresent = Conditions.createIsNotNull(value);
        return Conditions.createAnd(value.graph, List.of(isPresent, Conditions.createComplement(isPresent)));
    }
}

package org.skyshard.executor.expression;

import org.skyshard.common.DataType;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.numeric.DoubleKernels;
import org.skyshard.executor.kernel.numeric.IntegerKernels;
import org.skyshard.executor.kernel.numeric.RoundingKernels;
import org.skyshard.plan.Function;

/** Builds numeric functions. Each rewrite here preserves the bits of every result. */
final class Arithmetic {
    private static final double DEGREES_PER_RADIAN = 180 / Math.PI;
    private static final double RADIANS_PER_DEGREE = Math.PI / 180;
    /** Deeper integer expressions are assumed to be able to overflow. */
    private static final int MAXIMUM_ANALYSIS_DEPTH = 6;

    private Arithmetic() {}

    /** {@code value + constant}, {@code value * constant}, {@code value / constant}, or {@code constant - value}. */
    record WithConstant(Function function, double constant) {}

    record ConstantDividend(double constant) {}

    /** Takes one or two operands, which are BIGINT, DECIMAL or DOUBLE. */
    static Node create(Function function, Node... operands) {
        return operands[0].type == DataType.DOUBLE
                ? createFloating(function, operands)
                : createInteger(function, operands);
    }

    private static Node createFloating(Function function, Node[] operands) {
        Node left = operands[0];
        Node right = operands[operands.length - 1];
        ExpressionGraph graph = left.graph;
        if (function == Function.ROUND || function == Function.TRUNCATE) {
            Node digitCount = operands.length > 1 ? right : graph.getConstant(DataType.BIGINT, 0L);
            return graph.applyOperation(
                    function, RoundingKernels.create(function, digitCount instanceof ConstantNode), left, digitCount);
        }
        Node bins = function == Function.FLOOR ? LogarithmicFunction.createFloor(left) : null;
        if (bins != null) {
            return bins;
        }

        if (function == Function.DEGREES || function == Function.RADIANS) {
            double factor = function == Function.DEGREES ? DEGREES_PER_RADIAN : RADIANS_PER_DEGREE;
            return createFloating(Function.MULTIPLY, new Node[] {left, graph.getConstant(DataType.DOUBLE, factor)});
        }
        if (right instanceof ConstantNode node && node.value instanceof Double constant) {
            if (function == Function.POWER && constant == 2) {
                return createFloating(Function.MULTIPLY, new Node[] {left, left});
            }
            if (function == Function.POWER && constant == 0.5) {
                return graph.applyOperation(
                        new WithConstant(function, constant), DoubleKernels.createHalfPower(), left);
            }
            WithConstant form = function == Function.SUBTRACT
                    ? new WithConstant(Function.ADD, -constant)
                    : new WithConstant(function, constant);
            Operation operation = DoubleKernels.createWithConstant(form.function(), form.constant());
            if (operation != null) {
                return graph.applyOperation(form, operation, left);
            }
        } else if (left instanceof ConstantNode node && node.value instanceof Double constant) {
            if (function == Function.SUBTRACT) {
                return graph.applyOperation(
                        new WithConstant(function, constant), DoubleKernels.createSubtractFrom(constant), right);
            }
            if (function == Function.ADD || function == Function.MULTIPLY) {
                return createFloating(function, new Node[] {right, left});
            }
            if (function == Function.POWER) {
                return graph.applyOperation(function, DoubleKernels.createPowerOfConstant(), operands);
            }
            if (function == Function.DIVIDE) {
                return graph.applyOperation(
                        new ConstantDividend(constant), DoubleKernels.createDivisionOf(constant), right);
            }
        }
        return graph.applyOperation(function, DoubleKernels.create(function), operands);
    }

    private static Node createInteger(Function function, Node[] operands) {
        Node left = operands[0];
        Node right = operands[operands.length - 1];
        ExpressionGraph graph = left.graph;
        return switch (function) {
            case FLOOR, CEILING -> left;
            case NEGATE -> create(Function.SUBTRACT, getConstant(left, 0), left);
            case BIT_NOT -> create(Function.BIT_XOR, left, getConstant(left, -1));
            default -> {
                if (operands.length == 1 && (function == Function.ROUND || function == Function.TRUNCATE)) {
                    yield left;
                }
                if (function == Function.BIT_AND && left instanceof ConstantNode && !(right instanceof ConstantNode)) {
                    yield create(function, right, left);
                }
                if ((function == Function.DIVIDE || function == Function.MOD)
                        && right instanceof ConstantNode node
                        && node.value instanceof Long divisor
                        && divisor >= 2) {
                    boolean isSmall =
                            divisor <= Integer.MAX_VALUE && getBits(left, MAXIMUM_ANALYSIS_DEPTH) <= Integer.SIZE;
                    Operation division = isSmall
                            ? IntegerKernels.createSmallDivisionByConstant(function, divisor)
                            : IntegerKernels.createDivisionByConstant(function, divisor);
                    yield graph.applyOperation(function, division, operands);
                }
                Operation operation = IntegerKernels.create(function, left.type);
                boolean isBounded = left.type == DataType.BIGINT
                        && getResultBits(function, operands, MAXIMUM_ANALYSIS_DEPTH) < Long.SIZE;
                yield graph.applyOperation(function, isBounded ? operation.withCanFail(false) : operation, operands);
            }
        };
    }

    private static Node getConstant(Node example, long value) {
        return Conversions.createCast(example.graph.getConstant(DataType.BIGINT, value), example.type);
    }

    /** Returns a number of bits, the sign included, that holds every value of the node. */
    private static int getBits(Node node, int depth) {
        Node source = Conversions.removeWidening(node);
        if (source instanceof ConstantNode constant && constant.value instanceof Long value) {
            return Long.SIZE + 1 - Long.numberOfLeadingZeros(value ^ value >> 63);
        }
        if (Conversions.isInt(source.type)) {
            return Integer.SIZE;
        }
        return depth > 0 && source.signature instanceof Function function && source.arguments.length == 2
                ? Math.min(Long.SIZE, getResultBits(function, source.arguments, depth - 1))
                : Long.SIZE;
    }

    private static int getResultBits(Function function, Node[] operands, int depth) {
        return switch (function) {
            case BIT_AND, BIT_OR, BIT_XOR -> Math.max(getBits(operands[0], depth), getBits(operands[1], depth));
            case ADD, SUBTRACT -> Math.max(getBits(operands[0], depth), getBits(operands[1], depth)) + 1;
            case MULTIPLY -> getBits(operands[0], depth) + getBits(operands[1], depth);
            // Only a division by -1 can increase the bit count.
            case DIVIDE ->
                getBits(operands[0], depth)
                        + (operands[1] instanceof ConstantNode node && node.value instanceof Long divisor && divisor > 0
                                ? 0
                                : 1);
            case ABS -> getBits(operands[0], depth) + 1;
            case MOD -> getBits(operands[1], depth);
            case SIGN -> 2;
            default -> Long.SIZE;
        };
    }
}

package org.skyshard.executor.expression;

import org.skyshard.common.DataType;
import org.skyshard.executor.array.ArrayKernels;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.numeric.Casts;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionRegistry;

/** Builds and removes CAST nodes. */
public final class Conversions {
    private Conversions() {}

    /** Returns the value beneath any casts that change neither equality nor order. */
    public static Node removeWidening(Node node) {
        Node source = node;
        while (source.signature == Function.CAST && isWidening(source.arguments[0].type, source.type)) {
            source = source.arguments[0];
        }
        return source;
    }

    static Node createCast(Node value, DataType target) {
        if (value.type == target) {
            return value;
        }
        if (value instanceof ConstantNode constant && constant.value == null) {
            return value.graph.getConstant(target, null);
        }
        if (value.type.isArray() || target.isArray()) {
            return value.graph.applyOperation(Function.CAST, ArrayKernels.createCast(value.type, target), value);
        }
        Node source = value;
        if (isFloating(value.type) && (isInt(target) || target == DataType.BIGINT)) {
            source = createCast(value, DataType.DOUBLE);
        }
        if (isInt(target) && source.type != DataType.SMALLINT && (isFloating(source.type) || isInt(source.type))) {
            source = createCast(source, DataType.BIGINT);
        }
        // Only BIGINT has a loop for each of these, and converts exactly.
        if (value.type == DataType.BOOLEAN
                ? isInt(target) || isFloating(target)
                : isInt(value.type) && (target == DataType.REAL || target == DataType.DECIMAL)) {
            source = createCast(value, DataType.BIGINT);
        }
        return value.graph.applyOperation(
                Function.CAST,
                Casts.create(source.type, target).withCanFail(FunctionRegistry.canCastFail(value.type, target)),
                source);
    }

    /** Returns the value in the type in which arithmetic treats it. */
    static Node widen(Node value) {
        if (isInt(value.type)) {
            return createCast(value, DataType.BIGINT);
        }
        return value.type == DataType.REAL ? createCast(value, DataType.DOUBLE) : value;
    }

    static boolean isInt(DataType type) {
        return type == DataType.SMALLINT || type == DataType.INTEGER;
    }

    static boolean isFloating(DataType type) {
        return type == DataType.REAL || type == DataType.DOUBLE;
    }

    private static boolean isWidening(DataType source, DataType target) {
        return source == DataType.REAL && target == DataType.DOUBLE
                || source == DataType.SMALLINT && target == DataType.INTEGER
                || isInt(source) && (target == DataType.BIGINT || target == DataType.DOUBLE);
    }
}

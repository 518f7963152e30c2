package org.skyshard.planner.function;

import java.nio.ByteBuffer;
import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Binds the scalar functions of arrays. */
public final class ArrayFunctions {
    private ArrayFunctions() {}

    public static Scalar constructArray(List<Scalar> elements) {
        if (elements.isEmpty()) {
            return createEmptyArray(ValueType.INTEGER_ARRAY);
        }
        List<Scalar> values = Coercions.unify("ARRAY", elements);
        ValueType type = Types.toPlanType(
                Coercions.requireScalar("ARRAY", values.getFirst()).type());
        return new Call(
                Function.ARRAY_CONSTRUCT,
                Types.getArrayType(type),
                values.stream().map(value -> Scalars.cast(value, type)).toList());
    }

    /** Returns the array unchanged, with a NULL literal typed as INTEGER[]. */
    public static Scalar requireArray(String name, Scalar value) {
        if (value.type() != Types.NULL && !Types.isArray(value.type())) {
            throw new InvalidCallException(name + " needs an array, not " + Types.getName(value.type())
                    + (value.type() == ValueType.VARCHAR
                            ? "; convert the text of an array with CAST(text AS DOUBLE[])"
                            : ""));
        }
        return value.type() == Types.NULL ? Constant.createNull(ValueType.INTEGER_ARRAY) : value;
    }

    public static Scalar selectElement(List<Scalar> arguments) {
        Scalar array = requireArray("a subscript", arguments.get(0));
        return Call.of(
                Function.ARRAY_ELEMENT,
                Types.getElementType(array.type()),
                array,
                Coercions.toBigint("a subscript", arguments.get(1)));
    }

    /** Binds a function of all elements of one array. */
    public static Scalar reduceArray(Function function, List<Scalar> arguments) {
        Scalar array = requireArray(function.name(), arguments.getFirst());
        boolean isSum = function == Function.ARRAY_SUM || function == Function.ARRAY_AVG;
        if (isSum && array.type() == ValueType.BOOLEAN_ARRAY) {
            array = Scalars.cast(array, ValueType.INTEGER_ARRAY);
        }
        ValueType elementType = Types.getElementType(array.type());
        if (isSum && !Types.isNumeric(elementType)) {
            throw new InvalidCallException(function + " needs an array of numbers, not " + Types.getName(array.type()));
        }
        ValueType resultType = switch (function) {
            case CARDINALITY -> ValueType.BIGINT;
            case ARRAY_SUM ->
                elementType == ValueType.BIGINT ? ValueType.DECIMAL : Types.getArithmeticType(elementType);
            case ARRAY_AVG -> ValueType.DOUBLE;
            default -> elementType;
        };
        return Call.of(function, resultType, array);
    }

    public static Scalar sliceArray(String name, List<Scalar> arguments) {
        return Scalars.apply(
                Function.ARRAY_SLICE,
                requireArray(name, arguments.get(0)),
                Coercions.toBigint(name, arguments.get(1)),
                Coercions.toBigint(name, arguments.get(2)));
    }

    public static Scalar findElement(String name, List<Scalar> arguments) {
        Scalar array = requireArray(name, arguments.get(0));
        Scalar value = Coercions.unifyForComparison(
                        name, List.of(new Column(Types.getElementType(array.type())), arguments.get(1)))
                .getLast();
        return Call.of(
                Function.ARRAY_CONTAINS,
                ValueType.BOOLEAN,
                Scalars.cast(array, Types.getArrayType(value.type())),
                value);
    }

    /** Binds {@code ||}, which gives NULL if either array is. */
    public static Scalar concatenateArrays(List<Scalar> arguments) {
        String name = "operator ||";
        List<Scalar> arrays = Coercions.unify(name, arguments);
        return new Call(Function.ARRAY_CONCAT, arrays.getFirst().type(), arrays);
    }

    public static Scalar createEmptyArray(ValueType type) {
        return new Constant(type, ByteBuffer.allocate(0));
    }
}

package org.skyshard.planner.scalar;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Literal;
import org.skyshard.plan.ValueType;

/** Converts between the planner's expressions and the plan's. */
public final class ExpressionCodec {
    private ExpressionCodec() {}

    /** Encodes an expression over an input with the given columns. */
    public static Expression encode(Scalar scalar, List<Column> inputColumns) {
        Expression.Builder expression = Expression.newBuilder().setType(Types.toPlanType(scalar.type()));
        switch (scalar) {
            case Column column -> expression.setColumn(getIndex(column, inputColumns));
            case Constant constant -> expression.setLiteral(encodeLiteral(constant));
            case Call call -> {
                var encoded = org.skyshard.plan.Call.newBuilder().setFunction(call.function());
                for (Scalar argument : call.arguments()) {
                    encoded.addArguments(encode(argument, inputColumns));
                }
                expression.setCall(encoded);
            }
        }
        return expression.build();
    }

    /** As {@link #encode}, for an expression of the plan that the planner never reads again. A cached plan can replace its literals. */
    public static Expression encodeReplaceable(Scalar scalar, List<Column> inputColumns) {
        return ParameterTrace.runEncoding(() -> encode(scalar, inputColumns));
    }

    public static int getIndex(Column column, List<Column> columns) {
        int index = columns.indexOf(column);
        if (index < 0) {
            throw new IllegalStateException("a column of type " + column.type() + " is not in the operator's input");
        }
        return index;
    }

    public static Literal encodeLiteral(Constant constant) {
        Literal.Builder literal = Literal.newBuilder();
        switch (constant.value()) {
            case null -> {}
            case ByteBuffer array -> literal.setArrayValue(ByteString.copyFrom(array.duplicate()));
            case Boolean value -> literal.setBooleanValue(value);
            case Long value -> literal.setLongValue(value);
            case Double value -> literal.setDoubleValue(value);
            case Object value -> literal.setStringValue(value.toString());
        }
        return literal.build();
    }

    public static Constant decodeLiteral(Literal literal, ValueType type) {
        return switch (literal.getValueCase()) {
            case VALUE_NOT_SET -> Constant.createNull(type);
            case ARRAY_VALUE ->
                new Constant(type, ByteBuffer.wrap(literal.getArrayValue().toByteArray()));
            case BOOLEAN_VALUE -> Constant.of(literal.getBooleanValue());
            case LONG_VALUE -> new Constant(type, literal.getLongValue());
            case DOUBLE_VALUE -> new Constant(type, literal.getDoubleValue());
            case STRING_VALUE -> {
                String text = literal.getStringValue();
                yield new Constant(type, type == ValueType.DECIMAL ? new BigInteger(text) : text);
            }
        };
    }
}

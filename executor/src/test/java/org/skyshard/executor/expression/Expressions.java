package org.skyshard.executor.expression;

import java.math.BigInteger;
import java.util.List;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/** Short constructors for expressions. */
public final class Expressions {
    private Expressions() {}

    public static Expression createColumn(int index, ValueType type) {
        return Expression.newBuilder().setType(type).setColumn(index).build();
    }

    public static Expression createLiteral(ValueType type, Object value) {
        return Expression.newBuilder()
                .setType(type)
                .setLiteral(Literals.toLiteral(value))
                .build();
    }

    public static Expression createLiteral(Object value) {
        ValueType type = switch (value) {
            case Boolean _ -> ValueType.BOOLEAN;
            case Integer _ -> ValueType.INTEGER;
            case Long _ -> ValueType.BIGINT;
            case Float _ -> ValueType.REAL;
            case Double _ -> ValueType.DOUBLE;
            case BigInteger _ -> ValueType.DECIMAL;
            default -> ValueType.VARCHAR;
        };
        return createLiteral(type, value);
    }

    /** Each argument is an expression, or a Java value that stands for a literal. */
    public static Expression createCall(ValueType type, Function function, Object... arguments) {
        return createCall(type, function, List.of(arguments));
    }

    public static Expression createCall(ValueType type, Function function, List<?> arguments) {
        Call.Builder call = Call.newBuilder().setFunction(function);
        for (Object argument : arguments) {
            call.addArguments(argument instanceof Expression expression ? expression : createLiteral(argument));
        }
        return Expression.newBuilder().setType(type).setCall(call).build();
    }

    public static Expression createTest(Function function, Object... arguments) {
        return createCall(ValueType.BOOLEAN, function, arguments);
    }

    public static Expression createCast(Object value, ValueType type) {
        return createCall(type, Function.CAST, value);
    }
}

package org.skyshard.executor.expression;

import static org.skyshard.executor.expression.Expressions.createCall;
import static org.skyshard.executor.expression.Expressions.createCast;
import static org.skyshard.executor.expression.Expressions.createColumn;
import static org.skyshard.executor.expression.Expressions.createLiteral;
import static org.skyshard.plan.Function.ABS;
import static org.skyshard.plan.Function.ADD;
import static org.skyshard.plan.Function.DIVIDE;
import static org.skyshard.plan.Function.MOD;
import static org.skyshard.plan.Function.MULTIPLY;
import static org.skyshard.plan.Function.NEGATE;
import static org.skyshard.plan.Function.SUBTRACT;
import static org.skyshard.plan.ValueType.BIGINT;
import static org.skyshard.plan.ValueType.BOOLEAN;
import static org.skyshard.plan.ValueType.DECIMAL;
import static org.skyshard.plan.ValueType.DOUBLE;
import static org.skyshard.plan.ValueType.INTEGER;
import static org.skyshard.plan.ValueType.REAL;
import static org.skyshard.plan.ValueType.VARCHAR;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/** Generates values and well-typed expressions. It often repeats a subexpression, so that queries share nodes. */
public final class RandomExpressions {
    public static final List<ValueType> TYPES = List.of(BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, VARCHAR, DECIMAL);

    private final Random random;
    private final List<ValueType> inputTypes;
    private final List<Expression> history = new ArrayList<>();

    public RandomExpressions(Random random, List<ValueType> inputTypes) {
        this.random = random;
        this.inputTypes = inputTypes;
    }

    public Object createValue(ValueType type) {
        if (random.nextInt(12) == 0) {
            return null;
        }
        boolean isExtreme = random.nextInt(60) == 0;
        int small = random.nextInt(-20, 40);
        return switch (type) {
            case BOOLEAN -> random.nextBoolean();
            case INTEGER -> isExtreme ? choose(Integer.MIN_VALUE, Integer.MAX_VALUE) : small;
            case BIGINT -> isExtreme ? choose(Long.MIN_VALUE, Long.MAX_VALUE, (1L << 53) + 1, 1L << 31) : (long) small;
            case DECIMAL -> BigInteger.valueOf(small).shiftLeft(isExtreme ? 100 : 0);
            case REAL ->
                isExtreme
                        ? choose(
                                Float.NEGATIVE_INFINITY, Float.POSITIVE_INFINITY, Float.MAX_VALUE, Float.MIN_VALUE, -0f)
                        : small / 10f;
            case DOUBLE ->
                isExtreme
                        ? choose(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, 1e300, Double.MIN_VALUE, -0.0)
                        : choose(small / 10.0, (double) (small / 10f), small / 2.0);
            default -> isExtreme ? choose("", "star") : Integer.toString(small);
        };
    }

    public ValueType chooseType() {
        return random.nextInt(3) == 0 ? DOUBLE : TYPES.get(random.nextInt(TYPES.size()));
    }

    public Expression createExpression(ValueType type, int depth) {
        if (depth <= 0 || random.nextInt(8) == 0) {
            return createLeaf(type);
        }
        if (!history.isEmpty() && random.nextBoolean()) {
            Expression earlier = history.get(random.nextInt(history.size()));
            if (earlier.getType() == type && earlier.getSerializedSize() < 60 * depth) {
                return earlier;
            }
        }
        history.add(random.nextInt(6) == 0 ? createConditional(type, depth - 1) : createTypedCall(type, depth - 1));
        return history.getLast();
    }

    private Expression createLeaf(ValueType type) {
        int[] columns = IntStream.range(0, inputTypes.size())
                .filter(index -> inputTypes.get(index) == type)
                .toArray();
        if (columns.length == 0 || random.nextInt(6) == 0) {
            return createLiteral(type, createValue(type));
        }
        if ((type == DOUBLE || type == BIGINT) && random.nextBoolean()) {
            return createCast(createLeaf(type == DOUBLE ? choose(REAL, REAL, INTEGER) : INTEGER), type);
        }
        return createColumn(columns[random.nextInt(columns.length)], type);
    }

    private Expression createConditional(ValueType type, int depth) {
        Function function = choose(Function.CASE, Function.CASE, Function.COALESCE, Function.GREATEST, Function.LEAST);
        List<Expression> arguments = new ArrayList<>();
        for (int branch = random.nextInt(1, 3); branch > 0; branch--) {
            if (function == Function.CASE) {
                arguments.add(createExpression(BOOLEAN, depth));
            }
            arguments.add(createExpression(type, depth));
        }
        arguments.add(createOperand(type, depth));
        return createCall(type, function, arguments);
    }

    private Expression createTypedCall(ValueType type, int depth) {
        if (type == BOOLEAN) {
            return createPredicate(depth);
        }
        Expression first = createExpression(type, depth);
        int kind = random.nextInt(5);
        if (type == VARCHAR) {
            return switch (kind) {
                case 0 -> createCast(createExpression(BIGINT, depth), type);
                case 1, 2 -> createCall(type, Function.UPPER, first);
                default -> createCall(type, Function.CONCAT, first, createOperand(type, depth));
            };
        }
        if (kind == 0 || type == INTEGER || type == REAL) {
            ValueType source = type == REAL || type == DOUBLE
                    ? choose(DOUBLE, INTEGER, BIGINT, REAL, DECIMAL)
                    : choose(DOUBLE, INTEGER, BIGINT, REAL, DECIMAL, VARCHAR);
            return createCast(createExpression(source, depth), type);
        }
        if (kind == 1) {
            Function function = type == DOUBLE
                    ? choose(
                            NEGATE,
                            ABS,
                            Function.FLOOR,
                            Function.CEILING,
                            Function.SQRT,
                            Function.LOG10,
                            Function.LOG10,
                            Function.LN,
                            Function.ATAN)
                    : choose(NEGATE, ABS);
            return createCall(type, function, first);
        }
        Function function = kind == 2 && type == BIGINT
                ? choose(Function.BIT_AND, Function.BIT_AND, Function.BIT_OR, Function.BIT_XOR)
                : choose(ADD, SUBTRACT, MULTIPLY, DIVIDE, MOD);
        return createBinary(type, function, first, createOperand(type, depth));
    }

    private Expression createPredicate(int depth) {
        ValueType type = chooseType();
        return switch (random.nextInt(12)) {
            case 0, 1, 2 ->
                createCall(
                        BOOLEAN,
                        choose(Function.AND, Function.AND, Function.OR),
                        IntStream.range(0, random.nextInt(2, 4))
                                .mapToObj(_ -> createExpression(BOOLEAN, depth))
                                .toList());
            case 3 -> createCall(BOOLEAN, Function.NOT, createExpression(BOOLEAN, depth));
            case 4 ->
                createCall(BOOLEAN, choose(Function.IS_NULL, Function.IS_NOT_NULL), createExpression(type, depth));
            case 5 -> {
                List<Expression> arguments = new ArrayList<>(List.of(createExpression(type, depth)));
                for (int count = choose(1, 3, 12, 300); count > 0; count--) {
                    arguments.add(createLiteral(type, createValue(type)));
                }
                yield createCall(BOOLEAN, Function.IN, arguments);
            }
            case 6 -> createCall(BOOLEAN, Function.LIKE, createExpression(VARCHAR, depth), choose("%1", "_", "-%_2%"));
            default ->
                createBinary(
                        BOOLEAN,
                        Function.forNumber(
                                random.nextInt(Function.EQUAL_VALUE, Function.IS_NOT_DISTINCT_FROM_VALUE + 1)),
                        createExpression(type, depth),
                        createOperand(type, depth));
        };
    }

    private Expression createBinary(ValueType type, Function function, Expression first, Expression second) {
        return random.nextInt(3) == 0
                ? createCall(type, function, second, first)
                : createCall(type, function, first, second);
    }

    private Expression createOperand(ValueType type, int depth) {
        return random.nextBoolean() ? createLiteral(type, createValue(type)) : createExpression(type, depth);
    }

    @SafeVarargs
    private <T> T choose(T... options) {
        return options[random.nextInt(options.length)];
    }
}

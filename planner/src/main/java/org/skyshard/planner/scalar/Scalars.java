package org.skyshard.planner.scalar;

import java.math.BigInteger;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition.Trait;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;

/** Builds and traverses expressions. Nothing here checks types or simplifies. */
public final class Scalars {
    private Scalars() {}

    public static Scalar cast(Scalar value, ValueType type) {
        if (value.type() == type) {
            return value;
        }
        if (value.type() == Types.NULL) {
            return Constant.createNull(type);
        }
        if (value instanceof Constant constant
                && constant.peekValue() instanceof Number
                && Types.isWidening(value.type(), type)) {
            return ParameterTrace.deriveConstant(
                    value, source -> widenNumber((Number) Objects.requireNonNull(((Constant) source).value()), type));
        }
        return Call.of(Function.CAST, type, value);
    }

    private static Constant widenNumber(Number number, ValueType type) {
        return switch (type) {
            case DOUBLE -> Constant.of(number.doubleValue());
            case DECIMAL -> new Constant(type, BigInteger.valueOf(number.longValue()));
            default -> new Constant(type, number);
        };
    }

    public static Scalar createPredicate(Function function, Scalar... arguments) {
        return Call.of(function, ValueType.BOOLEAN, arguments);
    }

    /** Calls a function whose result has the type of its first argument. */
    public static Scalar apply(Function function, Scalar... arguments) {
        return Call.of(function, arguments[0].type(), arguments);
    }

    /** Returns a CASE of (condition, result, ..., default). */
    public static Scalar createCase(Scalar... arguments) {
        return Call.of(Function.CASE, arguments[1].type(), arguments);
    }

    public static Scalar createFailure(Scalar condition, String message, Scalar value) {
        return Call.of(Function.FAIL_IF, value.type(), condition, Constant.of(message), value);
    }

    public static Scalar negate(Scalar condition) {
        return createPredicate(Function.NOT, condition);
    }

    public static Scalar conjoin(Scalar... conditions) {
        return conjoin(List.of(conditions));
    }

    public static Scalar conjoin(Collection<? extends Scalar> conditions) {
        return combine(Function.AND, conditions);
    }

    public static Scalar disjoin(Scalar... conditions) {
        return combine(Function.OR, List.of(conditions));
    }

    /** Returns the AND or OR of any number of conditions. */
    public static Scalar combine(Function connective, Collection<? extends Scalar> conditions) {
        return switch (conditions.size()) {
            case 0 -> Constant.of(connective == Function.AND);
            case 1 -> conditions.iterator().next();
            default -> new Call(connective, ValueType.BOOLEAN, List.copyOf(conditions));
        };
    }

    public static List<Scalar> getConjuncts(Scalar condition) {
        if (condition instanceof Call call && call.function() == Function.AND) {
            return call.arguments();
        }
        return condition.equals(Constant.TRUE) ? List.of() : List.of(condition);
    }

    /** Returns the expression if it is a call of the function. */
    public static @Nullable Call matchCall(Scalar scalar, Function function) {
        return scalar instanceof Call call && call.function() == function ? call : null;
    }

    public static Scalar removeWideningCasts(Scalar scalar) {
        Call cast = matchCall(scalar, Function.CAST);
        return cast != null && Types.isWidening(cast.getArgument(0).type(), cast.type())
                ? removeWideningCasts(cast.getArgument(0))
                : scalar;
    }

    /** Replaces the largest subexpressions that are keys of the map. */
    public static Scalar substitute(Scalar scalar, Map<? extends Scalar, ? extends Scalar> replacements) {
        Scalar replacement = replacements.get(scalar);
        if (replacement != null) {
            return replacement;
        }
        return scalar instanceof Call call ? call.mapArguments(argument -> substitute(argument, replacements)) : scalar;
    }

    public static void collectColumns(Scalar scalar, Collection<Column> columns) {
        switch (scalar) {
            case Column column -> columns.add(column);
            case Constant _ -> {}
            case Call call -> {
                for (Scalar argument : call.arguments()) {
                    collectColumns(argument, columns);
                }
            }
        }
    }

    public static Set<Column> getColumns(Scalar scalar) {
        Set<Column> columns = new LinkedHashSet<>();
        collectColumns(scalar, columns);
        return columns;
    }

    /** Returns true if the expression or any subexpression satisfies the predicate. */
    public static boolean contains(Scalar scalar, Predicate<Scalar> predicate) {
        if (predicate.test(scalar)) {
            return true;
        }
        if (scalar instanceof Call call) {
            for (Scalar argument : call.arguments()) {
                if (contains(argument, predicate)) {
                    return true;
                }
            }
        }
        return false;
    }

    public static boolean referencesAny(Scalar scalar, Collection<Column> columns) {
        return contains(scalar, term -> term instanceof Column column && columns.contains(column));
    }

    public static boolean referencesOnly(Scalar scalar, Collection<Column> columns) {
        return !contains(scalar, term -> term instanceof Column column && !columns.contains(column));
    }

    /** Returns true if the expression has a call that fails for some values, such as integer arithmetic or a narrowing cast. */
    public static boolean canOverflow(Scalar scalar) {
        return contains(scalar, term -> term instanceof Call call && isFallible(call));
    }

    /** Returns true if the call itself fails for some values of its arguments. */
    public static boolean isFallible(Call call) {
        if (!call.arguments().isEmpty()
                && FunctionRegistry.canFail(call.function(), call.getArgument(0).type())) {
            return getValidatedArguments(call).stream()
                    .anyMatch(argument -> contains(argument, Column.class::isInstance));
        }
        return call.function() == Function.CAST
                ? FunctionRegistry.canCastFail(
                        PlanTypes.toDataType(
                                Types.toPlanType(call.getArgument(0).type())),
                        PlanTypes.toDataType(Types.toPlanType(call.type())))
                : Types.isInteger(call.type()) && FunctionRegistry.hasTrait(call.function(), Trait.OVERFLOWS);
    }

    /** Returns the arguments whose values decide whether the call fails. If they are constant, it fails for all rows or none. */
    private static List<Scalar> getValidatedArguments(Call call) {
        List<Scalar> arguments = call.arguments();
        return switch (call.function()) {
            // A scalar subquery's row count is compared only for the rows that reach the subquery.
            case FAIL_IF ->
                matchCall(arguments.getFirst(), Function.GREATER) != null ? List.of() : arguments.subList(0, 1);
            case HEALPIX_INDEX -> arguments.subList(0, 1);
            case POLYGON_CONTAINS, POLYGON_EDGE_DISTANCE -> arguments.subList(2, arguments.size());
            default -> arguments;
        };
    }

    /** Returns true if the function's result is NULL whenever one of its arguments is. */
    public static boolean isStrict(Function function) {
        return !FunctionRegistry.hasTrait(function, Trait.ACCEPTS_NULL);
    }
}

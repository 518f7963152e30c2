package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLambda;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.function.FitBinder;
import org.skyshard.planner.function.StatisticBinder;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.OrderItem;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Binds calls of aggregate functions, with DISTINCT, WITHIN GROUP and FILTER. */
final class AggregateBinder {
    private static final Map<String, AggregateFunction> FUNCTIONS = createFunctionTable();

    private final ExpressionBinder expressions;

    AggregateBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    static boolean isAggregate(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        // With two arguments, the bitwise functions are scalar.
        return call.getKind() == SqlKind.FILTER
                || call.getKind() == SqlKind.WITHIN_GROUP
                || (FUNCTIONS.containsKey(name) && (!name.startsWith("BIT_") || call.operandCount() == 1));
    }

    /** Registers the call with the innermost query that owns one of its columns. */
    Scalar bindPlaceholder(SqlCall call) {
        Scope scope = expressions.getScope();
        Aggregation aggregation = scope.bindInClause(Clause.AGGREGATE_ARGUMENT, () -> bindAggregation(call));
        Set<Column> columns = new HashSet<>();
        aggregation.getScalars().forEach(scalar -> Scalars.collectColumns(scalar, columns));
        Scope owner = Collections.disjoint(columns, scope.deferredValues.keySet()) ? scope : null;
        while (owner != null && owner.fields.stream().noneMatch(field -> columns.contains(field.column()))) {
            owner = owner.parent;
        }
        owner = owner == null ? scope : owner;
        if (!owner.clause.allowsAggregates) {
            throw new InvalidCallException("an aggregate function is not allowed in " + owner.clause.description);
        }
        Map<Aggregation, Column> placeholders = owner.aggregates;
        return ArrayAggregates.restoreNull(
                aggregation, part -> placeholders.computeIfAbsent(part, _ -> new Column(part.type())));
    }

    /** An argument that can fail is evaluated only for the rows that pass the filter. */
    Aggregation bindAggregation(SqlCall call) {
        Aggregation aggregation = bindCall(call);
        Scalar filter = aggregation.filter();
        List<Scalar> arguments = aggregation.arguments().stream()
                .map(value -> filter.equals(Constant.TRUE) || !Scalars.canOverflow(value)
                        ? value
                        : Scalars.createCase(filter, value, Constant.createNull(value.type())))
                .toList();
        return aggregation.withFunction(aggregation.function(), aggregation.type(), arguments);
    }

    private Aggregation bindCall(SqlCall call) {
        SqlCall function = call;
        Scalar filter = Constant.TRUE;
        if (function.getKind() == SqlKind.FILTER) {
            filter = expressions.bindCondition("FILTER", function.operand(1));
            function = function.operand(0);
        }
        SqlNodeList order = null;
        if (function.getKind() == SqlKind.WITHIN_GROUP) {
            order = function.operand(1);
            function = function.operand(0);
        }
        String name = ExpressionBinder.getFunctionName(function);
        AggregateFunction kind = FUNCTIONS.get(name);
        if (kind == null) {
            throw new InvalidCallException(function.getOperator().getName() + " is not an aggregate function");
        }
        if (name.equals("WEIGHTED_AVG")) {
            throw new InvalidCallException(
                    "WEIGHTED_AVG is ambiguous: write SUM(value * weight) / SUM(weight) for a weight,"
                            + " or INVERSE_VARIANCE_AVG(value, error) for the weight 1 / error^2");
        }
        SqlLiteral quantifier = function.getFunctionQuantifier();
        boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
        if (kind == AggregateFunction.MODE && distinct) {
            // Distinct values are equally frequent.
            kind = AggregateFunction.MIN;
        }
        List<SqlNode> operands = function.getOperandList();
        if (kind == AggregateFunction.PERCENTILE_CONT || kind == AggregateFunction.PERCENTILE_DISC) {
            return bindPercentile(name, kind, operands, order, distinct).withFilter(filter);
        }
        if (kind == AggregateFunction.ARRAY_AGG) {
            return ArrayAggregates.bindCall(expressions, operands, order == null ? List.of() : order, distinct)
                    .withFilter(filter);
        }
        if (order != null) {
            throw new InvalidCallException(name + " does not take WITHIN GROUP");
        }
        if (kind == AggregateFunction.LEAST_SQUARES) {
            return bindFit(operands, distinct).withFilter(filter);
        }
        if (StatisticBinder.PARAMETERS.containsKey(kind)) {
            return StatisticBinder.bindCall(name, kind, expressions.bindAll(operands), distinct, filter);
        }
        if (kind == AggregateFunction.COUNT && operands.size() == 1 && isBareStar(operands.getFirst())) {
            return Aggregation.COUNT_ROWS.withFilter(filter);
        }
        if (kind == AggregateFunction.COUNT
                && distinct
                && operands.size() == 1
                && operands.getFirst().getKind() == SqlKind.ROW) {
            Scalar key = encodeRow(expressions.bindAll(((SqlCall) operands.getFirst()).getOperandList()));
            return new Aggregation(kind, ValueType.BIGINT, List.of(key), true, filter, 0, false);
        }
        int argumentCount = kind.name().startsWith("ARG_")
                        || name.startsWith("REGR_")
                        || name.startsWith("COVAR_")
                        || name.equals("CORR")
                ? 2
                : 1;
        Coercions.checkArgumentCount(name, operands.size(), argumentCount, argumentCount);
        List<Scalar> arguments = expressions.bindAll(operands);
        for (int index = 0; index < arguments.size(); index++) {
            boolean acceptsArray = kind == AggregateFunction.COUNT
                    || name.equals("ANY_VALUE")
                    || (kind.name().startsWith("ARG_") && index == 0);
            Scalar argument = acceptsArray ? arguments.get(index) : Coercions.requireScalar(name, arguments.get(index));
            arguments.set(index, convertArgument(name, kind, distinct ? Coercions.toKey(argument) : argument));
        }
        boolean ignoresDuplicates = switch (kind) {
            case MIN, MAX, BOOL_AND, BOOL_OR, BITWISE_AND, BITWISE_OR, ARG_MIN, ARG_MAX -> true;
            default -> false;
        };
        ValueType type = getResultType(kind, arguments.getFirst().type());
        return new Aggregation(kind, type, arguments, distinct && !ignoresDuplicates, filter, 0, false);
    }

    private Aggregation bindFit(List<SqlNode> operands, boolean distinct) {
        if (distinct || operands.size() != 4 || !(operands.get(2) instanceof SqlLambda model)) {
            throw new InvalidCallException(
                    "expected " + FitBinder.NAME + "(value, error, p -> expression, ARRAY[initial, ...])");
        }
        expressions.getQueries().getContext().checkUpgraded("use " + FitBinder.NAME);
        Column parameters = new Column(ValueType.DOUBLE_ARRAY);
        return FitBinder.bindCall(
                expressions.bind(operands.get(0)),
                expressions.bind(operands.get(1)),
                parameters,
                expressions.bindLambda(model, parameters),
                expressions.bind(operands.get(3)));
    }

    private Aggregation bindPercentile(
            String name,
            AggregateFunction kind,
            List<SqlNode> operands,
            @Nullable SqlNodeList order,
            boolean distinct) {
        boolean isMedian = name.equals("MEDIAN");
        if (isMedian
                ? order != null || operands.size() != 1
                : order == null ? operands.size() != 2 : order.size() != 1 || operands.size() != 1) {
            throw new InvalidCallException(
                    "expected " + name + (isMedian ? "(value)" : "(fraction) WITHIN GROUP (ORDER BY value)"));
        }
        OrderItem item = OrderItem.parse(order == null ? operands.getFirst() : order.get(0));
        double fraction = isMedian
                ? 0.5
                : Constant.getNumber(
                        Simplifier.simplify(Coercions.toDouble(name, expressions.bind(operands.getLast()))));
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new InvalidCallException("the fraction of " + name + " must be a constant in [0, 1]");
        }
        Scalar value = convertArgument(name, kind, Coercions.requireScalar(name, expressions.bind(item.expression())));
        return new Aggregation(
                kind,
                getResultType(kind, value.type()),
                List.of(value),
                distinct,
                Constant.TRUE,
                fraction,
                item.descending());
    }

    /** Returns text that is equal exactly for rows that are not distinct: each value follows its length. */
    private static Scalar encodeRow(List<Scalar> values) {
        List<Scalar> parts = new ArrayList<>();
        for (Scalar value : values) {
            // Adding zero turns -0.0 into 0.0.
            Scalar text = Scalars.cast(
                    Types.isFloatingPoint(value.type())
                            ? Scalars.apply(Function.ADD, Scalars.cast(value, ValueType.DOUBLE), Constant.of(0.0))
                            : Coercions.toKey(value),
                    ValueType.VARCHAR);
            parts.addAll(List.of(Call.of(Function.CHAR_LENGTH, ValueType.BIGINT, text), Constant.of(":"), text));
        }
        return ScalarFunctions.bindCall("CONCAT", parts);
    }

    private static boolean isBareStar(SqlNode node) {
        return node instanceof SqlIdentifier identifier && identifier.isStar() && identifier.names.size() == 1;
    }

    private static Scalar convertArgument(String name, AggregateFunction kind, Scalar argument) {
        return switch (kind) {
            case COUNT, MIN, MAX, MODE, ARG_MIN, ARG_MAX, PERCENTILE_DISC ->
                Scalars.cast(argument, Types.toPlanType(argument.type()));
            case BOOL_AND, BOOL_OR -> Coercions.toCondition(name, argument);
            case BITWISE_AND, BITWISE_OR, BITWISE_XOR -> Coercions.toBigint(name, argument);
            default ->
                argument.type() == ValueType.BOOLEAN
                        ? Scalars.cast(argument, ValueType.INTEGER)
                        : Coercions.requireNumber(name, argument);
        };
    }

    private static ValueType getResultType(AggregateFunction kind, ValueType argumentType) {
        return switch (kind) {
            case COUNT, REGR_COUNT, BITWISE_AND, BITWISE_OR, BITWISE_XOR -> ValueType.BIGINT;
            case MIN, MAX, MODE, PERCENTILE_DISC, BOOL_AND, BOOL_OR, ARG_MIN, ARG_MAX -> argumentType;
            case SUM -> argumentType == ValueType.BIGINT ? ValueType.DECIMAL : Types.getArithmeticType(argumentType);
            default -> ValueType.DOUBLE;
        };
    }

    private static Map<String, AggregateFunction> createFunctionTable() {
        Map<String, AggregateFunction> functions = new HashMap<>();
        for (AggregateFunction function : EnumSet.range(AggregateFunction.COUNT, AggregateFunction.BOOL_OR)) {
            functions.put(function.name(), function);
        }
        StatisticBinder.PARAMETERS.keySet().forEach(function -> functions.put(function.name(), function));
        functions.put("INVERSE_VARIANCE_AVG", AggregateFunction.WEIGHTED_AVG);
        functions.put(FitBinder.NAME, AggregateFunction.LEAST_SQUARES);
        functions.put("MODE", AggregateFunction.MODE);
        functions.put("ANY_VALUE", AggregateFunction.MIN);
        functions.put(ArrayAggregates.NAME, AggregateFunction.ARRAY_AGG);
        functions.put("MEDIAN", AggregateFunction.PERCENTILE_CONT);
        functions.put("QUANTILE_CONT", AggregateFunction.PERCENTILE_CONT);
        functions.put("QUANTILE_DISC", AggregateFunction.PERCENTILE_DISC);
        functions.put("STDDEV", AggregateFunction.STDDEV_SAMP);
        functions.put("VARIANCE", AggregateFunction.VAR_SAMP);
        functions.put("EVERY", AggregateFunction.BOOL_AND);
        functions.put("BIT_AND", AggregateFunction.BITWISE_AND);
        functions.put("BIT_OR", AggregateFunction.BITWISE_OR);
        functions.put("BIT_XOR", AggregateFunction.BITWISE_XOR);
        functions.put("ARG_MIN", AggregateFunction.ARG_MIN);
        functions.put("ARG_MAX", AggregateFunction.ARG_MAX);
        functions.put("MIN_BY", AggregateFunction.ARG_MIN);
        functions.put("MAX_BY", AggregateFunction.ARG_MAX);
        return functions;
    }
}

package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.WindowCall;
import org.skyshard.plan.WindowCalls;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.OrderItem;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Intervals;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;

/** Binds calls of window functions, and adds the operators that compute them. */
final class WindowBinder {
    record SortExpression(Scalar value, boolean descending, boolean nullsFirst) {}

    record Specification(List<Scalar> partition, List<SortExpression> order) {}

    record Request(Specification specification, WindowFunction function) {}

    private static final Map<String, WindowCall.Kind> FUNCTIONS =
            EnumSet.range(WindowCall.Kind.ROW_NUMBER, WindowCall.Kind.NTH_VALUE).stream()
                    .collect(Collectors.toMap(Enum::name, kind -> kind));

    private final ExpressionBinder expressions;
    private final Scope scope;

    WindowBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
        this.scope = expressions.getScope();
    }

    static boolean isWindowFunction(String name) {
        return FUNCTIONS.containsKey(name);
    }

    /**
     * Adds one operator for each distinct partitioning and ordering among the scope's calls.
     *
     * @param inputOrder the order of the rows, which a window without ORDER BY follows; may be empty
     */
    static void addWindows(Scope scope, RelationBuilder builder, List<SortExpression> inputOrder) {
        Map<Specification, Map<Column, WindowFunction>> operators = new LinkedHashMap<>();
        scope.windows.forEach((written, placeholder) -> {
            Request request = inheritOrder(written, inputOrder);
            operators
                    .computeIfAbsent(request.specification(), _ -> new LinkedHashMap<>())
                    .put(placeholder, request.function().mapScalars(builder::resolve));
        });
        // Partitioned windows come first: they may be chunk-local, and an unpartitioned one gathers its input.
        List<Specification> specifications = new ArrayList<>(operators.keySet());
        specifications.sort(
                Comparator.comparing(specification -> specification.partition().isEmpty()));
        for (Specification specification : specifications) {
            List<Column> partition = specification.partition().stream()
                    .map(builder::materialize)
                    .distinct()
                    .toList();
            List<Ordering> order = specification.order().stream()
                    .map(key -> new Ordering(builder.materialize(key.value()), key.descending(), key.nullsFirst()))
                    .toList();
            builder.setRelation(new Relation.Window(
                    builder.getRelation(), partition, order, Objects.requireNonNull(operators.get(specification))));
        }
    }

    /** Orders a call that has no ORDER BY, and depends on the order of its rows, by {@code inputOrder}. Its frame keeps its rows. */
    private static Request inheritOrder(Request request, List<SortExpression> inputOrder) {
        WindowFunction function = request.function();
        if (inputOrder.isEmpty() || !request.specification().order().isEmpty() || !function.dependsOnPeerOrder()) {
            return request;
        }
        if (WindowCalls.coversPartition(function.template(), false)) {
            if (function.aggregation() != null) {
                return request;
            }
            WindowCall.Builder frame = function.template().toBuilder().setFrameUnit(WindowCall.FrameUnit.ROWS);
            frame.getStartBuilder().setKind(WindowCall.Bound.Kind.UNBOUNDED_PRECEDING);
            frame.getEndBuilder().setKind(WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING);
            function = new WindowFunction(frame.build(), function.arguments(), null);
        }
        return function.ignoresPeerGroups()
                ? new Request(new Specification(request.specification().partition(), inputOrder), function)
                : request;
    }

    Scalar bindPlaceholder(SqlCall over) {
        if (!scope.clause.allowsWindows) {
            throw new InvalidCallException("a window function is not allowed in " + scope.clause.description);
        }
        return scope.bindInClause(Clause.WINDOW_ARGUMENT, () -> {
            List<SqlWindow> definitions = resolveDefinitions(over.operand(1));
            Specification specification = bindSpecification(definitions);
            SqlWindow frame = definitions.stream()
                    .filter(definition -> definition.getLowerBound() != null)
                    .findFirst()
                    .orElse(definitions.getFirst());
            WindowCall.Builder call = FrameBinder.bindFrame(expressions, frame, specification.order());
            if (FrameBinder.usesMicros(frame, specification.order())) {
                SortExpression key = specification.order().getFirst();
                Scalar micros = scope.groupsByDuration
                        ? Intervals.roundToMicros(key.value())
                        : Intervals.fromDays(key.value()).micros();
                specification = new Specification(
                        specification.partition(),
                        List.of(new SortExpression(micros, key.descending(), key.nullsFirst())));
            }
            return bindFunction(over.operand(0), specification, call);
        });
    }

    /** Returns the window, followed by the named windows that it inherits from. */
    private List<SqlWindow> resolveDefinitions(SqlNode node) {
        List<SqlWindow> definitions = new ArrayList<>();
        SqlNode next = node;
        while (next != null) {
            SqlWindow window = next instanceof SqlIdentifier name
                    ? scope.namedWindows.get(Scope.normalizeName(name.getSimple()))
                    : (SqlWindow) next;
            if (window == null || definitions.contains(window)) {
                throw SqlErrors.create(next, "window " + next + " is unknown or refers to itself");
            }
            definitions.add(window);
            next = window.getRefName();
        }
        return definitions;
    }

    private Specification bindSpecification(List<SqlWindow> definitions) {
        List<Scalar> partition = new ArrayList<>();
        List<SortExpression> order = new ArrayList<>();
        for (SqlWindow definition : definitions) {
            if ((!partition.isEmpty() && !definition.getPartitionList().isEmpty())
                    || (!order.isEmpty() && !definition.getOrderList().isEmpty())) {
                throw new InvalidCallException(
                        "a window cannot override the PARTITION BY or ORDER BY that it inherits");
            }
            expressions.bindAll(definition.getPartitionList()).forEach(key -> partition.add(Coercions.toKey(key)));
            for (SqlNode node : definition.getOrderList()) {
                OrderItem item = OrderItem.parse(node);
                order.add(new SortExpression(
                        Coercions.requireScalar("ORDER BY", expressions.bind(item.expression())),
                        item.descending(),
                        item.nullsFirst()));
            }
        }
        return new Specification(partition, order);
    }

    private Scalar bindFunction(SqlCall node, Specification specification, WindowCall.Builder template) {
        if (AggregateBinder.isAggregate(node)) {
            Aggregation aggregation = new AggregateBinder(expressions).bindAggregation(node);
            if (aggregation.function() == AggregateFunction.ARRAY_AGG
                    || aggregation.function() == AggregateFunction.LEAST_SQUARES) {
                throw new InvalidCallException(
                        aggregation.function() + " is not a window function; use GROUP BY and a join");
            }
            return register(
                    specification, new WindowFunction(template.build(), List.of(), aggregation), aggregation.type());
        }
        template.setIgnoreNulls(node.getKind() == SqlKind.IGNORE_NULLS);
        SqlCall call = template.getIgnoreNulls() || node.getKind() == SqlKind.RESPECT_NULLS ? node.operand(0) : node;
        String name = ExpressionBinder.getFunctionName(call);
        WindowCall.Kind kind = FUNCTIONS.get(name);
        if (kind == null) {
            throw new InvalidCallException(call.getOperator().getName() + " is not a window function");
        }
        template.setKind(kind);
        List<Scalar> operands = expressions.bindAll(call.getOperandList());
        List<Scalar> arguments = List.of();
        switch (kind) {
            case LAG, LEAD -> {
                Coercions.checkArgumentCount(name, operands.size(), 1, 3);
                if (operands.size() > 1 && !Scalars.getColumns(operands.get(1)).isEmpty()) {
                    Scalar defaultValue = operands.size() == 3 ? operands.get(2) : Constant.createNull(Types.NULL);
                    arguments = Relations.concatenate(
                            Coercions.unify(name, List.of(operands.get(0), defaultValue)),
                            List.of(Coercions.toBigint(name, operands.get(1))));
                    break;
                }
                long offset =
                        operands.size() > 1 ? Literals.requireInteger("the offset of " + name, operands.get(1)) : 1;
                template.setKind(
                        (kind == WindowCall.Kind.LAG) == (offset >= 0) ? WindowCall.Kind.LAG : WindowCall.Kind.LEAD);
                template.setConstant(Math.abs(Math.max(offset, -Long.MAX_VALUE)));
                arguments = operands.size() == 3
                        ? Coercions.unify(name, List.of(operands.get(0), operands.get(2)))
                        : operands.subList(0, 1);
            }
            case FIRST_VALUE, LAST_VALUE -> {
                Coercions.checkArgumentCount(name, operands.size(), 1, 1);
                arguments = operands;
            }
            case NTH_VALUE, NTILE -> {
                int count = kind == WindowCall.Kind.NTILE ? 1 : 2;
                Coercions.checkArgumentCount(name, operands.size(), count, count);
                template.setConstant(Literals.requireInteger("the last argument of " + name, operands.getLast()));
                if (template.getConstant() <= 0) {
                    throw new InvalidCallException("the last argument of " + name + " must be positive");
                }
                arguments = operands.subList(0, count - 1);
            }
            default -> Coercions.checkArgumentCount(name, operands.size(), 0, 0);
        }
        boolean isFraction = kind == WindowCall.Kind.PERCENT_RANK || kind == WindowCall.Kind.CUME_DIST;
        ValueType type = arguments.isEmpty()
                ? (isFraction ? ValueType.DOUBLE : ValueType.BIGINT)
                : arguments.getFirst().type();
        return register(specification, new WindowFunction(template.build(), arguments, null), type);
    }

    private Column register(Specification specification, WindowFunction function, ValueType type) {
        return scope.windows.computeIfAbsent(new Request(specification, function), _ -> new Column(type));
    }
}

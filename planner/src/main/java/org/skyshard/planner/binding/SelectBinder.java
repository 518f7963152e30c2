package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.syntax.OrderItem;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Literals;

/** Binds one SELECT, with its ORDER BY and row limits. */
final class SelectBinder {
    /** ORDER BY, LIMIT and OFFSET. An order that no limit depends on is kept only at the root. */
    record Suffix(List<SqlNode> order, long limit, long offset, boolean atRoot) {
        static final Suffix NONE = new Suffix(List.of(), Relation.Sort.NO_LIMIT, 0, false);
    }

    private final Scope scope;
    private final ExpressionBinder expressions;
    private final RelationBuilder input;
    private final List<WindowBinder.SortExpression> inheritedOrder;

    private SelectBinder(QueryBinder queries, BoundQuery from, Scope parent) {
        this.scope = new Scope(parent, from.fields());
        queries.addSelectScope(scope);
        this.expressions = new ExpressionBinder(queries, scope);
        this.input = new RelationBuilder(scope, from.relation());
        this.inheritedOrder = from.order().stream()
                .map(key -> new WindowBinder.SortExpression(key.column(), key.descending(), key.nullsFirst()))
                .toList();
    }

    static BoundQuery bindSelect(QueryBinder queries, SqlSelect select, Suffix suffix, Scope parent) {
        SqlNode fromNode = select.getFrom();
        BoundQuery from = fromNode == null
                ? new BoundQuery(Relations.SINGLE_ROW, List.of())
                : new FromBinder(queries, parent, select.getWhere() != null).bindFrom(fromNode);
        long limit = Math.min(
                suffix.limit(), Literals.bindRowCount(queries.getText(), select.getFetch(), Relation.Sort.NO_LIMIT));
        return new SelectBinder(queries, from, parent)
                .bindClauses(select, new Suffix(suffix.order(), limit, suffix.offset(), suffix.atRoot()));
    }

    /** Applies the suffix to a set operation, VALUES or a query that already has one. {@code query} is the bound {@code node}. */
    static BoundQuery bindSuffix(QueryBinder queries, SqlNode node, BoundQuery query, Suffix suffix, Scope parent) {
        SelectBinder binder = new SelectBinder(queries, query, parent);
        SelectList selectList = new SelectList(binder.expressions, List.of(SqlIdentifier.STAR));
        List<SelectList.Output> outputs =
                selectList.getItems().stream().map(selectList::bindItem).toList();
        List<WindowBinder.SortExpression> order =
                binder.bindOrder(Clause.SET_ORDER_BY, node, suffix, selectList, outputs);
        return buildOutput(binder.input, outputs, null, order.isEmpty() ? binder.inheritedOrder : order, suffix);
    }

    private BoundQuery bindClauses(SqlSelect select, Suffix suffix) {
        SelectList selectList = new SelectList(expressions, select.getSelectList());
        for (SqlNode node : select.getWindowList()) {
            SqlWindow window = (SqlWindow) node;
            String name = String.valueOf(window.getDeclName());
            if (scope.namedWindows.put(Scope.normalizeName(name), window) != null) {
                throw SqlErrors.create(window, "window " + name + " is defined twice");
            }
        }
        input.addFilter(expressions.bindCondition(Clause.WHERE, select.getWhere()));
        SqlNodeList groupBy = select.getGroup();
        GroupingKeys keys = new GroupingKeys(
                expressions,
                selectList,
                GroupByClause.parse(groupBy == null ? List.of() : groupBy),
                input.getRelation().getColumns());
        expressions.getKeyReferences().setKeys(keys);
        List<SelectList.Output> outputs = bindOutputs(selectList);
        expressions.getQueries().getSelectedColumns().addSelect(select, scope, outputs);
        Scalar having = expressions.bindCondition(Clause.HAVING, select.getHaving());
        Scalar qualify = expressions.bindCondition(Clause.QUALIFY, select.getQualify());
        List<WindowBinder.SortExpression> order = bindOrder(Clause.ORDER_BY, select, suffix, selectList, outputs);

        boolean aggregated = groupBy != null || select.getHaving() != null || scope.isAggregated();
        RelationBuilder builder = aggregated
                ? new GroupingBinder(scope, keys)
                        .aggregate(input, select, collectValues(outputs, order, having, qualify))
                : input;
        builder.addFilter(having);
        WindowBinder.addWindows(scope, builder, aggregated ? List.of() : inheritedOrder);
        builder.addFilter(qualify);
        boolean inheritsOrder = order.isEmpty() && !aggregated && !select.isDistinct();
        if (aggregated || select.isDistinct()) {
            outputs = outputs.stream()
                    .map(SelectList.Output::removeEnclosingCircle)
                    .toList();
        }
        return buildOutput(
                builder, outputs, select.isDistinct() ? select : null, inheritsOrder ? inheritedOrder : order, suffix);
    }

    private static List<Scalar> collectValues(
            List<SelectList.Output> outputs, List<WindowBinder.SortExpression> order, Scalar... conditions) {
        List<Scalar> values = new ArrayList<>(List.of(conditions));
        for (SelectList.Output output : outputs) {
            values.add(output.value());
            Geometry geometry = output.geometry();
            if (geometry != null) {
                values.addAll(geometry.components());
            }
        }
        order.forEach(key -> values.add(key.value()));
        return values;
    }

    private List<SelectList.Output> bindOutputs(SelectList selectList) {
        return scope.bindInClause(
                Clause.SELECT,
                () -> selectList.getItems().stream().map(selectList::bindItem).toList());
    }

    private List<WindowBinder.SortExpression> bindOrder(
            Clause clause, SqlNode query, Suffix suffix, SelectList selectList, List<SelectList.Output> outputs) {
        List<WindowBinder.SortExpression> order = new ArrayList<>();
        for (SqlNode node : suffix.order()) {
            OrderItem key = OrderItem.parse(node);
            if (key.expression() instanceof SqlCharStringLiteral
                    || (key.expression() instanceof SqlNumericLiteral number && !number.isExact())) {
                throw SqlErrors.create(
                        key.expression(),
                        "ORDER BY a constant does not sort; write a position, or a column name without quotes, or in double quotes");
            }
            SelectList.Item item = selectList.findByOrdinal(key.expression());
            if (clause == Clause.SET_ORDER_BY
                    && key.expression() instanceof SqlIdentifier name
                    && !name.isSimple()
                    && !name.isStar()) {
                item = selectList
                        .getItems()
                        .get(expressions.getQueries().getSelectedColumns().findOutputIndex(query, name));
            } else if (item == null) {
                item = scope.bindInClause(
                                Clause.SELECT, () -> Optional.ofNullable(selectList.findByName(key.expression())))
                        .orElse(null);
            }
            Scalar value = item == null
                    ? expressions.bind(clause, key.expression())
                    : outputs.get(item.index()).value();
            order.add(new WindowBinder.SortExpression(
                    ExpressionBinder.reportAt(node, () -> Coercions.requireScalar("ORDER BY", value)),
                    key.descending(),
                    key.nullsFirst()));
        }
        return order;
    }

    /** {@code distinct} is the SELECT if it has DISTINCT. */
    private static BoundQuery buildOutput(
            RelationBuilder builder,
            List<SelectList.Output> outputs,
            @Nullable SqlNode distinct,
            List<WindowBinder.SortExpression> order,
            Suffix suffix) {
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        UnaryOperator<Scalar> assign = value -> {
            Column column = new Column(value.type());
            assignments.put(column, builder.resolve(distinct == null ? value : Coercions.toKey(value)));
            return column;
        };
        List<Field> fields = new ArrayList<>();
        Map<Scalar, Column> outputColumns = new HashMap<>();
        for (SelectList.Output output : outputs) {
            Column column = (Column) assign.apply(output.value());
            outputColumns.putIfAbsent(output.value(), column);
            Field source = output.source();
            Geometry geometry = output.geometry();
            Field field = source == null ? Field.create(output.name(), column) : source.withName(output.name());
            fields.add(new Field(
                    List.of(),
                    field.schema(),
                    column,
                    geometry == null ? null : geometry.mapComponents(assign),
                    false,
                    field.angleFacts(),
                    field.decimalScale()));
        }
        List<Column> visibleColumns = List.copyOf(assignments.keySet());
        Map<Column, Ordering> orderings = new LinkedHashMap<>();
        for (WindowBinder.SortExpression key : order) {
            if (distinct != null
                    && !Scalars.referencesOnly(Scalars.substitute(key.value(), outputColumns), visibleColumns)) {
                throw SqlErrors.create(distinct, "with SELECT DISTINCT, ORDER BY can use only the select list");
            }
            Column column = outputColumns.computeIfAbsent(key.value(), value -> (Column) assign.apply(value));
            orderings.putIfAbsent(column, new Ordering(column, key.descending(), key.nullsFirst()));
        }
        Relation relation = new Relation.Project(builder.getRelation(), assignments);
        if (distinct != null) {
            relation = Relations.removeDuplicates(relation, relation.getColumns());
        }
        Relation.Sort sort =
                new Relation.Sort(relation, List.copyOf(orderings.values()), suffix.limit(), suffix.offset());
        boolean sorted = sort.removesRows() || (suffix.atRoot() && !orderings.isEmpty());
        return new BoundQuery(sorted ? sort : relation, fields, sort.order());
    }
}

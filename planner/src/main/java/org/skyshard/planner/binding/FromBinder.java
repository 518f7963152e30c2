package org.skyshard.planner.binding;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.function.DomainChecks;
import org.skyshard.planner.function.NumberSeries;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Failures;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.KeyedRelation;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.RowHash;
import org.skyshard.planner.rewrite.Decorrelator;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.QueryLimits;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;

/** Binds a FROM clause. */
final class FromBinder {
    private final QueryBinder queries;
    private final Scope parent;
    private final boolean hasWhereClause;

    FromBinder(QueryBinder queries, Scope parent, boolean hasWhereClause) {
        this.queries = queries;
        this.parent = parent;
        this.hasWhereClause = hasWhereClause;
    }

    BoundQuery bindFrom(SqlNode node) {
        return bindTableList(node, List.of());
    }

    /** {@code lateralFields} are the fields of the preceding tables, which only a LATERAL subquery sees. */
    private BoundQuery bindTableList(SqlNode node, List<Field> lateralFields) {
        // Iterates over the left operands, because a generated query can have hundreds of tables.
        Deque<SqlJoin> joins = new ArrayDeque<>();
        SqlNode first = node;
        while (first instanceof SqlJoin join) {
            joins.push(join);
            first = join.getLeft();
        }
        QueryLimits.PLAN_DEPTH.check(joins.size());
        BoundQuery preceding = null;
        BoundQuery current = bindTable(first, lateralFields);
        for (SqlJoin join : joins) {
            List<Field> visible =
                    Relations.concatenate(lateralFields, preceding == null ? List.of() : preceding.fields());
            JoinType type = getJoinType(join);
            if (type != JoinType.RIGHT && type != JoinType.FULL) {
                visible.addAll(current.fields());
            }
            BoundQuery right = bindTableList(join.getRight(), visible);
            checkDistinctNames(join.getRight(), Relations.concatenate(visible, current.fields()), right.fields());
            if (join.getJoinType() == org.apache.calcite.sql.JoinType.COMMA) {
                preceding = multiply(preceding, current);
                current = right;
            } else {
                current = bindJoin(join, type, current, right);
            }
        }
        return multiply(preceding, current);
    }

    private static BoundQuery multiply(@Nullable BoundQuery left, BoundQuery right) {
        return left == null
                ? right
                : new BoundQuery(
                        Decorrelator.joinLateral(JoinType.INNER, left.relation(), right.relation(), Constant.TRUE),
                        Relations.concatenate(left.fields(), right.fields()));
    }

    private BoundQuery bindTable(SqlNode node, List<Field> lateralFields) {
        BoundQuery table = bindTableNode(node, lateralFields);
        queries.getFactorRanges().addQuery(table);
        return table;
    }

    private BoundQuery bindTableNode(SqlNode node, List<Field> lateralFields) {
        if (node instanceof SqlIdentifier name) {
            BoundQuery commonTable = name.isSimple() ? parent.findCommonTable(name.getSimple()) : null;
            return commonTable == null ? queries.getTables().bindTable(name) : qualify(commonTable.copyColumns(), name);
        }
        if (node instanceof SqlCall sampled && node.getKind() == SqlKind.TABLESAMPLE) {
            SqlIdentifier name = sampled.operand(0);
            if (name.isSimple() && parent.findCommonTable(name.getSimple()) != null) {
                throw SqlErrors.create(name, "TABLESAMPLE needs a table, but " + name + " is a WITH query");
            }
            return ExpressionBinder.reportAt(sampled, () -> SampleBinder.bindSample(queries, sampled));
        }
        if (node.getKind() == SqlKind.AS) {
            List<SqlNode> operands = ((SqlCall) node).getOperandList();
            BoundQuery table = bindTableList(operands.getFirst(), lateralFields);
            // As in PostgreSQL, the alias of a table function without a column list also names its column.
            int firstNameIndex = operands.size() == 2 && isSingleColumnFunction(operands.getFirst()) ? 1 : 2;
            return qualify(table.renameFields(operands.subList(firstNameIndex, operands.size())), (SqlIdentifier)
                    operands.get(1));
        }
        if (node.getKind() == SqlKind.UNNEST) {
            return UnnestBinder.bindTable(
                    new ExpressionBinder(queries, new Scope(parent, lateralFields)), (SqlCall) node);
        }
        if (node.getKind() == SqlKind.LATERAL) {
            return queries.bindQuery(((SqlCall) node).operand(0), new Scope(parent, lateralFields));
        }
        if (node.getKind() == SqlKind.COLLECTION_TABLE) {
            return bindTableFunction(((SqlCall) node).operand(0), lateralFields);
        }
        if (!node.isA(SqlKind.QUERY)) {
            throw SqlErrors.create(node, "expected a table name, a subquery or a join");
        }
        return queries.bindQuery(node, parent);
    }

    private static boolean isSingleColumnFunction(SqlNode table) {
        return table.getKind() == SqlKind.COLLECTION_TABLE
                || (table.getKind() == SqlKind.UNNEST && ((SqlCall) table).operandCount() == 1);
    }

    private BoundQuery bindTableFunction(SqlCall call, List<Field> lateralFields) {
        String name = ExpressionBinder.getFunctionName(call);
        if (!name.equalsIgnoreCase(NumberSeries.NAME)) {
            throw SqlErrors.create(call, "unknown table function " + name);
        }
        ExpressionBinder expressions = new ExpressionBinder(queries, new Scope(parent, lateralFields));
        List<Scalar> arguments = call.getOperandList().stream()
                .map(operand -> expressions.bind(Clause.VALUES, operand))
                .toList();
        Relation series = ExpressionBinder.reportAt(call, () -> NumberSeries.createRelation(arguments));
        Field field = Field.create(NumberSeries.NAME, series.getColumns().getFirst());
        return new BoundQuery(series, List.of(field.withQualifier(List.of(NumberSeries.NAME))));
    }

    private static BoundQuery qualify(BoundQuery table, SqlIdentifier alias) {
        return new BoundQuery(
                table.relation(),
                table.fields().stream()
                        .map(field -> field.withQualifier(alias.names))
                        .toList(),
                table.order());
    }

    private static void checkDistinctNames(SqlNode node, List<Field> left, List<Field> right) {
        List<String> qualifier = right.isEmpty() ? List.of() : right.getLast().qualifier();
        if (!qualifier.isEmpty()
                && left.stream()
                        .anyMatch(field ->
                                field.qualifier().size() == qualifier.size() && field.matchesQualifier(qualifier))) {
            throw SqlErrors.create(
                    node, "the table name " + qualifier.getLast() + " is used twice; give each table an alias");
        }
    }

    private static JoinType getJoinType(SqlJoin join) {
        return switch (join.getJoinType()) {
            case INNER, CROSS, COMMA -> JoinType.INNER;
            case LEFT -> JoinType.LEFT;
            case RIGHT -> JoinType.RIGHT;
            case FULL -> JoinType.FULL;
            default -> throw SqlErrors.create(join, join.getJoinType() + " joins are not supported");
        };
    }

    private BoundQuery bindJoin(SqlJoin join, JoinType type, BoundQuery left, BoundQuery right) {
        boolean isCross = join.getJoinType() == org.apache.calcite.sql.JoinType.CROSS;
        boolean hasCondition = join.getConditionType() != JoinConditionType.NONE;
        // Without a WHERE clause, a missing condition is more likely a mistake than a cross join.
        boolean isValid = join.isNatural() || isCross
                ? !hasCondition
                : hasCondition || (type == JoinType.INNER && hasWhereClause);
        if (!isValid) {
            throw SqlErrors.create(
                    join,
                    "a join needs ON or USING unless it is CROSS or NATURAL, which take neither; an inner join may have its condition in WHERE");
        }
        Scope scope = new Scope(parent, Relations.concatenate(left.fields(), right.fields()));
        if (join.isNatural() || join.getConditionType() == JoinConditionType.USING) {
            return bindUsing(join, type, left, right, scope);
        }
        Scalar condition = new ExpressionBinder(queries, scope).bindCondition(Clause.JOIN, join.getCondition());
        // A CASE must keep guarding its subqueries.
        condition = scope.deferredValues.isEmpty() ? DomainChecks.splitBoundCondition(condition) : condition;
        return new BoundQuery(createJoin(type, left.relation(), right.relation(), condition, scope), scope.fields);
    }

    private static BoundQuery bindUsing(SqlJoin join, JoinType type, BoundQuery left, BoundQuery right, Scope scope) {
        List<Field> fields = new ArrayList<>();
        Set<Column> merged = new HashSet<>();
        Map<Column, Field> commonFields = new HashMap<>();
        List<Scalar> conditions = new ArrayList<>();
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        for (SqlIdentifier name : getCommonNames(join, left, right)) {
            Field leftField = new Scope(null, left.fields()).findField(name);
            Field rightField = new Scope(null, right.fields()).findField(name);
            if (leftField == null || rightField == null) {
                throw SqlErrors.create(
                        name,
                        "USING column " + name + " is not in the " + (leftField == null ? "left" : "right") + " table");
            }
            List<Scalar> pair = ExpressionBinder.reportAt(name, () -> {
                Geometry.checkComparable(leftField.geometry(), rightField.geometry());
                return Coercions.unifyForComparison("USING", List.of(leftField.column(), rightField.column()));
            });
            conditions.add(new Call(Function.EQUAL, ValueType.BOOLEAN, pair));
            merged.addAll(List.of(leftField.column(), rightField.column()));
            Field field = type == JoinType.RIGHT ? rightField : leftField;
            ValueType commonType = pair.getFirst().type();
            if (type == JoinType.FULL) {
                field = FieldAnnotations.mergeFields(
                        field.withColumn(new Column(commonType), null),
                        List.of(leftField, rightField),
                        List.of(left.fields(), right.fields()));
                assignments.put(field.column(), new Call(Function.COALESCE, commonType, pair));
            } else if (Types.isInteger(field.column().type()) && Types.isFloatingPoint(commonType)) {
                // The merged column has the common type. Other conversions change no arithmetic.
                Scalar converted = Scalars.cast(field.column(), commonType);
                field = field.withColumn(new Column(commonType), null);
                assignments.put(field.column(), converted);
            }

            commonFields.put(leftField.column(), field.withQualifier(List.of()));
        }
        for (Field field : scope.fields) {
            Field common = field.qualifiedOnly() ? null : commonFields.remove(field.column());
            if (common != null) {
                fields.add(common);
            }
            fields.add(
                    merged.contains(field.column())
                            ? new Field(
                                    field.qualifier(),
                                    field.schema(),
                                    field.column(),
                                    field.geometry(),
                                    true,
                                    field.angleFacts(),
                                    field.decimalScale())
                            : field);
        }
        Relation joined = createJoin(type, left.relation(), right.relation(), Scalars.conjoin(conditions), scope);
        return new BoundQuery(Relations.extend(joined, assignments), fields);
    }

    private static List<SqlIdentifier> getCommonNames(SqlJoin join, BoundQuery left, BoundQuery right) {
        if (join.getCondition() instanceof SqlNodeList names) {
            return names.stream().map(SqlIdentifier.class::cast).toList();
        }
        Scope leftScope = new Scope(null, left.fields());
        Scope rightScope = new Scope(null, right.fields());
        return left.fields().stream()
                .filter(field -> !field.qualifiedOnly())
                .map(field -> new SqlIdentifier(field.getName(), join.getParserPosition()))
                .filter(name -> {
                    // Of the left columns b and B, only one is the partner of a right column B.
                    Field partner = rightScope.findField(name);
                    return partner != null
                            && Objects.equals(
                                    leftScope.findField(name),
                                    leftScope.findField(
                                            new SqlIdentifier(partner.getName(), join.getParserPosition())));
                })
                .toList();
    }

    private static Relation createJoin(JoinType type, Relation left, Relation right, Scalar condition, Scope scope) {
        if (type == JoinType.RIGHT) {
            return createJoin(JoinType.LEFT, right, left, condition, scope);
        }
        if (scope.deferredValues.isEmpty()) {
            return Decorrelator.joinLateral(type, left, right, condition);
        }
        if (type == JoinType.INNER) {
            RelationBuilder builder =
                    new RelationBuilder(scope, Decorrelator.joinLateral(type, left, right, Constant.TRUE));
            builder.addFilter(condition);
            return builder.getRelation();
        }
        if (Scalars.contains(condition, part -> scope.deferredValues.get(part) instanceof DeferredValue.RandomNumber)) {
            return createRandomJoin(
                    type, KeyedRelation.addRandomKeys(left), KeyedRelation.addRandomKeys(right), condition, scope);
        }
        if (type == JoinType.FULL && hasUnrepeatableSubquery(scope)) {
            return createFullJoinOnPairs(
                    KeyedRelation.addKeys(Determinism.makeRepeatable(left)),
                    KeyedRelation.addKeys(Determinism.makeRepeatable(right)),
                    condition,
                    scope);
        }
        if (type == JoinType.FULL) {
            return createFullJoinAsUnion(
                    Determinism.makeRepeatable(left), Determinism.makeRepeatable(right), condition, scope);
        }
        List<Scalar> guards = findGuards(condition, scope, left, right);
        if (guardsByBothInputs(condition, scope, left, right) || joinsOnGuards(guards, condition, scope, left, right)) {
            return createJoinOnMatches(
                    type, KeyedRelation.addKeys(Determinism.makeRepeatable(left)), right, condition, scope);
        }
        // A subquery that depends on the right input is joined to it, which may make it lateral.
        RelationBuilder leftBuilder = new RelationBuilder(scope, left);
        RelationBuilder rightBuilder = new RelationBuilder(scope, right);
        Scalar resolved = resolveInInputs(condition, guards, scope, leftBuilder, rightBuilder);
        return Decorrelator.joinLateral(type, leftBuilder.getRelation(), rightBuilder.getRelation(), resolved);
    }

    /** Returns true if a conditional in {@code condition} reads both inputs and guards a subquery that can fail. */
    private static boolean guardsByBothInputs(Scalar condition, Scope scope, Relation left, Relation right) {
        RelationBuilder pairs = new RelationBuilder(scope, Relations.join(JoinType.INNER, left, right, Constant.TRUE));
        return Scalars.contains(
                condition,
                part -> part instanceof Call call
                        && isConditional(call)
                        && call.arguments().stream()
                                .skip(call.function() == Function.COALESCE ? 1 : 0)
                                .anyMatch(argument -> Scalars.contains(
                                        argument, term -> pairs.canFail(scope.deferredValues.get(term))))
                        && readsBothInputs(part, scope, left, right));
    }

    private static boolean isConditional(Call call) {
        return call.function() == Function.CASE || call.function() == Function.COALESCE;
    }

    /** Returns the conjuncts without subqueries if a subquery can fail for some rows of an input; otherwise none. */
    private static List<Scalar> findGuards(Scalar condition, Scope scope, Relation left, Relation right) {
        RelationBuilder pairs = new RelationBuilder(scope, Relations.join(JoinType.INNER, left, right, Constant.TRUE));
        return Scalars.contains(condition, term -> pairs.canFailForSomeRows(scope.deferredValues.get(term)))
                ? Scalars.getConjuncts(condition).stream()
                        .filter(conjunct -> !Scalars.referencesAny(conjunct, scope.deferredValues.keySet()))
                        .toList()
                : List.of();
    }

    /** Returns true if the inputs can be joined on {@code guards} first, without a subquery that may supply the only join key. */
    private static boolean joinsOnGuards(
            List<Scalar> guards, Scalar condition, Scope scope, Relation left, Relation right) {
        if (guards.isEmpty()) {
            return false;
        }
        JoinCondition analyzed =
                JoinCondition.analyze(new Relation.Join(JoinType.INNER, left, right, Scalars.conjoin(guards)));
        return !analyzed.keys().isEmpty()
                || analyzed.distance() != null
                // A subquery that reads both inputs is no join key.
                || Scalars.contains(
                        condition,
                        term -> scope.deferredValues.containsKey(term) && readsBothInputs(term, scope, left, right))
                || Scalars.getConjuncts(condition).stream()
                        .allMatch(conjunct ->
                                guards.contains(conjunct) || !readsBothInputs(conjunct, scope, left, right));
    }

    private static boolean readsBothInputs(Scalar value, Scope scope, Relation left, Relation right) {
        Set<Column> dependencies = RelationBuilder.getDependencies(scope, value);
        return Stream.of(left, right).noneMatch(input -> Collections.disjoint(dependencies, input.getColumns()));
    }

    /** Evaluates {@code condition} in an inner join, where its subqueries see pairs of rows, and joins {@code left} with the matches. */
    private static Relation createJoinOnMatches(
            JoinType type, KeyedRelation left, Relation right, Scalar condition, Scope scope) {
        Map<Column, Column> copies = Relations.createCopies(left.keys());
        Relation matches = Relations.select(
                createJoin(JoinType.INNER, left.relation(), right, condition, scope),
                Relations.concatenate(left.keys(), right.getColumns()));
        return Relations.join(type, left.relation(), Relations.rename(matches, copies), Relations.matchCopies(copies));
    }

    /** A conditional over one input is resolved whole, so that its conditions guard its subqueries, as do the {@code guards} on that input. */
    private static Scalar resolveInInputs(
            Scalar value, List<Scalar> guards, Scope scope, RelationBuilder left, RelationBuilder right) {
        if (!Scalars.referencesAny(value, scope.deferredValues.keySet())) {
            return value;
        }
        Set<Column> dependencies = RelationBuilder.getDependencies(scope, value);
        boolean usesRight =
                !Collections.disjoint(dependencies, right.getRelation().getColumns());
        if (value instanceof Call call
                && (!isConditional(call)
                        || (usesRight
                                && !Collections.disjoint(
                                        dependencies, left.getRelation().getColumns())))) {
            return call.mapArguments(argument -> resolveInInputs(argument, guards, scope, left, right));
        }
        RelationBuilder input = usesRight ? right : left;
        List<Scalar> inputGuards = guards.stream()
                .filter(guard ->
                        Scalars.referencesOnly(guard, input.getRelation().getColumns())
                                && !Failures.canFail(input.getRelation(), guard))
                .toList();
        return input.resolve(
                inputGuards.isEmpty()
                        ? value
                        : new Call(
                                Function.CASE,
                                value.type(),
                                List.of(Scalars.conjoin(inputGuards), value, Constant.createNull(value.type()))));
    }

    /** Resolves the RAND calls of {@code condition}, which have one value for each pair of rows. */
    private static Relation createRandomJoin(
            JoinType type, KeyedRelation left, KeyedRelation right, Scalar condition, Scope scope) {
        Map<Column, Scalar> values = new HashMap<>();
        scope.deferredValues.forEach((column, value) -> {
            if (value instanceof DeferredValue.RandomNumber(long seed)) {
                values.put(column, RowHash.create(seed, Relations.concatenate(left.keys(), right.keys())));
            }
        });
        return createJoin(type, left.relation(), right.relation(), Scalars.substitute(condition, values), scope);
    }

    /** A FULL join cannot be lateral, but the LEFT and ANTI joins that it consists of can. */
    private static Relation createFullJoinAsUnion(Relation left, Relation right, Scalar condition, Scope scope) {
        Relation unmatched =
                Relations.extendWithNulls(createJoin(JoinType.ANTI, right, left, condition, scope), left.getColumns());
        return new Relation.Union(
                List.of(createJoin(JoinType.LEFT, left, right, condition, scope), unmatched),
                Relations.concatenate(left.getColumns(), right.getColumns()));
    }

    /** Returns true if a subquery of the join condition could give different rows to two joins. */
    private static boolean hasUnrepeatableSubquery(Scope scope) {
        return scope.deferredValues.values().stream()
                .anyMatch(value -> value instanceof DeferredValue.Subquery subquery
                        && (!Determinism.isRepeatable(subquery.relation())
                                || Determinism.sharesCorrelatedRows(
                                        subquery.relation(), Relations.getFreeColumns(subquery.relation()))));
    }

    /** Evaluates {@code condition} once, to the keys of the matching pairs, and joins both inputs with those. */
    private static Relation createFullJoinOnPairs(
            KeyedRelation left, KeyedRelation right, Scalar condition, Scope scope) {
        Map<Column, Column> leftCopies = Relations.createCopies(left.keys());
        Map<Column, Column> rightCopies = Relations.createCopies(right.keys());
        Relation matches = Relations.select(
                createJoin(JoinType.INNER, left.relation(), right.relation(), condition, scope),
                Relations.concatenate(left.keys(), right.keys()));
        Relation pairs = Relations.rename(Relations.rename(matches, leftCopies), rightCopies);
        return Relations.join(
                JoinType.FULL,
                Relations.join(JoinType.LEFT, left.relation(), pairs, Relations.matchCopies(leftCopies)),
                right.relation(),
                Relations.matchCopies(rightCopies));
    }
}

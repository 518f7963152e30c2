package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.plan.CastSource;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.function.Predictions;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Determinism;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.syntax.ParsedStatement;
import org.skyshard.planner.syntax.QueryLimits;
import org.skyshard.planner.syntax.QueryText;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.AngleFacts;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Coordinates;
import org.skyshard.planner.typing.DecimalScale;
import org.skyshard.planner.typing.Literals;

/** Binds one statement: WITH, set operations and VALUES here, and SELECT through {@link SelectBinder}. */
public final class QueryBinder {
    private final QueryText text;
    private final ParsedStatement statement;
    private final PlanningContext context;
    private final TableResolver tables;
    private final Predictions predictions;
    private final IdentityHashMap<SqlCall, Integer> randomCallIndexes = new IdentityHashMap<>(2);
    private final SelectedColumns selectedColumns = new SelectedColumns();
    private final FactorRanges factorRanges = new FactorRanges();
    private final List<Scope> selectScopes = new ArrayList<>();
    /** For each subquery of an expression, its own scopes and the enclosing ones. */
    private final IdentityHashMap<SqlNode, List<Scope>> subqueryScopes = new IdentityHashMap<>(2);

    private int depth;
    private boolean hasIntegerDivision;
    private boolean hasDistance;
    private boolean hasDecimalCast;
    private final Set<CastSource> castSources = new LinkedHashSet<>();

    public QueryBinder(QueryText text, ParsedStatement statement, PlanningContext context) {
        this.text = text;
        this.statement = statement;
        this.context = context;
        this.predictions = new Predictions(context);
        this.tables = new TableResolver(context, statement.query());
    }

    public BoundQuery bindStatement() {
        return bindQuery(
                statement.query(),
                new SelectBinder.Suffix(List.of(), Relation.Sort.NO_LIMIT, 0, true),
                new Scope(null, List.of()));
    }

    public ChunkMaps getChunkMaps() {
        return tables.getChunkMaps();
    }

    BoundQuery bindQuery(SqlNode node, Scope scope) {
        return bindQuery(node, SelectBinder.Suffix.NONE, scope);
    }

    public Predictions getPredictions() {
        return predictions;
    }

    PlanningContext getContext() {
        return context;
    }

    QueryText getText() {
        return text;
    }

    void addSelectScope(Scope scope) {
        selectScopes.add(scope);
    }

    /** Binds a subquery of an expression in {@code parent}, and records its scopes for {@link #createSubqueryKey}. */
    BoundQuery bindSubquery(SqlNode subquery, Scope parent) {
        int firstIndex = selectScopes.size();
        BoundQuery query = bindQuery(subquery, parent);
        List<Scope> scopes = new ArrayList<>(selectScopes.subList(firstIndex, selectScopes.size()));
        for (Scope scope = parent; scope != null; scope = scope.parent) {
            scopes.add(scope);
        }
        subqueryScopes.put(subquery, scopes);
        return query;
    }

    /** Returns a string that is equal for bound subqueries that are written alike. */
    String createSubqueryKey(SqlNode subquery) {
        Set<String> caseSensitiveNames = new HashSet<>();
        subqueryScopes
                .getOrDefault(subquery, selectScopes)
                .forEach(scope -> scope.collectCaseSensitiveNames(caseSensitiveNames));
        return text.createSubqueryKey(subquery, caseSensitiveNames);
    }

    void recordIntegerDivision() {
        hasIntegerDivision = true;
    }

    boolean hasIntegerDivision() {
        return hasIntegerDivision;
    }

    void recordDistance() {
        hasDistance = true;
    }

    /** Returns true once a call of DISTANCE is bound. */
    boolean hasDistance() {
        return hasDistance;
    }

    FactorRanges getFactorRanges() {
        return factorRanges;
    }

    /** Records the columns in {@code operand}, whose conversion to {@code target} can fail. */
    void recordCast(SqlNode operand, ValueType target) {
        if (operand instanceof SqlIdentifier name) {
            castSources.add(CastSource.newBuilder()
                    .setTarget(target)
                    .setColumnName(name.names.getLast())
                    .build());
        } else if (operand instanceof SqlCall call && !call.isA(SqlKind.QUERY)) {
            ValueOperands.findArithmeticOperands(call).forEach(child -> recordCast(child, target));
        }
    }

    public Set<CastSource> getCastSources() {
        return castSources;
    }

    void recordDecimalCast() {
        hasDecimalCast = true;
    }

    boolean hasDecimalCast() {
        return hasDecimalCast;
    }

    SelectedColumns getSelectedColumns() {
        return selectedColumns;
    }

    TableResolver getTables() {
        return tables;
    }

    /** Returns a different seed for each call in the statement. */
    long getRandomSeed(SqlCall call) {
        return (context.getRandomSeed() << Integer.SIZE)
                + randomCallIndexes.computeIfAbsent(call, _ -> randomCallIndexes.size());
    }

    private BoundQuery bindQuery(SqlNode node, SelectBinder.Suffix suffix, Scope scope) {
        boolean hasSuffix =
                !suffix.order().isEmpty() || suffix.limit() != Relation.Sort.NO_LIMIT || suffix.offset() > 0;
        QueryLimits.PLAN_DEPTH.check(++depth);
        BoundQuery query;
        if (node instanceof SqlWith with) {
            query = bindQuery(with.body, suffix, bindCommonTables(with, scope));
        } else if (node instanceof SqlSelect select) {
            query = SelectBinder.bindSelect(this, select, suffix, scope);
        } else if (hasSuffix) {
            query = SelectBinder.bindSuffix(this, node, bindQuery(node, scope), suffix, scope);
        } else if (node instanceof SqlOrderBy ordered) {
            long limit = Literals.bindRowCount(text, ordered.fetch, Relation.Sort.NO_LIMIT);
            long offset = Literals.bindRowCount(text, ordered.offset, 0);
            query = bindQuery(
                    ordered.query, new SelectBinder.Suffix(ordered.orderList, limit, offset, suffix.atRoot()), scope);
        } else if (node.getKind() == SqlKind.VALUES) {
            query = bindValues((SqlCall) node, scope);
        } else if (node.isA(SqlKind.SET_QUERY)) {
            query = new SetOperationBinder(this, scope).bindOperation((SqlCall) node);
        } else {
            throw SqlErrors.create(node, "expected a query");
        }
        Relations.checkSize(query.relation());
        depth--;
        return query;
    }

    private Scope bindCommonTables(SqlWith with, Scope parent) {
        Scope scope = new Scope(parent, List.of());
        Set<String> unboundNames = new HashSet<>();
        with.withList.forEach(node -> unboundNames.add(Scope.normalizeName(((SqlWithItem) node).name.getSimple())));
        for (SqlNode node : with.withList) {
            SqlWithItem item = (SqlWithItem) node;
            if (item.recursive.booleanValue()
                    && TableResolver.findUnqualifiedTables(item.query).stream().anyMatch(unboundNames::contains)) {
                throw SqlErrors.create(
                        with,
                        "a WITH query that refers to itself is not supported, nor one that refers to a later one");
            }
            unboundNames.remove(Scope.normalizeName(item.name.getSimple()));
            BoundQuery query =
                    bindQuery(item.query, scope).renameFields(item.columnList == null ? List.of() : item.columnList);
            BoundQuery table =
                    new BoundQuery(Determinism.makeRepeatable(query.relation()), query.fields(), query.order());
            if (scope.commonTables.put(Scope.normalizeName(item.name.getSimple()), table) != null) {
                throw SqlErrors.create(item.name, "WITH query " + item.name + " is defined twice");
            }
        }
        return scope;
    }

    private BoundQuery bindValues(SqlCall values, Scope parent) {
        Scope scope = new Scope(parent, List.of());
        ExpressionBinder expressions = new ExpressionBinder(this, scope);
        List<List<Scalar>> valuesByColumn = new ArrayList<>();
        int columnCount = values.<SqlCall>operand(0).operandCount();
        for (SqlNode row : values.getOperandList()) {
            if (((SqlCall) row).operandCount() != columnCount) {
                throw SqlErrors.create(
                        row, "the row has " + ((SqlCall) row).operandCount() + " value(s), expected " + columnCount);
            }
        }
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < columnCount; index++) {
            List<Scalar> column = new ArrayList<>();
            List<Coordinate> coordinates = new ArrayList<>();
            AngleFacts angleFacts = AngleFacts.NONE;
            DecimalScale decimalScale = DecimalScale.INTEGER;
            for (SqlNode row : values.getOperandList()) {
                SqlNode node = ((SqlCall) row).operand(index);
                column.add(expressions.bind(Clause.VALUES, node));
                angleFacts = angleFacts.mergeWith(new AngleChecker(expressions).deriveFieldFacts(node));
                decimalScale = decimalScale.mergeWith(new DecimalBinder(expressions)
                        .deriveFieldScale(node)
                        .restrictTo(column.getLast().type()));
                Field coordinate = new CoordinateBinder(expressions).deriveField(node, column.getLast());
                if (coordinate != null) {
                    coordinates.add(coordinate.schema().getCoordinate());
                }
            }
            valuesByColumn.add(ExpressionBinder.reportAt(values, () -> Coercions.unify("VALUES", column)));
            fields.add(Field.create(
                            "column" + (index + 1),
                            new Column(valuesByColumn.getLast().getFirst().type()))
                    .withComputedCoordinate(Coordinates.mergeAlternatives(coordinates))
                    .withAngleFacts(angleFacts)
                    .withDecimalScale(decimalScale));
        }
        List<Column> columns = fields.stream().map(Field::column).toList();
        List<List<Constant>> constantRows = new ArrayList<>();
        List<Relation> branches = new ArrayList<>();
        for (int row = 0; row < values.operandCount(); row++) {
            RelationBuilder builder = new RelationBuilder(scope, Relations.SINGLE_ROW);
            Map<Column, Scalar> assignments = new LinkedHashMap<>();
            for (int index = 0; index < columnCount; index++) {
                assignments.put(
                        columns.get(index),
                        builder.resolve(valuesByColumn.get(index).get(row)));
            }
            if (assignments.values().stream().allMatch(Constant.class::isInstance)) {
                constantRows.add(
                        assignments.values().stream().map(Constant.class::cast).toList());
            } else {
                branches.add(new Relation.Project(builder.getRelation(), assignments));
            }
        }
        branches.add(new Relation.Values(columns, constantRows));
        return new BoundQuery(
                branches.size() == 1 ? branches.getFirst() : new Relation.Union(branches, columns), fields);
    }
}

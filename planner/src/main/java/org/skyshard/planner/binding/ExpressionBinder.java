package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLambda;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.NameSuggestions;
import org.skyshard.planner.syntax.QueryLimits;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;

/** Binds the expressions of one scope. The result is not simplified, so that it can be matched with grouping keys. */
final class ExpressionBinder {
    private final QueryBinder queries;
    private final Scope scope;
    private final GeometryBinder geometries = new GeometryBinder(this);
    private final KeyReferences keyReferences = new KeyReferences(this);
    private final Set<SqlNode> activeAliases = Collections.newSetFromMap(new IdentityHashMap<>(2));
    private int depth;

    /** The parameter of the lambda that is being bound. The expression of an alias that its body names does not see it. */
    private @Nullable Field lambdaParameter;

    private int lambdaAliasCount;

    ExpressionBinder(QueryBinder queries, Scope scope) {
        this.queries = queries;
        this.scope = scope;
    }

    /** Returns the upper-case name of a call in function syntax; empty for any other node. */
    static String getFunctionName(SqlNode node) {
        return node instanceof SqlCall call && call.getOperator() instanceof SqlUnresolvedFunction function
                ? String.join(".", function.getNameAsId().names).toUpperCase(Locale.ROOT)
                : "";
    }

    /** Runs a binding step, and gives its {@link InvalidCallException} the node's position. */
    static <T> T reportAt(SqlNode node, Supplier<T> binding) {
        try {
            return binding.get();
        } catch (InvalidCallException e) {
            throw SqlErrors.create(node, String.valueOf(e.getMessage()));
        }
    }

    QueryBinder getQueries() {
        return queries;
    }

    Scope getScope() {
        return scope;
    }

    KeyReferences getKeyReferences() {
        return keyReferences;
    }

    Scalar bind(SqlNode node) {
        SelectList.Output key = keyReferences.findOutput(node);
        if (key != null) {
            return key.value();
        }
        QueryLimits.EXPRESSION_DEPTH.check(++depth);
        Scalar value = reportAt(node, () -> switch (node) {
            case SqlIdentifier identifier -> bindIdentifier(identifier);
            case SqlLiteral literal -> Literals.bindLiteral(queries.getText(), literal);
            case SqlLambda _ -> throw new InvalidCallException("a lambda is valid only as the model of LEAST_SQUARES");
            case SqlCall call -> new DecimalBinder(this).correctValue(call, bindCall(call));
            default -> throw new InvalidCallException("a list or parameter is not valid here");
        });
        depth--;
        if (node instanceof SqlCall call) {
            scope.boundCalls.put(node, value);
            new AngleChecker(this).checkCall(call, value);
        }
        keyReferences.recordValue(node, value);
        return value;
    }

    Scalar bind(Clause clause, SqlNode node) {
        return scope.bindInClause(clause, () -> bind(node));
    }

    /** Returns the body of {@code lambda}, in which its parameter is {@code parameter} and hides a column of that name. */
    Scalar bindLambda(SqlLambda lambda, Column parameter) {
        lambdaParameter = Field.create(((SqlIdentifier) lambda.getParameters().getFirst()).getSimple(), parameter);
        lambdaAliasCount = activeAliases.size();
        Scalar body = bind(lambda.getExpression());
        lambdaParameter = null;
        return body;
    }

    List<Scalar> bindAll(List<SqlNode> nodes) {
        List<Scalar> values = new ArrayList<>(nodes.size());
        for (SqlNode node : nodes) {
            values.add(bind(node));
        }
        return values;
    }

    Scalar bindCondition(String name, SqlNode node) {
        return reportAt(node, () -> Coercions.toCondition(name, bind(node)));
    }

    Scalar bindCondition(Clause clause, @Nullable SqlNode node) {
        return node == null ? Constant.TRUE : scope.bindInClause(clause, () -> bindCondition(clause.description, node));
    }

    @Nullable
    Geometry findGeometry(SqlNode node) {
        return geometries.findGeometry(node);
    }

    /** Returns the field whose name and annotations describe {@code value}, which is the bound {@code node}; null if there is none. */
    @Nullable
    Field findSource(SqlNode node, Scalar value) {
        if (keyReferences.findOutput(node) != null) {
            return keyReferences
                    .bindOverInput(() -> Optional.ofNullable(findSource(node, bind(node))))
                    .orElse(null);
        }
        if (node instanceof SqlIdentifier identifier) {
            Field field = findField(identifier);
            return field != null && field.column() == value
                    ? field
                    : mapAlias(identifier, aliased -> findSource(aliased, value));
        }
        if (node.isA(SqlKind.QUERY)) {
            return new OperatorBinder(this).bindScalarSubquery(node);
        }
        if (!(node instanceof SqlCall call)) {
            return null;
        }
        if (call.getKind() == SqlKind.CAST && Types.isFloatingPoint(value.type()) && !isComputedText(call.operand(0))) {
            Scalar operand = scope.boundCalls.get(call.operand(0));
            Field source = findSource(call.operand(0), operand != null ? operand : bind(call.operand(0)));
            Coordinate coordinate = source == null
                    ? Coordinate.NONE
                    : FieldAnnotations.findCoordinate(source, scope.getVisibleFields());
            if (source != null && coordinate.hasFrame()) {
                return source.withAnnotations(new UnitBinder(this).deriveUnit(call.operand(0)), "", "")
                        .withComputedCoordinate(coordinate)
                        .withColumn(new Column(value.type()), null);
            }
        }
        return new CoordinateBinder(this).deriveField(call, value);
    }

    /** Returns the value of the bound {@code node} if it is a number or a call that reads no column, and otherwise null. */
    @Nullable
    Scalar findConstant(SqlNode node) {
        Scalar value = node instanceof SqlNumericLiteral ? bind(node) : scope.boundCalls.get(node);
        return value != null && !Scalars.contains(value, Column.class::isInstance) ? value : null;
    }

    /** Returns the text of {@code geometry}, which {@code node} denotes. */
    Scalar formatGeometry(SqlNode node, Geometry geometry) {
        scope.geometrySystems.put(node, geometry.system());
        return geometry.formatText();
    }

    private boolean isComputedText(SqlNode node) {
        Scalar value = scope.boundCalls.get(node);
        return value != null && value.type() == ValueType.VARCHAR;
    }

    /** Applies {@code function} to the select list item that the identifier denotes here; returns null if it denotes none. */
    <T> @Nullable T mapAlias(SqlIdentifier identifier, java.util.function.Function<SqlNode, @Nullable T> function) {
        if (!identifier.isSimple() || scope.getAliases(identifier.getSimple()).isEmpty()) {
            return null;
        }
        Field field = findField(identifier);
        if (field != null && !isUnusableAfterGrouping(field) && !isHiddenOuterColumn(field)) {
            return null;
        }
        SqlNode aliased = scope.resolveAlias(identifier);
        if (!activeAliases.add(aliased)) {
            return null;
        }
        T result = function.apply(aliased);
        activeAliases.remove(aliased);
        return result;
    }

    /** Returns the field of the innermost scope that has one for the identifier. */
    @Nullable
    Field findField(SqlIdentifier identifier) {
        if (lambdaParameter != null
                && activeAliases.size() == lambdaAliasCount
                && identifier.isSimple()
                && identifier.getSimple().equalsIgnoreCase(lambdaParameter.getName())) {
            return lambdaParameter;
        }
        for (Scope owner = scope; owner != null; owner = owner.parent) {
            Field field = owner.findField(identifier);
            if (field != null) {
                if (owner.clause.allowsAggregates) {
                    owner.references.putIfAbsent(field.column(), identifier);
                }
                return field;
            }
        }
        return null;
    }

    /** Returns the placeholder of a node's deferred value. {@code signature} lists what distinguishes it from other values of its kind. */
    Column defer(SqlNode node, ValueType type, DeferredValue value, Supplier<List<Scalar>> signature) {
        Column placeholder = (keyReferences.isActive() ? scope.groupedDeferredNodes : scope.deferredNodes)
                .computeIfAbsent(node, _ -> new Column(type));
        addDeferredValue(placeholder, value, signature);
        return placeholder;
    }

    void addDeferredValue(Column placeholder, DeferredValue value, Supplier<List<Scalar>> signature) {
        Constant kind = Constant.of(value.getClass().getName());
        scope.deferredValues.put(placeholder, value);
        scope.signatures.put(
                placeholder,
                () -> new Call(
                        Function.RANDOM, placeholder.type(), Relations.concatenate(List.of(kind), signature.get())));
    }

    private Scalar bindIdentifier(SqlIdentifier identifier) {
        if (identifier.isStar()) {
            throw new InvalidCallException("* is valid only in a select list and in COUNT(*)");
        }
        Scalar aliasedValue = mapAlias(identifier, this::bind);
        if (aliasedValue != null) {
            return aliasedValue;
        }
        Field field = findField(identifier);
        if (field != null) {
            return field.column();
        }
        List<String> qualifier = identifier.names.subList(0, identifier.names.size() - 1);
        List<String> visibleNames = new ArrayList<>();
        for (Scope owner = scope; owner != null; owner = owner.parent) {
            owner.fields.stream()
                    .filter(candidate -> candidate.matchesQualifier(qualifier))
                    .map(Field::getName)
                    .forEach(visibleNames::add);
        }
        throw new InvalidCallException("unknown column " + identifier
                + (visibleNames.isEmpty() && !qualifier.isEmpty()
                        ? ": no table is named " + String.join(".", qualifier) + " here"
                        : NameSuggestions.formatSuggestion(identifier.names.getLast(), visibleNames)));
    }

    /** In QUALIFY, an alias hides a column of an enclosing query. In the clauses of standard SQL, it does not. */
    private boolean isHiddenOuterColumn(Field field) {
        return scope.clause == Clause.QUALIFY && activeAliases.isEmpty() && !scope.fields.contains(field);
    }

    /** In {@code SELECT AVG(x) AS x ... HAVING x > 0}, only the alias can be meant. */
    private boolean isUnusableAfterGrouping(Field field) {
        return (scope.clause == Clause.HAVING || scope.clause == Clause.QUALIFY || scope.clause == Clause.ORDER_BY)
                && activeAliases.isEmpty()
                && scope.isAggregated()
                && scope.fields.contains(field)
                && !scope.groupedColumns.contains(field.column());
    }

    private Scalar bindCall(SqlCall call) {
        String name = getFunctionName(call);
        if (AggregateBinder.isAggregate(call)) {
            return new AggregateBinder(this).bindPlaceholder(call);
        }
        if (call.getKind() == SqlKind.OVER) {
            return new WindowBinder(this).bindPlaceholder(call);
        }
        if (name.isEmpty()) {
            return new OperatorBinder(this).bindOperator(call);
        }
        if (call.getFunctionQuantifier() != null) {
            throw new InvalidCallException(name + " is not an aggregate function and does not take DISTINCT or ALL");
        }
        Geometry point =
                name.equals("IVO_HEALPIX_INDEX") && call.operandCount() == 2 ? findGeometry(call.operand(1)) : null;
        if (point != null) {
            return ScalarFunctions.bindCall(
                    name,
                    Relations.concatenate(
                            List.of(bind(call.operand(0))), GeometryBinder.getIndexedPosition(name, point)));
        }
        if (ScalarFunctions.isDefined(name)) {
            List<SqlNode> operands = call.getOperandList();
            Scalar value = ScalarFunctions.bindCall(name, new PositionBinder(this).bindArguments(name, operands));
            new UnitBinder(this).checkArguments(name, operands);
            if (name.equals("NULLIF")) {
                new OperatorBinder(this).checkFrames(operands.getFirst(), List.of(value), operands.subList(1, 2));
            }
            return value;
        }
        if (GeometryBinder.isDefined(name)) {
            return geometries.bindCall(name, call);
        }
        if (GroupingBinder.isGroupingCall(call)) {
            return GroupingBinder.bindGroupingCall(this, call);
        }
        return switch (name) {
            case "IN_UNIT" -> new UnitBinder(this).bindConversion(call);
            case "PREDICT", "PREDICT_ARRAY" ->
                queries.getPredictions()
                        .bindCall(
                                Function.valueOf(name),
                                call.operandCount() == 0 ? null : call.operand(0),
                                bindAll(call.getOperandList().stream().skip(1).toList()));
            case "GENERATE_SERIES" -> throw new InvalidCallException(name + " is valid only as a table in FROM");
            case "RAND", "RANDOM" -> {
                Coercions.checkArgumentCount(name, call.operandCount(), 0, 1);

                long seed = call.operandCount() == 1
                        ? Literals.requireInteger("the seed of RAND", bind(call.operand(0)))
                        : queries.getRandomSeed(call);
                yield defer(
                        call,
                        ValueType.DOUBLE,
                        new DeferredValue.RandomNumber(seed),
                        () -> call.operandCount() == 1 ? List.of(Constant.of(seed)) : List.of());
            }
            default ->
                throw new InvalidCallException(
                        WindowBinder.isWindowFunction(name)
                                ? name + " needs an OVER clause"
                                : "unknown function " + name);
        };
    }
}

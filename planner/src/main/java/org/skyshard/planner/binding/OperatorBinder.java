package org.skyshard.planner.binding;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.function.ArrayFunctions;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.DeferredValue;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Comparisons;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.QueryLimits;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Intervals;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;
import org.skyshard.planner.typing.TimestampFunctions;

/** Binds the expressions that have a syntax of their own: operators, CASE, CAST and subqueries. */
final class OperatorBinder {
    private final ExpressionBinder expressions;

    OperatorBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    Scalar bindOperator(SqlCall call) {
        if (call.isA(SqlKind.QUERY)) {
            Column value = bindScalarSubquery(call).column();
            return value.type() == Types.NULL ? Constant.createNull(Types.NULL) : value;
        }
        return switch (call.getKind()) {
            case AND -> bindConnective(Function.AND, call);
            case OR -> bindConnective(Function.OR, call);
            case NOT -> Scalars.negate(expressions.bindCondition("NOT", call.operand(0)));
            case PLUS -> bindSum(Function.ADD, call);
            case MINUS -> bindSum(Function.SUBTRACT, call);
            case TIMES -> bindArithmetic(Function.MULTIPLY, call);
            case DIVIDE -> bindArithmetic(Function.DIVIDE, call);
            case MOD -> bindArithmetic(Function.MOD, call);
            case MINUS_PREFIX -> bindArithmetic(Function.NEGATE, call);
            case PLUS_PREFIX -> Coercions.requireNumber("+", expressions.bind(call.operand(0)));
            case EQUALS, NOT_EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
                compare(getComparison(call.getKind()), call);
            case IS_NOT_DISTINCT_FROM -> compare(Function.IS_NOT_DISTINCT_FROM, call);
            case IS_DISTINCT_FROM -> Scalars.negate(compare(Function.IS_NOT_DISTINCT_FROM, call));
            case IS_NULL -> Scalars.createPredicate(Function.IS_NULL, expressions.bind(call.operand(0)));
            case IS_NOT_NULL -> Scalars.createPredicate(Function.IS_NOT_NULL, expressions.bind(call.operand(0)));
            case IS_TRUE -> testTruthValue(call, Constant.TRUE);
            case IS_FALSE -> testTruthValue(call, Constant.FALSE);
            case IS_NOT_TRUE -> Scalars.negate(testTruthValue(call, Constant.TRUE));
            case IS_NOT_FALSE -> Scalars.negate(testTruthValue(call, Constant.FALSE));
            case BETWEEN -> bindBetween(call);
            case LIKE -> bindLike(call);
            case IN -> bindAny(Function.EQUAL, call);
            case NOT_IN -> Scalars.negate(bindAny(Function.EQUAL, call));
            case SOME -> bindAny(getQuantifiedComparison(call), call);
            case ALL -> Scalars.negate(bindAny(Comparisons.negate(getQuantifiedComparison(call)), call));
            case EXISTS -> {
                Relation relation = bindSubquery(call.operand(0), 0).relation();
                yield expressions.defer(
                        call,
                        ValueType.BOOLEAN,
                        new DeferredValue.Exists(relation),
                        () -> List.of(createKey(call.operand(0))));
            }
            case CASE -> bindCase((SqlCase) call);
            case CAST -> {
                Coercions.checkArgumentCount("CAST", call.operandCount() - 1, 1, 1);
                Geometry geometry = expressions.findGeometry(call);
                yield geometry != null ? expressions.formatGeometry(call, geometry) : bindCast(call);
            }
            case ITEM -> ArrayFunctions.selectElement(expressions.bindAll(call.getOperandList()));
            case TRIM -> bindTrim(call);

            case ROW -> throw new InvalidCallException("a row of values is valid only in a comparison or IN");
            default -> bindByName(call);
        };
    }

    /** Returns the subquery's column, with placeholders for its value and for the components of a geometry. A node is bound only once. */
    Field bindScalarSubquery(SqlNode node) {
        Scope scope = expressions.getScope();
        Field bound = scope.scalarSubqueries.get(node);
        if (bound != null) {
            return bound;
        }
        BoundQuery query = bindSubquery(node, 1);
        Map<Column, Scalar> outputs = new LinkedHashMap<>();
        UnaryOperator<Scalar> defer = output -> {
            Column placeholder = new Column(output.type());
            outputs.put(placeholder, output);
            return placeholder;
        };
        Field field = query.fields().getFirst();
        Geometry geometry = field.geometry();
        bound = field.withColumn(
                (Column) defer.apply(field.column()), geometry == null ? null : geometry.mapComponents(defer));
        DeferredValue value = new DeferredValue.ScalarSubquery(query.relation(), outputs);
        List<Column> placeholders = List.copyOf(outputs.keySet());
        for (Column placeholder : placeholders) {
            expressions.addDeferredValue(
                    placeholder,
                    value,
                    () -> List.of(createKey(node), Constant.of((long) placeholders.indexOf(placeholder))));
        }
        scope.scalarSubqueries.put(node, bound);
        return bound;
    }

    private Scalar bindCast(SqlCall call) {
        Scalar operand = expressions.bind(call.operand(0));
        Scalar value = Literals.bindCast(expressions.getQueries().getText(), operand, call.operand(1));
        if (operand.type() != value.type()
                && value.type() != ValueType.VARCHAR
                && !Types.isWidening(operand.type(), value.type())) {
            expressions.getQueries().recordCast(call.operand(0), value.type());
        }
        return value;
    }

    private Scalar bindByName(SqlCall call) {
        String name = call.getOperator().getName();
        return switch (name) {
            case "SUBSTRING" -> ScalarFunctions.bindCall(name, expressions.bindAll(call.getOperandList()));
            case "&" -> ScalarFunctions.bindCall("BIT_AND", expressions.bindAll(call.getOperandList()));
            case "||" -> {
                List<Scalar> operands = expressions.bindAll(call.getOperandList());
                yield operands.stream().anyMatch(operand -> Types.isArray(operand.type()))
                        ? ArrayFunctions.concatenateArrays(operands)
                        : Scalars.apply(
                                Function.CONCAT,
                                Scalars.cast(operands.get(0), ValueType.VARCHAR),
                                Scalars.cast(operands.get(1), ValueType.VARCHAR));
            }
            case "|" -> ScalarFunctions.bindCall("BIT_OR", expressions.bindAll(call.getOperandList()));
            default -> throw new InvalidCallException(name + " is not supported here");
        };
    }

    /** Iterates, because a generated query can chain thousands of terms. */
    private Scalar bindConnective(Function connective, SqlCall call) {
        List<Scalar> terms = new ArrayList<>();
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(call));
        while (!pending.isEmpty()) {
            SqlNode node = pending.pop();
            if (node.getKind() == call.getKind()) {
                ((SqlCall) node).getOperandList().reversed().forEach(pending::push);
            } else {
                terms.add(expressions.bindCondition(connective.name(), node));
            }
        }
        return Scalars.combine(connective, terms);
    }

    private Scalar bindArithmetic(Function function, SqlCall call) {
        return Intervals.reorderDurations(ScalarFunctions.bindArithmetic(
                "operator " + call.getOperator().getName(), function, expressions.bindAll(call.getOperandList())));
    }

    /** Binds + or -, whose operands may be timestamps and intervals. */
    private Scalar bindSum(Function function, SqlCall call) {
        String name = "operator " + call.getOperator().getName();
        boolean isIntervalFirst = function == Function.ADD && isInterval(call.operand(0));
        SqlNode term = call.operand(isIntervalFirst ? 0 : 1);
        Scalar first = expressions.bind(call.operand(isIntervalFirst ? 1 : 0));
        if (isInterval(term) && !Types.isNumeric(first.type())) {
            Intervals.Interval interval = Intervals.bindLiteral(expressions.bindAll(((SqlCall) term).getOperandList()));
            return (function == Function.ADD ? interval : interval.negate())
                    .addTo(TimestampFunctions.toTimestamp(name, first));
        }
        Scalar second = expressions.bind(term);
        return first.type() == ValueType.TIMESTAMP || second.type() == ValueType.TIMESTAMP
                ? Intervals.bindArithmetic(function, first, second)
                : Intervals.reorderDurations(ScalarFunctions.bindArithmetic(name, function, List.of(first, second)));
    }

    private static boolean isInterval(SqlNode node) {
        return ExpressionBinder.getFunctionName(node).equals(Intervals.FUNCTION_NAME);
    }

    private Scalar compare(Function comparison, SqlCall call) {
        List<Scalar> row = bindRow(call.operand(0));
        Scalar condition = Coercions.compareRows(comparison, row, bindRow(call.operand(1)));
        checkFrames(call.operand(0), row, List.of(call.<SqlNode>operand(1)));
        return condition;
    }

    /** Checks the geometries in {@code node}, whose bound values are {@code row}, against those in the bound rows {@code others}. */
    void checkFrames(SqlNode node, List<Scalar> row, List<SqlNode> others) {
        for (int index = 0; index < row.size(); index++) {
            Geometry geometry = findRowGeometry(node, row, index);
            for (SqlNode other : geometry == null ? List.<SqlNode>of() : others) {
                Geometry.checkComparable(geometry, findRowGeometry(other, row, index));
            }
        }
    }

    private @Nullable Geometry findRowGeometry(SqlNode node, List<Scalar> row, int index) {
        return row.get(index).type() == ValueType.VARCHAR
                ? expressions.findGeometry(getRowElements(node).get(index))
                : null;
    }

    private List<Scalar> bindRow(SqlNode node) {
        return expressions.bindAll(getRowElements(node));
    }

    private static List<SqlNode> getRowElements(SqlNode node) {
        return node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node);
    }

    private Scalar testTruthValue(SqlCall call, Constant value) {
        Scalar condition = expressions.bindCondition(call.getOperator().getName(), call.operand(0));
        return Scalars.createPredicate(Function.IS_NOT_DISTINCT_FROM, condition, value);
    }

    private Scalar bindBetween(SqlCall call) {
        SqlBetweenOperator operator = (SqlBetweenOperator) call.getOperator();
        List<Scalar> operands = expressions.bindAll(call.getOperandList());
        Scalar condition = testRange(operands.get(0), operands.get(1), operands.get(2));
        if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
            condition = Scalars.disjoin(condition, testRange(operands.get(0), operands.get(2), operands.get(1)));
        }
        return operator.isNegated() ? Scalars.negate(condition) : condition;
    }

    private static Scalar testRange(Scalar value, Scalar minimum, Scalar maximum) {
        return Scalars.conjoin(
                Coercions.compare(Function.GREATER_OR_EQUAL, value, minimum),
                Coercions.compare(Function.LESS_OR_EQUAL, value, maximum));
    }

    private Scalar bindLike(SqlCall call) {
        SqlLikeOperator operator = (SqlLikeOperator) call.getOperator();
        Scalar condition = new Call(
                operator.isCaseSensitive() ? Function.LIKE : Function.ILIKE,
                ValueType.BOOLEAN,
                ScalarFunctions.toStrings(operator.getName(), expressions.bindAll(call.getOperandList())));
        return operator.isNegated() ? Scalars.negate(condition) : condition;
    }

    private Scalar bindTrim(SqlCall call) {
        String name = switch (call.<SqlLiteral>operand(0).getValueAs(SqlTrimFunction.Flag.class)) {
            case BOTH -> "TRIM";
            case LEADING -> "LTRIM";
            case TRAILING -> "RTRIM";
        };
        return ScalarFunctions.bindCall(name, expressions.bindAll(List.of(call.operand(2), call.operand(1))));
    }

    private Scalar bindCase(SqlCase call) {
        List<Scalar> results = expressions.bindAll(call.getThenOperands());
        results.add(expressions.bind(Objects.requireNonNull(call.getElseOperand())));
        results = Coercions.unify("CASE", results);
        List<Scalar> arguments = new ArrayList<>();
        for (int index = 0; index < call.getWhenOperands().size(); index++) {
            arguments.add(
                    expressions.bindCondition("WHEN", call.getWhenOperands().get(index)));
            arguments.add(results.get(index));
        }
        arguments.add(results.getLast());
        return new Call(Function.CASE, results.getLast().type(), arguments);
    }

    /** Binds IN and ANY, with a list or a subquery. */
    private Scalar bindAny(Function comparison, SqlCall call) {
        List<Scalar> row = bindRow(call.operand(0));
        if (call.operand(1) instanceof SqlNodeList list) {
            QueryLimits.IN_LIST.check(list.size());
            Scalar condition = row.size() == 1 && comparison == Function.EQUAL
                    ? bindInList(row.getFirst(), list)
                    : Scalars.combine(
                            Function.OR,
                            list.stream()
                                    .map(item -> Coercions.compareRows(comparison, row, bindRow(item)))
                                    .toList());
            checkFrames(call.operand(0), row, list);
            return condition;
        }
        BoundQuery query = bindSubquery(call.operand(1), row.size());
        List<Scalar> operands = new ArrayList<>();
        List<Scalar> outputs = new ArrayList<>();
        for (int index = 0; index < row.size(); index++) {
            List<Scalar> pair = Coercions.unifyForComparison(
                    "a comparison",
                    List.of(row.get(index), query.fields().get(index).column()));
            Coercions.checkComparable(comparison, pair.get(0));
            Geometry.checkComparable(
                    findRowGeometry(call.operand(0), row, index),
                    query.fields().get(index).geometry());
            if (row.size() == 1 && comparison != Function.EQUAL && comparison != Function.NOT_EQUAL) {
                new AngleChecker(expressions)
                        .checkQuantifiedComparison(call, query.fields().getFirst());
            }
            operands.add(pair.get(0));
            outputs.add(pair.get(1));
        }
        return expressions.defer(
                call,
                ValueType.BOOLEAN,
                new DeferredValue.Any(comparison, operands, query.relation(), outputs),
                () -> Relations.concatenate(
                        List.of(Constant.of(comparison.name()), createKey(call.operand(1))), operands));
    }

    private Scalar bindInList(Scalar value, SqlNodeList list) {
        List<Scalar> values = expressions.bindAll(list);
        List<Scalar> disjuncts = new ArrayList<>();
        if (Types.isFloatingPoint(value.type()) && values.removeIf(Coercions::isNanLiteral)) {
            disjuncts.add(Coercions.compare(Function.EQUAL, value, Constant.of("NaN")));
        }
        values.addFirst(value);
        values = Coercions.unifyForComparison("IN", values);
        Set<Scalar> constants = new LinkedHashSet<>();
        for (Scalar item : values.subList(1, values.size())) {
            if (Scalars.getColumns(item).isEmpty() && Simplifier.simplify(item) instanceof Constant constant) {
                constants.add(constant);
            } else {
                disjuncts.add(Scalars.createPredicate(Function.EQUAL, values.getFirst(), item));
            }
        }
        if (!constants.isEmpty()) {
            disjuncts.addFirst(new Call(
                    constants.size() == 1 ? Function.EQUAL : Function.IN,
                    ValueType.BOOLEAN,
                    Relations.concatenate(values.subList(0, 1), constants)));
        }
        return Scalars.combine(Function.OR, disjuncts);
    }

    /** A {@code columnCount} of 0 accepts any number of columns. */
    private BoundQuery bindSubquery(SqlNode node, int columnCount) {
        BoundQuery query = expressions.getQueries().bindSubquery(node, expressions.getScope());
        if (columnCount != 0 && query.fields().size() != columnCount) {
            throw SqlErrors.create(
                    node, "the subquery has " + query.fields().size() + " column(s), expected " + columnCount);
        }
        return query;
    }

    private Scalar createKey(SqlNode subquery) {
        return Constant.of(expressions.getQueries().createSubqueryKey(subquery));
    }

    private static Function getQuantifiedComparison(SqlCall call) {
        return getComparison(((SqlQuantifyOperator) call.getOperator()).comparisonKind);
    }

    private static Function getComparison(SqlKind kind) {
        return switch (kind) {
            case EQUALS -> Function.EQUAL;
            case NOT_EQUALS -> Function.NOT_EQUAL;
            case LESS_THAN -> Function.LESS;
            case LESS_THAN_OR_EQUAL -> Function.LESS_OR_EQUAL;
            case GREATER_THAN -> Function.GREATER;
            case GREATER_THAN_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            default -> throw new IllegalArgumentException("not a comparison: " + kind);
        };
    }
}

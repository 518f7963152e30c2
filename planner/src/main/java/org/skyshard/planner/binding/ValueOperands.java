package org.skyshard.planner.binding;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.OrderItem;
import org.skyshard.planner.syntax.ParsedStatement;
import org.skyshard.planner.typing.ValueOrigin;

/** Finds the operands whose values a call selects or averages, and whose unit and coordinate system it therefore has. */
final class ValueOperands {
    private ValueOperands() {}

    /** Returns an empty list for any other call. The operands of {@code call} must be valid. */
    static List<SqlNode> findOperands(Scope scope, SqlCall call) {
        if (call instanceof SqlCase conditional) {
            return Relations.concatenate(
                    conditional.getThenOperands(), List.of(Objects.requireNonNull(conditional.getElseOperand())));
        }
        List<SqlNode> operands = call.getOperandList();
        Scalar value = scope.boundCalls.get(call);
        if (value != null
                && Types.isArray(value.type())
                && call.getOperator().getName().equals("||")) {
            return operands;
        }
        return switch (call.getKind()) {
            case ITEM -> List.of(findConstructorElement(scope, call));
            case OVER, FILTER, IGNORE_NULLS, RESPECT_NULLS -> operands.subList(0, 1);
            case WITHIN_GROUP ->
                ExpressionBinder.getFunctionName(call.operand(0)).equals(ArrayAggregates.NAME)
                        ? operands.subList(0, 1)
                        : List.of(OrderItem.parse(call.<SqlNodeList>operand(1).getFirst())
                                .expression());
            default ->
                switch (ExpressionBinder.getFunctionName(call)) {
                    case "COALESCE", "IFNULL", "GREATEST", "LEAST", ParsedStatement.ARRAY_CONSTRUCTOR_NAME -> operands;
                    case "IF" -> operands.subList(1, 3);
                    case "REGR_AVGX" -> operands.subList(1, 2);
                    case "LAG", "LEAD" ->
                        Stream.concat(
                                        operands.stream().limit(1),
                                        operands.stream().skip(2))
                                .toList();
                    case "NULLIF",
                            ArrayAggregates.NAME,
                            "ARRAY_SLICE",
                            "ARRAY_MIN",
                            "ARRAY_MAX",
                            "ARRAY_AVG",
                            "MIN",
                            "MAX",
                            "AVG",
                            "MEDIAN",
                            "MODE",
                            "ANY_VALUE",
                            "INVERSE_VARIANCE_AVG",
                            "PERCENTILE_CONT",
                            "PERCENTILE_DISC",
                            "REGR_AVGY",
                            "REGR_INTERCEPT",
                            "QUANTILE_CONT",
                            "QUANTILE_DISC",
                            "ARG_MIN",
                            "ARG_MAX",
                            "MIN_BY",
                            "MAX_BY",
                            "FIRST_VALUE",
                            "LAST_VALUE",
                            "NTH_VALUE" -> operands.subList(0, 1);
                    default -> List.of();
                };
        };
    }

    /** Returns the element that {@code subscript} selects from an array constructor, and otherwise the whole array. */
    private static SqlNode findConstructorElement(Scope scope, SqlCall subscript) {
        SqlNode array = subscript.operand(0);
        int index = isArrayConstructor(array) ? findElementIndex(scope, subscript) : -1;
        return index >= 0 && index < ((SqlCall) array).operandCount() ? ((SqlCall) array).operand(index) : array;
    }

    static boolean isArrayConstructor(SqlNode node) {
        return ExpressionBinder.getFunctionName(node).equals(ParsedStatement.ARRAY_CONSTRUCTOR_NAME);
    }

    /** Returns the attributes of the element that {@code call} selects from a subquery's or a result's constructed array; null for any other call. */
    static ValueOrigin.@Nullable Element findFieldElement(ExpressionBinder expressions, SqlCall call) {
        Field field = call.getKind() == SqlKind.ITEM && call.operand(0) instanceof SqlIdentifier identifier
                ? expressions.findField(identifier)
                : null;
        List<ValueOrigin.Element> elements =
                field == null ? List.of() : field.getOrigin().elements();
        int index = elements.isEmpty() ? -1 : findElementIndex(expressions.getScope(), call);
        return index >= 0 && index < elements.size() ? elements.get(index) : null;
    }

    /** Returns the zero-based index of a constant subscript, or -1. */
    private static int findElementIndex(Scope scope, SqlCall subscript) {
        return scope.boundCalls.get(subscript) instanceof Call element
                        && element.function() == Function.ARRAY_ELEMENT
                        && Simplifier.simplify(element.getArgument(1)) instanceof Constant(var _, Long position)
                ? Ints.saturatedCast(position - 1)
                : -1;
    }

    /** Returns the operands that a call adds, scales, rounds or parses; empty for any other call. */
    static List<SqlNode> findArithmeticOperands(SqlCall call) {
        List<SqlNode> operands = call.getOperandList();
        return switch (call.getKind()) {
            case PLUS, MINUS, TIMES, DIVIDE, PLUS_PREFIX, MINUS_PREFIX -> operands;
            case TRIM -> operands.subList(2, 3);
            case MOD, CAST, FLOOR, CEIL -> operands.subList(0, 1);
            default ->
                switch (ExpressionBinder.getFunctionName(call)) {
                    case "IN_UNIT",
                            "ABS",
                            "LTRIM",
                            "RTRIM",
                            "REPLACE",
                            "MOD",
                            "ROUND",
                            "TRUNCATE",
                            "TRUNC",
                            "FLOOR",
                            "CEIL",
                            "CEILING",
                            "DEGREES",
                            "RADIANS",
                            "ARRAY_SUM",
                            "SUM" -> operands.subList(0, 1);
                    default -> List.of();
                };
        };
    }
}

package org.skyshard.planner;

import com.google.common.base.Ascii;
import java.util.List;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.Literal;
import org.skyshard.planner.scalar.Types;

/** Formats plan expressions as SQL-like text. */
final class ExpressionFormatter {
    private static final int MAXIMUM_ARGUMENTS = 12;
    private static final int MAXIMUM_TEXT_LENGTH = 200;

    private ExpressionFormatter() {}

    static String format(Expression expression, List<String> columnNames) {
        return switch (expression.getKindCase()) {
            case COLUMN -> columnNames.get(expression.getColumn());
            case CALL -> formatCall(expression, columnNames);
            case LITERAL, KIND_NOT_SET -> formatLiteral(expression.getLiteral());
        };
    }

    static String formatLiteral(Literal literal) {
        return switch (literal.getValueCase()) {
            case BOOLEAN_VALUE -> literal.getBooleanValue() ? "TRUE" : "FALSE";
            case LONG_VALUE -> Long.toString(literal.getLongValue());
            case DOUBLE_VALUE -> Double.toString(literal.getDoubleValue());
            case STRING_VALUE ->
                "'"
                        + Ascii.truncate(literal.getStringValue(), MAXIMUM_TEXT_LENGTH, "...")
                                .replace("'", "''") + "'";
            case ARRAY_VALUE -> "ARRAY[...]";
            case VALUE_NOT_SET -> "NULL";
        };
    }

    /** Joins the first items and states how many are omitted. */
    static String abbreviate(List<String> items, String separator) {
        int omittedCount = items.size() - MAXIMUM_ARGUMENTS;
        return omittedCount <= 0
                ? String.join(separator, items)
                : String.join(separator, items.subList(0, MAXIMUM_ARGUMENTS)) + separator + "... " + omittedCount
                        + " more";
    }

    private static String formatCall(Expression expression, List<String> columnNames) {
        Function function = expression.getCall().getFunction();
        List<String> arguments = expression.getCall().getArgumentsList().stream()
                .map(argument -> format(argument, columnNames))
                .toList();
        String operator = switch (function) {
            case AND, OR -> function.name();
            case EQUAL -> "=";
            case NOT_EQUAL -> "<>";
            case LESS -> "<";
            case LESS_OR_EQUAL -> "<=";
            case GREATER -> ">";
            case GREATER_OR_EQUAL -> ">=";
            case ADD -> "+";
            case SUBTRACT -> "-";
            case MULTIPLY -> "*";
            case DIVIDE -> "/";
            case CONCAT -> "||";
            default -> "";
        };
        if (function == Function.CAST) {
            boolean implicit =
                    Types.isWidening(expression.getCall().getArguments(0).getType(), expression.getType());
            return implicit
                    ? arguments.getFirst()
                    : "CAST(" + arguments.getFirst() + " AS " + expression.getType() + ")";
        }
        return operator.isEmpty()
                ? function + "(" + abbreviate(arguments, ", ") + ")"
                : "(" + abbreviate(arguments, " " + operator + " ") + ")";
    }
}

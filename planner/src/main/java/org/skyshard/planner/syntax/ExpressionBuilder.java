package org.skyshard.planner.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.BetweenContext;
import org.skyshard.planner.grammar.SqlParser.ComparisonContext;
import org.skyshard.planner.grammar.SqlParser.ConnectiveContext;
import org.skyshard.planner.grammar.SqlParser.ExpressionContext;
import org.skyshard.planner.grammar.SqlParser.InContext;
import org.skyshard.planner.grammar.SqlParser.LikeContext;
import org.skyshard.planner.grammar.SqlParser.NegationContext;
import org.skyshard.planner.grammar.SqlParser.ParenthesizedContext;
import org.skyshard.planner.grammar.SqlParser.QuantifiedContext;
import org.skyshard.planner.grammar.SqlParser.TruthTestContext;
import org.skyshard.planner.grammar.SqlParser.ValueExpressionContext;

/** Builds the syntax nodes of the grammar's rule {@code expression}: comparisons, predicates and connectives. */
final class ExpressionBuilder {
    private ExpressionBuilder() {}

    /** Iterates over the left operands, because a generated query can chain thousands of operators. */
    static SqlNode buildExpression(ExpressionContext context) {
        if (context instanceof ValueExpressionContext leaf) {
            return ValueBuilder.buildValue(leaf.value());
        }
        Deque<ExpressionContext> operators = new ArrayDeque<>();
        ExpressionContext first = context;
        for (; first.getChild(0) instanceof ExpressionContext left; first = left) {
            operators.push(first);
        }
        SqlNode node = first instanceof NegationContext negation
                ? Nodes.createCall(SqlStdOperatorTable.NOT, first, buildExpression(negation.expression()))
                : buildExpression(first);
        while (!operators.isEmpty()) {
            node = operators.peek() instanceof ConnectiveContext connective
                    ? buildConnective(node, connective, operators)
                    : buildPredicate(node, operators.pop());
        }
        return node;
    }

    static List<SqlNode> buildExpressions(List<ExpressionContext> contexts) {
        List<SqlNode> nodes = new ArrayList<>(contexts.size());
        for (ExpressionContext context : contexts) {
            nodes.add(buildExpression(context));
        }
        return nodes;
    }

    /** Removes the run of equal connectives that starts with {@code first} from {@code operators}, and returns it as one call. */
    private static SqlNode buildConnective(SqlNode left, ConnectiveContext first, Deque<ExpressionContext> operators) {
        List<SqlNode> terms = new ArrayList<>(List.of(left));
        ExpressionContext last = first;
        while (operators.peek() instanceof ConnectiveContext next
                && next.operator.getType() == first.operator.getType()) {
            terms.add(buildExpression(next.expression(1)));
            last = operators.pop();
        }
        return Nodes.createCall(
                first.operator.getType() == SqlLexer.AND ? SqlStdOperatorTable.AND : SqlStdOperatorTable.OR,
                last,
                terms);
    }

    private static SqlNode buildPredicate(SqlNode left, ExpressionContext context) {
        boolean isNegated = context.getToken(SqlLexer.NOT, 0) != null;
        return switch (context) {
            case InContext in ->
                Nodes.createCall(
                        isNegated ? SqlStdOperatorTable.NOT_IN : SqlStdOperatorTable.IN,
                        in,
                        left,
                        buildQueryOrList(in.parenthesized()));
            case BetweenContext between ->
                Nodes.createCall(
                        between.SYMMETRIC() != null
                                ? (isNegated
                                        ? SqlStdOperatorTable.SYMMETRIC_NOT_BETWEEN
                                        : SqlStdOperatorTable.SYMMETRIC_BETWEEN)
                                : (isNegated ? SqlStdOperatorTable.NOT_BETWEEN : SqlStdOperatorTable.BETWEEN),
                        between,
                        left,
                        ValueBuilder.buildValue(between.lower),
                        ValueBuilder.buildValue(between.upper));
            case LikeContext like -> {
                List<SqlNode> operands = new ArrayList<>(List.of(left));
                like.value().forEach(value -> operands.add(ValueBuilder.buildValue(value)));
                yield Nodes.createCall(
                        like.ILIKE() != null
                                ? (isNegated ? SqlLibraryOperators.NOT_ILIKE : SqlLibraryOperators.ILIKE)
                                : (isNegated ? SqlStdOperatorTable.NOT_LIKE : SqlStdOperatorTable.LIKE),
                        like,
                        operands);
            }
            case ComparisonContext comparison -> buildComparison(left, comparison, isNegated);
            case TruthTestContext test -> {
                SqlNode result = Nodes.createCall(getTruthTest(test.test, isNegated), test, left);
                yield test.value() == null
                        ? result
                        : Nodes.createCall(
                                SqlStdOperatorTable.CONCAT, test, result, ValueBuilder.buildValue(test.value()));
            }
            default -> throw new IllegalArgumentException("not a predicate: " + context.getClass());
        };
    }

    private static SqlNode buildComparison(SqlNode left, ComparisonContext context, boolean isNegated) {
        ExpressionContext right = context.expression(1);
        if (context.comparisonOperator() == null) {
            return Nodes.createCall(
                    isNegated ? SqlStdOperatorTable.IS_NOT_DISTINCT_FROM : SqlStdOperatorTable.IS_DISTINCT_FROM,
                    context,
                    left,
                    buildExpression(right));
        }
        ForeignSyntax.checkChaining(context);
        SqlOperator operator = switch (context.comparisonOperator().getText()) {
            case "=" -> SqlStdOperatorTable.EQUALS;
            case "<" -> SqlStdOperatorTable.LESS_THAN;
            case "<=" -> SqlStdOperatorTable.LESS_THAN_OR_EQUAL;
            case ">" -> SqlStdOperatorTable.GREATER_THAN;
            case ">=" -> SqlStdOperatorTable.GREATER_THAN_OR_EQUAL;
            default -> SqlStdOperatorTable.NOT_EQUALS;
        };
        if (right instanceof ValueExpressionContext leaf && leaf.value() instanceof QuantifiedContext quantified) {
            return Nodes.createCall(
                    quantified.ALL() != null
                            ? SqlStdOperatorTable.all(operator.kind)
                            : SqlStdOperatorTable.some(operator.kind),
                    context,
                    left,
                    buildQueryOrList(quantified.parenthesized()));
        }
        return Nodes.createCall(operator, context, left, buildExpression(right));
    }

    private static SqlOperator getTruthTest(Token test, boolean isNegated) {
        return switch (test.getType()) {
            case SqlLexer.TRUE -> isNegated ? SqlStdOperatorTable.IS_NOT_TRUE : SqlStdOperatorTable.IS_TRUE;
            case SqlLexer.FALSE -> isNegated ? SqlStdOperatorTable.IS_NOT_FALSE : SqlStdOperatorTable.IS_FALSE;
            default -> isNegated ? SqlStdOperatorTable.IS_NOT_NULL : SqlStdOperatorTable.IS_NULL;
        };
    }

    private static SqlNode buildQueryOrList(ParenthesizedContext context) {
        List<SqlNode> items = buildItems(context);
        return items.size() == 1 && items.getFirst().isA(SqlKind.QUERY)
                ? items.getFirst()
                : new SqlNodeList(items, Nodes.getPosition(context));
    }

    /** Returns the subquery, the expression or the elements of the list. */
    static List<SqlNode> buildItems(ParenthesizedContext context) {
        if (context.keywordQuery() != null) {
            return List.of(QueryBuilder.buildSubquery(context.keywordQuery()));
        }
        List<SqlNode> items = buildExpressions(context.expression());
        return items.size() > 1
                ? items
                : List.of(QueryBuilder.applyTail(items.getFirst(), context.start, context.queryTail()));
    }
}

package org.skyshard.planner.syntax;

import java.util.List;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlInternalOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.ExpressionContext;
import org.skyshard.planner.grammar.SqlParser.FetchContext;
import org.skyshard.planner.grammar.SqlParser.GroupByContext;
import org.skyshard.planner.grammar.SqlParser.GroupingElementContext;
import org.skyshard.planner.grammar.SqlParser.KeywordQueryContext;
import org.skyshard.planner.grammar.SqlParser.LimitContext;
import org.skyshard.planner.grammar.SqlParser.OffsetContext;
import org.skyshard.planner.grammar.SqlParser.OrderByContext;
import org.skyshard.planner.grammar.SqlParser.ParenthesizedContext;
import org.skyshard.planner.grammar.SqlParser.QuantifierContext;
import org.skyshard.planner.grammar.SqlParser.QueryContext;
import org.skyshard.planner.grammar.SqlParser.QueryTailContext;
import org.skyshard.planner.grammar.SqlParser.RowLimitsContext;
import org.skyshard.planner.grammar.SqlParser.SelectContext;
import org.skyshard.planner.grammar.SqlParser.SelectItemContext;
import org.skyshard.planner.grammar.SqlParser.SetOperationContext;
import org.skyshard.planner.grammar.SqlParser.ValuesContext;
import org.skyshard.planner.grammar.SqlParser.WithContext;

/** Builds the syntax nodes of queries. A SELECT has its TOP as its fetch count; all other row limits are in a {@link SqlOrderBy}. */
final class QueryBuilder {
    private QueryBuilder() {}

    static SqlNode buildQuery(QueryContext context) {
        return context.keywordQuery() != null
                ? buildKeywordQuery(context.keywordQuery())
                : applyTail(buildSubquery(context.parenthesized()), context.start, context.queryTail());
    }

    static SqlNode buildSubquery(ParenthesizedContext context) {
        List<SqlNode> items = ExpressionBuilder.buildItems(context);
        if (items.size() > 1 || !items.getFirst().isA(SqlKind.QUERY)) {
            throw SqlErrors.create(items.getFirst(), "syntax error: expected a query");
        }
        return items.getFirst();
    }

    /** Builds a query in parentheses, whose TOP applies before an ORDER BY that follows them. */
    static SqlNode buildSubquery(KeywordQueryContext context) {
        SqlNode query = buildKeywordQuery(context);
        return query instanceof SqlSelect select && select.getFetch() != null
                ? new SqlOrderBy(query.getParserPosition(), query, SqlNodeList.EMPTY, null, null)
                : query;
    }

    private static SqlNode buildKeywordQuery(KeywordQueryContext context) {
        WithContext with = context.with();
        if (with == null) {
            return applyTail(buildOperand(context.getChild(0)), context.start, context.queryTail());
        }
        SqlNodeList items = Nodes.createList(
                with,
                with.withItem(),
                item -> new SqlWithItem(
                        Nodes.getPosition(item),
                        Nodes.createIdentifier(item.start),
                        item.columnNames() == null ? null : Nodes.createIdentifiers(item.columnNames()),
                        buildSubquery(item.parenthesized()),
                        SqlLiteral.createBoolean(with.RECURSIVE() != null, SqlParserPos.ZERO)));
        SqlNode body = applySetOperations(
                buildOperand(context.queryOperand().getChild(0)),
                context.queryOperand().start,
                context.queryTail().setOperation());
        return applySuffix(new SqlWith(Nodes.getPosition(context), items, body), context.start, context.queryTail());
    }

    /** Returns {@code first}, which starts at the token {@code start}, with the set operations, order and row limits that follow it. */
    static SqlNode applyTail(SqlNode first, Token start, QueryTailContext tail) {
        if (tail.getChildCount() == 0) {
            return first;
        } else if (!first.isA(SqlKind.QUERY)) {
            throw SqlErrors.createUnexpected(tail.start);
        }
        return applySuffix(applySetOperations(first, start, tail.setOperation()), start, tail);
    }

    /** INTERSECT binds more tightly than UNION and EXCEPT. */
    private static SqlNode applySetOperations(SqlNode first, Token start, List<SetOperationContext> operations) {
        SqlNode left = first;
        for (int index = 0; index < operations.size(); ) {
            SetOperationContext operation = operations.get(index++);
            SqlNode right = buildOperand(operation.queryOperand().getChild(0));
            for (;
                    operation.INTERSECT() == null
                            && index < operations.size()
                            && operations.get(index).INTERSECT() != null;
                    index++) {
                SetOperationContext intersection = operations.get(index);
                right = combineQueries(
                        intersection,
                        right,
                        buildOperand(intersection.queryOperand().getChild(0)),
                        Nodes.getPosition(operation.queryOperand().start, intersection.stop));
            }
            left = combineQueries(operation, left, right, Nodes.getPosition(start, operations.get(index - 1).stop));
        }
        return left;
    }

    private static SqlNode combineQueries(
            SetOperationContext operation, SqlNode left, SqlNode right, SqlParserPos position) {
        boolean isAll = operation.quantifier() != null && operation.quantifier().ALL() != null;
        SqlOperator operator = switch (operation.operator.getType()) {
            case SqlLexer.UNION -> isAll ? SqlStdOperatorTable.UNION_ALL : SqlStdOperatorTable.UNION;
            case SqlLexer.EXCEPT -> isAll ? SqlStdOperatorTable.EXCEPT_ALL : SqlStdOperatorTable.EXCEPT;
            default -> isAll ? SqlStdOperatorTable.INTERSECT_ALL : SqlStdOperatorTable.INTERSECT;
        };
        return new SqlBasicCall(operator, List.of(left, right), position);
    }

    private static SqlNode applySuffix(SqlNode query, Token start, QueryTailContext tail) {
        RowLimitsContext limits = tail.rowLimits();
        if (tail.orderBy() == null && limits == null) {
            return query;
        }
        SqlNode offset = null;
        SqlNode fetch = null;
        for (ParseTree clause : limits == null ? List.<ParseTree>of() : limits.children) {
            if (clause instanceof LimitContext limit) {
                offset = limit.skipped == null ? offset : Nodes.createNumber(limit.skipped.start);
                fetch = limit.count == null ? null : Nodes.createNumber(limit.count.start);
            } else if (clause instanceof OffsetContext skipped) {
                offset = Nodes.createNumber(skipped.rowCount().start);
            } else if (clause instanceof FetchContext first) {
                // Token 0 is an implicit 1.
                fetch = first.rowCount() == null
                        ? SqlLiteral.createExactNumeric("0", Nodes.getPosition(first))
                        : Nodes.createNumber(first.rowCount().start);
            }
        }
        return new SqlOrderBy(Nodes.getPosition(start, tail.stop), query, buildOrder(tail.orderBy()), offset, fetch);
    }

    static SqlNodeList buildOrder(@Nullable OrderByContext context) {
        return context == null
                ? SqlNodeList.EMPTY
                : Nodes.createList(context, context.sortItem(), item -> {
                    SqlNode key = ExpressionBuilder.buildExpression(item.expression());
                    key = item.DESC() == null ? key : Nodes.createCall(SqlStdOperatorTable.DESC, item, key);
                    return item.NULLS() == null
                            ? key
                            : Nodes.createCall(
                                    item.FIRST() != null
                                            ? SqlStdOperatorTable.NULLS_FIRST
                                            : SqlStdOperatorTable.NULLS_LAST,
                                    item,
                                    key);
                });
    }

    static @Nullable SqlLiteral buildQuantifier(@Nullable QuantifierContext context) {
        return context == null
                ? null
                : (context.ALL() != null ? SqlSelectKeyword.ALL : SqlSelectKeyword.DISTINCT)
                        .symbol(Nodes.getPosition(context));
    }

    private static SqlNode buildOperand(ParseTree operand) {
        return switch (operand) {
            case SelectContext select -> buildSelect(select);
            case ValuesContext values -> {
                List<SqlNode> rows = ExpressionBuilder.buildExpressions(values.expression());
                rows.replaceAll(row -> row.getKind() == SqlKind.ROW
                        ? row
                        : new SqlBasicCall(SqlStdOperatorTable.ROW, List.of(row), row.getParserPosition()));
                yield Nodes.createCall(SqlStdOperatorTable.VALUES, values, rows);
            }
            default -> buildSubquery((ParenthesizedContext) operand);
        };
    }

    private static SqlNode buildSelect(SelectContext context) {
        SqlLiteral quantifier = buildQuantifier(context.quantifier());
        return new SqlSelect(
                Nodes.getPosition(context),
                quantifier == null ? SqlNodeList.EMPTY : SqlNodeList.of(quantifier),
                Nodes.createList(context, context.selectItem(), QueryBuilder::buildSelectItem),
                context.FROM() == null ? null : TableBuilder.buildFrom(context.joinedTable()),
                buildClause(context.where),
                context.groupBy() == null ? null : buildGroupBy(context.groupBy()),
                buildClause(context.having),
                Nodes.createList(
                        context,
                        context.namedWindow(),
                        window -> CallBuilder.buildWindow(Nodes.createIdentifier(window.start), window.window())),
                buildClause(context.qualify),
                null,
                null,
                context.top() == null ? null : Nodes.createNumber(context.top().stop),
                null);
    }

    private static @Nullable SqlNode buildClause(@Nullable ExpressionContext condition) {
        return condition == null ? null : ExpressionBuilder.buildExpression(condition);
    }

    private static SqlNode buildSelectItem(SelectItemContext item) {
        if (item.expression() == null) {
            return SqlIdentifier.star(Nodes.getPosition(item));
        }
        SqlNode value = ExpressionBuilder.buildExpression(item.expression());
        if (item.getChildCount() == 1) {
            return value;
        }
        ForeignSyntax.checkAlias(item.alias());
        return Nodes.createCall(SqlStdOperatorTable.AS, item, value, Nodes.createIdentifier(item.stop));
    }

    private static SqlNodeList buildGroupBy(GroupByContext context) {
        SqlNodeList elements = Nodes.createList(context, context.groupingElement(), QueryBuilder::buildGroupingElement);
        return context.quantifier() != null && context.quantifier().DISTINCT() != null
                ? SqlNodeList.of(Nodes.createCall(SqlInternalOperators.GROUP_BY_DISTINCT, context, elements.getList()))
                : elements;
    }

    private static SqlNode buildGroupingElement(GroupingElementContext context) {
        if (context.SETS() != null) {
            return Nodes.createCall(
                    SqlStdOperatorTable.GROUPING_SETS,
                    context,
                    context.groupingElement().stream()
                            .map(QueryBuilder::buildGroupingElement)
                            .toList());
        }
        List<SqlNode> keys = ExpressionBuilder.buildExpressions(context.expression());
        if (context.ROLLUP() != null || context.CUBE() != null) {
            return Nodes.createCall(
                    context.ROLLUP() != null ? SqlStdOperatorTable.ROLLUP : SqlStdOperatorTable.CUBE, context, keys);
        }
        return keys.isEmpty() ? new SqlNodeList(Nodes.getPosition(context)) : keys.getFirst();
    }
}

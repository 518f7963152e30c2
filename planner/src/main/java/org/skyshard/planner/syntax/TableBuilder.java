package org.skyshard.planner.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.antlr.v4.runtime.tree.ParseTree;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.ExpressionContext;
import org.skyshard.planner.grammar.SqlParser.JoinConditionContext;
import org.skyshard.planner.grammar.SqlParser.JoinContext;
import org.skyshard.planner.grammar.SqlParser.JoinedTableContext;
import org.skyshard.planner.grammar.SqlParser.LateralTableContext;
import org.skyshard.planner.grammar.SqlParser.NamedTableContext;
import org.skyshard.planner.grammar.SqlParser.ParenthesizedTableContext;
import org.skyshard.planner.grammar.SqlParser.SampleContext;
import org.skyshard.planner.grammar.SqlParser.TableAliasContext;
import org.skyshard.planner.grammar.SqlParser.TableContext;
import org.skyshard.planner.grammar.SqlParser.TablePrimaryContext;
import org.skyshard.planner.grammar.SqlParser.UnnestTableContext;

/** Builds the syntax nodes of a FROM clause. A sampled table is a call of TABLESAMPLE on its name, percentage and optional seed. */
final class TableBuilder {
    private static final SqlOperator SAMPLE = new SqlSpecialOperator("TABLESAMPLE", SqlKind.TABLESAMPLE);

    /** A join with its right operand, and the condition that it has so far. */
    private record Step(
            JoinContext join, SqlNode right, @Nullable SqlNode condition) {}

    private TableBuilder() {}

    static SqlNode buildFrom(List<JoinedTableContext> tables) {
        SqlNode from = buildJoins(tables.getFirst());
        for (JoinedTableContext table : tables.subList(1, tables.size())) {
            from = createJoin(Nodes.getPosition(table), from, false, JoinType.COMMA, buildJoins(table), null);
        }
        return from;
    }

    private static SqlNode buildJoins(JoinedTableContext context) {
        SqlNode first = buildTable(context.table());
        TableContext previous = context.table();
        List<Step> steps = new ArrayList<>();
        Deque<Integer> openIndexes = new ArrayDeque<>();
        for (ParseTree child : context.children) {
            if (child instanceof JoinContext join) {
                ForeignSyntax.checkTableAlias(previous, join);
                previous = join.table();
                if (join.NATURAL() == null && join.CROSS() == null) {
                    openIndexes.push(steps.size());
                }
                steps.add(new Step(join, buildTable(join.table()), null));
            } else if (child instanceof JoinConditionContext condition) {
                // The binder reports a condition of a CROSS or NATURAL join.
                int index = openIndexes.isEmpty() ? steps.size() - 1 : openIndexes.pop();
                if (index < 0 || steps.get(index).condition() != null) {
                    throw SqlErrors.createUnexpected(condition.start);
                }
                List<Step> nested = steps.subList(index + 1, steps.size());
                SqlNode right = applySteps(steps.get(index).right(), nested);
                nested.clear();
                steps.set(
                        index,
                        new Step(
                                steps.get(index).join(),
                                right,
                                condition.ON() != null
                                        ? ExpressionBuilder.buildExpression(condition.expression())
                                        : Nodes.createIdentifiers(condition.columnNames())));
            }
        }
        return applySteps(first, steps);
    }

    private static SqlNode applySteps(SqlNode first, List<Step> steps) {
        SqlNode left = first;
        for (Step step : steps) {
            JoinContext join = step.join();
            JoinType type = join.CROSS() != null
                    ? JoinType.CROSS
                    : join.LEFT() != null
                            ? JoinType.LEFT
                            : join.RIGHT() != null
                                    ? JoinType.RIGHT
                                    : join.FULL() != null ? JoinType.FULL : JoinType.INNER;
            left = createJoin(
                    Nodes.getPosition(join), left, join.NATURAL() != null, type, step.right(), step.condition());
        }
        return left;
    }

    private static SqlNode createJoin(
            SqlParserPos position,
            SqlNode left,
            boolean isNatural,
            JoinType type,
            SqlNode right,
            @Nullable SqlNode condition) {
        JoinConditionType conditionType = condition == null
                ? JoinConditionType.NONE
                : condition instanceof SqlNodeList ? JoinConditionType.USING : JoinConditionType.ON;
        return new SqlJoin(
                position,
                left,
                SqlLiteral.createBoolean(isNatural, position),
                type.symbol(position),
                right,
                conditionType.symbol(position),
                condition);
    }

    private static SqlNode buildTable(TableContext context) {
        SqlNode table = buildPrimary(context.tablePrimary());
        if (context.sample() != null) {
            table = buildSample(table, context.sample());
        }
        TableAliasContext alias = context.tableAlias();
        if (alias == null) {
            return table;
        } else if (table instanceof SqlJoin) {
            throw SqlErrors.create(
                    alias.start, "syntax error: a join in parentheses cannot have an alias; use a subquery");
        }
        ForeignSyntax.checkAlias(alias.alias());
        List<SqlNode> operands = new ArrayList<>(List.of(table, Nodes.createIdentifier(alias.alias().stop)));
        if (alias.columnNames() != null) {
            operands.addAll(Nodes.createIdentifiers(alias.columnNames()));
        }
        return Nodes.createCall(SqlStdOperatorTable.AS, context, operands);
    }

    private static SqlNode buildPrimary(TablePrimaryContext context) {
        return switch (context) {
            case NamedTableContext named -> {
                SqlIdentifier name = Nodes.createIdentifier(named.name());
                yield named.arguments() == null
                        ? name
                        : Nodes.createCall(
                                SqlStdOperatorTable.COLLECTION_TABLE,
                                named,
                                CallBuilder.buildCall(name, named, named.arguments()));
            }
            case UnnestTableContext unnest ->
                Nodes.createCall(
                        unnest.ORDINALITY() == null
                                ? SqlStdOperatorTable.UNNEST
                                : SqlStdOperatorTable.UNNEST_WITH_ORDINALITY,
                        unnest,
                        ExpressionBuilder.buildItems(unnest.parenthesized()));
            case LateralTableContext lateral ->
                Nodes.createCall(
                        SqlStdOperatorTable.LATERAL, lateral, QueryBuilder.buildSubquery(lateral.parenthesized()));
            default -> {
                ParenthesizedTableContext group = (ParenthesizedTableContext) context;
                yield group.keywordQuery() != null
                        ? QueryBuilder.buildSubquery(group.keywordQuery())
                        : QueryBuilder.applyTail(buildJoins(group.joinedTable()), group.start, group.queryTail());
            }
        };
    }

    private static SqlNode buildSample(SqlNode table, SampleContext context) {
        List<SqlNode> operands = new ArrayList<>(List.of(table));
        for (ExpressionContext number : context.expression()) {
            if (context.SYSTEM() == null
                    || number.start != number.stop
                    || !(number == context.seed
                            ? number.start.getType() == SqlLexer.INTEGER_NUMBER
                            : Tokenizer.isNumber(number.start))) {
                throw createSampleError(context);
            }
            operands.add(Nodes.createNumber(number.start));
        }
        if (!(table instanceof SqlIdentifier)) {
            throw SqlErrors.create(context.start, "TABLESAMPLE must follow a table name or its alias");
        }
        return Nodes.createCall(SAMPLE, context, operands);
    }

    static SqlErrors.TokenException createSampleError(SampleContext context) {
        return SqlErrors.create(
                context.start,
                "expected TABLESAMPLE SYSTEM (percentage) [REPEATABLE (seed)], with a number in [0, 100] and an unsigned integer");
    }
}

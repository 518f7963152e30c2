package org.skyshard.planner.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLambda;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.ArgumentContext;
import org.skyshard.planner.grammar.SqlParser.ArgumentsContext;
import org.skyshard.planner.grammar.SqlParser.CallContext;
import org.skyshard.planner.grammar.SqlParser.FrameBoundContext;
import org.skyshard.planner.grammar.SqlParser.FrameContext;
import org.skyshard.planner.grammar.SqlParser.NullTreatmentContext;
import org.skyshard.planner.grammar.SqlParser.WindowContext;

/** Builds the syntax nodes of function calls, with their lambdas, FILTER, WITHIN GROUP and windows. */
final class CallBuilder {
    private CallBuilder() {}

    /** {@code context} spans the name and {@code call}. */
    static SqlNode buildCall(SqlIdentifier name, ParserRuleContext context, CallContext call) {
        SqlNode node = applyNullTreatment(buildCall(name, context, call.arguments()), context, call.nullTreatment());
        if (call.orderBy() != null) {
            node = Nodes.createCall(
                    SqlStdOperatorTable.WITHIN_GROUP, context, node, QueryBuilder.buildOrder(call.orderBy()));
        }
        if (call.expression() != null) {
            node = Nodes.createCall(
                    SqlStdOperatorTable.FILTER, context, node, ExpressionBuilder.buildExpression(call.expression()));
        }
        if (call.OVER() != null) {
            node = Nodes.createCall(
                    SqlStdOperatorTable.OVER,
                    context,
                    node,
                    call.window() == null
                            ? Nodes.createIdentifier(call.identifier().start)
                            : buildWindow(null, call.window()));
        }
        return node;
    }

    static SqlNode buildCall(SqlIdentifier name, ParserRuleContext context, ArgumentsContext arguments) {
        List<SqlNode> operands = new ArrayList<>();
        if (arguments.star != null) {
            operands.add(SqlIdentifier.star(Nodes.getPosition(arguments.star, arguments.star)));
        } else if (arguments.keywordQuery() != null) {
            operands.add(QueryBuilder.buildSubquery(arguments.keywordQuery()));
        }
        for (ArgumentContext argument : arguments.argument()) {
            SqlNode value = ExpressionBuilder.buildExpression(argument.expression());
            operands.add(
                    argument.identifier() == null
                            ? value
                            : new SqlLambda(
                                    Nodes.getPosition(argument),
                                    SqlNodeList.of(Nodes.createIdentifier(argument.start)),
                                    value));
        }
        SqlNode node = new SqlBasicCall(
                Nodes.createFunction(name),
                operands,
                Nodes.getPosition(context),
                QueryBuilder.buildQuantifier(arguments.quantifier()));
        if (arguments.orderBy() != null) {
            if (!name.isSimple() || !name.getSimple().equalsIgnoreCase("ARRAY_AGG")) {
                throw SqlErrors.create(
                        arguments.orderBy().start, "syntax error: only ARRAY_AGG takes ORDER BY after its arguments");
            }
            node = Nodes.createCall(
                    SqlStdOperatorTable.WITHIN_GROUP, context, node, QueryBuilder.buildOrder(arguments.orderBy()));
        }
        return applyNullTreatment(node, context, arguments.nullTreatment());
    }

    private static SqlNode applyNullTreatment(
            SqlNode call, ParserRuleContext context, @Nullable NullTreatmentContext treatment) {
        return treatment == null
                ? call
                : Nodes.createCall(
                        treatment.IGNORE() != null
                                ? SqlStdOperatorTable.IGNORE_NULLS
                                : SqlStdOperatorTable.RESPECT_NULLS,
                        context,
                        call);
    }

    static WindowDefinition buildWindow(@Nullable SqlIdentifier name, WindowContext context) {
        FrameContext frame = context.frame();
        return new WindowDefinition(
                Nodes.getPosition(context),
                name,
                context.identifier() == null ? null : Nodes.createIdentifier(context.identifier().start),
                Nodes.createList(context, context.expression(), ExpressionBuilder::buildExpression),
                QueryBuilder.buildOrder(context.orderBy()),
                frame == null
                        ? WindowCall.FrameUnit.RANGE
                        : WindowCall.FrameUnit.valueOf(frame.unit.getText().toUpperCase(Locale.ROOT)),
                frame == null ? null : buildBound(frame.frameBound(0)),
                frame == null || frame.BETWEEN() == null ? null : buildBound(frame.frameBound(1)),
                switch (frame == null || frame.exclusion() == null
                        ? SqlLexer.NO
                        : frame.exclusion().start.getType()) {
                    case SqlLexer.CURRENT -> SqlWindow.createExcludeCurrentRow(SqlParserPos.ZERO);
                    case SqlLexer.GROUP -> SqlWindow.createExcludeGroup(SqlParserPos.ZERO);
                    case SqlLexer.TIES -> SqlWindow.createExcludeTies(SqlParserPos.ZERO);
                    default -> SqlWindow.createExcludeNoOthers(SqlParserPos.ZERO);
                });
    }

    private static SqlNode buildBound(FrameBoundContext context) {
        SqlParserPos position = Nodes.getPosition(context);
        boolean isPreceding = context.PRECEDING() != null;
        if (context.CURRENT() != null) {
            return SqlWindow.createCurrentRow(position);
        } else if (context.UNBOUNDED() != null) {
            return isPreceding
                    ? SqlWindow.createUnboundedPreceding(position)
                    : SqlWindow.createUnboundedFollowing(position);
        }
        return Nodes.createCall(
                isPreceding ? SqlWindow.PRECEDING_OPERATOR : SqlWindow.FOLLOWING_OPERATOR,
                context,
                ValueBuilder.buildValue(context.value()));
    }
}

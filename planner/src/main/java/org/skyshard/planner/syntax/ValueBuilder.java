package org.skyshard.planner.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.AffixContext;
import org.skyshard.planner.grammar.SqlParser.ArrayContext;
import org.skyshard.planner.grammar.SqlParser.BinaryContext;
import org.skyshard.planner.grammar.SqlParser.CaseContext;
import org.skyshard.planner.grammar.SqlParser.CastContext;
import org.skyshard.planner.grammar.SqlParser.ConstantContext;
import org.skyshard.planner.grammar.SqlParser.ExistsContext;
import org.skyshard.planner.grammar.SqlParser.ExpressionContext;
import org.skyshard.planner.grammar.SqlParser.ExtractContext;
import org.skyshard.planner.grammar.SqlParser.IntervalContext;
import org.skyshard.planner.grammar.SqlParser.NumberContext;
import org.skyshard.planner.grammar.SqlParser.ParenthesizedValueContext;
import org.skyshard.planner.grammar.SqlParser.PositionContext;
import org.skyshard.planner.grammar.SqlParser.PostfixContext;
import org.skyshard.planner.grammar.SqlParser.ReferenceContext;
import org.skyshard.planner.grammar.SqlParser.SignContext;
import org.skyshard.planner.grammar.SqlParser.StringContext;
import org.skyshard.planner.grammar.SqlParser.SubstringContext;
import org.skyshard.planner.grammar.SqlParser.TimestampContext;
import org.skyshard.planner.grammar.SqlParser.TrimContext;
import org.skyshard.planner.grammar.SqlParser.ValueContext;
import org.skyshard.planner.grammar.SqlParser.WhenClauseContext;

/** Builds the syntax nodes of the grammar's rule {@code value}: literals, names, arithmetic and the calls with a syntax of their own. */
final class ValueBuilder {
    private static final SqlOperator BIT_OR = new SqlBinaryOperator("|", SqlKind.OTHER, 40, true, null, null, null);

    private ValueBuilder() {}

    /** Iterates over the left operands, because a generated query can chain thousands of operators. */
    static SqlNode buildValue(ValueContext context) {
        Deque<ValueContext> operators = new ArrayDeque<>(0);
        ValueContext first = context;
        for (; first.getChild(0) instanceof ValueContext left; first = left) {
            operators.push(first);
        }
        SqlNode node = buildPrimary(first);
        for (ValueContext operator : operators) {
            node = operator instanceof BinaryContext binary
                    ? buildBinary(node, binary)
                    : buildPostfix(node, (PostfixContext) operator);
        }
        return node;
    }

    private static SqlNode buildBinary(SqlNode left, BinaryContext context) {
        SqlOperator operator = switch (context.operator.getText()) {
            case "*" -> SqlStdOperatorTable.MULTIPLY;
            case "/" -> SqlStdOperatorTable.DIVIDE;
            case "%" -> SqlStdOperatorTable.PERCENT_REMAINDER;
            case "+" -> SqlStdOperatorTable.PLUS;
            case "-" -> SqlStdOperatorTable.MINUS;
            case "<<" -> Nodes.createFunction(new SqlIdentifier("SHIFT_LEFT", SqlParserPos.ZERO));
            case ">>" -> Nodes.createFunction(new SqlIdentifier("SHIFT_RIGHT", SqlParserPos.ZERO));
            case "||" -> SqlStdOperatorTable.CONCAT;
            case "&" -> SqlStdOperatorTable.BITAND_OPERATOR;
            default -> BIT_OR;
        };
        return Nodes.createCall(operator, context, left, buildValue(context.value(1)));
    }

    private static SqlNode buildPostfix(SqlNode operand, PostfixContext context) {
        return context.type() == null
                ? Nodes.createCall(
                        SqlStdOperatorTable.ITEM,
                        context,
                        operand,
                        context.keywordQuery() == null
                                ? ExpressionBuilder.buildExpression(context.expression())
                                : QueryBuilder.buildSubquery(context.keywordQuery()))
                : Nodes.createCall(
                        SqlStdOperatorTable.CAST, context, operand, TypeBuilder.buildType(context.type(), false));
    }

    private static SqlNode buildPrimary(ValueContext context) {
        return switch (context) {
            case NumberContext _ -> Nodes.createNumber(context.start);
            case ReferenceContext reference -> buildReference(reference);
            case StringContext _ ->
                Nodes.createString(
                        context.children.stream()
                                .map(part -> Nodes.unquoteText(((TerminalNode) part).getSymbol()))
                                .collect(Collectors.joining()),
                        context.start);
            case ConstantContext _ ->
                switch (context.start.getType()) {
                    case SqlLexer.NULL -> SqlLiteral.createNull(Nodes.getPosition(context));
                    case SqlLexer.TRUE, SqlLexer.FALSE ->
                        SqlLiteral.createBoolean(context.start.getType() == SqlLexer.TRUE, Nodes.getPosition(context));
                    default -> new SqlDynamicParam(0, Nodes.getPosition(context));
                };
            case TimestampContext _ ->
                SqlLiteral.createUnknown(
                        context.start.getText().toUpperCase(Locale.ROOT),
                        Nodes.unquoteText(context.stop),
                        Nodes.getPosition(context));
            case IntervalContext interval -> buildInterval(interval);
            case ArrayContext array ->
                Nodes.createFunctionCall(
                        ParsedStatement.ARRAY_CONSTRUCTOR_NAME,
                        array,
                        array.keywordQuery() == null
                                ? ExpressionBuilder.buildExpressions(array.expression())
                                : List.of(QueryBuilder.buildSubquery(array.keywordQuery())));
            case CaseContext conditional -> buildCase(conditional);
            case CastContext cast ->
                Nodes.createCall(
                        SqlStdOperatorTable.CAST,
                        cast,
                        ExpressionBuilder.buildExpression(cast.expression()),
                        TypeBuilder.buildType(cast.type(), cast.ARRAY() != null));
            case ExtractContext extract -> {
                List<SqlNode> arguments = ExpressionBuilder.buildExpressions(extract.expression());
                if (extract.word() != null) {
                    arguments.addFirst(
                            Nodes.createString(Nodes.unquoteText(extract.word().start), extract.word().start));
                }
                yield Nodes.createFunctionCall("EXTRACT", extract, arguments);
            }
            case PositionContext position ->
                Nodes.createFunctionCall(
                        "POSITION",
                        position,
                        List.of(
                                buildValue(position.value()),
                                ExpressionBuilder.buildExpression(position.expression())));
            case SubstringContext substring ->
                Nodes.createCall(
                        SqlStdOperatorTable.SUBSTRING,
                        substring,
                        ExpressionBuilder.buildExpressions(substring.expression()));
            case TrimContext trim -> buildTrim(trim);
            case ExistsContext exists ->
                Nodes.createCall(
                        SqlStdOperatorTable.EXISTS, exists, QueryBuilder.buildSubquery(exists.parenthesized()));
            case ParenthesizedValueContext group -> {
                List<SqlNode> items = ExpressionBuilder.buildItems(group.parenthesized());
                yield items.size() == 1 && group.ROW() == null
                        ? items.getFirst()
                        : Nodes.createCall(SqlStdOperatorTable.ROW, group, items);
            }
            case AffixContext affix ->
                CallBuilder.buildCall(Nodes.createIdentifier(affix.start), affix, affix.arguments());
            case SignContext sign -> buildSign(sign);
            default ->
                throw SqlErrors.create(
                        context.start,
                        "syntax error: " + context.start.getText() + " (...) must follow a comparison operator");
        };
    }

    private static SqlNode buildReference(ReferenceContext context) {
        SqlIdentifier name = Nodes.createIdentifier(context.name());
        if (context.getChildCount() == 1) {
            return name;
        }
        return context.call() != null
                ? CallBuilder.buildCall(name, context, context.call())
                : new SqlIdentifier(
                        Stream.concat(name.names.stream(), Stream.of("")).toList(), Nodes.getPosition(context));
    }

    /** The sign of a number is part of the literal. */
    private static SqlNode buildSign(SignContext context) {
        SqlNode operand = buildValue(context.value());
        boolean isMinus = context.operator.getType() == SqlLexer.MINUS;
        if (operand instanceof SqlNumericLiteral number) {
            return isMinus ? SqlLiteral.createNegative(number, Nodes.getPosition(context)) : number;
        }
        return Nodes.createCall(
                isMinus ? SqlStdOperatorTable.UNARY_MINUS : SqlStdOperatorTable.UNARY_PLUS, context, operand);
    }

    /** Returns the call {@code INTERVAL(value[, 'unit'])}. */
    private static SqlNode buildInterval(IntervalContext context) {
        List<SqlNode> arguments = new ArrayList<>();
        if (context.getChild(1) instanceof TerminalNode literal) {
            Token token = literal.getSymbol();
            arguments.add(
                    Tokenizer.isNumber(token)
                            ? Nodes.createNumber(token)
                            : Nodes.createString(Nodes.unquoteText(token), token));
        } else {
            arguments.addAll(ExpressionBuilder.buildItems(context.parenthesized()));
        }
        if (context.TIME_UNIT() != null) {
            arguments.add(Nodes.createString(context.stop.getText(), context.stop));
        }
        return Nodes.createFunctionCall("INTERVAL", context, arguments);
    }

    private static SqlNode buildCase(CaseContext context) {
        List<WhenClauseContext> clauses = context.whenClause();
        return SqlCase.createSwitched(
                Nodes.getPosition(context),
                context.subject == null ? null : ExpressionBuilder.buildExpression(context.subject),
                Nodes.createList(context, clauses, clause -> {
                    List<ExpressionContext> parts = clause.expression();
                    List<SqlNode> candidates = ExpressionBuilder.buildExpressions(parts.subList(0, parts.size() - 1));
                    return candidates.size() == 1
                            ? candidates.getFirst()
                            : SqlNodeList.of(Nodes.getPosition(clause), candidates);
                }),
                Nodes.createList(context, clauses, clause -> ExpressionBuilder.buildExpression(clause.result)),
                context.otherwise == null ? null : ExpressionBuilder.buildExpression(context.otherwise));
    }

    private static SqlNode buildTrim(TrimContext context) {
        List<SqlNode> operands = ExpressionBuilder.buildExpressions(context.expression());
        SqlTrimFunction.Flag side = context.side == null
                ? SqlTrimFunction.Flag.BOTH
                : SqlTrimFunction.Flag.valueOf(context.side.getText().toUpperCase(Locale.ROOT));
        return Nodes.createCall(
                SqlStdOperatorTable.TRIM,
                context,
                side.symbol(SqlParserPos.ZERO),
                operands.size() == 1 ? Nodes.createString(" ", context.start) : operands.getFirst(),
                operands.getLast());
    }
}

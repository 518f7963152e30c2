package org.skyshard.planner.syntax;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.grammar.SqlLexer;
import org.skyshard.planner.grammar.SqlParser.ColumnNamesContext;
import org.skyshard.planner.grammar.SqlParser.NameContext;

/** Creates syntax nodes. The columns of a node's position are the numbers of its first and last tokens. */
final class Nodes {
    private Nodes() {}

    static int getTokenNumber(Token token) {
        return token.getTokenIndex() + 1;
    }

    static SqlParserPos getPosition(Token first, Token last) {
        return new SqlParserPos(1, getTokenNumber(first), 1, getTokenNumber(last));
    }

    static SqlParserPos getPosition(ParserRuleContext context) {
        return getPosition(context.start, context.stop);
    }

    static SqlCall createCall(SqlOperator operator, ParserRuleContext context, SqlNode... operands) {
        return createCall(operator, context, List.of(operands));
    }

    static SqlCall createCall(SqlOperator operator, ParserRuleContext context, List<? extends SqlNode> operands) {
        return new SqlBasicCall(operator, operands, getPosition(context));
    }

    static SqlCall createFunctionCall(String name, ParserRuleContext context, List<SqlNode> arguments) {
        return createCall(createFunction(new SqlIdentifier(name, getPosition(context))), context, arguments);
    }

    static SqlNode createSelect(List<SqlNode> items, @Nullable SqlNode from, SqlParserPos position) {
        return new SqlSelect(
                position,
                null,
                new SqlNodeList(items, position),
                from,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    static SqlOperator createFunction(SqlIdentifier name) {
        return new SqlUnresolvedFunction(name, null, null, null, null, SqlFunctionCategory.USER_DEFINED_FUNCTION);
    }

    /** The literal's value is the token's number, so that statements that differ only in numbers can share a tree. */
    static SqlNumericLiteral createNumber(Token token) {
        String tokenNumber = Integer.toString(getTokenNumber(token));
        return token.getType() == SqlLexer.INTEGER_NUMBER
                ? SqlLiteral.createExactNumeric(tokenNumber, getPosition(token, token))
                : SqlLiteral.createApproxNumeric(tokenNumber, getPosition(token, token));
    }

    static SqlLiteral createString(String value, Token token) {
        return SqlLiteral.createCharString(value, getPosition(token, token));
    }

    /** Returns the name that a word, a quoted identifier or a string denotes. */
    static SqlIdentifier createIdentifier(Token token) {
        SqlParserPos position = getPosition(token, token).withQuoting(!Tokenizer.isWord(token));
        return new SqlIdentifier(List.of(unquoteText(token)), null, position, List.of(position));
    }

    static SqlIdentifier createIdentifier(NameContext name) {
        if (name.getChildCount() == 1) {
            return createIdentifier(name.start);
        }
        List<String> names = new ArrayList<>();
        List<SqlParserPos> positions = new ArrayList<>();
        for (ParserRuleContext part : name.getRuleContexts(ParserRuleContext.class)) {
            names.add(unquoteText(part.start));
            positions.add(getPosition(part).withQuoting(!Tokenizer.isWord(part.start)));
        }
        return new SqlIdentifier(names, null, getPosition(name), positions);
    }

    static SqlNodeList createIdentifiers(ColumnNamesContext names) {
        return createList(names, names.identifier(), name -> createIdentifier(name.start));
    }

    static <T> SqlNodeList createList(
            ParserRuleContext context, List<T> items, java.util.function.Function<T, SqlNode> builder) {
        List<SqlNode> nodes = new ArrayList<>(items.size());
        for (T item : items) {
            nodes.add(builder.apply(item));
        }
        return SqlNodeList.of(getPosition(context), nodes);
    }

    /** Returns the value of a string or a quoted identifier, with its escapes resolved, and the text of a word. */
    static String unquoteText(Token token) {
        String image = token.getText();
        if (Tokenizer.isWord(token)) {
            return image;
        }
        String quote = image.substring(image.length() - 1);
        String text =
                image.substring(image.indexOf(quote) + 1, image.length() - 1).replace(quote + quote, quote);
        try {
            return switch (image.charAt(0)) {
                case 'E', 'e' -> SqlParserUtil.parseCString(image);
                case 'U', 'u' ->
                    SqlLiteral.createCharString(text, "UTF16", SqlParserPos.ZERO)
                            .unescapeUnicode('\\')
                            .getValueAs(String.class);
                default -> text;
            };
        } catch (SqlParserUtil.MalformedUnicodeEscape | RuntimeException _) {
            throw SqlErrors.create(token, "syntax error: malformed escape sequence");
        }
    }
}

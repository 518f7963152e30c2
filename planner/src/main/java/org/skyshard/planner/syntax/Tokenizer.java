package org.skyshard.planner.syntax;

import com.google.common.base.CharMatcher;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.planner.grammar.SqlLexer;

/** Runs the lexer, and reports the errors that one token or two adjacent ones show. */
final class Tokenizer {
    private static final int MAXIMUM_NUMBER_LENGTH = 1_000;
    private static final int MAXIMUM_HEXADECIMAL_LENGTH = "0x".length() + 31;

    private final String sql;
    private final List<Token> tokens = new ArrayList<>();

    /** False after a comment that would be unterminated if comments nested. The text then has only one valid reading. */
    private boolean mayNestComments = true;

    private Tokenizer(String sql) {
        this.sql = sql;
    }

    /** Returns tokens that end with EOF, without comments and trailing semicolons. */
    static List<Token> readTokens(String sql) {
        Tokenizer tokenizer = new Tokenizer(sql);
        List<Token> tokens = tokenizer.tokens;
        SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
        CommonToken token = (CommonToken) lexer.nextToken();
        for (; token.getType() != Token.EOF; token = (CommonToken) lexer.nextToken()) {
            tokenizer.addToken(token);
        }
        while (!tokens.isEmpty() && tokens.getLast().getType() == SqlLexer.SEMICOLON) {
            tokens.removeLast();
        }
        token.setText("");
        tokens.add(token);
        return tokens;
    }

    static boolean isNumber(Token token) {
        return token.getType() == SqlLexer.INTEGER_NUMBER || token.getType() == SqlLexer.REAL_NUMBER;
    }

    /** Returns true for a keyword and for an unquoted identifier. */
    static boolean isWord(Token token) {
        return token.getType() >= SqlLexer.ALL && token.getType() <= SqlLexer.IDENTIFIER;
    }

    private void addToken(CommonToken token) {
        if (tokens.size() >= QueryText.MAXIMUM_TOKEN_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the query exceeds the limit of " + QueryText.MAXIMUM_TOKEN_COUNT
                            + " tokens, which the coordinator's heap sets; upload long lists as a table");
        }
        // Otherwise each call of getText would create a string.
        String image = token.getText();
        token.setText(image);
        Token previous = tokens.isEmpty() ? null : tokens.getLast();
        switch (token.getType()) {
            case SqlLexer.BLOCK_COMMENT -> {
                checkNesting(token);
                return;
            }
            case SqlLexer.UNTERMINATED_COMMENT -> throw createError(token, "syntax error: unterminated comment");
            case SqlLexer.DOUBLE_SLASH ->
                throw createError(
                        token,
                        "the operator // is not supported; use / to divide, which truncates integers, or -- for a comment");
            case SqlLexer.CARET -> throw createError(token, "the operator ^ is not supported; use POWER or BIT_XOR");
            case SqlLexer.HEXADECIMAL_NUMBER -> {
                if (image.length() > MAXIMUM_HEXADECIMAL_LENGTH) {
                    throw createError(token, "a hexadecimal number has more than 31 digits");
                }
                token.setType(SqlLexer.INTEGER_NUMBER);
                token.setText(new BigInteger(image.substring(2), 16).toString());
            }
            case SqlLexer.INTEGER_NUMBER, SqlLexer.REAL_NUMBER -> {
                if (image.length() > MAXIMUM_NUMBER_LENGTH) {
                    throw createError(token, "a number has more than " + MAXIMUM_NUMBER_LENGTH + " digits");
                }
            }
            case SqlLexer.STRING -> {
                if (previous != null && previous.getType() == SqlLexer.STRING && isOnOneLine(previous, token)) {
                    throw createError(token, "syntax error: two strings on one line need a comma or || between them");
                }
            }
            case SqlLexer.IDENTIFIER -> {
                // The grammar would read the rest of a malformed number as an alias.
                if (previous != null && isNumber(previous) && previous.getStopIndex() + 1 == token.getStartIndex()) {
                    throw createError(token, SqlErrors.describeUnexpected(token));
                }
            }
            default -> {}
        }
        tokens.add(token);
    }

    private static boolean isOnOneLine(Token previous, Token token) {
        return CharMatcher.anyOf("\r\n")
                .matchesNoneOf(token.getInputStream()
                        .getText(
                                org.antlr.v4.runtime.misc.Interval.of(previous.getStopIndex(), token.getStartIndex())));
    }

    /** Rejects a comment that would end later in a system whose comments nest. */
    private void checkNesting(Token comment) {
        if (!mayNestComments || comment.getText().indexOf("/*", 2) < 0) {
            return;
        }
        int startIndex = sql.offsetByCodePoints(0, comment.getStartIndex());
        int nestedEndIndex = findNestedEnd(startIndex + 2);
        mayNestComments = nestedEndIndex >= 0;
        if (nestedEndIndex >= startIndex + comment.getText().length()) {
            throw createError(comment, "comments do not nest; remove the inner /* and */, or use --");
        }
    }

    /** Returns the index of the last character of the comment whose text begins at {@code startIndex}, if comments nested; -1 if it has no end. */
    private int findNestedEnd(int startIndex) {
        int depth = 1;
        for (int index = startIndex; index < sql.length(); index++) {
            if (sql.startsWith("/*", index)) {
                depth++;
                index++;
            } else if (sql.startsWith("*/", index)) {
                index++;
                if (--depth == 0) {
                    return index;
                }
            }
        }
        return -1;
    }

    private SkyshardException createError(Token token, String message) {
        return SqlErrors.createAt(sql, token, message);
    }
}

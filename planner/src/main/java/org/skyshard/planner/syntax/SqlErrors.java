package org.skyshard.planner.syntax;

import org.antlr.v4.runtime.Token;
import org.apache.calcite.sql.SqlNode;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.planner.grammar.SqlLexer;

/** Creates the errors for invalid SQL. {@link QueryText#locateError} adds the line and column. */
public final class SqlErrors {
    private static final int MAXIMUM_EXCERPT_LENGTH = 60;

    /** An error at a token. Syntax trees are shared between texts, so they know token numbers but no positions. */
    public static final class TokenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final int tokenNumber;

        private TokenException(int tokenNumber, String message) {
            super(message);
            this.tokenNumber = tokenNumber;
        }

        int getTokenNumber() {
            return tokenNumber;
        }
    }

    private SqlErrors() {}

    public static TokenException create(SqlNode node, String message) {
        return create(node.getParserPosition().getColumnNum(), message);
    }

    static TokenException create(int tokenNumber, String message) {
        return new TokenException(tokenNumber, message);
    }

    static TokenException create(Token token, String message) {
        return create(Nodes.getTokenNumber(token), message);
    }

    static TokenException createUnexpected(Token token) {
        return create(token, describeUnexpected(token));
    }

    /** Lines end with CR, LF or both, and columns count code points. */
    static SkyshardException createAt(String sql, Token token, String message) {
        // The appended character stands for the token, and keeps an empty last line.
        String prefix = sql.substring(0, sql.offsetByCodePoints(0, token.getStartIndex())) + " ";
        int lineStartIndex = Math.max(prefix.lastIndexOf('\n'), prefix.lastIndexOf('\r')) + 1;
        return new SkyshardException(
                ErrorCode.INVALID_QUERY,
                "line " + prefix.lines().count() + ", column " + prefix.codePointCount(lineStartIndex, prefix.length())
                        + ": " + message);
    }

    static String describeUnexpected(Token token) {
        String image = token.getText().lines().findFirst().orElse("");
        return "syntax error: "
                + switch (token.getType()) {
                    case Token.EOF -> "unexpected end of the query";
                    case SqlLexer.UNTERMINATED_STRING -> "unterminated string";
                    case SqlLexer.INVALID_CHARACTER ->
                        String.format(
                                "invalid character \"%s\" (U+%04X)",
                                image, token.getText().codePointAt(0));
                    case SqlLexer.UNTERMINATED_IDENTIFIER -> "unterminated quoted identifier";
                    default ->
                        "unexpected \"" + image.substring(0, Math.min(image.length(), MAXIMUM_EXCERPT_LENGTH)) + "\"";
                };
    }
}

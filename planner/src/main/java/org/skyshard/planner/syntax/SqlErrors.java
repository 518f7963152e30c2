package org.skyshard.planner.syntax;

import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;
import org.apache.calcite.sql.parser.impl.Token;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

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

    static SkyshardException createAt(int line, int column, String message) {
        return new SkyshardException(ErrorCode.INVALID_QUERY, "line " + line + ", column " + column + ": " + message);
    }

    static String describeUnexpected(Token token) {
        String image = token.image.lines().findFirst().orElse("");
        return "syntax error: "
                + switch (token.kind) {
                    case SqlParserImplConstants.EOF -> "unexpected end of the query";
                    case SqlParserImplConstants.QUOTE -> "unterminated string";
                    case SqlParserImplConstants.DOUBLE_QUOTE -> "unterminated quoted identifier";
                    default ->
                        "unexpected \"" + image.substring(0, Math.min(image.length(), MAXIMUM_EXCERPT_LENGTH)) + "\"";
                };
    }
}

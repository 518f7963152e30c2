package org.skyshard.planner.syntax;

import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;
import org.apache.calcite.sql.parser.impl.Token;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Creates the errors for invalid SQL, each with its line and column. */
public final class SqlErrors {
    private static final int MAXIMUM_EXCERPT_LENGTH = 60;

    private SqlErrors() {}

    public static SkyshardException create(SqlNode node, String message) {
        SqlParserPos position = node.getParserPosition();
        return create(position.getLineNum(), position.getColumnNum(), message);
    }

    static SkyshardException create(int line, int column, String message) {
        return new SkyshardException(ErrorCode.INVALID_QUERY, "line " + line + ", column " + column + ": " + message);
    }

    static SkyshardException createSyntaxError(Token token) {
        String image = token.image.lines().findFirst().orElse("");
        String excerpt = image.substring(0, Math.min(image.length(), MAXIMUM_EXCERPT_LENGTH));
        String cause = switch (token.kind) {
            case SqlParserImplConstants.EOF -> "unexpected end of the query";
            case SqlParserImplConstants.QUOTE -> "unterminated string";
            case SqlParserImplConstants.DOUBLE_QUOTE -> "unterminated quoted identifier";
            default -> "unexpected \"" + excerpt + "\"";
        };
        return create(token.beginLine, token.beginColumn, "syntax error: " + cause);
    }
}

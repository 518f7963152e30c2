package org.skyshard.planner.syntax;

import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlHint;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.api.PlannedQuery;

/**
 * A parsed query.
 *
 * @param groupsFrames the positions of GROUPS keywords, which the syntax tree represents as ROWS
 */
public record ParsedStatement(SqlNode query, PlannedQuery.Mode mode, Set<SqlParserPos> groupsFrames) {
    /** Returns true for {@code (SELECT TOP n ...)}, whose TOP precedes an ORDER BY outside the parentheses. */
    public static boolean isParenthesizedTop(SqlSelect select) {
        return getTop(select) != null
                && ((SqlHint) Objects.requireNonNull(select.getHints()).get(0))
                        .getName()
                        .equals(TokenAdapter.PARENTHESIZED_TOP);
    }

    /** Returns the row count of the TOP clause, which the syntax tree represents as the only hint. */
    public static @Nullable SqlNode getTop(SqlSelect select) {
        SqlNodeList hints = select.getHints();
        if (hints == null || hints.isEmpty()) {
            return null;
        }
        return ((SqlNodeList) ((SqlHint) hints.get(0)).getOperandList().get(1)).get(0);
    }
}

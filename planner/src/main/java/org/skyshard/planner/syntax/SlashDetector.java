package org.skyshard.planner.syntax;

import java.io.IOException;
import java.io.StringReader;
import org.apache.calcite.sql.parser.impl.SimpleCharStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/**
 * The lexer's input. It detects {@code //}, which Calcite skips as a comment, but which is a division in Python and DuckDB. It also
 * skips block comments, because Calcite reads some as hints or documentation, and can then miss their end.
 */
final class SlashDetector extends SimpleCharStream {
    private final String sql;
    private @Nullable SkyshardException error;

    /** False after a comment that would be unterminated if comments nested. The text then has only one valid reading. */
    private boolean mayNestComments = true;

    /** {@code sql} ends with a line end. */
    SlashDetector(String sql) {
        super(new StringReader(sql), 1, 1, sql.length() + 1);
        this.sql = sql;
    }

    /** The lexer calls this at the start of each token and comment, and never inside a string or a comment. */
    @Override
    public char BeginToken() throws IOException {
        char first = super.BeginToken();
        while (first == '/') {
            char second = readChar();
            if (second != '*') {
                if (second == '/') {
                    recordError(
                            "the operator // is not supported; use / to divide, which truncates integers, or -- for a comment");
                }
                backup(1);
                break;
            }
            skipComment();
            first = super.BeginToken();
        }
        return first;
    }

    private void skipComment() throws IOException {
        int start = bufpos + 1;
        try {
            char previous = readChar();
            for (char current = readChar(); previous != '*' || current != '/'; current = readChar()) {
                previous = current;
            }
        } catch (IOException endOfText) {
            recordError("syntax error: unterminated comment");
            throw endOfText;
        }
        if (mayNestComments && error == null) {
            int nestedEnd = findNestedEnd(start);
            mayNestComments = nestedEnd >= 0;
            if (nestedEnd > bufpos) {
                recordError("comments do not nest; remove the inner /* and */, or use --");
            }
        }
    }

    /** Returns the index of the last character of the comment whose text begins at {@code start}, if comments nested; -1 if it has no end. */
    private int findNestedEnd(int start) {
        int depth = 1;
        for (int index = start; index < sql.length(); index++) {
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

    private void recordError(String message) {
        if (error == null) {
            error = SqlErrors.createAt(getBeginLine(), getBeginColumn(), message);
        }
    }

    void checkSyntax() {
        if (error != null) {
            throw error;
        }
    }
}

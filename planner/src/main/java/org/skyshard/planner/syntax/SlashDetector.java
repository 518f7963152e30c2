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
    private @Nullable SkyshardException error;

    /** {@code sql} ends with a line end. */
    SlashDetector(String sql) {
        super(new StringReader(sql), 1, 1, sql.length() + 1);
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
        try {
            char previous = readChar();
            for (char current = readChar(); previous != '*' || current != '/'; current = readChar()) {
                previous = current;
            }
        } catch (IOException endOfText) {
            recordError("syntax error: unterminated comment");
            throw endOfText;
        }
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

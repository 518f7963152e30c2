package org.skyshard.planner.syntax;

import java.io.IOException;
import java.io.StringReader;
import org.apache.calcite.sql.parser.impl.SimpleCharStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/** The lexer's input. It detects {@code //}, which Calcite skips as a comment, but which is a division in Python and DuckDB. */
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
        if (first == '/') {
            if (readChar() == '/' && error == null) {
                error = SqlErrors.createAt(
                        getBeginLine(),
                        getBeginColumn(),
                        "the operator // is not supported; use / to divide, which truncates integers, or -- for a comment");
            }
            backup(1);
        }
        return first;
    }

    void checkNoDoubleSlash() {
        if (error != null) {
            throw error;
        }
    }
}

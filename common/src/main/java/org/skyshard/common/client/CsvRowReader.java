package org.skyshard.common.client;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the CSV that the TAP service writes, in which an unquoted empty field is NULL. */
final class CsvRowReader {
    private final Reader input;
    private final char[] buffer = new char[2048];
    private final StringBuilder field = new StringBuilder();
    private int position;
    private int limit;

    CsvRowReader(Reader input) {
        this.input = input;
    }

    /** Returns null at the end of the input. An unterminated last line is not a row. */
    @Nullable
    List<@Nullable String> readRow() throws IOException {
        List<@Nullable String> row = new ArrayList<>();
        boolean quoted = false;
        boolean insideQuotes = false;
        for (int character; (character = readCharacter()) >= 0; ) {
            if (character == '"') {
                if (quoted && !insideQuotes) {
                    field.append('"');
                }
                quoted = true;
                insideQuotes = !insideQuotes;
            } else if (!insideQuotes && (character == ',' || character == '\n')) {
                boolean onlyField = character == '\n' && row.isEmpty();
                row.add(field.isEmpty() && (!quoted || onlyField) ? null : field.toString());
                field.setLength(0);
                quoted = false;
                if (character == '\n') {
                    return row;
                }
            } else if (insideQuotes || character != '\r') {
                field.append((char) character);
            }
        }
        return null;
    }

    private int readCharacter() throws IOException {
        if (position >= limit) {
            position = 0;
            limit = input.read(buffer);
        }
        return limit < 0 ? -1 : buffer[position++];
    }
}

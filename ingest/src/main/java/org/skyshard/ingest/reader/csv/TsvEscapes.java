package org.skyshard.ingest.reader.csv;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The backslash escapes in the quoted values of Skyshard's TSV results. Other writers leave backslashes as they are, but
 * quote a value only for a character that needs it.
 */
final class TsvEscapes {
    private static final Pattern ESCAPED_VALUE = Pattern.compile("(?:[^\\\\\t\n\r]*+\\\\[tnr\\\\])++[^\\\\\t\n\r]*+");

    /** Spreadsheets also quote a value for these. */
    private static final CharMatcher QUOTED_CHARACTER = CharMatcher.anyOf("\",;");

    private TsvEscapes() {}

    static CsvRow decodeRow(TableFile file, long lineNumber, CsvRow row) {
        List<String> fields = new ArrayList<>(row.fields());
        row.quoted().stream()
                .filter(column -> ESCAPED_VALUE.matcher(fields.get(column)).matches())
                .forEach(column -> {
                    if (QUOTED_CHARACTER.matchesAnyOf(fields.get(column))) {
                        throw file.createError("the backslashes in field " + (column + 1) + " of line " + lineNumber
                                + " may be text, or TSV escapes such as \\t and \\\\; save the table as CSV");
                    }
                    fields.set(column, fields.get(column).translateEscapes());
                });
        return new CsvRow(row.lineNumber(), fields, row.quoted());
    }
}

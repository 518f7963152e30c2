package org.skyshard.ingest.reader.csv;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The backslash escapes in the quoted values of Skyshard's TSV results. Other writers leave backslashes as they are, but
 * quote a value only for a character that needs it.
 */
final class TsvEscapes {
    private static final Pattern ESCAPED_VALUE = Pattern.compile("(?:[^\\\\\t\n\r]*+\\\\[tnr\\\\])++[^\\\\\t\n\r]*+");

    /** Spreadsheets also quote a value for these. */
    private static final CharMatcher QUOTED_CHARACTER = CharMatcher.anyOf("\",;");

    /** Text that Skyshard writes without quotes, unless it spells NULL. */
    private static final Pattern PLAIN_VALUE = Pattern.compile("(?![ #])[^\\\\\",\\p{Cntrl}]++(?<! )");

    /** Decoded, such a command would be a control character that follows no word, and the rest of the command. */
    private static final Pattern TEX_COMMAND = Pattern.compile(
            "(?<![^ $^_{(])\\\\(tau|theta|times|tilde|text[a-z]*|nu|nabla|neq|rho|rm|rightarrow)(?![A-Za-z])");

    private static final Pattern JSON_LIST = Pattern.compile("\\[(?:(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|null)(?:, )?)++]");

    private static final Pattern WINDOWS_PATH = Pattern.compile("[A-Z]:\\\\[tnr]");

    private TsvEscapes() {}

    /** Returns whether a row after the first has a quoted value that Skyshard would have written differently. */
    static boolean hasOtherQuoting(List<CsvRow> rows) {
        return rows.stream()
                .skip(1)
                .flatMap(row -> row.quoted().stream().mapToObj(row::getField))
                .anyMatch(value -> value.contains("\\")
                        ? !ESCAPED_VALUE.matcher(value).matches()
                        : PLAIN_VALUE.matcher(value).matches() && !TextValues.isNullText(value));
    }

    /** Returns whether {@code value} is exactly what Skyshard writes for an array of strings, and is no list in JSON. */
    private static boolean isEscapedArray(String value) {
        String text = value.translateEscapes();
        List<@Nullable String> elements = ArrayText.parseElements(text, DataType.VARCHAR);
        return elements != null
                && ArrayText.formatElements(elements).equals(text)
                && !JSON_LIST.matcher(value).matches();
    }

    static CsvRow decodeRow(TableFile file, long lineNumber, CsvRow row) {
        List<String> fields = new ArrayList<>(row.fields());
        row.quoted().stream()
                .filter(column -> ESCAPED_VALUE.matcher(fields.get(column)).matches())
                .forEach(column -> {
                    String value = fields.get(column);
                    if (QUOTED_CHARACTER.matchesAnyOf(value) && !isEscapedArray(value)
                            || WINDOWS_PATH.matcher(value).lookingAt()) {
                        throw file.createError("the backslashes in field " + (column + 1) + " of line " + lineNumber
                                + " may be text, or TSV escapes such as \\t and \\\\; save the table as CSV");
                    }
                    if (!TEX_COMMAND.matcher(value).find()) {
                        fields.set(column, value.translateEscapes());
                    }
                });
        return new CsvRow(row.lineNumber(), fields, row.quoted());
    }
}

package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/** The byte-by-byte description of a table's columns, which machine-readable tables and CDS ReadMe files share. */
final class MrtDescription {
    /** {@code start} and {@code end} are zero-based character offsets; {@code nullText} may be empty. */
    record Field(ColumnSchema schema, int start, int end, String nullText) {
        boolean isNull(String text) {
            if (text.equals(nullText)) {
                return true;
            }
            if (schema.type() != DataType.VARCHAR && TextValues.isNumber(nullText) && TextValues.isNumber(text)) {
                return TextValues.parseNumber(text, DataType.DOUBLE)
                        == TextValues.parseNumber(nullText, DataType.DOUBLE);
            }
            // A single hyphen in a column of one character is a sign.
            return (nullText.isEmpty() ? end - start > 1 : nullText.endsWith("-"))
                    && text.chars().allMatch(character -> character == '-');
        }
    }

    /** A regular expression for the start of the description's first line. */
    static final String TITLE = "[ \\t]*+(?i:Byte-(?:by|per)-byte Description)";

    static final Predicate<String> IS_RULE =
            Pattern.compile(" {0,4}(-{11,}|={11,})\\s*").asMatchPredicate();
    static final Predicate<String> IS_TITLE = Pattern.compile("^" + TITLE).asPredicate();

    private static final Pattern FIELD =
            Pattern.compile("\\s*(?:(\\d{1,6}) *-)? *(\\d{1,6})\\s+(\\d*[AIFED])[\\d.]+\\s+(\\S+)\\s+(\\S+)\\s*(.*)");
    private static final Pattern NULL_VALUE = Pattern.compile("^\\*? *(?:[\\[\\]][^?]*?[\\[\\]])? *\\*?\\?=(\\S+) *");

    /** Beyond the Bytes column, so a line with this indent continues an explanation even if it resembles a field. */
    private static final String CONTINUATION_INDENT = " ".repeat(16);

    private static final int MAXIMUM_SMALLINT_WIDTH = 4;
    private static final int MAXIMUM_INTEGER_WIDTH = 9;

    private final TableFile file;
    private final FixedWidthLines text;
    private final List<Field> fields = new ArrayList<>();

    private boolean hasFileSummary;

    /** Reads {@code text} through the rule that ends its first description. */
    MrtDescription(TableFile file, FixedWidthLines text) throws IOException {
        this.file = file;
        this.text = text;
        for (String line = readHeaderLine(); !IS_TITLE.test(line); line = readHeaderLine()) {
            hasFileSummary |= line.startsWith("File Summary");
        }
        skipThrough(IS_RULE);
        skipThrough(IS_RULE);
        String next = readHeaderLine();
        while (!IS_RULE.test(next)) {
            StringBuilder description = new StringBuilder(next.stripTrailing());
            next = readHeaderLine();
            while (next.isBlank()
                    || next.startsWith(CONTINUATION_INDENT)
                    || next.startsWith("       ") && !FIELD.matcher(next).matches()) {
                description.append(' ').append(next.strip());
                next = readHeaderLine();
            }
            fields.add(parseField(description.toString()));
        }
    }

    List<Field> getFields() {
        return fields;
    }

    /** Returns whether the text is a CDS ReadMe. */
    boolean hasFileSummary() {
        return hasFileSummary;
    }

    private Field parseField(String description) {
        Matcher field = FIELD.matcher(description);
        int end = field.matches() ? Integer.parseInt(field.group(2)) : 0;
        int start = end == 0 ? -1 : Integer.parseInt(Objects.requireNonNullElse(field.group(1), field.group(2))) - 1;
        if (start < 0 || start >= end) {
            throw file.createError("the byte-by-byte description has the invalid line '" + description.strip() + "'");
        }
        DataType type = switch (field.group(3)) {
            case "I" ->
                end - start <= MAXIMUM_SMALLINT_WIDTH
                        ? DataType.SMALLINT
                        : end - start <= MAXIMUM_INTEGER_WIDTH ? DataType.INTEGER : DataType.BIGINT;
            case "F", "E", "D" -> DataType.DOUBLE;
            // Text, or an array such as 3I2.
            default -> DataType.VARCHAR;
        };
        Matcher nullValue = NULL_VALUE.matcher(field.group(6));
        String nullText = nullValue.find() ? nullValue.group(1).replace("\"", "") : "";
        String unit = field.group(4).matches("-+") ? "" : field.group(4);
        // CDS labels every unnamed column with hyphens.
        String label = field.group(5);
        boolean needsName = label.matches("-+")
                && fields.stream().anyMatch(other -> other.schema().name().equals(label));
        return new Field(
                new ColumnSchema(
                        needsName ? "col" + (fields.size() + 1) : label,
                        type,
                        unit,
                        "",
                        nullValue.replaceFirst("").strip()),
                start,
                end,
                nullText);
    }

    void skipThrough(Predicate<String> isLastLine) throws IOException {
        String skipped;
        do {
            skipped = readHeaderLine();
        } while (!isLastLine.test(skipped));
    }

    String readHeaderLine() throws IOException {
        String headerLine = text.readLine();
        if (headerLine == null) {
            throw file.createError("the file is truncated: it ends inside the MRT header");
        }
        return headerLine;
    }
}

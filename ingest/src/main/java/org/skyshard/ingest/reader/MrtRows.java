package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/** The lines of a machine-readable table: a title, the description of the columns, notes, and data. */
final class MrtRows {
    /** {@code start} and {@code end} are zero-based character offsets; {@code nullText} may be empty. */
    private record Field(ColumnSchema schema, int start, int end, String nullText) {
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

    private static final Predicate<String> IS_RULE =
            Pattern.compile("-{11,}\\s*").asMatchPredicate();
    private static final Pattern FIELD =
            Pattern.compile(" *(?:(\\d{1,6})-)? *(\\d{1,6}) +([AIFE])[\\d.]+ +(\\S+) +(\\S+) *(.*)");
    private static final Pattern NULL_VALUE = Pattern.compile("^\\*?(?:[\\[\\]]\\S*[\\[\\]])?\\?=(\\S+) *");
    private static final Pattern NOTE = Pattern.compile("Note \\(.*|Notes: *");

    /** Beyond the Bytes column, so a line with this indent continues an explanation even if it resembles a field. */
    private static final String CONTINUATION_INDENT = " ".repeat(16);

    private static final int MAXIMUM_SMALLINT_WIDTH = 4;
    private static final int MAXIMUM_INTEGER_WIDTH = 9;

    private final TableFile file;
    private final FixedWidthLines text;
    private final List<Field> fields = new ArrayList<>();

    /** The offsets that belong to a field. */
    private final BitSet fieldOffsets = new BitSet();

    private @Nullable String line;

    /** Reads the header. */
    MrtRows(TableFile file, FixedWidthLines text) throws IOException {
        this.file = file;
        this.text = text;
        skipThrough(MrtRows::isDescriptionTitle);
        skipThrough(IS_RULE);
        skipThrough(IS_RULE);
        String next = readHeaderLine();
        while (!IS_RULE.test(next)) {
            StringBuilder description = new StringBuilder(next.stripTrailing());
            next = readHeaderLine();
            while (next.startsWith(CONTINUATION_INDENT)
                    || next.startsWith("       ") && !FIELD.matcher(next).matches()) {
                description.append(' ').append(next.strip());
                next = readHeaderLine();
            }
            fields.add(parseField(description.toString()));
            fieldOffsets.set(fields.getLast().start(), fields.getLast().end());
        }
        while ((line = text.readLine()) != null && NOTE.matcher(line).matches()) {
            skipThrough(IS_RULE);
        }
    }

    static boolean isDescriptionTitle(String line) {
        return line.startsWith("Byte-by-byte Description");
    }

    List<ColumnSchema> getColumns() {
        return fields.stream().map(Field::schema).toList();
    }

    /** Returns the fields of the next row, which are empty if NULL, or null at the end. */
    @Nullable
    List<String> readRow() throws IOException {
        // A blank line of the full width is a row of NULLs.
        while (line != null && line.isBlank() && line.length() != fieldOffsets.length()) {
            line = text.readLine();
        }
        if (line == null) {
            return null;
        }
        int[] characters = line.codePoints().toArray();
        text.checkComplete(characters.length, fieldOffsets.length());
        for (int offset = 0; (offset = fieldOffsets.nextClearBit(offset)) < characters.length; offset++) {
            if (!Character.isWhitespace(characters[offset])) {
                throw file.createError("line " + text.getLineNumber() + " has a character at position " + (offset + 1)
                        + ", which belongs to no column of the byte-by-byte description");
            }
        }
        List<String> values = new ArrayList<>(fields.size());
        for (Field field : fields) {
            int start = Math.min(field.start(), characters.length);
            String value = new String(characters, start, Math.min(field.end(), characters.length) - start).strip();
            values.add(field.isNull(value) ? "" : value);
        }
        line = text.readLine();
        return values;
    }

    private Field parseField(String description) {
        Matcher field = FIELD.matcher(description);
        int end = field.matches() ? Integer.parseInt(field.group(2)) : 0;
        int start = end == 0 ? -1 : Integer.parseInt(Objects.requireNonNullElse(field.group(1), field.group(2))) - 1;
        if (start < 0 || start >= end) {
            throw file.createError("the byte-by-byte description has the invalid line '" + description.strip() + "'");
        }
        DataType type = switch (field.group(3)) {
            case "A" -> DataType.VARCHAR;
            case "I" ->
                end - start <= MAXIMUM_SMALLINT_WIDTH
                        ? DataType.SMALLINT
                        : end - start <= MAXIMUM_INTEGER_WIDTH ? DataType.INTEGER : DataType.BIGINT;
            default -> DataType.DOUBLE;
        };
        Matcher nullValue = NULL_VALUE.matcher(field.group(6));
        String nullText = nullValue.find() ? nullValue.group(1).replace("\"", "") : "";
        String unit = field.group(4).matches("-+") ? "" : field.group(4);
        return new Field(
                new ColumnSchema(
                        field.group(5),
                        type,
                        unit,
                        "",
                        nullValue.replaceFirst("").strip()),
                start,
                end,
                nullText);
    }

    private void skipThrough(Predicate<String> isLastLine) throws IOException {
        String skipped;
        do {
            skipped = readHeaderLine();
        } while (!isLastLine.test(skipped));
    }

    private String readHeaderLine() throws IOException {
        String headerLine = text.readLine();
        if (headerLine == null) {
            throw file.createError("the file is truncated: it ends inside the MRT header");
        }
        return headerLine;
    }
}

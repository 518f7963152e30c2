package org.skyshard.ingest.reader;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.column.ArrayCell;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/** The byte-by-byte description of a table's columns, which machine-readable tables and CDS ReadMe files share. */
final class MrtDescription {
    /** {@code start} and {@code end} are zero-based character offsets; {@code nullText} may be empty. */
    record Field(ColumnSchema schema, int start, int end, int elementCount, String nullText) {
        private boolean isNull(String text) {
            if (text.equals(nullText)) {
                return true;
            }
            if (getElementType() != DataType.VARCHAR && TextValues.isNumber(nullText) && TextValues.isNumber(text)) {
                return TextValues.parseNumber(text, DataType.DOUBLE)
                        == TextValues.parseNumber(nullText, DataType.DOUBLE);
            }
            // In text, hyphens are signs or flags unless they are declared as the null value.
            return (nullText.isEmpty() ? getElementType() != DataType.VARCHAR : nullText.endsWith("-"))
                    && text.chars().allMatch(character -> character == '-');
        }

        private DataType getElementType() {
            return schema.type().isArray() ? schema.type().getElementType() : schema.type();
        }

        /** Returns the value that {@code line} has, which is empty if NULL. An array is its text. */
        String readValue(int[] line) {
            if (elementCount == 1) {
                return readElement(line, start, end);
            }
            int width = (end - start) / elementCount;
            return ArrayCell.readElements(
                            elementCount,
                            index -> Strings.emptyToNull(
                                    readElement(line, start + index * width, start + (index + 1) * width)))
                    .toString();
        }

        private String readElement(int[] line, int from, int to) {
            int offset = Math.min(from, line.length);
            String text = new String(line, offset, Math.min(to, line.length) - offset).strip();
            return isNull(text) ? "" : text;
        }
    }

    /** A regular expression for the start of the description's first line. */
    static final String TITLE = "[ \\t]*+(?i:Byte-(?:by|per)-byte Description)";

    static final Predicate<String> IS_RULE =
            Pattern.compile(" {0,4}(-{11,}|={11,})\\s*").asMatchPredicate();
    static final Predicate<String> IS_TITLE = Pattern.compile("^" + TITLE).asPredicate();

    private static final Pattern FIELD = Pattern.compile(
            "\\s*(?:(\\d{1,6}) *-)? *(\\d{1,6})\\s+(\\d{0,6}[AIFED][\\d.]+)\\s+(\\S+)\\s+(\\S+)\\s*(.*)");
    private static final Pattern NULL_VALUE =
            Pattern.compile("^\\*? *(?:[\\[\\]][^?]*?[\\[\\]])? *\\*?\\?=(\\S*[\\d.\"](?=[-+]=?(?:\\s|$))|\\S+)\\S* *");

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
        String format = field.group(3);
        int typeOffset = CharMatcher.inRange('A', 'Z').indexIn(format);
        int elementCount = typeOffset == 0 ? 1 : Integer.parseInt(format.substring(0, typeOffset));
        // Several single characters, as in 4A1, are one string. So are elements that do not fill their bytes, since
        // their offsets are unknown.
        boolean isText = format.endsWith("A1") || elementCount == 0 || (end - start) % elementCount != 0;
        if (isText) {
            elementCount = 1;
        }
        int width = (end - start) / elementCount;
        DataType elementType = switch (isText ? 'A' : format.charAt(typeOffset)) {
            case 'I' ->
                width <= MAXIMUM_SMALLINT_WIDTH
                        ? DataType.SMALLINT
                        : width <= MAXIMUM_INTEGER_WIDTH ? DataType.INTEGER : DataType.BIGINT;
            case 'A' -> DataType.VARCHAR;
            default -> DataType.DOUBLE;
        };
        DataType type = elementCount == 1 ? elementType : elementType.getArrayType();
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
                elementCount,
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

package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.MrtDescription.Field;
import org.skyshard.ingest.reader.input.TableFile;

/** The data lines of a machine-readable table or a CDS data file. */
final class MrtRows {
    private static final Pattern NOTE = Pattern.compile(" *(Note ?\\(|(Global )?[Nn]otes?( on .*)?:).*");

    /** CDS data files may have these characters between columns. */
    private static final String SEPARATORS = "|:";

    private final TableFile file;
    private final FixedWidthLines text;
    private final List<Field> fields;

    /** The offsets that belong to a field. */
    private final BitSet fieldOffsets = new BitSet();

    private @Nullable String line;

    /** @param externalDescription null if {@code text} starts with a header, which is then read */
    MrtRows(TableFile file, FixedWidthLines text, @Nullable MrtDescription externalDescription) throws IOException {
        this.file = file;
        this.text = text;
        MrtDescription description = externalDescription == null ? new MrtDescription(file, text) : externalDescription;
        fields = description.getFields();
        fields.forEach(field -> fieldOffsets.set(field.start(), field.end()));
        if (externalDescription != null) {
            line = readDataLine();
        } else if (description.hasFileSummary()) {
            skipReadMe(description);
        } else {
            while ((line = readDataLine()) != null && NOTE.matcher(line).matches()) {
                description.skipThrough(MrtDescription.IS_RULE);
            }
        }
    }

    /** Skips the rest of a ReadMe to which the data was appended. */
    private void skipReadMe(MrtDescription description) throws IOException {
        boolean hasOtherTables = false;
        for (String skipped = ""; !skipped.startsWith("(End)"); skipped = description.readHeaderLine()) {
            hasOtherTables |= MrtDescription.IS_TITLE.test(skipped);
        }
        line = readDataLine();
        if (line != null && MrtDescription.IS_RULE.test(line)) {
            line = readDataLine();
        }
        if (line == null || hasOtherTables) {
            throw file.createError("this is a CDS ReadMe " + (line == null ? "without data" : "of several tables")
                    + "; load a data file from the directory of the ReadMe, or upload one table's byte-by-byte"
                    + " description followed by its data");
        }
    }

    /** Skips blank lines, except one of the full width, which is a row of NULLs. */
    private @Nullable String readDataLine() throws IOException {
        String next;
        do {
            next = text.readLine();
        } while (next != null && next.isBlank() && next.length() != fieldOffsets.length());
        return next;
    }

    List<ColumnSchema> getColumns() {
        return fields.stream().map(Field::schema).toList();
    }

    /** Returns the fields of the next row, which are empty if NULL, or null at the end. */
    @Nullable
    List<String> readRow() throws IOException {
        if (line == null) {
            return null;
        }
        int[] characters = line.codePoints().toArray();
        text.checkComplete(characters.length, fieldOffsets.length());
        for (int offset = 0; (offset = fieldOffsets.nextClearBit(offset)) < characters.length; offset++) {
            if (!Character.isWhitespace(characters[offset]) && SEPARATORS.indexOf(characters[offset]) < 0) {
                throw file.createError("line " + text.getLineNumber() + " has a character at position " + (offset + 1)
                        + ", which belongs to no column of the byte-by-byte description");
            }
        }
        List<String> values =
                fields.stream().map(field -> field.readValue(characters)).toList();
        line = readDataLine();
        return values;
    }
}

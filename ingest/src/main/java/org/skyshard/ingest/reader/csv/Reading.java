package org.skyshard.ingest.reader.csv;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.stream.Stream;

/**
 * One interpretation of a text file: a delimiter and a header.
 *
 * @param names with {@link Form#NONE}, empty names at the line of the first row
 * @param lastLineNumber the last line before the data
 */
record Reading(CsvSample sample, Form form, CsvRow names, List<String> units, long lastLineNumber) {
    enum Form {
        ROW,
        COMMENT,
        NUMBERED_COMMENTS,
        NONE
    }

    private static final int MAXIMUM_DISPLAY_LENGTH = 120;

    Delimiter getDelimiter() {
        return sample.delimiter;
    }

    List<CsvRow> getRows() {
        return sample.getRowsAfter(lastLineNumber);
    }

    boolean isSingleColumn() {
        return names.fields().size() == 1;
    }

    boolean isRectangular() {
        int width = getColumnCount();
        return getRows().stream().allMatch(row -> row.fields().size() >= width && row.getWidth() <= width);
    }

    boolean startsAfter(Reading other) {
        return names.lineNumber() > other.names.lineNumber();
    }

    boolean hasTypedColumn() {
        return form != Form.NONE && sample.typedColumns.cardinality() > sample.countValues(names);
    }

    /** Returns whether more than the number of fields supports this header. */
    boolean isConfirmed() {
        return hasTypedColumn() || HeaderRows.hasKnownName(names) || isUnderlined();
    }

    /** Returns whether units, types or a rule follow the names. */
    boolean isUnderlined() {
        return form == Form.ROW && lastLineNumber > names.getLastLineNumber();
    }

    /** Borders and a rule with a segment for each column show the columns by themselves. */
    boolean isSelfIdentifying() {
        AlignedColumns columns = getDelimiter().columns();
        return getDelimiter().kind() == Delimiter.Kind.BORDERED
                || columns != null
                        && columns.hasRule()
                        && sample.rows.stream().noneMatch(row -> row.hasUnquotedField("\".*\""));
    }

    /** Returns the names and sampled rows, which are equal for readings that give the same table. */
    List<List<String>> getTable() {
        return Stream.concat(Stream.of(names), getRows().stream())
                .map(row -> row.fields().subList(0, row.getWidth()))
                .toList();
    }

    List<String> getColumnNames() {
        return names.createColumnNames(getColumnCount());
    }

    private int getColumnCount() {
        return form == Form.NONE ? names.fields().size() : names.getWidth();
    }

    /** Describes the names and the first row, and the options that select this reading. */
    String formatChoice() {
        boolean isPlain = form == Form.ROW
                && !isUnderlined()
                && getRows().stream()
                        .limit(2)
                        .noneMatch(row -> HeaderRows.isRule(row, 0) || HeaderRows.isRdbTypeRow(row));
        long skippedLineCount = isPlain ? names.lineNumber() - 1 : lastLineNumber;
        return "columns " + formatFields(getColumnNames())
                + (getRows().isEmpty()
                        ? " and no row"
                        : " and first row " + formatFields(getRows().getFirst().fields()))
                + " with " + getDelimiter().options() + " header=" + isPlain
                + (skippedLineCount > 0 ? " skip_lines=" + skippedLineCount : "")
                + (isPlain || form == Form.NONE ? "" : " and these column_names");
    }

    private static String formatFields(List<String> fields) {
        return "['" + Ascii.truncate(String.join("', '", fields), MAXIMUM_DISPLAY_LENGTH, "...") + "']";
    }
}

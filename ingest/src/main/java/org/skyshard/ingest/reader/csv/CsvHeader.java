package org.skyshard.ingest.reader.csv;

import java.util.BitSet;
import java.util.List;

/**
 * The delimiter of a text file and what precedes its data.
 *
 * @param names the header as the file has it
 * @param typedColumns those with a number in the first row or, unless there is one column, values in most sampled rows
 * @param units by column index; may be shorter than the names
 * @param lastLineNumber the last line before the data
 * @param hasRule whether that line is a rule, so that another may close the table
 * @param hasCommentBelow whether a comment is between the names and the first row
 * @param hasTsvEscapes whether quoted values may have the escapes of {@link TsvEscapes}
 */
public record CsvHeader(
        Delimiter delimiter,
        Reading.Form form,
        CsvRow names,
        List<String> columnNames,
        BitSet typedColumns,
        List<String> units,
        long lastLineNumber,
        SkippedRows skippedRows,
        boolean hasRule,
        boolean hasCommentBelow,
        boolean hasTsvEscapes) {
    /** Which rows are not data although they have a field for each column. Each constant includes the previous one. */
    enum SkippedRows {
        NONE,
        /** Rows of empty fields, and repetitions of the header. */
        EMPTY,
        /** A row that starts with {@code #} is an error unless it is prose, because the first column is text and other rows do not. */
        AMBIGUOUS,
        /** Rows that start with {@code #}, because no value of the first column does. */
        COMMENTED
    }

    /** For a format that declares its columns elsewhere, and in which every row is data. */
    CsvHeader(Delimiter delimiter, CsvRow names) {
        this(
                delimiter,
                Reading.Form.ROW,
                names,
                names.createColumnNames(names.getWidth()),
                new BitSet(),
                List.of(),
                names.lineNumber(),
                SkippedRows.NONE,
                false,
                false,
                false);
    }

    /** Returns whether an empty line is also how a writer of this dialect spells a row with NULL. */
    boolean mayHaveEmptyLineRows() {
        return columnNames.size() == 1 && skippedRows != SkippedRows.NONE && delimiter.columns() == null;
    }

    /** Spreadsheets separate fields by semicolons where the comma is the decimal mark. */
    public boolean suggestsDecimalComma() {
        return delimiter.equals(Delimiter.SEMICOLON);
    }

    public String getUnit(int column) {
        return column < units.size() ? units.get(column) : "";
    }
}

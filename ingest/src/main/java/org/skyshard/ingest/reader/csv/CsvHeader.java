package org.skyshard.ingest.reader.csv;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The delimiter of a text file and what precedes its data.
 *
 * @param units by column index; may be shorter than the names
 * @param lastLineNumber the last line before the data
 * @param hasLiteralBackslashes whether the file is known not to have the escapes of {@link TsvEscapes}
 */
public record CsvHeader(
        Delimiter delimiter,
        CsvRow names,
        List<String> units,
        long lastLineNumber,
        SkippedRows skippedRows,
        boolean hasLiteralBackslashes) {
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

    /** A column without a name, such as pandas' index, is named by its position. Trailing empty fields are no columns. */
    List<String> getColumnNames() {
        int columnCount = names.fields().size();
        while (columnCount > 1 && names.getField(columnCount - 1).isEmpty()) {
            columnCount--;
        }
        return IntStream.range(0, columnCount)
                .mapToObj(column -> names.getField(column).isBlank()
                        ? "col" + (column + 1)
                        : names.getField(column).strip())
                .toList();
    }

    /** Spreadsheets separate fields by semicolons where the comma is the decimal mark. */
    public boolean suggestsDecimalComma() {
        return delimiter == Delimiter.SEMICOLON;
    }

    public String getUnit(int column) {
        return column < units.size() ? units.get(column) : "";
    }
}

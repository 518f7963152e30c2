package org.skyshard.ingest.reader.csv;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.CsvHeader.SkippedRows;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.ReadOptions.EmptyLines;
import org.skyshard.ingest.reader.input.TableFile;

/** The data rows of a delimited text file, without comments, empty rows and repetitions of the header. */
public final class CsvRows implements AutoCloseable {
    /** A last line that is appended to the text. The parser accepts an unclosed quote, which then consumes this line. */
    private static final String END_MARKER = "\uFFFF";

    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#N/A|#[A-Z/0]+[!?]|###+");

    private final TableFile file;
    private final CsvHeader header;
    private final BufferedReader text;
    private final CsvReader<CsvRow> reader;
    private final PeekingIterator<CsvRow> rows;
    private final List<String> names;
    private final boolean isRdb;

    /** The line of a header, or of a VizieR or SkyServer comment, that starts another table, or 0. */
    private long nextTableLineNumber;

    /** The first empty line that may be a row, if {@code empty_lines} is not set, or 0. */
    private long ambiguousLineNumber;

    /** The line of a comment, or of words above a rule, that may hold other names, or 0. It is -1 if the header was repeated instead. */
    private long otherNamesLineNumber;

    /** The line under the last repetition of the header, where a rule of any length is no row, or 0. */
    private long repeatedRuleLineNumber;

    private @Nullable CsvRow previousRow;

    public CsvRows(TableFile file, CsvHeader header, FileSplit split) throws IOException {
        this(file, header, file.openRange(split.startByte(), split.endByte()), split.startByte() == 0);
    }

    /** Takes ownership of {@code bytes}, which start either at the start of the file or at a data row. */
    public CsvRows(TableFile file, CsvHeader header, InputStream bytes, boolean isFileStart) throws IOException {
        this.file = file;
        this.header = header;
        names = header.columnNames();
        isRdb = file.hasExtension("rdb") && header.form() == Reading.Form.ROW;
        // The lines before the data are skipped as text, because they need not be valid CSV.
        text = new BufferedReader(TableFile.decodeText(bytes));
        for (long line = 1; isFileStart && line <= header.lastLineNumber(); line++) {
            text.readLine();
        }
        // CRLF cannot merge with a final line terminator, so one empty line precedes the marker exactly if the text has
        // one.
        reader = CsvRow.createReader(
                new SequenceReader(text, new StringReader("\r\n" + END_MARKER)), header.delimiter());
        rows = Iterators.peekingIterator(reader.iterator());
    }

    public List<String> getNames() {
        return names;
    }

    /** Returns the line in the file, if the rows were read from its start. */
    public long getLineNumber(CsvRow row) {
        return header.lastLineNumber() + row.lineNumber();
    }

    /** Returns the next row, which has a field for each name, or null at the end. */
    public @Nullable CsvRow readRow() {
        while (rows.hasNext()) {
            CsvRow row = Objects.requireNonNull(rows.next());
            List<String> fields = row.fields();
            long lineNumber = getLineNumber(row);
            if (fields.getFirst().equals(END_MARKER) && !rows.hasNext()) {
                break;
            }
            if (fields.getLast().endsWith(END_MARKER) && !rows.hasNext()) {
                throw file.createError("line " + lineNumber + " has a quote that is never closed");
            }
            if (mayBeNullRow(row) ? skipEmptyLine(lineNumber) : isSkipped(row)) {
                continue;
            }
            if (nextTableLineNumber > 0 || otherNamesLineNumber > 0) {
                throw OtherTables.createError(
                        file, otherNamesLineNumber > 0 ? otherNamesLineNumber : nextTableLineNumber);
            }
            otherNamesLineNumber = 0;
            if (ambiguousLineNumber > 0) {
                throw file.createError("the file is ambiguous: it has one column, and line " + ambiguousLineNumber
                        + " is empty; set the read option empty_lines=keep if that is a row with NULL,"
                        + " or empty_lines=skip if it is no row");
            }
            if (fields.size() < names.size()
                    && (header.delimiter().columns() != null
                            || header.delimiter().alignment() != null && fields.size() == 1)) {
                throw file.createError("line " + lineNumber + " is not aligned with the fixed-width columns of line "
                        + header.names().lineNumber());
            }
            if (fields.size() != names.size()
                    && (fields.size() < names.size()
                            || !String.join("", fields.subList(names.size(), fields.size()))
                                    .isEmpty())) {
                throw file.createError("line " + lineNumber + " has " + fields.size()
                        + " fields, but the header at line " + header.names().lineNumber() + " has " + names.size());
            }
            previousRow = row;
            return header.hasTsvEscapes() && !row.quoted().isEmpty()
                    ? TsvEscapes.decodeRow(file, lineNumber, row)
                    : row;
        }
        return null;
    }

    private boolean mayBeNullRow(CsvRow row) {
        return header.mayHaveEmptyLineRows()
                && isEmpty(row)
                && nextTableLineNumber == 0
                && !Objects.requireNonNull(rows.peek()).getField(0).equals(END_MARKER);
    }

    /** Returns false if the line is a row. Without {@code empty_lines}, a later row is an error. */
    private boolean skipEmptyLine(long lineNumber) {
        EmptyLines emptyLines = file.options().emptyLines();
        if (emptyLines == null && ambiguousLineNumber == 0) {
            ambiguousLineNumber = lineNumber;
        }
        return emptyLines != EmptyLines.KEEP;
    }

    private static boolean isEmpty(CsvRow row) {
        return row.getField(0).isEmpty()
                && row.getPopulatedCount() == 0
                && row.quoted().isEmpty();
    }

    private boolean isSkipped(CsvRow row) {
        List<String> fields = row.fields();
        boolean isComplete = fields.size() == header.names().fields().size();
        if (nextTableLineNumber == 0 && header.skippedRows() != SkippedRows.NONE) {
            if (previousRow != null) {
                findOtherHeader(previousRow, row);
            } else if (OtherTables.reordersNames(header, row)) {
                nextTableLineNumber = getLineNumber(row);
            }
        }
        if (row.startsWithHash()) {
            if (nextTableLineNumber == 0
                    && (fields.getFirst().equals("#Table2")
                            || HeaderRows.startsVizierTable(
                                    String.join("\t", fields).substring(1)))) {
                nextTableLineNumber = getLineNumber(row);
            }
            return nextTableLineNumber > 0 || isComment(row, isComplete);
        }
        if (header.skippedRows() == SkippedRows.NONE && isComplete && fields.size() > 1) {
            return false;
        }
        if ((fields.size() > 1 || header.typedColumns().get(0)) && OtherTables.repeatsHeader(header, row)) {
            repeatedRuleLineNumber = getLineNumber(row) + 1;
            return true;
        }
        return isEmpty(row)
                || header.hasRule()
                        && (getLineNumber(row) == repeatedRuleLineNumber
                                ? HeaderRows.isRule(row, names.size())
                                : HeaderRows.isLongRule(row, names.size()));
    }

    private void findOtherHeader(CsvRow previous, CsvRow row) {
        if (!row.startsWithHash() && OtherTables.isHeaderRow(header, previous, row)
                || isRdb && HeaderRows.isRdbTypeRow(row)) {
            nextTableLineNumber = getLineNumber(row);
        } else if (OtherTables.repeatsHeader(header, row)) {
            otherNamesLineNumber = -1;
        } else if (row.startsWithHash() && OtherTables.isHeaderComment(header, row, otherNamesLineNumber < 0)) {
            if (OtherTables.isUnitComment(header, row) || row.getField(0).matches("#+ *\\d.*")) {
                nextTableLineNumber = getLineNumber(row);
            } else if (otherNamesLineNumber == 0
                    || otherNamesLineNumber < 0 && OtherTables.mayReplaceRepeatedHeader(header, row)) {
                otherNamesLineNumber = getLineNumber(row);
            }
        } else if (otherNamesLineNumber == 0
                && header.hasRule()
                && !previous.hasNumber()
                && String.join(" ", row.fields()).matches("(?=.*(----|=))[-= ]*")) {
            otherNamesLineNumber = getLineNumber(previous);
        }
    }

    /** {@code row} starts with {@code #}, and {@code isComplete} if it has a field for each column. */
    private boolean isComment(CsvRow row, boolean isComplete) {
        String first = row.fields().getFirst();
        if (isComplete
                && (header.skippedRows() == SkippedRows.NONE
                        || SPREADSHEET_ERROR.matcher(first).matches())) {
            return false;
        }
        boolean isProse = header.skippedRows() == SkippedRows.AMBIGUOUS
                && first.startsWith("# ")
                && row.fields().stream().noneMatch(TextValues::isNumber);
        if (!isComplete || header.skippedRows() == SkippedRows.COMMENTED || isProse) {
            if (row.fields().stream().anyMatch(field -> field.contains("\n") || field.contains("\r"))) {
                throw file.createError("the comment at line " + getLineNumber(row)
                        + " opens a quote that a later line closes; remove the comment or its quote");
            }
            return true;
        }
        if (header.skippedRows() == SkippedRows.AMBIGUOUS) {
            throw file.createError(
                    "line " + getLineNumber(row) + " starts with #, and may be a comment or a row; delete"
                            + " it if it is a comment, or quote its first value if it is a row");
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        try (text) {
            reader.close();
        }
    }
}

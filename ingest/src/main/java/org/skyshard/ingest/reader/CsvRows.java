package org.skyshard.ingest.reader;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** The header and data rows of a delimited text file, without its title, comments and empty rows. */
final class CsvRows implements AutoCloseable {
    /** Unquoted fields have no surrounding white space. {@code lineNumber} starts at 1. */
    record Row(long lineNumber, List<String> fields, BitSet quoted) {
        int getPopulatedCount() {
            return (int) fields.stream().filter(field -> !field.isEmpty()).count();
        }

        boolean isComment() {
            return !quoted.get(0) && fields.getFirst().startsWith("#");
        }
    }

    /** {@code consistency} is the number of sampled rows with as many fields as the header; 0 if it has one field. */
    private record Header(char delimiter, Row row, long consistency) {}

    private static final List<Character> DELIMITERS = List.of(',', '\t', ';', '|');
    private static final int SAMPLE_CHARACTERS = 1 << 20;
    private static final int SAMPLE_ROWS = 50;

    private final TableFile file;
    private final CsvReader<Row> reader;
    private final Iterator<Row> rows;
    private final Header header;
    private final List<String> names = new ArrayList<>();

    CsvRows(TableFile file) throws IOException {
        this.file = file;
        this.header = findHeader(file);
        List<String> fields = header.row().fields();
        int columnCount = fields.size();
        while (columnCount > 1 && fields.get(columnCount - 1).isEmpty()) {
            columnCount--;
        }
        for (int column = 0; column < columnCount; column++) {
            String name =
                    (column == 0 && header.row().isComment() ? fields.get(0).substring(1) : fields.get(column)).strip();
            names.add(name.isEmpty() ? "col" + (column + 1) : name);
        }
        if (names.stream().anyMatch(name -> name.contains(".") && TextValues.isNumber(name)) && isData(header.row())
                || names.stream().allMatch(TextValues::isNumber)) {
            throw file.createError(
                    "line " + header.row().lineNumber() + " holds values, but must be a header with the column names");
        }
        this.reader = createReader(openText(file), header.delimiter(), false);
        this.rows = reader.iterator();
    }

    List<String> getNames() {
        return names;
    }

    char getDelimiter() {
        return header.delimiter();
    }

    /** Returns the next data row, which has a field for each name, or null at the end. */
    @Nullable
    Row readRow() {
        while (rows.hasNext()) {
            Row row = rows.next();
            List<String> fields = row.fields();
            if (row.lineNumber() <= header.row().lineNumber()
                    || fields.getFirst().isEmpty() && row.getPopulatedCount() == 0
                    || row.isComment() && fields.size() != header.row().fields().size()
                    || fields.equals(header.row().fields())) {
                continue;
            }
            if (fields.size() < names.size()
                    || !fields.subList(names.size(), fields.size()).stream().allMatch(String::isEmpty)) {
                throw file.createError("line " + row.lineNumber() + " has " + fields.size()
                        + " fields, but the header at line " + header.row().lineNumber() + " has " + names.size());
            }
            return row;
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private static Header findHeader(TableFile file) throws IOException {
        StringBuilder sample = new StringBuilder();
        try (Reader text = openText(file)) {
            char[] buffer = new char[1 << 16];
            for (int count; sample.length() < SAMPLE_CHARACTERS && (count = text.read(buffer)) >= 0; ) {
                sample.append(buffer, 0, count);
            }
        }
        if (sample.indexOf("\0") >= 0) {
            throw file.createError("the format is not Parquet, CSV, TSV, ECSV, FITS or VOTable");
        }
        Header best = null;
        for (char delimiter : DELIMITERS) {
            Header candidate = findHeader(sample.toString(), delimiter);
            if (candidate != null && (best == null || isBetter(candidate, best))) {
                best = candidate;
            }
        }
        if (best == null) {
            throw file.createError("the file has no header with column names");
        }
        return best;
    }

    private static boolean isBetter(Header candidate, Header best) {
        return candidate.consistency() > best.consistency()
                || candidate.consistency() == best.consistency()
                        && candidate.row().fields().size() > best.row().fields().size();
    }

    /** The header is the first row that is neither a comment nor a title, or else the comment that precedes the data. */
    private static @Nullable Header findHeader(String sample, char delimiter) throws IOException {
        List<Row> rows = new ArrayList<>();
        Row lastComment = null;
        try (CsvReader<Row> reader = createReader(new StringReader(sample), delimiter, true)) {
            for (Iterator<Row> iterator = reader.iterator(); rows.size() < SAMPLE_ROWS && iterator.hasNext(); ) {
                Row row = iterator.next();
                if (row.isComment()) {
                    lastComment = rows.isEmpty() ? row : lastComment;
                } else if (row.getPopulatedCount() > 0
                        && !row.fields().getFirst().startsWith("sep=")) {
                    rows.add(row);
                }
            }
        }
        if (rows.isEmpty()) {
            return lastComment == null
                    ? null
                    : new Header(delimiter, lastComment, lastComment.fields().size() > 1 ? 1 : 0);
        }
        int width = rows.get(rows.size() / 2).getPopulatedCount();
        Row header = rows.stream()
                .filter(row -> row.getPopulatedCount() > width / 2 || isData(row))
                .findFirst()
                .orElse(rows.getFirst());
        if (isData(header)) {
            boolean isCommentedHeader = lastComment != null
                    && lastComment.fields().size() == header.fields().size();
            header = isCommentedHeader
                    ? requireNonNull(lastComment)
                    : rows.getFirst().getPopulatedCount() > 1 ? rows.getFirst() : header;
        }
        int fieldCount = header.fields().size();
        long consistency = fieldCount == 1
                ? 0
                : rows.stream().filter(row -> row.fields().size() == fieldCount).count();
        // A delimiter that splits only the values, such as a decimal comma, ranks below one that splits names.
        return new Header(delimiter, header, isData(header) ? Math.min(consistency, 0) : consistency);
    }

    /** Returns whether a row has too many numbers to be a header or a title. */
    private static boolean isData(Row row) {
        long numberCount = row.fields().stream().filter(TextValues::isNumber).count();
        return numberCount > 0 && 2 * numberCount >= row.getPopulatedCount();
    }

    /** Opens UTF-8 text, or UTF-16 text after its byte order mark. Malformed bytes are an error. */
    private static Reader openText(TableFile file) throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(file.openStream())
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        String charset = Objects.requireNonNullElse(stream.getBOMCharsetName(), "UTF-8");
        return new InputStreamReader(stream, Charset.forName(charset).newDecoder());
    }

    private static CsvReader<Row> createReader(Reader text, char delimiter, boolean isSample) {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .allowExtraCharsAfterClosingQuote(isSample)
                .build(new RowHandler(), text);
    }

    private static final class RowHandler extends AbstractBaseCsvCallbackHandler<Row> {
        private List<String> fields = new ArrayList<>();
        private BitSet quotedFields = new BitSet();

        @Override
        protected void handleBegin(long lineNumber) {
            fields = new ArrayList<>(fields.size());
            quotedFields = new BitSet();
        }

        @Override
        protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
            String field = new String(buffer, offset, length);
            fields.add(quoted ? field : field.strip());
            quotedFields.set(index, quoted);
        }

        @Override
        protected void handleEmpty() {
            fields.add("");
        }

        @Override
        protected Row buildRecord() {
            return new Row(getStartingLineNumber(), fields, quotedFields);
        }
    }
}

package org.skyshard.ingest.reader;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.ArrayCell;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.csv.CsvRow;
import org.skyshard.ingest.reader.csv.CsvRows;
import org.skyshard.ingest.reader.csv.CsvSplitter;
import org.skyshard.ingest.reader.csv.EcsvHeader;
import org.skyshard.ingest.reader.frame.KeywordFrames;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * Astropy's Enhanced CSV. STIL's reader is not used: it refuses astropy's YAML tags, takes UTF-8 for ASCII and turns
 * malformed values into NULL. An array of several dimensions stays as its JSON text.
 */
final class EcsvFormat implements TableFormat {
    private static final int SAMPLE_ROW_COUNT = 100;
    private static final JsonFactory JSON = new JsonFactory();

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        EcsvHeader header = EcsvHeader.readHeader(file);
        CsvSplitter splitter = new CsvSplitter(file, CsvFormat.DEFAULT_SPLIT_BYTES);
        long rowCount = 0;
        try (CsvRows rows = new CsvRows(file, header.csvHeader(), splitter, true)) {
            for (CsvRow row; (row = rows.readRow()) != null; rowCount++) {
                splitter.addRow(rowCount, rows.getLineNumber(row));
                file.limits().checkRowCount(rowCount + 1);
            }
        }
        return new FileLayout(
                KeywordFrames.annotateColumns(header.keywords(), header.masks().getDataColumns()),
                Set.of(),
                splitter.createSplits(rowCount, false, DateOrder.UNKNOWN));
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        EcsvHeader header = EcsvHeader.readHeader(file);
        List<ColumnSchema> storedColumns = header.masks().addMasks(columns);
        boolean hasNullWords = hasNullWords(file, header);
        try (CsvRows rows = new CsvRows(file, header.csvHeader(), split)) {
            int[] indexes = ColumnNames.findAll(file, rows.getNames(), storedColumns);
            BitSet jsonIndexes = new BitSet();
            Arrays.stream(ColumnNames.findAll(file, rows.getNames(), header.jsonColumns()))
                    .forEach(jsonIndexes::set);
            BitSet arrayIndexes = new BitSet();
            Arrays.stream(ColumnNames.findAll(file, rows.getNames(), header.arrayColumns()))
                    .forEach(arrayIndexes::set);
            RowCollector collector = new RowCollector(
                    file, split, storedColumns, header.masks().createMaskingConsumer(columns, consumer));
            for (CsvRow row; (row = rows.readRow()) != null; collector.finishRow()) {
                for (int column = 0; column < indexes.length; column++) {
                    String field = row.fields().get(indexes[column]);
                    Object value = field;
                    try {
                        if (storedColumns.get(column).type() == DataType.VARCHAR_ARRAY && field.startsWith("[")) {
                            value = parseStrings(field);
                        } else if (jsonIndexes.get(indexes[column])) {
                            value = decodeJsonCell(field);
                        }
                    } catch (JsonProcessingException e) {
                        throw file.createError("line " + rows.getLineNumber(row) + ", column "
                                + storedColumns.get(column).name() + ": invalid JSON: " + e.getOriginalMessage());
                    }
                    boolean isNull = value.equals("")
                            || (hasNullWords || arrayIndexes.get(indexes[column])) && isNullWord(row, indexes[column]);
                    collector.append(column, isNull ? null : value);
                }
            }
            collector.flush();
        }
    }

    /**
     * Astropy writes every column of Python objects as JSON, also one of plain strings, in which pandas marks a missing value
     * with NaN. Returns an empty string for a missing value, and the JSON text of any other value that is no string.
     */
    private static String decodeJsonCell(String cell) throws IOException {
        if (!cell.startsWith("\"")) {
            return cell.equals("null") || cell.equals("NaN") ? "" : cell;
        }
        try (JsonParser parser = JSON.createParser(cell)) {
            String text = parser.nextTextValue();
            if (parser.nextToken() != null) {
                throw new JsonParseException(parser, "the cell has more than one value");
            }
            return text;
        }
    }

    private static ArrayCell parseStrings(String cell) throws IOException {
        List<@Nullable String> elements = new ArrayList<>();
        try (JsonParser parser = JSON.createParser(cell)) {
            for (JsonToken token; (token = parser.nextToken()) != null; ) {
                if (token.isScalarValue()) {
                    elements.add(token == JsonToken.VALUE_NULL ? null : parser.getText());
                }
            }
        }
        return new ArrayCell(elements);
    }

    /** Returns whether the file writes NULL as {@code null}, as Gaia's do, which shows in a column that is not text. */
    private static boolean hasNullWords(TableFile file, EcsvHeader header) throws IOException {
        List<ColumnSchema> typedColumns = header.masks().getDataColumns().stream()
                .filter(column -> !column.type().isBytes())
                .toList();
        try (CsvRows rows = new CsvRows(file, header.csvHeader(), FileSplit.createWholeFile(0))) {
            int[] indexes = ColumnNames.findAll(file, rows.getNames(), typedColumns);
            CsvRow row;
            for (int rowCount = 0; rowCount < SAMPLE_ROW_COUNT && (row = rows.readRow()) != null; rowCount++) {
                for (int index : indexes) {
                    if (isNullWord(row, index)) {
                        return true;
                    }
                }
            }
            return false;
        }
    }

    private static boolean isNullWord(CsvRow row, int index) {
        return row.fields().get(index).equals("null") && !row.quoted().get(index);
    }
}

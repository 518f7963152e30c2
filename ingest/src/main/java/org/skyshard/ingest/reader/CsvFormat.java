package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.AbbreviatedIntegers;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.reader.column.ListText;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;
import org.skyshard.ingest.reader.column.RoundedIntegerDetector;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.column.TypeInference;
import org.skyshard.ingest.reader.csv.CsvHeader;
import org.skyshard.ingest.reader.csv.CsvHeaderDetector;
import org.skyshard.ingest.reader.csv.CsvRow;
import org.skyshard.ingest.reader.csv.CsvRows;
import org.skyshard.ingest.reader.csv.CsvSplitter;
import org.skyshard.ingest.reader.csv.DescribedUnits;
import org.skyshard.ingest.reader.csv.OtherTables;
import org.skyshard.ingest.reader.frame.VizierFrames;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** Delimited text. Types are inferred from every row, so a late value never contradicts them. */
final class CsvFormat implements TableFormat {
    static final long DEFAULT_SPLIT_BYTES = 32 << 20;

    private final long splitBytes;

    CsvFormat() {
        this(DEFAULT_SPLIT_BYTES);
    }

    CsvFormat(long splitBytes) {
        this.splitBytes = splitBytes;
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        return inspectRows(file, false);
    }

    /** See {@link TableFiles#inspect(TableFile, boolean)}. */
    FileLayout inspectRows(TableFile file, boolean isAppended) throws IOException {
        BitSet roundedColumns = new BitSet();
        CsvHeader header = CsvHeaderDetector.detectHeader(file);
        OtherTables.checkAlignment(file, header);
        CsvSplitter splitter = new CsvSplitter(file, splitBytes);
        try (CsvRows rows = new CsvRows(file, header, splitter, true)) {
            List<String> names = rows.getNames();
            List<TypeInference> inferences =
                    Stream.generate(TypeInference::new).limit(names.size()).toList();
            DescribedUnits describedUnits = new DescribedUnits(file, header);
            long rowCount = 0;
            for (CsvRow row; (row = rows.readRow()) != null; rowCount++) {
                splitter.addRow(rowCount, rows.getLineNumber(row));
                describedUnits.addRow(row);
                file.limits().checkRowCount(rowCount + 1);
                for (int column = 0; column < names.size(); column++) {
                    inferences
                            .get(column)
                            .add(
                                    rowCount,
                                    TextValues.normalizeText(row.fields().get(column)),
                                    row.quoted().get(column));
                    if (isAppended
                            && !roundedColumns.get(column)
                            && ListText.losesDigitsAsReal(
                                    TextValues.normalizeText(row.fields().get(column)))) {
                        roundedColumns.set(column);
                    }
                }
            }
            boolean decimalComma = TypeInference.usesDecimalComma(inferences);
            boolean mayHaveLists = decimalComma
                    && !header.suggestsDecimalComma()
                    && !TypeInference.hasUnambiguousDecimalComma(inferences);
            DateOrder dateOrder = TypeInference.findDateOrder(inferences);
            boolean quotesMarkText = TypeInference.hasUnquotedValue(inferences);
            List<ColumnSchema> columns = new ArrayList<>();
            Set<Integer> untypedColumns = new TreeSet<>();
            Map<Integer, String> typeErrors = new TreeMap<>();
            for (int column = 0; column < names.size(); column++) {
                TypeInference inference = inferences.get(column);
                MalformedValue malformed = inference.findMalformedValue(decimalComma, dateOrder, quotesMarkText);
                if (malformed == null && mayHaveLists) {
                    malformed = inference.findPossibleList();
                }
                if (malformed != null) {
                    typeErrors.put(column, malformed.formatMessage(file, names.get(column)));
                }
                DataType type = inference.getType(decimalComma, dateOrder);
                if (type == null || isAppended) {
                    untypedColumns.add(column);
                }
                if (isAppended && inference.hasText()) {
                    // Any type but text fails for that value, with its row. Only the elements of a list can be rounded
                    // silently.
                    type = roundedColumns.get(column) ? DataType.DOUBLE_ARRAY : DataType.REAL_ARRAY;
                } else if (isAppended && !roundedColumns.get(column)) {
                    type = type == null
                            ? DataType.INTEGER
                            : type == DataType.BIGINT
                                    ? DataType.SMALLINT
                                    : type == DataType.DOUBLE ? DataType.REAL : type;
                }
                columns.add(new ColumnSchema(
                        names.get(column),
                        type == null ? inference.getFallbackType() : type,
                        header.getUnit(column).isEmpty() ? describedUnits.getUnit(column) : header.getUnit(column),
                        "",
                        ""));
            }
            return new FileLayout(
                    VizierFrames.annotateColumns(file, columns),
                    untypedColumns,
                    typeErrors,
                    splitter.createSplits(rowCount, decimalComma, dateOrder));
        }
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        try (CsvRows rows = new CsvRows(file, CsvHeaderDetector.detectHeader(file), split)) {
            int[] indexes = ColumnNames.findAll(file, rows.getNames(), columns);
            RowCollector collector = new RowCollector(file, split, columns, consumer);
            List<RoundedIntegerDetector> roundedIntegers = Stream.generate(RoundedIntegerDetector::new)
                    .limit(indexes.length)
                    .toList();
            List<AbbreviatedIntegers> abbreviatedIntegers = Stream.generate(AbbreviatedIntegers::new)
                    .limit(indexes.length)
                    .toList();
            long fileRow = split.firstRow();
            for (CsvRow row; (row = rows.readRow()) != null; collector.finishRow(), fileRow++) {
                for (int column = 0; column < indexes.length; column++) {
                    String field = row.fields().get(indexes[column]);
                    DataType type = columns.get(column).type();
                    if (ColumnTypes.isInteger(type)) {
                        roundedIntegers.get(column).addValue(fileRow, field);
                        field = abbreviatedIntegers.get(column).expandValue(fileRow, field);
                    }
                    if (field.isEmpty()
                            || type == DataType.VARCHAR
                                    && !row.quoted().get(indexes[column])
                                    && TextValues.isNullText(field)) {
                        collector.append(column, null);
                    } else if (type == DataType.TIMESTAMP) {
                        collector.append(column, split.dateOrder().moveYearFirst(field.strip()));
                    } else {
                        collector.append(
                                column,
                                split.decimalComma() && ColumnTypes.isNumeric(type) ? field.replace(',', '.') : field);
                    }
                }
            }
            for (int column = 0; column < indexes.length; column++) {
                MalformedValue rounded = roundedIntegers.get(column).findRoundedValue();
                if (rounded == null) {
                    rounded = abbreviatedIntegers.get(column).findRoundedValue();
                }
                if (rounded != null) {
                    throw file.createError(rounded.row(), columns.get(column).name(), rounded.problem());
                }
            }
            collector.flush();
        }
    }
}

package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.column.TypeInference;
import org.skyshard.ingest.reader.frame.KeywordFrames;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

/** IPAC's fixed-width tables. STIL's reader is not used, because it turns malformed and overflowing values into NULL. */
final class IpacFormat implements TableFormat {
    private static final Pattern TYPE_NAME = Pattern.compile("(?i)char|int(eger)?|long|double|float|real|date");

    /** Returns false for delimited text, in which every row may start with a bar. */
    static boolean isIpac(TableFile file) throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            IpacRows rows = new IpacRows(file, text);
            return rows.getHeaderLineCount() > 0
                    && rows.getHeaderLineCount() <= IpacRows.MAXIMUM_HEADER_LINE_COUNT
                    && (rows.hasIndentedRow()
                            || IntStream.range(0, rows.getNames().size())
                                    .mapToObj(rows::getType)
                                    .allMatch(TYPE_NAME.asMatchPredicate()));
        }
    }

    @Override
    public FileLayout inspect(TableFile file) throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            IpacRows rows = new IpacRows(file, text);
            List<String> names = rows.getNames();
            List<TypeInference> inferences =
                    Stream.generate(TypeInference::new).limit(names.size()).toList();
            long rowCount = 0;
            for (List<String> fields; (fields = rows.readRow()) != null; rowCount++) {
                file.limits().checkRowCount(rowCount + 1);
                for (int column = 0; column < names.size(); column++) {
                    inferences.get(column).add(rowCount, TextValues.normalizeText(fields.get(column)), false);
                }
            }
            IpacRowCount.checkRowCount(file, rowCount);
            List<ColumnSchema> columns = new ArrayList<>();
            Map<Integer, String> typeErrors = new TreeMap<>();
            for (int column = 0; column < names.size(); column++) {
                TypeInference inference = inferences.get(column);
                DataType inferredType = Objects.requireNonNullElse(
                        inference.getType(false, DateOrder.UNKNOWN), inference.getFallbackType());
                DataType type = parseType(rows.getType(column), inferredType);
                MalformedValue malformed = inference.findMalformedValue(false, DateOrder.UNKNOWN, true);
                if (type == null && malformed != null) {
                    typeErrors.put(column, malformed.formatMessage(file, names.get(column)));
                }
                columns.add(new ColumnSchema(
                        names.get(column), type == null ? inferredType : type, rows.getUnit(column), "", ""));
            }
            return new FileLayout(
                    KeywordFrames.annotateColumns(rows.getKeywords(), columns),
                    Set.of(),
                    typeErrors,
                    List.of(FileSplit.createWholeFile(rowCount)));
        }
    }

    @Override
    public void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            IpacRows rows = new IpacRows(file, text);
            int[] indexes = ColumnNames.findAll(file, rows.getNames(), columns);
            RowCollector collector = new RowCollector(file, split, columns, consumer);
            for (List<String> fields; (fields = rows.readRow()) != null; ) {
                collector.addTextRow(fields, indexes);
            }
            collector.flush();
        }
    }

    /**
     * Returns null for a date or a missing type. A type may be abbreviated. Writers do not observe the widths of
     * {@code int} and {@code real}, so the widest type is used.
     */
    private static @Nullable DataType parseType(String text, DataType inferredType) {
        String type = text.toLowerCase(Locale.ROOT);
        return switch (type.isEmpty() || type.startsWith("da") ? ' ' : type.charAt(0)) {
            case 'c' -> DataType.VARCHAR;
            case 'i', 'l' -> inferredType == DataType.DECIMAL ? DataType.DECIMAL : DataType.BIGINT;
            case 'd', 'f', 'r' -> DataType.DOUBLE;
            default -> null;
        };
    }
}

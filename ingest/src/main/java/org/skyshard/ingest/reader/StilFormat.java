package org.skyshard.ingest.reader;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.RowCollector;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.table.ColumnInfo;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.TableSink;

/** A format that the STIL library streams row by row. */
abstract sealed class StilFormat implements TableFormat permits FitsAsciiFormat, VoTableFormat {
    /** The cell of an empty string that the file distinguishes from NULL. */
    static final Object EMPTY_TEXT = new Object();

    /** Passes the file's table to the sink. */
    abstract void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException;

    /** Returns {@code columns} with their frames. It is called after {@link #streamTable}. */
    abstract List<ColumnSchema> declareFrames(TableFile file, List<ColumnSchema> columns) throws IOException;

    @Override
    public final FileLayout inspect(TableFile file) throws IOException {
        List<ColumnSchema> columns = new ArrayList<>();
        long rowCount = visitRows(file, fileColumns -> {
            columns.addAll(fileColumns);
            return _ -> {};
        });
        return new FileLayout(declareFrames(file, columns), Set.of(), List.of(FileSplit.createWholeFile(rowCount)));
    }

    @Override
    public final void read(TableFile file, FileSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer)
            throws IOException {
        readRows(file, split, _ -> columns, consumer);
    }

    /** The header declares the types, so one pass suffices. */
    @Override
    public final List<ColumnSchema> readWholeFile(
            TableFile file, Supplier<FileLayout> inspection, Consumer<Batch> consumer) throws IOException {
        List<ColumnSchema> columns = new ArrayList<>();
        readRows(
                file,
                FileSplit.createWholeFile(0),
                fileColumns -> {
                    TableFiles.checkColumns(file, fileColumns);
                    columns.addAll(fileColumns);
                    return fileColumns;
                },
                consumer);
        TableFiles.checkColumns(file, columns);
        return declareFrames(file, columns);
    }

    private void readRows(
            TableFile file, FileSplit split, UnaryOperator<List<ColumnSchema>> selectColumns, Consumer<Batch> consumer)
            throws IOException {
        List<RowCollector> collectors = new ArrayList<>();
        visitRows(file, fileColumns -> {
            List<ColumnSchema> columns = selectColumns.apply(fileColumns);
            int[] indexes = ColumnNames.findAll(file, ColumnNames.getNames(fileColumns), columns);
            RowCollector collector = new RowCollector(file, split, columns, consumer);
            collectors.add(collector);
            return row -> {
                for (int column = 0; column < indexes.length; column++) {
                    collector.append(
                            column,
                            convertCell(
                                    row[indexes[column]], columns.get(column).type()));
                }
                collector.finishRow();
            };
        });
        collectors.forEach(RowCollector::flush);
    }

    /** Returns the row count. */
    private long visitRows(TableFile file, Function<List<ColumnSchema>, Consumer<Object[]>> createVisitor)
            throws IOException {
        var sink = new TableSink() {
            private Consumer<Object[]> visitor = _ -> {};
            private long expectedRowCount = -1;
            private long rowCount;

            @Override
            public void acceptMetadata(StarTable table) {
                expectedRowCount = table.getRowCount();
                visitor = createVisitor.apply(IntStream.range(0, table.getColumnCount())
                        .mapToObj(index -> describeColumn(table.getColumnInfo(index), index))
                        .toList());
            }

            @Override
            public void acceptRow(Object[] row) {
                visitor.accept(row);
                rowCount++;
            }

            @Override
            public void endRows() {}
        };
        try (InputStream stream = file.openStream()) {
            streamTable(file, CloseShieldInputStream.wrap(stream), sink);
            file.verifyChecksum(stream);
        }
        if (sink.expectedRowCount > sink.rowCount) {
            throw file.createError("the table declares " + sink.expectedRowCount + " rows, but holds " + sink.rowCount);
        }
        return sink.rowCount;
    }

    static ColumnSchema describeColumn(ColumnInfo column, int index) {
        DataType type = switch (column.getContentClass().getSimpleName()) {
            case "Boolean" -> DataType.BOOLEAN;
            case "Byte", "Short" -> DataType.SMALLINT;
            case "Integer" -> DataType.INTEGER;
            case "Long" -> DataType.BIGINT;
            case "Float" -> DataType.REAL;
            case "Double" -> DataType.DOUBLE;
            case "String", "Character" -> "timestamp".equals(column.getXtype()) ? DataType.TIMESTAMP : DataType.VARCHAR;
            case "boolean[]" -> DataType.BOOLEAN_ARRAY;
            case "short[]" -> DataType.SMALLINT_ARRAY;
            case "int[]" -> DataType.INTEGER_ARRAY;
            case "long[]" -> DataType.BIGINT_ARRAY;
            case "float[]" -> DataType.REAL_ARRAY;
            case "double[]" -> DataType.DOUBLE_ARRAY;
            case "String[]" -> DataType.VARCHAR_ARRAY;
            default -> DataType.VARCHAR;
        };
        if (type.isArray() && getText(column.getXtype()).matches("(?i)(adql:)?(point|circle|polygon)")) {
            type = DataType.VARCHAR;
        }
        String name = getText(column.getName());
        GeometryType geometryType = findGeometryType(column);
        return new ColumnSchema(
                        name.isEmpty() ? "col" + (index + 1) : name,
                        geometryType == null ? type : DataType.VARCHAR,
                        getText(column.getUnitString()),
                        getText(column.getUCD()),
                        getText(column.getDescription()))
                .withGeometryType(geometryType);
    }

    /** An {@code xtype} with a unit other than degrees, such as pixels, is no geometry on the sky. */
    private static @Nullable GeometryType findGeometryType(ColumnInfo column) {
        boolean canBeGeometry = (column.isArray() || column.getContentClass() == String.class)
                && AngleUnit.parse(getText(column.getUnitString())) == AngleUnit.DEGREE;
        return Stream.of(GeometryType.values())
                .filter(type -> canBeGeometry && type.getXtype().equalsIgnoreCase(column.getXtype()))
                .findFirst()
                .orElse(null);
    }

    private static String getText(@Nullable String text) {
        return text == null ? "" : text.strip();
    }

    /** Except for {@link #EMPTY_TEXT}, these formats do not distinguish an empty string from NULL. */
    private static @Nullable Object convertCell(@Nullable Object cell, DataType type) {
        if (EMPTY_TEXT.equals(cell)) {
            return type == DataType.VARCHAR ? "" : null;
        }
        return "".equals(cell) || cell instanceof Character character && character == 0 ? null : cell;
    }
}

package org.skyshard.storage.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;

/** Writes parent rows as Parquet, with the rows of each child table as a struct of lists. It never closes the stream. For one thread. */
public final class NestedParquetWriter {
    public record NestedColumn(String name, List<ColumnSchema> fields) {}

    /** The nested columns follow the others. */
    public record Schema(List<ColumnSchema> columns, List<NestedColumn> nestedColumns) {}

    /** {@code offsets} has the index of each parent's first row in {@code rows}, and then the row count. */
    public record Children(Batch rows, ImmutableIntArray offsets) {}

    private static final int PAGE_ROW_COUNT = 16_384;

    /** Readers parse a summary in memory. */
    private static final long MAXIMUM_SUMMARY_CHUNK_COUNT = 2_000_000;

    private final CountingOutputStream output;
    private final Schema schema;
    private final ColumnChunkWriter columnWriter;
    private final FieldChunkWriter fieldWriter;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private long rowCount;

    public NestedParquetWriter(OutputStream output, Schema schema) throws IOException {
        this.output = new CountingOutputStream(new BufferedOutputStream(output));
        this.schema = schema;
        columnWriter = new ColumnChunkWriter(this.output, PAGE_ROW_COUNT);
        // LSDB's random_sample fails on a column chunk without a null count.
        columnWriter.enableArrayNullCounts();
        fieldWriter = new FieldChunkWriter(this.output);
        this.output.write(ParquetWriter.MAGIC);
    }

    /** {@code parents} is not empty, and {@code children} has an element for each nested column. */
    public void writeRowGroup(Batch parents, List<Children> children) throws IOException {
        long offset = output.getCount();
        List<ColumnChunk> chunks = new ArrayList<>();
        for (int column = 0; column < schema.columns.size(); column++) {
            chunks.add(columnWriter
                    .writeChunk(schema.columns.get(column), parents.getColumn(column), parents.rowCount())
                    .metadata());
        }
        for (int index = 0; index < children.size(); index++) {
            NestedColumn column = schema.nestedColumns.get(index);
            Children rows = children.get(index);
            for (int field = 0; field < column.fields.size(); field++) {
                chunks.add(fieldWriter.writeChunk(
                        column.name, column.fields.get(field), rows.rows.getColumn(field), rows.offsets));
            }
        }
        rowGroups.add(new RowGroup(chunks, ParquetWriter.sumUncompressedBytes(chunks), parents.rowCount())
                .setFile_offset(offset)
                .setTotal_compressed_size(output.getCount() - offset));
        rowCount += parents.rowCount();
    }

    /** Writes the footer, and flushes the stream. */
    public void finish() throws IOException {
        writeFooter(rowGroups);
    }

    /**
     * Writes the file {@code _metadata} of a dataset, reading one footer of {@code dataPaths} at a time. It writes nothing if that would
     * list over {@value #MAXIMUM_SUMMARY_CHUNK_COUNT} column chunks.
     */
    public static void writeSummary(Path directory, Schema schema, List<Path> dataPaths) throws IOException {
        Iterable<RowGroup> allRowGroups =
                FluentIterable.from(dataPaths).transformAndConcat(path -> readRowGroups(directory, path));
        LongSummaryStatistics rowCounts = new LongSummaryStatistics();
        for (RowGroup rowGroup : allRowGroups) {
            rowCounts.accept(rowGroup.getNum_rows());
            if (rowCounts.getCount() * rowGroup.getColumnsSize() > MAXIMUM_SUMMARY_CHUNK_COUNT) {
                return;
            }
        }
        try (OutputStream stream = Files.newOutputStream(directory.resolve("_metadata"))) {
            NestedParquetWriter writer = new NestedParquetWriter(stream, schema);
            writer.rowCount = rowCounts.getSum();
            writer.writeFooter(new AbstractList<>() {
                @Override
                public int size() {
                    return (int) rowCounts.getCount();
                }

                @Override
                public RowGroup get(int index) {
                    return requireNonNull(Iterables.get(allRowGroups, index));
                }

                @Override
                public Iterator<RowGroup> iterator() {
                    return allRowGroups.iterator();
                }
            });
        }
    }

    private static List<RowGroup> readRowGroups(Path directory, Path path) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            long footerEnd = file.length() - Integer.BYTES - ParquetWriter.MAGIC.length;
            file.seek(footerEnd);
            byte[] footer = new byte[Integer.reverseBytes(file.readInt())];
            file.seek(footerEnd - footer.length);
            file.readFully(footer);
            List<RowGroup> rowGroups =
                    Util.readFileMetaData(new ByteArrayInputStream(footer)).getRow_groups();
            String name = directory.relativize(path).toString();
            rowGroups.forEach(rowGroup -> rowGroup.getColumns().forEach(chunk -> chunk.setFile_path(name)));
            return rowGroups;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeFooter(List<RowGroup> listedRowGroups) throws IOException {
        FileMetaData footer = ParquetWriter.createFooter(schema.columns, Map.of(), rowCount, listedRowGroups);
        footer.getSchema().getFirst().setNum_children(schema.columns.size() + schema.nestedColumns.size());
        int leafCount = schema.columns.size();
        for (NestedColumn column : schema.nestedColumns) {
            footer.addToSchema(new SchemaElement(column.name)
                    .setRepetition_type(FieldRepetitionType.OPTIONAL)
                    .setNum_children(column.fields.size()));
            for (ColumnSchema field : column.fields) {
                footer.getSchema()
                        .addAll(ParquetTypes.wrapInList(
                                field.name(), ParquetTypes.toSchemaElements(field.withName("element"))));
                leafCount++;
            }
        }
        footer.setColumn_orders(
                Collections.nCopies(leafCount, footer.getColumn_orders().getFirst()));
        long offset = output.getCount();
        Util.writeFileMetaData(footer, output);
        output.write(Ints.toByteArray(Integer.reverseBytes(Math.toIntExact(output.getCount() - offset))));
        output.write(ParquetWriter.MAGIC);
        output.flush();
    }
}

package org.skyshard.coordinator.job.store;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.protocol.StoredColumn;
import org.skyshard.coordinator.protocol.StoredTable;
import org.skyshard.executor.api.FrameCodec;

/** Converts uploads and result columns to and from their stored form. */
public final class StoredTables {
    private StoredTables() {}

    public static List<StoredColumn> encodeColumns(List<ColumnSchema> columns) {
        return columns.stream()
                .map(column -> StoredColumn.newBuilder()
                        .setName(column.name())
                        .setType(column.type().name())
                        .setUnit(column.unit())
                        .setUcd(column.ucd())
                        .setCoordinate(Coordinate.encode(column.coordinate()))
                        .setDescription(column.description())
                        .setUploaded(column.uploaded())
                        .setGeometryType(Objects.toString(column.geometryType(), ""))
                        .build())
                .toList();
    }

    public static List<ColumnSchema> decodeColumns(List<StoredColumn> columns) {
        return columns.stream()
                .map(column -> new ColumnSchema(
                        column.getName(),
                        DataType.valueOf(column.getType()),
                        column.getUnit(),
                        column.getUcd(),
                        column.getDescription(),
                        column.getUploaded(),
                        column.getGeometryType().isEmpty() ? null : GeometryType.valueOf(column.getGeometryType()),
                        Coordinate.decode(column.getCoordinate())))
                .toList();
    }

    public static StoredTable encodeTable(AttachedTable table) {
        return encodeSchema(table)
                .addAllFrames(
                        table.batches().stream().map(FrameCodec::encodeFrame).toList())
                .build();
    }

    /** Returns the bytes of {@link #encodeTable} in pieces, each of which is encoded whenever it is reached. */
    static Iterable<byte[]> encodeLazily(AttachedTable table) {
        return Iterables.concat(
                List.of(encodeSchema(table).build().toByteArray()),
                Iterables.transform(
                        table.batches(),
                        batch -> StoredTable.newBuilder()
                                .addFrames(FrameCodec.encodeFrame(batch))
                                .build()
                                .toByteArray()));
    }

    private static StoredTable.Builder encodeSchema(AttachedTable table) {
        StoredTable.Builder stored = StoredTable.newBuilder()
                .setName(table.schema().name())
                .addAllColumns(encodeColumns(table.schema().columns()));
        for (ColumnStatistics statistics : table.schema().statistics()) {
            stored.addStatisticsBuilder()
                    .setNullCount(statistics.nullCount())
                    .setMinimum(statistics.minimum())
                    .setMaximum(statistics.maximum())
                    .setDistinctCount(statistics.distinctCount())
                    .setByteCount(statistics.byteCount());
        }
        return stored;
    }

    public static AttachedTable decodeTable(StoredTable stored) {
        return createTable(
                stored,
                stored.getFramesList().stream().map(StoredTables::decodeFrame).toList());
    }

    /** Decodes a serialized {@link StoredTable} frame by frame. */
    static AttachedTable readTable(InputStream stream) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(stream);
        UnknownFieldSet.Builder otherFields = UnknownFieldSet.newBuilder();
        List<Batch> batches = new ArrayList<>();
        for (int tag; (tag = input.readTag()) != 0; ) {
            if (WireFormat.getTagFieldNumber(tag) == StoredTable.FRAMES_FIELD_NUMBER) {
                batches.add(decodeFrame(input.readBytes()));
            } else {
                otherFields.mergeFieldFrom(tag, input);
            }
        }
        return createTable(StoredTable.parseFrom(otherFields.build().toByteString()), batches);
    }

    private static Batch decodeFrame(ByteString frame) {
        return Objects.requireNonNull(new FrameCodec.Reader().readFrame(frame.newInput()));
    }

    private static AttachedTable createTable(StoredTable stored, List<Batch> batches) {
        List<ColumnStatistics> statistics = stored.getStatisticsList().stream()
                .map(column -> new ColumnStatistics(
                        column.getNullCount(),
                        column.getMinimum(),
                        column.getMaximum(),
                        column.getDistinctCount(),
                        column.getByteCount()))
                .toList();
        return new AttachedTable(
                new TableSchema(
                        stored.getName(),
                        TableKind.ATTACHED,
                        "",
                        decodeColumns(stored.getColumnsList()),
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        "",
                        batches.stream().mapToLong(Batch::rowCount).sum(),
                        statistics),
                batches);
    }
}

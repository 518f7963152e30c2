package org.skyshard.coordinator.job.store;

import java.util.List;
import java.util.Objects;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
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
                        column.getGeometryType().isEmpty() ? null : GeometryType.valueOf(column.getGeometryType())))
                .toList();
    }

    public static StoredTable encodeTable(AttachedTable table) {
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
        table.batches().forEach(batch -> stored.addFrames(FrameCodec.encodeFrame(batch)));
        return stored.build();
    }

    public static AttachedTable decodeTable(StoredTable stored) {
        List<Batch> batches = stored.getFramesList().stream()
                .map(frame -> Objects.requireNonNull(new FrameCodec.Reader().readFrame(frame.newInput())))
                .toList();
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

package org.skyshard.storage.release;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.proto.ColumnEntry;
import org.skyshard.storage.proto.ColumnSummary;
import org.skyshard.storage.proto.TableEntry;

/** Converts between table schemas and their stored form. */
public final class TableEntries {
    private TableEntries() {}

    /** Omits the statistics. */
    public static TableEntry toEntry(TableSchema table) {
        TableEntry.Builder entry = TableEntry.newBuilder()
                .setName(table.name())
                .setKind(table.kind().name())
                .setDescription(table.description())
                .setIdColumn(table.idColumn())
                .setRaColumn(table.raColumn())
                .setDecColumn(table.decColumn())
                .setParent(table.parent())
                .addAllOrderColumns(table.orderColumns())
                .addAllSentinelIds(table.sentinelIds())
                .setRowCount(table.rowCount());
        for (ColumnSchema column : table.columns()) {
            entry.addColumns(ColumnEntry.newBuilder()
                    .setName(column.name())
                    .setType(column.type().name())
                    .setUnit(column.unit())
                    .setUcd(column.ucd())
                    .setCoordinate(Coordinate.encode(column.coordinate()))
                    .setGeometryType(Objects.toString(column.geometryType(), ""))
                    .setDescription(column.description()));
        }
        if (table.ownIdColumn() != TableSchema.NO_COLUMN) {
            entry.setOwnIdColumn(table.ownIdColumn());
        }
        table.secondaryIndexes()
                .forEach(columns -> entry.addSecondaryIndexesBuilder().addAllColumns(columns));
        return entry.build();
    }

    public static TableSchema toSchema(TableEntry table) {
        List<ColumnSchema> columns = new ArrayList<>();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (ColumnEntry column : table.getColumnsList()) {
            columns.add(new ColumnSchema(
                            column.getName(),
                            DataType.valueOf(column.getType()),
                            column.getUnit(),
                            column.getUcd(),
                            column.getDescription())
                    .withGeometryType(
                            column.getGeometryType().isEmpty() ? null : GeometryType.valueOf(column.getGeometryType()))
                    .withCoordinate(Coordinate.decode(column.getCoordinate())));
            ColumnSummary summary = column.getSummary();
            boolean hasRange = column.hasSummary() && summary.getMinimum() <= summary.getMaximum();
            statistics.add(new ColumnStatistics(
                    summary.getNullCount(),
                    hasRange ? summary.getMinimum() : Double.NEGATIVE_INFINITY,
                    hasRange ? summary.getMaximum() : Double.POSITIVE_INFINITY,
                    summary.getDistinctCount() == 0 ? table.getRowCount() : summary.getDistinctCount(),
                    summary.getByteCount()));
        }
        return new TableSchema(
                table.getName(),
                TableKind.valueOf(table.getKind()),
                table.getDescription(),
                columns,
                table.getIdColumn(),
                table.getRaColumn(),
                table.getDecColumn(),
                table.getParent(),
                table.getRowCount(),
                statistics,
                table.hasOwnIdColumn() ? table.getOwnIdColumn() : TableSchema.NO_COLUMN,
                table.getOrderColumnsList(),
                Lists.transform(table.getSecondaryIndexesList(), index -> List.copyOf(index.getColumnsList())),
                table.getSentinelIdsList());
    }
}

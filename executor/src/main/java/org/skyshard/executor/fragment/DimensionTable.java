package org.skyshard.executor.fragment;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Scan;

/**
 * The decoded columns and key indexes of a replicated table, which all queries on a node share for as long as the table
 * is open. Thread-safe.
 */
final class DimensionTable {
    /** Larger tables go through the hash join, which accounts for its memory and can spill. */
    static final int MAXIMUM_ROW_COUNT = 1 << 22;

    private static final Map<TableData, DimensionTable> TABLES = Collections.synchronizedMap(new WeakHashMap<>());

    private final Map<Integer, ColumnVector> columns = new ConcurrentHashMap<>();
    private final Map<Integer, Optional<Operation>> indexes = new ConcurrentHashMap<>();

    private DimensionTable() {}

    /** The result does not refer to {@code data}, which would keep it from being collected. */
    static DimensionTable getInstance(TableData data) {
        return TABLES.computeIfAbsent(data, _ -> new DimensionTable());
    }

    /** Returns a table that has only the scan's columns, which are given in its order. */
    static TableData viewColumns(Scan scan, List<ColumnVector> columns, int rowCount) {
        return new TableData() {
            @Override
            public int getRowCount() {
                return rowCount;
            }

            @Override
            public ColumnReader openColumn(int columnIndex) {
                ColumnVector column = columns.get(scan.getColumnsList().indexOf(columnIndex));
                return (firstRow, count) -> Vectors.slice(column, firstRow, count);
            }
        };
    }

    ColumnVector loadColumn(TableData data, int columnIndex, DataType type) {
        return columns.computeIfAbsent(columnIndex, _ -> {
            int rowCount = data.getRowCount();
            ColumnBuilder builder = ColumnBuilder.create(type);
            builder.reserve(rowCount);
            ColumnReader reader = data.openColumn(columnIndex);
            for (int firstRow = 0; firstRow < rowCount; firstRow += Batch.TARGET_ROW_COUNT) {
                int count = Math.min(Batch.TARGET_ROW_COUNT, rowCount - firstRow);
                builder.appendRange(reader.read(firstRow, count), 0, count);
            }
            return builder.build();
        });
    }

    /** See {@link UniqueKeyIndex}. */
    Optional<Operation> loadIndex(TableData data, int columnIndex, DataType type) {
        return indexes.computeIfAbsent(
                columnIndex, _ -> UniqueKeyIndex.create(loadColumn(data, columnIndex, type), data.getRowCount()));
    }
}

package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.plan.Scan;

/**
 * All rows of the scanned columns of a replicated table, from the {@link DimensionCache}.
 *
 * @param rowLookup see {@link UniqueKeyIndex}
 */
record DimensionTable(Operation rowLookup, List<ColumnVector> columns) {
    /** Larger tables go through the hash join, which can spill. */
    static final int MAXIMUM_ROW_COUNT = 1 << 22;

    /** {@code rowLookup} is empty if a key occurs twice. */
    private record KeyIndex(Optional<Operation> rowLookup) {}

    /** Returns null if column {@code keyColumn} of the scan is not unique, or if the columns do not fit in the cache. */
    static @Nullable DimensionTable loadTable(
            TableData data, Scan scan, List<DataType> types, int keyColumn, DimensionCache.Lease lease) {
        ColumnVector keys = acquireColumn(data, scan.getColumns(keyColumn), types.get(keyColumn), lease);
        KeyIndex index = keys == null
                ? null
                : lease.acquireValue(
                        data,
                        scan.getColumns(keyColumn),
                        KeyIndex.class,
                        tryResize -> tryResize.test(UniqueKeyIndex.computeBytes(keys, data.getRowCount()))
                                ? new KeyIndex(UniqueKeyIndex.create(keys, data.getRowCount()))
                                : null);
        if (index == null || index.rowLookup().isEmpty()) {
            return null;
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            ColumnVector values = acquireColumn(data, scan.getColumns(column), types.get(column), lease);
            if (values == null) {
                return null;
            }
            columns.add(values);
        }
        return new DimensionTable(index.rowLookup().get(), columns);
    }

    /** Returns the size of the columns without their texts and arrays. */
    static long computeMinimumBytes(List<DataType> types, int rowCount) {
        long rowBits = 0;
        for (DataType type : types) {
            rowBits += switch (type) {
                case BOOLEAN -> 1;
                case BIGINT, TIMESTAMP, DOUBLE -> Long.SIZE;
                case DECIMAL -> 2 * Long.SIZE;
                default -> Integer.SIZE;
            };
        }
        return rowBits * rowCount / Byte.SIZE;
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

    private static @Nullable ColumnVector acquireColumn(
            TableData data, int columnIndex, DataType type, DimensionCache.Lease lease) {
        return lease.acquireValue(
                data, columnIndex, ColumnVector.class, tryResize -> readColumn(data, columnIndex, type, tryResize));
    }

    private static @Nullable ColumnVector readColumn(
            TableData data, int columnIndex, DataType type, LongPredicate tryResize) {
        int rowCount = data.getRowCount();
        long minimumBytes = computeMinimumBytes(List.of(type), rowCount);
        if (!tryResize.test(minimumBytes)) {
            return null;
        }
        ColumnBuilder builder = ColumnBuilder.create(type);
        builder.reserve(rowCount);
        ColumnReader reader = data.openColumn(columnIndex);
        for (int firstRow = 0, count; firstRow < rowCount; firstRow += count) {
            count = Math.min(Batch.TARGET_ROW_COUNT, rowCount - firstRow);
            count = type.isBytes() ? reader.limitRowCount(firstRow, count) : count;
            builder.appendRange(reader.read(firstRow, count), 0, count);
            Preemption.countSteps(count);
            // A dictionary that grows is copied to an array of up to twice its size.
            if (!tryResize.test(minimumBytes + 3 * Math.max(0, builder.getRetainedBytes() - minimumBytes))) {
                return null;
            }
        }
        return tryResize.test(builder.getRetainedBytes()) ? builder.build() : null;
    }
}

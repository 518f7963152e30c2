package org.skyshard.executor.sort;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.plan.SortKey;

/**
 * Keeps the arrays of very large rows in a file while the rows are sorted, since a merge holds several copies of a row for each run.
 * A sorted row has NULL for those arrays, and a reference to them in an additional last column. For one thread.
 */
final class DetachedArrays implements AutoCloseable {
    /** The arrays that one row keeps in memory. Each thread's merge holds about 15 such rows, whether or not it can reserve them. */
    static final long MAXIMUM_ROW_BYTES = Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 256);

    private final List<DataType> types;
    /** The indexes of the array columns that are no sort keys, ascending. */
    private final List<Integer> arrayColumns;
    /** Has one frame for each array. */
    private final SpillFile file;

    private final long rowLimitBytes;
    private long largestRowBytes;

    private DetachedArrays(List<DataType> types, List<Integer> arrayColumns, ExecutionContext context) {
        this.types = types;
        this.arrayColumns = arrayColumns;
        file = new SpillFile(context);
        rowLimitBytes = context.getRowLimitBytes();
    }

    /** Returns null if no column can be detached. */
    static @Nullable DetachedArrays createIfUseful(List<DataType> types, List<SortKey> keys, ExecutionContext context) {
        List<Integer> arrayColumns = IntStream.range(0, types.size())
                .filter(index -> types.get(index).isArray() && keys.stream().noneMatch(key -> key.getColumn() == index))
                .boxed()
                .toList();
        return arrayColumns.isEmpty() ? null : new DetachedArrays(types, arrayColumns, context);
    }

    List<DataType> getSortedTypes() {
        return Stream.concat(types.stream(), Stream.of(DataType.BIGINT)).toList();
    }

    /** As {@link RowCopier#appendSubset}. A very large row arrives alone, unless it shares its arrays with others. */
    void appendSubset(RowBatch batch, Selection rows, BatchBuilder builder) {
        long offset = file.getByteCount();
        long rowBytes = 0;
        int detachedCount = 0;
        for (int index = 0, arrayIndex = 0; index < types.size(); index++) {
            ColumnVector column = RowCopier.computeColumn(batch, index, rows);
            if (rows.getCount() == 1 && arrayIndex < arrayColumns.size() && arrayColumns.get(arrayIndex) == index) {
                arrayIndex++;
                int row = rows.getRows()[0];
                rowBytes += column.isNull(row) ? 0 : ((BytesColumn) column).getLength(row);
                if (rowBytes > rowLimitBytes) {
                    throw new SkyshardException(
                            ErrorCode.LIMIT_EXCEEDED,
                            "the arrays of a sorted row exceed the limit of " + rowLimitBytes + " bytes");
                }
                if (rowBytes > MAXIMUM_ROW_BYTES) {
                    file.append(new Batch(1, List.of(Vectors.copyRange(column, row, 1))));
                    builder.getColumn(index).appendNull();
                    detachedCount++;
                    continue;
                }
            }
            RowCopier.appendColumn(column, batch.getRowCount(), rows, builder.getColumn(index));
        }
        ColumnBuilder references = builder.getColumn(types.size());
        if (detachedCount > 0) {
            largestRowBytes = Math.max(largestRowBytes, rowBytes);
            references.appendLong(offset * arrayColumns.size() + arrayColumns.size() - detachedCount);
        } else {
            for (int row = 0; row < rows.getCount(); row++) {
                references.appendNull();
            }
        }
        builder.commitRows(rows.getCount());
    }

    long getLargestRowBytes() {
        return largestRowBytes;
    }

    /** Returns the rows of {@code sorted} with their original columns. Closing the result closes {@code sorted}. */
    BatchSource restoreRows(BatchSource sorted) {
        return new BatchSource() {
            private @Nullable Batch batch;
            private int position;

            @Override
            public @Nullable Batch readBatch() {
                if (batch == null || position == batch.rowCount()) {
                    batch = sorted.readBatch();
                    position = 0;
                }
                if (batch == null) {
                    return null;
                }
                LongColumn references = (LongColumn) batch.getColumn(types.size());
                Batch rows = new Batch(batch.rowCount(), batch.columns().subList(0, types.size()));
                int start = position;
                while (position < rows.rowCount() && references.isNull(position)) {
                    position++;
                }
                if (position == start) {
                    return restoreRow(Batches.slice(rows, start, 1), references.values()[position++]);
                }
                return position - start == rows.rowCount() ? rows : Batches.slice(rows, start, position - start);
            }

            @Override
            public void close() {
                sorted.close();
            }
        };
    }

    private Batch restoreRow(Batch row, long reference) {
        List<ColumnVector> columns = new ArrayList<>(row.columns());
        try (BatchSource arrays = file.openReader(reference / arrayColumns.size())) {
            for (int index : arrayColumns.subList((int) (reference % arrayColumns.size()), arrayColumns.size())) {
                columns.set(index, Objects.requireNonNull(arrays.readBatch()).getColumn(0));
            }
        }
        return new Batch(1, columns);
    }

    /** Discards the arrays. Further rows may be appended. */
    @Override
    public void close() {
        largestRowBytes = 0;
        file.close();
    }
}

package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.SortKey;

/**
 * The selected rows of a batch of whole partitions, or of an excerpt of one, in window order.
 * A row's index in this order is its position.
 */
final class OrderedRows {
    private final RowBatch batch;
    private final List<SortKey> orderKeys;
    private final int[] rows;
    private final Segments partitions;
    private final ArrayLease lease;
    private final @Nullable PartitionExcerpt excerpt;
    private @Nullable Segments peerGroups;

    OrderedRows(
            RowBatch batch,
            List<SortKey> orderKeys,
            int[] rows,
            Segments partitions,
            @Nullable PartitionExcerpt excerpt) {
        this(batch, orderKeys, rows, partitions, excerpt, new ArrayLease());
    }

    /** Results take their arrays from the lease. */
    OrderedRows(
            RowBatch batch,
            List<SortKey> orderKeys,
            int[] rows,
            Segments partitions,
            @Nullable PartitionExcerpt excerpt,
            ArrayLease lease) {
        this.lease = lease;
        this.excerpt = excerpt;
        this.batch = batch;
        this.orderKeys = orderKeys;
        this.rows = rows;
        this.partitions = partitions;
    }

    RowBatch getBatch() {
        return batch;
    }

    ArrayLease getLease() {
        return lease;
    }

    List<SortKey> getOrderKeys() {
        return orderKeys;
    }

    int getCount() {
        return partitions.getPositionCount();
    }

    /** Returns the batch row at each position. */
    int[] getRows() {
        return rows;
    }

    Segments getPartitions() {
        return partitions;
    }

    /** Locates the rows of a partition that are in memory, which are usually all of them. */
    PartitionExcerpt getExcerpt(int partition) {
        int rowCount = partitions.offsets()[partition + 1] - partitions.offsets()[partition];
        return excerpt == null ? new PartitionExcerpt(0, rowCount, 0, 0) : excerpt;
    }

    /** Returns the ranges of rows in one partition that tie on the order keys. */
    Segments getPeerGroups() {
        if (peerGroups == null) {
            List<ColumnVector> keys = new ArrayList<>();
            for (SortKey key : orderKeys) {
                keys.add(batch.getColumn(key.getColumn()));
            }
            peerGroups = partitions.splitByKeys(keys, rows);
        }
        return peerGroups;
    }

    /** Converts a column that is indexed by position to one that is indexed by batch row. */
    ColumnVector scatterValues(ColumnVector values) {
        return scatterValues(values, Indexes.getIdentity(getCount()));
    }

    /** Returns a column whose row {@code getRows()[i]} is {@code source[sourceRows[i]]}; source row -1 gives NULL. */
    ColumnVector scatterValues(ColumnVector source, int[] sourceRows) {
        if (source instanceof DoubleColumn(double[] values)) {
            double[] output = lease.takeDoubles(batch.getRowCount());
            for (int i = 0; i < getCount(); i++) {
                output[rows[i]] = sourceRows[i] < 0 ? Double.NaN : values[sourceRows[i]];
            }
            return new DoubleColumn(output);
        }
        if (source instanceof FloatColumn(float[] values)) {
            float[] output = lease.takeFloats(batch.getRowCount());
            for (int i = 0; i < getCount(); i++) {
                output[rows[i]] = sourceRows[i] < 0 ? Float.NaN : values[sourceRows[i]];
            }
            return new FloatColumn(output);
        }
        int[] sourceRowOfBatchRow = new int[batch.getRowCount()];
        for (int i = 0; i < getCount(); i++) {
            sourceRowOfBatchRow[rows[i]] = sourceRows[i];
        }
        return Vectors.gather(source, sourceRowOfBatchRow, batch.getRowCount());
    }
}

package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.ExpandKernels;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RunKernels;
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
        this(batch, orderKeys, rows, partitions, excerpt, ArrayLease.UNPOOLED);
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

    InputRows getInputRows() {
        return InputRows.createFromBatchRows(batch, rows, getCount());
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

    /** Makes each row a peer group of its own. */
    void assumeDistinctKeys() {
        peerGroups = new Segments(Indexes.getIdentity(getCount() + 1), getCount());
    }

    /** Converts a column that is indexed by partition to one that is indexed by batch row. */
    ColumnVector expandPartitionValues(ColumnVector source) {
        int count = partitions.count();
        if (batch.getSelection().isListedBy(rows)) {
            // The rows are ascending, so each partition can fill the rows up to the next one.
            int[] offsets = lease.takeInts(count);
            for (int partition = 0; partition < count; partition++) {
                offsets[partition] = rows[partitions.offsets()[partition]];
            }
            offsets[count] = rows[getCount() - 1] + 1;
            int[] identity = Indexes.getIdentity(count);
            if (source instanceof DoubleColumn(double[] values)) {
                return new DoubleColumn(RunKernels.expandValues(
                        values, identity, offsets, count, lease.takeDoubles(batch.getRowCount())));
            }
            if (source instanceof FloatColumn(float[] values)) {
                return new FloatColumn(RunKernels.expandValues(
                        values, identity, offsets, count, lease.takeFloats(batch.getRowCount())));
            }
            if (source instanceof LongColumn(long[] values, long[] nulls) && nulls == null) {
                return new LongColumn(
                        RunKernels.expandValues(values, identity, offsets, count, lease.takeLongs(batch.getRowCount())),
                        null);
            }
        }
        return scatterValues(source, partitions.computeSegmentIndexes(lease.takeInts(getCount())));
    }

    /** Returns true if the positions are the batch's selected rows in their own order, and vector loops convert between the two. */
    boolean isExpandable() {
        return batch.getSelection().isListedBy(rows)
                && getCount() == batch.getSelection().getCount()
                && (getCount() == batch.getRowCount() || ExpandKernels.isFaster(getCount(), batch.getRowCount()));
    }

    /** Converts a column that is indexed by position to one that is indexed by batch row. */
    ColumnVector scatterValues(ColumnVector values) {
        if (isExpandable()) {
            int rowCount = batch.getRowCount();
            if (getCount() == rowCount) {
                return values;
            }
            long[] selected = batch.getSelection().getBitmap();
            if (values instanceof FloatColumn(float[] source) && source.length >= getCount() + ArrayLease.PADDING) {
                return new FloatColumn(
                        ExpandKernels.expandValues(source, selected, rowCount, lease.takeFloats(rowCount)));
            }
            if (values instanceof DoubleColumn(double[] source) && source.length >= getCount() + ArrayLease.PADDING) {
                return new DoubleColumn(
                        ExpandKernels.expandValues(source, selected, rowCount, lease.takeDoubles(rowCount)));
            }
        }
        return scatterValues(values, Indexes.getIdentity(getCount()));
    }

    /** Returns a column whose row {@code getRows()[i]} is {@code source[sourceRows[i]]}; source row -1 gives NULL. */
    ColumnVector scatterValues(ColumnVector source, int[] sourceRows) {
        if (source instanceof DoubleColumn(double[] values)) {
            double[] output = lease.takeDoubles(batch.getRowCount());
            scatterDoubles(values, sourceRows, rows, getCount(), output);
            return new DoubleColumn(output);
        }
        if (source instanceof FloatColumn(float[] values)) {
            float[] output = lease.takeFloats(batch.getRowCount());
            scatterFloats(values, sourceRows, rows, getCount(), output);
            return new FloatColumn(output);
        }
        int[] sourceRowOfBatchRow = new int[batch.getRowCount()];
        for (int i = 0; i < getCount(); i++) {
            sourceRowOfBatchRow[rows[i]] = sourceRows[i];
        }
        return Vectors.gather(source, sourceRowOfBatchRow, batch.getRowCount());
    }

    /** Source row -1 is too frequent for a branch. It sets all bits, which is a NaN. */
    private static void scatterDoubles(
            double[] values, int[] sourceRows, int[] targetRows, int count, double[] output) {
        for (int i = 0; i < count; i++) {
            int sign = sourceRows[i] >> 31;
            output[targetRows[i]] =
                    Double.longBitsToDouble(Double.doubleToRawLongBits(values[sourceRows[i] - sign]) | sign);
        }
    }

    private static void scatterFloats(float[] values, int[] sourceRows, int[] targetRows, int count, float[] output) {
        for (int i = 0; i < count; i++) {
            int sign = sourceRows[i] >> 31;
            output[targetRows[i]] = Float.intBitsToFloat(Float.floatToRawIntBits(values[sourceRows[i] - sign]) | sign);
        }
    }
}

package org.skyshard.executor.output;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.hash.KeyHashes;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.UnaggregatedBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.PartitionBuffer;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;

/**
 * The last operator of a fragment. It divides rows between the stage's output partitions and coalesces small batches,
 * so the sink has every row only after {@link #flush}.
 */
public final class OutputPartitioner implements Operator {
    private static final int DIRECT_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;

    /** The children of one parent form one batch, which may be larger than the readers of the output should hold. */
    private static final int MAXIMUM_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

    private static final long MAXIMUM_PENDING_BYTES = 8 << 20;

    private final Stage stage;
    private final List<DataType> types;
    private final ExecutionContext context;
    private final OutputSink sink;
    private final boolean hasArrays;

    /** A partial aggregate emits few batches, whose serialized states are costly to copy. */
    private final boolean writesStates;
    /** The rows of an output with one partition. */
    private final BatchBuilder pendingRows;

    private final MemoryReservation pendingMemory;
    /** The rows of an output with several partitions. */
    private final @Nullable PartitionBuffer buffer;

    /** The rows that a partial aggregate passes on. */
    private @Nullable PartitionBuffer unaggregatedBuffer;

    private final @Nullable RangeBoundaries ranges;
    private final int groupSize;
    private int[] partitions = {};
    private int[] indexesInGroup = {};
    private long[] hashes = {};

    /** {@code ranges} is present if the stage has RANGE output. */
    public OutputPartitioner(Stage stage, @Nullable RangeBoundaries ranges, ExecutionContext context, OutputSink sink) {
        this.ranges = ranges;
        this.stage = stage;
        this.context = context;

        writesStates =
                stage.getRoot().hasAggregate() && stage.getRoot().getAggregate().getMode() == Aggregate.Mode.PARTIAL;
        types = PlanTypes.getOutputTypes(stage.getRoot());
        hasArrays = Iterables.any(types, DataType::isArray);
        this.sink = hasArrays ? limitBatchBytes(sink, types) : sink;
        pendingRows = new BatchBuilder(types);
        pendingMemory = new MemoryReservation(context.getMemory());
        groupSize = Math.max(1, stage.getOutput().getGroupSize());
        StageOutput output = stage.getOutput();
        buffer = output.getKind() == StageOutput.Kind.GATHER || output.getPartitionCount() <= 1
                ? null
                : createBuffer(types);
    }

    /** Counts an array once for each row that repeats it, as a result format does. */
    private static OutputSink limitBatchBytes(OutputSink sink, List<DataType> types) {
        return (partition, batch) -> {
            for (int row = 0, count; row < batch.rowCount(); row += count) {
                count = Batches.limitRowCount(batch, types, row, batch.rowCount() - row, Batch.TARGET_ARRAY_BYTES);
                sink.write(partition, count == batch.rowCount() ? batch : Batches.slice(batch, row, count));
            }
        };
    }

    private PartitionBuffer createBuffer(List<DataType> rowTypes) {
        List<DataType> bufferTypes = new ArrayList<>(rowTypes);
        if (groupSize > 1) {
            bufferTypes.add(DataType.INTEGER);
        }
        return new PartitionBuffer(
                bufferTypes, Math.ceilDiv(stage.getOutput().getPartitionCount(), groupSize), context.getMemory(), sink);
    }

    @Override
    public void consume(RowBatch batch) {
        int count = batch.getSelection().getCount();
        long rowBytes = count == 1 && hasArrays && !writesStates ? measureSingleRow(batch) : 0;
        if (buffer != null) {
            assignPartitions(batch, count);
            PartitionBuffer target = buffer;
            int columnCount = types.size();
            if (batch instanceof UnaggregatedBatch rows) {
                if (unaggregatedBuffer == null) {
                    unaggregatedBuffer = createBuffer(rows.types());
                }
                target = unaggregatedBuffer;
                columnCount = rows.types().size();
            }
            Batch columns = RowCopier.viewColumns(batch, columnCount);
            target.append(
                    groupSize > 1 ? assignGroups(columns, batch.getSelection()) : columns,
                    batch.getSelection().getRows(),
                    partitions,
                    count);
        } else if (rowBytes > MAXIMUM_PENDING_BYTES) {
            // A copy would stay in pendingRows.
            writePendingRows();
            sink.write(
                    0,
                    Batches.slice(
                            RowCopier.viewColumns(batch, types.size()),
                            batch.getSelection().getRows()[0],
                            1));
        } else if (count > MAXIMUM_ROW_COUNT && !writesStates) {
            writeLargeBatch(batch);
        } else if (count == batch.getRowCount() && (count >= DIRECT_ROW_COUNT || writesStates)) {
            writePendingRows();
            sink.write(0, RowCopier.viewColumns(batch, types.size()));
        } else {
            RowCopier.appendSelected(batch, pendingRows);
            if (pendingRows.getRowCount() >= Batch.TARGET_ROW_COUNT
                    || pendingRows.getRetainedBytes() > MAXIMUM_PENDING_BYTES) {
                writePendingRows();
            }
        }
        if (buffer == null && !pendingMemory.tryResize(pendingRows.getRetainedBytes())) {
            writePendingRows();
            var _ = pendingRows.build();
            pendingMemory.close();
        }
    }

    @Override
    public void finishUnit() {
        // The order of units, and the row count that ends a stage early, must be visible to the sink.
        if (stage.getKind() != Stage.Kind.CHUNKS || buffer == null) {
            flush();
        }
    }

    @Override
    public void flush() {
        writePendingRows();
        if (buffer != null) {
            buffer.flush();
        }
        if (unaggregatedBuffer != null) {
            unaggregatedBuffer.flush();
        }
    }

    @Override
    public void close() {
        pendingMemory.close();
        if (buffer != null) {
            buffer.close();
        }
        if (unaggregatedBuffer != null) {
            unaggregatedBuffer.close();
        }
    }

    /** Returns the bytes of the arrays of the only selected row, or fails with LIMIT_EXCEEDED. A very large row arrives alone. */
    private long measureSingleRow(RowBatch batch) {
        int row = batch.getSelection().getRows()[0];
        long rowBytes = 0;
        for (int index = 0; index < types.size(); index++) {
            rowBytes += types.get(index).isArray() ? ((BytesColumn) batch.getColumn(index)).getLength(row) : 0;
        }
        // Each projection limits the arrays that it computes, but a row can have those of several.
        if (rowBytes > context.getRowLimitBytes()) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the arrays of one row between two stages exceed the limit of " + context.getRowLimitBytes()
                            + " bytes");
        }
        return rowBytes;
    }

    private void writeLargeBatch(RowBatch batch) {
        Batch columns = RowCopier.viewColumns(batch, types.size());
        Selection rows = batch.getSelection();
        writePendingRows();
        for (int start = 0; start < rows.getCount(); start += MAXIMUM_ROW_COUNT) {
            pendingRows.appendRows(
                    columns, rows.getRows(), start, Math.min(MAXIMUM_ROW_COUNT, rows.getCount() - start));
            writePendingRows();
        }
    }

    private void writePendingRows() {
        if (pendingRows.getRowCount() > 0) {
            sink.write(0, pendingRows.getBatch());
            pendingRows.clear();
        }
    }

    /** Replaces {@link #partitions} by their groups, and returns the columns with each partition's index in its group. */
    private Batch assignGroups(Batch batch, Selection selection) {
        if (indexesInGroup.length < batch.rowCount()) {
            indexesInGroup = new int[batch.rowCount()];
        }
        int[] rows = selection.getRows();
        for (int index = 0; index < selection.getCount(); index++) {
            indexesInGroup[rows[index]] = partitions[index] % groupSize;
            partitions[index] /= groupSize;
        }
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        columns.add(new IntColumn(indexesInGroup, null));
        return new Batch(batch.rowCount(), columns);
    }

    private void assignPartitions(RowBatch batch, int count) {
        if (partitions.length < count) {
            partitions = new int[count];
            hashes = new long[count];
        }
        StageOutput output = stage.getOutput();
        if (ranges != null) {
            ranges.assignPartitions(batch, partitions);
            return;
        }
        KeyHashes.hashRows(
                RowCopier.viewColumns(batch, output.getKeyColumnsList()),
                batch.getSelection().getRows(),
                count,
                hashes);
        int partitionCount = output.getPartitionCount();
        for (int index = 0; index < count; index++) {
            partitions[index] = KeyHashes.getPartition(hashes[index], 0, partitionCount);
        }
    }
}

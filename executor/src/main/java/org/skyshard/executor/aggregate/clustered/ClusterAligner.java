package org.skyshard.executor.aggregate.clustered;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.SortKey;

/**
 * Turns input in which rows with equal keys (a cluster) are adjacent into batches of whole clusters. Most rows pass
 * without copying. A cluster that may continue in another batch is buffered, and so leaves out of order.
 */
public final class ClusterAligner implements AutoCloseable {
    /** Fewer rows than this do not amortize the consumer's cost for each batch. */
    private static final int MINIMUM_DIRECT_ROW_COUNT = 128;

    private final List<Integer> keyColumns;
    private final int[] bytesColumns;
    private final BiConsumer<RowBatch, Clusters> consumer;
    private final BatchBuilder buffer;
    private final MemoryReservation memory;
    private final RowComparator comparator;

    /** The consumer receives each batch with its clusters. */
    public ClusterAligner(
            List<DataType> types,
            List<Integer> keyColumns,
            MemoryBudget budget,
            BiConsumer<RowBatch, Clusters> consumer) {
        this.keyColumns = keyColumns;
        this.consumer = consumer;
        bytesColumns = IntStream.range(0, types.size())
                .filter(index -> types.get(index).isBytes())
                .toArray();
        buffer = new BatchBuilder(types);
        memory = new MemoryReservation(budget);
        comparator = new RowComparator(IntStream.range(0, keyColumns.size())
                .mapToObj(column -> SortKey.newBuilder().setColumn(column).build())
                .toList());
    }

    public void addBatch(RowBatch batch) {
        Selection selection = batch.getSelection();
        RowBatch.Runs runs = keyColumns.size() == 1 ? batch.getRuns(keyColumns.getFirst()) : null;
        if (runs != null) {
            try (ArrayLease lease = new ArrayLease()) {
                consumer.accept(batch, Clusters.createFromRuns(runs, selection, batch.getRowCount(), lease));
            }
            return;
        }
        if (buffer.getRowCount() >= Batch.TARGET_ROW_COUNT && !continuesCluster(batch)) {
            finishInput();
        }
        Segments clusters = selection.getCount() < MINIMUM_DIRECT_ROW_COUNT ? null : findClusters(batch);
        if (clusters == null || clusters.count() < 3) {
            bufferSmallBatch(batch);
        } else {
            int start = clusters.offsets()[1];
            int end = clusters.offsets()[clusters.count() - 1];
            RowCopier.appendSubset(batch, selectPositions(batch, 0, start), buffer);
            finishFullBuffer();
            int[] offsets = new int[clusters.count() - 1];
            Arrays.setAll(offsets, index -> clusters.offsets()[index + 1] - start);
            emitClusters(
                    new SubsetRowBatch(batch, selectPositions(batch, start, end)),
                    new Segments(offsets, offsets.length - 1));
            RowCopier.appendSubset(batch, selectPositions(batch, end, selection.getCount()), buffer);
        }
        memory.forceResize(buffer.getRetainedBytes());
    }

    /** Passes on the buffered clusters. */
    public void finishInput() {
        if (buffer.getRowCount() > 0) {
            RowBatch batch = new PlainRowBatch(buffer.getBatch());
            emitClusters(batch, findClusters(batch));
            buffer.clear();
        }
    }

    public int getBufferedRowCount() {
        return buffer.getRowCount();
    }

    /** Returns the bytes of the buffered texts and arrays. */
    public long getBufferedDictionaryBytes() {
        long bytes = 0;
        for (int index : bytesColumns) {
            BytesDictionary dictionary = ((BytesColumn) buffer.getColumn(index).getVector()).dictionary();
            bytes += dictionary.offsets()[dictionary.size()];
        }
        return bytes;
    }

    long getBufferedBytes() {
        return buffer.getRowCount() == 0 ? 0 : buffer.getRetainedBytes();
    }

    /** Returns the number of leading selected rows whose key is the row of {@code key}. */
    int countLeadingRows(RowBatch batch, Batch key) {
        return comparator.compare(key, 0, viewKeys(batch), batch.getSelection().getRows()[0]) == 0
                ? findClusters(batch).offsets()[1]
                : 0;
    }

    /** Passes on the buffered clusters but the last, whose rows it returns. */
    public Batch removeLastCluster() {
        Batch rows = buffer.build();
        Segments clusters = findClusters(new PlainRowBatch(rows));
        int start = clusters.offsets()[clusters.count() - 1];
        buffer.appendRange(rows, 0, start);
        finishInput();
        memory.close();
        return Batches.slice(rows, start, rows.rowCount() - start);
    }

    @Override
    public void close() {
        memory.close();
    }

    private void emitClusters(RowBatch batch, Segments segments) {
        consumer.accept(
                batch,
                Clusters.createFromSegments(segments, batch.getSelection().getRows()));
    }

    private void bufferSmallBatch(RowBatch batch) {
        int count = batch.getSelection().getCount();
        Segments clusters = buffer.getRowCount() + count < Batch.TARGET_ROW_COUNT ? null : findClusters(batch);
        if (clusters == null || clusters.count() == 1) {
            RowCopier.appendSelected(batch, buffer);
            return;
        }
        int lastStart = clusters.offsets()[clusters.count() - 1];
        RowCopier.appendSubset(batch, selectPositions(batch, 0, lastStart), buffer);
        finishFullBuffer();
        RowCopier.appendSubset(batch, selectPositions(batch, lastStart, count), buffer);
    }

    private void finishFullBuffer() {
        if (buffer.getRowCount() >= Batch.TARGET_ROW_COUNT) {
            finishInput();
        }
    }

    private boolean continuesCluster(RowBatch batch) {
        Batch bufferedKeys = viewKeys(new PlainRowBatch(buffer.getBatch()));
        int firstRow = batch.getSelection().getRows()[0];
        return comparator.compare(bufferedKeys, buffer.getRowCount() - 1, viewKeys(batch), firstRow) == 0;
    }

    private Segments findClusters(RowBatch batch) {
        Selection selection = batch.getSelection();
        return Segments.createSingle(selection.getCount())
                .splitByKeys(viewKeys(batch).columns(), selection.getRows());
    }

    private Batch viewKeys(RowBatch batch) {
        return new Batch(batch.getRowCount(), RowCopier.viewColumns(batch, keyColumns));
    }

    static Selection selectPositions(RowBatch batch, int start, int end) {
        int[] rows = Arrays.copyOfRange(batch.getSelection().getRows(), start, end);
        return new RowSelection().setRows(rows, rows.length, batch.getRowCount());
    }
}

package org.skyshard.executor.output;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.executor.sort.SortWords;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;

/** Assigns rows to ranges at the quantiles of a sample. The ranges do not depend on the order of the sample's rows. Thread-safe. */
public final class RangeBoundaries {
    private final List<Integer> keyColumns;
    private final RowComparator comparator;
    private final Batch boundaries;
    private final SortKey firstKey;
    private final long[] boundaryPrefixes;

    public RangeBoundaries(Stage stage, ExecutionContext context) {
        StageOutput output = stage.getOutput();
        List<DataType> types = PlanTypes.getOutputTypes(stage.getRoot());
        keyColumns = output.getSortKeysList().stream().map(SortKey::getColumn).toList();
        List<SortKey> keys = RowComparator.renumberKeys(output.getSortKeysList());
        comparator = new RowComparator(keys);
        Batch sample;
        try (BatchSource source = context.openInput(output.getSampleStage(), 0)) {
            sample = Batches.concatenate(keyColumns.stream().map(types::get).toList(), Batches.readAll(source));
        }
        int[] order = RowSorter.sortRows(sample, keys);
        int[] quantiles = new int[order.length == 0 ? 0 : output.getPartitionCount() - 1];
        Arrays.setAll(quantiles, index -> order[(int) ((index + 1L) * order.length / output.getPartitionCount())]);
        boundaries = Batches.copy(Batches.gather(sample, quantiles, 0, quantiles.length));
        firstKey = keys.getFirst();
        boundaryPrefixes = new long[quantiles.length];
        SortWords.computePrefixes(sample.getColumn(0), firstKey, quantiles, 0, quantiles.length, boundaryPrefixes);
    }

    /** A binary search without branches, which would be mispredicted half of the time. */
    private int countLesserPrefixes(long prefix) {
        int start = 0;
        for (int length = boundaryPrefixes.length; length > 0; length /= 2) {
            long boundary = boundaryPrefixes[start + (length - 1) / 2];
            long difference = boundary - prefix;
            // The sign of the difference, corrected for overflow.
            int lesserMask = (int) ((difference ^ ((boundary ^ prefix) & (difference ^ boundary))) >> 63);
            start += ((length + 1) / 2) & lesserMask;
        }
        return start;
    }

    /** Sets {@code partitions[i]} to the range of the i-th selected row. */
    void assignPartitions(RowBatch batch, int[] partitions) {
        Batch keys = new Batch(batch.getRowCount(), RowCopier.viewColumns(batch, keyColumns));
        int[] rows = batch.getSelection().getRows();
        int count = batch.getSelection().getCount();
        try (ArrayLease lease = new ArrayLease()) {
            long[] prefixes = lease.takeLongs(count);
            SortWords.computePrefixes(keys.getColumn(0), firstKey, rows, 0, count, prefixes);
            for (int index = 0; index < count; index++) {
                int range = countLesserPrefixes(prefixes[index]);
                boolean isTied = range < boundaryPrefixes.length && boundaryPrefixes[range] == prefixes[index];
                partitions[index] = isTied ? comparator.findUpperBound(boundaries, 0, keys, rows[index]) : range;
            }
        }
    }
}

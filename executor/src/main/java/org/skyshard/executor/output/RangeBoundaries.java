package org.skyshard.executor.output;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.StageOutput;

/** Assigns rows to ranges at the quantiles of a sample. The ranges do not depend on the order of the sample's rows. */
final class RangeBoundaries {
    private final List<Integer> keyColumns;
    private final RowComparator comparator;
    private final Batch boundaries;

    RangeBoundaries(StageOutput output, List<DataType> types, ExecutionContext context) {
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
    }

    /** Sets {@code partitions[i]} to the range of the i-th selected row. */
    void assignPartitions(RowBatch batch, int[] partitions) {
        Batch keys = new Batch(batch.getRowCount(), RowCopier.viewColumns(batch, keyColumns));
        int[] rows = batch.getSelection().getRows();
        int count = batch.getSelection().getCount();
        for (int index = 0; index < count; index++) {
            partitions[index] = comparator.findUpperBound(boundaries, 0, keys, rows[index]);
        }
    }
}

package org.skyshard.executor.output;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.executor.sort.SortedKeys;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;

/** Assigns rows to ranges at the quantiles of a sample. The ranges do not depend on the order of the sample's rows. Thread-safe. */
public final class RangeBoundaries {
    private final SortedKeys boundaries;

    public RangeBoundaries(Stage stage, ExecutionContext context) {
        StageOutput output = stage.getOutput();
        List<DataType> types = PlanTypes.getOutputTypes(stage.getRoot());
        List<Integer> keyColumns =
                output.getSortKeysList().stream().map(SortKey::getColumn).toList();
        List<SortKey> keys = RowComparator.renumberKeys(output.getSortKeysList());

        Batch sample;
        try (BatchSource source = context.openInput(output.getSampleStage(), 0)) {
            sample = Batches.concatenate(keyColumns.stream().map(types::get).toList(), Batches.readAll(source));
        }
        int[] order = RowSorter.sortRows(sample, keys);
        int[] quantiles = new int[order.length == 0 ? 0 : output.getPartitionCount() - 1];
        Arrays.setAll(quantiles, index -> order[(int) ((index + 1L) * order.length / output.getPartitionCount())]);
        boundaries = new SortedKeys(
                Batches.copy(Batches.gather(sample, quantiles, 0, quantiles.length)), output.getSortKeysList());
    }

    /** Sets {@code partitions[i]} to the range of the i-th selected row. */
    void assignPartitions(RowBatch batch, int[] partitions) {
        boundaries.findUpperBounds(
                batch, batch.getSelection().getRows(), batch.getSelection().getCount(), partitions);
    }
}

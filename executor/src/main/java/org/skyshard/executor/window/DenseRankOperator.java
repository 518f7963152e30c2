package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

/** Computes DENSE_RANK without partitions from the stream of sorted rows, so that only a sort above the memory limit spills. */
final class DenseRankOperator extends ForwardingOperator {
    private final ExternalSorter sorter;
    private final RowComparator comparator;
    private final List<Integer> keyColumns;
    private final ExecutionContext context;

    DenseRankOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        this.context = context;
        sorter = new ExternalSorter(
                PlanTypes.getOutputTypes(node.getInputs(0)), node.getWindow().getOrderKeysList(), context);
        keyColumns = node.getWindow().getOrderKeysList().stream()
                .map(SortKey::getColumn)
                .toList();
        comparator =
                new RowComparator(RowComparator.renumberKeys(node.getWindow().getOrderKeysList()));
    }

    static boolean supportsWindow(Window window) {
        return window.getPartitionColumnsCount() == 0
                && window.getCallsCount() == 1
                && window.getCalls(0).getKind() == WindowCall.Kind.DENSE_RANK;
    }

    @Override
    public void consume(RowBatch batch) {
        sorter.add(batch);
    }

    @Override
    public void finishUnit() {
        BatchSource sorted = sorter.finish();
        Batch previousKeys = null;
        long rank = 0;
        for (Batch batch = sorted.readBatch(); batch != null && !downstream.isSatisfied(); batch = sorted.readBatch()) {
            context.checkCancelled();
            if (batch.rowCount() == 0) {
                continue;
            }
            Batch keys = new Batch(
                    batch.rowCount(), keyColumns.stream().map(batch::getColumn).toList());
            Segments peerGroups = Segments.createSingle(batch.rowCount())
                    .splitByKeys(keys.columns(), RowSelection.getIdentity(batch.rowCount()));
            long[] ranks = new long[batch.rowCount()];
            for (int group = 1; group < peerGroups.count(); group++) {
                ranks[peerGroups.offsets()[group]] = 1;
            }
            ranks[0] = previousKeys != null && comparator.compare(previousKeys, 0, keys, 0) == 0 ? 0 : 1;
            for (int row = 0; row < ranks.length; row++) {
                rank += ranks[row];
                ranks[row] = rank;
            }
            previousKeys = Batches.copy(Batches.slice(keys, batch.rowCount() - 1, 1));
            List<ColumnVector> columns = new ArrayList<>(batch.columns());
            columns.add(new LongColumn(ranks, null));
            downstream.consume(new PlainRowBatch(new Batch(batch.rowCount(), columns)));
        }
        sorter.reset();
        downstream.finishUnit();
    }

    @Override
    public void close() {
        sorter.close();
    }
}

package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;

/** Computes DENSE_RANK without partitions from the stream of sorted rows, so that only a sort above the memory limit spills. */
final class DenseRankOperator extends ForwardingOperator {
    private final ExternalSorter sorter;
    private final RowComparator comparator;
    private final ExecutionContext context;

    DenseRankOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        this.context = context;
        sorter = new ExternalSorter(
                PlanTypes.getOutputTypes(node.getInputs(0)), node.getWindow().getOrderKeysList(), context);
        comparator = new RowComparator(node.getWindow().getOrderKeysList());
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
        ColumnBuilder ranks = ColumnBuilder.create(DataType.BIGINT);
        Batch previousRow = null;
        long rank = 0;
        for (Batch batch = sorted.readBatch(); batch != null && !downstream.isSatisfied(); batch = sorted.readBatch()) {
            context.checkCancelled();
            if (batch.rowCount() == 0) {
                continue;
            }
            ranks.clear();
            for (int row = 0; row < batch.rowCount(); row++) {
                boolean isPeer = row > 0
                        ? comparator.compare(batch, row - 1, batch, row) == 0
                        : previousRow != null && comparator.compare(previousRow, 0, batch, 0) == 0;
                rank += isPeer ? 0 : 1;
                ranks.appendLong(rank);
            }
            previousRow = Batches.copy(Batches.slice(batch, batch.rowCount() - 1, 1));
            List<ColumnVector> columns = new ArrayList<>(batch.columns());
            columns.add(ranks.build());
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

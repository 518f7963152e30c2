package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.aggregate.ClusterAligner;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.Window;

/** A window over input in any order, which it sorts externally by the partition columns and the order keys. */
final class SortingWindowOperator implements Operator {
    private final ExternalSorter sorter;
    private final ClusterAligner aligner;
    private final ExecutionContext context;
    private final Operator downstream;

    SortingWindowOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        this.context = context;
        this.downstream = downstream;
        Window window = node.getWindow();
        List<DataType> types = PlanTypes.getOutputTypes(node.getInputs(0));
        List<SortKey> keys = new ArrayList<>();
        for (int column : window.getPartitionColumnsList()) {
            keys.add(SortKey.newBuilder().setColumn(column).build());
        }
        keys.addAll(window.getOrderKeysList());
        sorter = new ExternalSorter(types, keys, context);
        WindowEvaluator evaluator = new WindowEvaluator(node, context);
        aligner = new ClusterAligner(
                types, window.getPartitionColumnsList(), context.getMemory(), (batch, partitions) -> {
                    int[] rows = batch.getSelection().getRows();
                    downstream.consume(evaluator.appendCalls(
                            new OrderedRows(batch, window.getOrderKeysList(), rows, partitions.segments())));
                });
    }

    @Override
    public void consume(RowBatch batch) {
        sorter.add(batch);
    }

    @Override
    public void finishUnit() {
        BatchSource sorted = sorter.finish();
        for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            context.checkCancelled();
            aligner.addBatch(new PlainRowBatch(batch));
        }
        aligner.finishInput();
        sorter.reset();
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        downstream.flush();
    }

    @Override
    public boolean isSatisfied() {
        return downstream.isSatisfied();
    }

    @Override
    public void close() {
        sorter.close();
        aligner.close();
    }
}

package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** An operator over input that is clustered on one column, which turns each batch of whole clusters into one batch. */
public final class ClusteredOperator implements Operator {
    private final ClusterAligner aligner;
    private final Operator downstream;
    private final boolean prefersCompactBatches;

    /** Computes the output of a batch of whole clusters. */
    @FunctionalInterface
    public interface ClusterTransform {
        /** The result may read the batch and the lease's arrays, which are valid while it is consumed. */
        RowBatch transformClusters(RowBatch batch, Clusters clusters, ArrayLease lease);

        /** See {@link Operator#prefersCompactBatches}. It holds for a transform that passes the input rows on. */
        default boolean prefersCompactBatches() {
            return true;
        }
    }

    public ClusteredOperator(
            PlanNode node,
            int clusteredColumn,
            ClusterTransform transform,
            ExecutionContext context,
            Operator downstream) {
        this.downstream = downstream;
        prefersCompactBatches = transform.prefersCompactBatches();
        aligner = new ClusterAligner(
                PlanTypes.getOutputTypes(node.getInputs(0)),
                List.of(clusteredColumn),
                context.getMemory(),
                (batch, clusters) -> {
                    try (ArrayLease lease = new ArrayLease()) {
                        downstream.consume(transform.transformClusters(batch, clusters, lease));
                    }
                });
    }

    @Override
    public void consume(RowBatch batch) {
        aligner.addBatch(batch);
    }

    @Override
    public void finishUnit() {
        aligner.finishInput();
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
    public boolean prefersCompactBatches() {
        return prefersCompactBatches;
    }

    @Override
    public void close() {
        aligner.close();
    }
}

package org.skyshard.executor.aggregate.clustered;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.operator.UnitOutput;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** An operator over input that is clustered on one column, which turns each batch of whole clusters into one batch.
 * A cluster that is too large for memory goes through an operator that spills. */
public final class ClusteredOperator extends ForwardingOperator {
    /** Exceeds what the aligner buffers of small clusters. */
    private static final int MINIMUM_ROW_LIMIT = 3 * Batch.TARGET_ROW_COUNT;

    private static final int MAXIMUM_ROW_LIMIT = 1 << 16;
    private static final long MAXIMUM_BUFFER_BYTES = 8 << 20;
    /** The memory limit for each buffered row, which allows for all threads and for the transform's arrays. */
    private static final int LIMIT_BYTES_PER_ROW = 16 << 10;

    private final ClusterAligner aligner;
    private final int clusteredColumn;
    private final int maximumRowCount;
    private final UnaryOperator<Operator> spillingFactory;
    private final ClusterTransform transform;
    private @Nullable LargeCluster largeCluster;

    /** {@code key} has one row and one column. */
    private record LargeCluster(Batch key, Operator operator) {}

    /** Computes the output of a batch of whole clusters. */
    @FunctionalInterface
    public interface ClusterTransform {
        /** The result may read the batch and the lease's arrays, which are valid while it is consumed. */
        RowBatch transformClusters(RowBatch batch, Clusters clusters, ArrayLease lease);

        /** Passes the output downstream, either now or before {@link #flushClusters} returns. */
        default void pushClusters(RowBatch batch, Clusters clusters, ArrayLease lease, Operator downstream) {
            downstream.consume(transformClusters(batch, clusters, lease));
        }

        default void flushClusters(Operator downstream) {}

        /** See {@link Operator#prefersCompactBatches}. It holds for a transform that passes the input rows on. */
        default boolean prefersCompactBatches() {
            return true;
        }
    }

    /** {@code spillingFactory} creates the same operator for input in any order, given its downstream. */
    public ClusteredOperator(
            PlanNode node,
            int clusteredColumn,
            ClusterTransform transform,
            UnaryOperator<Operator> spillingFactory,
            ExecutionContext context,
            Operator downstream) {
        super(downstream);
        this.clusteredColumn = clusteredColumn;
        this.spillingFactory = spillingFactory;
        maximumRowCount = Math.clamp(
                context.getMemory().getLimitBytes() / LIMIT_BYTES_PER_ROW, MINIMUM_ROW_LIMIT, MAXIMUM_ROW_LIMIT);
        this.transform = transform;
        aligner = new ClusterAligner(
                PlanTypes.getOutputTypes(node.getInputs(0)),
                List.of(clusteredColumn),
                context.getMemory(),
                (batch, clusters) -> {
                    try (ArrayLease lease = new ArrayLease()) {
                        transform.pushClusters(batch, clusters, lease, downstream);
                    }
                });
    }

    @Override
    public void consume(RowBatch batch) {
        RowBatch rows = largeCluster == null ? batch : continueLargeCluster(largeCluster, batch);
        if (rows == null) {
            return;
        }
        aligner.addBatch(rows);
        if (aligner.getBufferedRowCount() > maximumRowCount || aligner.getBufferedBytes() > MAXIMUM_BUFFER_BYTES) {
            Batch firstRows = aligner.removeLastCluster();
            transform.flushClusters(downstream);
            largeCluster = new LargeCluster(
                    new Batch(1, List.of(Vectors.copyRange(firstRows.getColumn(clusteredColumn), 0, 1))),
                    spillingFactory.apply(new UnitOutput(downstream)));
            largeCluster.operator().consume(new PlainRowBatch(firstRows));
        }
    }

    @Override
    public void finishUnit() {
        finishLargeCluster();
        aligner.finishInput();
        transform.flushClusters(downstream);
        downstream.finishUnit();
    }

    @Override
    public boolean prefersLargeBatches() {
        return true;
    }

    @Override
    public boolean prefersCompactBatches() {
        return transform.prefersCompactBatches();
    }

    @Override
    public void close() {
        aligner.close();
        if (largeCluster != null) {
            largeCluster.operator().close();
        }
    }

    /** Consumes the batch's leading rows that belong to the cluster, and returns the others, or null if there are none. */
    private @Nullable RowBatch continueLargeCluster(LargeCluster cluster, RowBatch batch) {
        int rowCount = batch.getSelection().getCount();
        int end = aligner.countLeadingRows(batch, cluster.key());
        if (end > 0) {
            cluster.operator().consume(new SubsetRowBatch(batch, ClusterAligner.selectPositions(batch, 0, end)));
        }
        if (end == rowCount) {
            return null;
        }
        finishLargeCluster();
        return new SubsetRowBatch(batch, ClusterAligner.selectPositions(batch, end, rowCount));
    }

    private void finishLargeCluster() {
        if (largeCluster != null) {
            try (Operator operator = largeCluster.operator()) {
                largeCluster = null;
                operator.finishUnit();
            }
        }
    }
}

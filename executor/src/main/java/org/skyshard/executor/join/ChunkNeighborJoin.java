package org.skyshard.executor.join;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.NeighborJoin;
import org.skyshard.plan.PlanNode;

/** A neighbor join whose right input is the current chunk with its overlap. It consumes the left input. */
public final class ChunkNeighborJoin extends ForwardingOperator {
    private final PlanNode node;
    private final Supplier<ChunkData> currentChunk;
    private final PairEmitter emitter;
    private JoinRegistry registry = new JoinRegistry();
    private JoinRegistry.Demand previousDemand = JoinRegistry.Demand.NONE;
    private @Nullable JoinTable table;
    private JoinTable.@Nullable PairFinder finder;

    private ChunkNeighborJoin(
            PlanNode node, ExecutionContext context, Supplier<ChunkData> currentChunk, Operator downstream) {
        super(downstream);
        this.node = node;
        this.currentChunk = currentChunk;
        emitter = new PairEmitter(JoinDefinition.create(node), context, downstream);
    }

    /** The node's right input is a chain of Filter and Project nodes over a CHUNK_WITH_OVERLAP scan. */
    public static Operator create(
            PlanNode node, ExecutionContext context, Supplier<ChunkData> currentChunk, Operator downstream) {
        return new ChunkNeighborJoin(node, context, currentChunk, downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        if (table == null || finder == null) {
            NeighborJoin join = node.getNeighborJoin();
            PlanNode right = node.getInputs(1);
            ChunkRelation relation = new ChunkRelation(currentChunk.get(), right);
            registry = relation.getRegistry(right, join.getRightRa());
            registry.registerJoin(node, previousDemand);
            boolean shared = registry.getExpected().joinCount() > 1;
            table = new NeighborTable(
                    join,
                    index -> relation.getColumn(right, index),
                    relation.getIndex(right, join.getRightRa(), join.getRightDec(), shared),
                    relation.getSelectedRows(right),
                    registry);
            finder = table.createFinder();
        }
        emitter.joinBatch(batch, table, finder);
    }

    @Override
    public void finishUnit() {
        previousDemand = registry.getObserved();
        close();
        downstream.finishUnit();
    }

    @Override
    public void close() {
        table = null;
        finder = null;
    }
}

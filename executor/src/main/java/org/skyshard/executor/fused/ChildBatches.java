package org.skyshard.executor.fused;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.operator.RowBatch.Runs;

/**
 * What the fused scans of one child table share on one thread. They work in spans: consecutive batches of whole parents, which are all in
 * one batch of the parent table. No result outlasts its span.
 */
public final class ChildBatches {
    /** Bounds the groups and results that a span retains. It exceeds the rows of a slice. */
    private static final int MAXIMUM_SPAN_ROW_COUNT = 1 << 19;

    /** Keeps the cell tables of all scan threads within a 16th of the heap. */
    private static final long MAXIMUM_TOTAL_TABLE_LENGTH = Runtime.getRuntime().maxMemory()
            / 16
            / Long.BYTES
            / Runtime.getRuntime().availableProcessors();

    private static final int MAXIMUM_TABLE_LENGTH = 1 << 16;

    final ExpressionGraph graph;
    final ParentMapping mapping;
    final FusionPolicy policy;

    private final int idColumn;
    private final Map<SummaryDefinition, Summary> summaries = new HashMap<>();
    private final Map<List<Node>, KeyedRuns> runs = new HashMap<>();
    private @Nullable Workspace workspace;
    private long spanNumber;
    private long spanRowCount;
    private long[] parentIds = {};
    private long parentIdBatchNumber = -1;

    public ChildBatches(ExpressionGraph graph, ParentMapping mapping, int idColumn, FusionPolicy policy) {
        this.graph = graph;
        this.mapping = mapping;
        this.idColumn = idColumn;
        this.policy = policy;
    }

    /** Begins a span with the graph's current batch, and returns false if no scan should be fused in it. */
    public boolean beginSpan(int scanCount) {
        spanNumber++;
        spanRowCount = 0;
        runs.clear();
        return policy.acceptsScans(scanCount)
                && graph.getRowCount() >= policy.minimumBatchRowCount
                && policy.acceptsRuns(mapping.getRunCount(), graph.getRowCount());
    }

    /** Counts the current batch, and returns true if the span must end after it. */
    public boolean finishBatch() {
        spanRowCount += graph.getRowCount();
        return spanRowCount >= MAXIMUM_SPAN_ROW_COUNT;
    }

    static ColumnVector evaluateParent(ParentNode node) {
        return node.arguments[0].evaluate(node.mapping.parentGraph.getAvailableRows());
    }

    /** Returns null unless the input column has a dictionary in the current batch. */
    static @Nullable DictionaryCodes findCodes(Node input) {
        return input.graph.getInput().findDictionaryCodes(((InputNode) input).columnIndex);
    }

    long getSpanNumber() {
        return spanNumber;
    }

    long getSpanRowCount() {
        return spanRowCount;
    }

    Workspace getWorkspace() {
        if (workspace == null) {
            workspace = new Workspace();
        }
        return workspace;
    }

    /** Returns the most words that one summary's tables may have. */
    int getTableLengthLimit() {
        return (int) Math.min(MAXIMUM_TABLE_LENGTH, MAXIMUM_TOTAL_TABLE_LENGTH / Math.max(1, summaries.size()));
    }

    Summary getSummary(SummaryDefinition definition) {
        return summaries.computeIfAbsent(definition, _ -> new Summary(definition, this));
    }

    KeyedRuns getRuns(List<Node> runKeys) {
        return runs.computeIfAbsent(runKeys, _ -> new KeyedRuns(this, runKeys));
    }

    boolean isParentId(Node node) {
        return node instanceof InputNode input && input.columnIndex == idColumn && input.type == DataType.BIGINT;
    }

    /** Adds the IDs of the current batch's parents to {@link #getParentIds}. */
    void recordParentIds(InputNode id) {
        if (parentIdBatchNumber != graph.getBatchNumber() && mapping.getRuns() instanceof Runs(int[] _, int count)) {
            int parentCount = mapping.parentGraph.getRowCount();
            parentIds = parentIds.length < parentCount ? Arrays.copyOf(parentIds, parentCount) : parentIds;
            long[] runIds = id.evaluateRuns();
            for (int run = 0; run < count; run++) {
                parentIds[mapping.getRunParents()[run]] = runIds[run];
            }
            parentIdBatchNumber = graph.getBatchNumber();
        }
    }

    /** Returns a column of the parent's batch. */
    ColumnVector getParentIds() {
        return new LongColumn(parentIds, null);
    }
}

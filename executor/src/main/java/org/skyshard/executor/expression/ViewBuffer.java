package org.skyshard.executor.expression;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SelectedRuns;
import org.skyshard.executor.operator.Selection;

/**
 * The input columns of a child table's views at the selected rows of several batches, with copies of the views over them.
 * A selective query thus loads its operators and states into the cache once for all those batches.
 */
final class ViewBuffer extends NodeCopier {
    private final int capacity;

    private final List<InputNode> sources = new ArrayList<>();
    private final List<VectorBuffer> inputBuffers = new ArrayList<>();
    private final ParentMapping sourceMapping;
    private final ParentMapping parentMapping;
    private final InputNode[] sourceNodes;

    /** Null for the parent ID, which is stored for each run. */
    private final @Nullable BufferedColumn[] columns;

    private long[] parentIds = new long[0];
    private int rowCount;
    private final List<AdaptiveView> views;
    private final ReleaseSchedule schedule;
    private final BufferedBatch batch = new BufferedBatch();
    private final int idColumn;

    private final class BufferedBatch implements RowBatch {
        private final RowSelection allRows = new RowSelection();

        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public Selection getSelection() {
            return allRows.setAll(rowCount);
        }

        @Override
        public ColumnVector getColumn(int index) {
            return Objects.requireNonNull(columns[index], "the parent ID has only run values")
                    .getVector();
        }

        @Override
        public @Nullable Runs getRuns(int index) {
            return sourceNodes[index].columnIndex == idColumn ? parentMapping.getRuns() : null;
        }

        @Override
        public @Nullable DictionaryCodes findDictionaryCodes(int index) {
            BufferedColumn column = columns[index];
            return column == null ? null : column.findCodes();
        }

        @Override
        public long @Nullable [] findRunValues(int index) {
            return columns[index] == null ? parentIds : null;
        }
    }

    /** @param idColumn the source graph's input column that has the parent ID */
    ViewBuffer(List<RowView> sourceViews, int capacity, ParentMapping sourceMapping, int idColumn) {
        super(sourceViews.getFirst().getGraph());
        this.capacity = capacity;
        this.sourceMapping = sourceMapping;
        this.idColumn = idColumn;
        parentMapping = new ParentMapping(sourceMapping.parentGraph);
        List<RowView> copies = sourceViews.stream()
                .map(view -> new RowView(graph, copyNodes(view.conjuncts), copyNodes(view.columns)))
                .toList();
        views = copies.stream().map(AdaptiveView::new).toList();
        schedule = new ReleaseSchedule(copies);
        sourceNodes = sources.toArray(InputNode[]::new);
        columns = new BufferedColumn[sourceNodes.length];
        for (int index = 0; index < columns.length; index++) {
            InputNode node = sourceNodes[index];
            if (node.columnIndex != idColumn || node.type != DataType.BIGINT) {
                columns[index] = new BufferedColumn(node, capacity);
            }
        }
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /** Returns false if the buffer must be flushed before it receives these rows. */
    boolean acceptsRows(Selection selection) {
        for (BufferedColumn column : columns) {
            if (column != null && rowCount > 0 && !column.acceptsRows(selection)) {
                return false;
            }
        }
        return rowCount + selection.getCount() <= capacity;
    }

    /** Appends rows of the source graph's current batch, which has parents. */
    void appendRows(Selection selection) {
        try (ArrayLease lease = new ArrayLease()) {
            SelectedRuns runs = sourceMapping.findSelectedRuns(selection, lease);
            for (int index = 0; index < columns.length; index++) {

                BufferedColumn column = columns[index];
                if (column == null) {
                    appendParentIds(sourceNodes[index], runs);
                } else {
                    column.appendRows(selection, rowCount);
                }
            }
            parentMapping.appendRuns(sourceMapping, runs);
        }
        rowCount += selection.getCount();
    }

    private void appendParentIds(InputNode source, SelectedRuns runs) {
        int runCount = parentMapping.getRunCount();
        parentIds = LongArrays.grow(parentIds, runCount + runs.count());
        CompressKernels.gatherValues(source.evaluateRuns(), runs.sourceIndexes(), runs.count(), parentIds, runCount);
    }

    /** Passes on each view's copy with its index. The parent graph must still have the batch of the rows' parents. */
    void flushRows(ObjIntConsumer<AdaptiveView> consumer) {
        if (isEmpty()) {
            return;
        }
        graph.beginBatch(batch);
        for (int index = 0; index < views.size(); index++) {
            consumer.accept(views.get(index), index);
            schedule.releaseAfter(index);
        }
        graph.releaseScratch();
        inputBuffers.forEach(VectorBuffer::release);
        clearRows();
    }

    void clearRows() {
        rowCount = 0;
        for (BufferedColumn column : columns) {
            if (column != null) {
                column.clearRows();
            }
        }
        parentMapping.clearRuns();
    }

    @Override
    Node copyInput(InputNode source) {
        sources.add(source);
        InputNode copy = (InputNode) graph.getInputNode(sources.size() - 1, source.type);
        copy.setBufferedSource(source);
        inputBuffers.add(copy.buffer);
        return copy;
    }

    @Override
    ParentMapping getParentMapping(ParentMapping source) {
        return parentMapping;
    }
}

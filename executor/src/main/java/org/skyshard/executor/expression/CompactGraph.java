package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.KernelNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.kernel.LookupKernels;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SelectedRuns;
import org.skyshard.executor.operator.Selection;

/**
 * A copy of one view's expressions over only the selected rows of the view's batch. Each input column is gathered once,
 * and every expression then runs on short, contiguous vectors. A value that the shared graph computes for all rows
 * anyway is gathered from there instead.
 */
final class CompactGraph extends NodeCopier {
    private static final double GATHER_NANOS = 2 * Operation.SIMD_NANOS;

    /** A cheaper expression, such as a cast, is computed again: its input has fewer bytes, and is often gathered anyway. */
    private static final double MINIMUM_SHARED_NANOS = 0.3;

    private final RowIndexes input = new RowIndexes();
    private final List<CompactInputNode> codedInputs = new ArrayList<>();
    private final Node sourceRows;
    private final RowView view;
    private final ReleaseSchedule schedule;

    /** Both are present if the view reads its parent table. */
    private @Nullable ParentMapping sourceMapping;

    private @Nullable ParentMapping parentMapping;

    /** The graph's input: one column with the source row of each compact row. */
    private static final class RowIndexes implements RowBatch {
        private final RowSelection allRows = new RowSelection();
        private Selection sourceSelection = allRows;

        @Override
        public int getRowCount() {
            return allRows.getCount();
        }

        @Override
        public Selection getSelection() {
            return allRows;
        }

        @Override
        public ColumnVector getColumn(int index) {
            return new IntColumn(sourceSelection.getRows(), null);
        }
    }

    /** A kernel on compact rows, unless its source node has a result for all rows. */
    private final class SharedKernelNode extends KernelNode {
        private final KernelNode source;

        SharedKernelNode(KernelNode source, Node[] arguments) {
            super(CompactGraph.this.graph, source.signature, source.operation, arguments);
            this.source = source;
        }

        @Override
        public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
            ColumnVector shared = previous == null && source.nanosPerRow >= MINIMUM_SHARED_NANOS
                    ? source.evaluateIfShared(rows.getCount())
                    : null;
            if (shared == null) {
                return super.compute(rows, previous);
            }
            markComplete();
            return buffer.compressRows(shared, input.sourceSelection, source.graph.getRowCount());
        }
    }

    /** An input column at the compact rows. */
    private final class CompactInputNode extends KernelNode {
        private final InputNode source;
        private final VectorBuffer codeBuffer = buffer.createScratch();
        private @Nullable DictionaryCodes codes;

        CompactInputNode(InputNode source) {
            super(
                    CompactGraph.this.graph,
                    source,
                    new Operation(
                            (values, rowCount, output) -> output.gatherRows(
                                    source.evaluate(input.sourceSelection), ((IntColumn) values[0]).values(), rowCount),
                            source.type,
                            GATHER_NANOS),
                    new Node[] {sourceRows});
            this.source = source;
        }

        @Override
        public Node findSoleInput() {
            return this;
        }

        @Override
        public @Nullable DictionaryCodes requestCodes() {
            source.keepCodes();
            return findCodes();
        }

        @Override
        public @Nullable DictionaryCodes findCodes() {
            DictionaryCodes all = codes == null ? source.findCodes() : null;
            if (all != null) {
                int[] selected = codeBuffer.getInts(input.getRowCount() + ArrayLease.PADDING);
                CompressKernels.compressValues(
                        all.codes(), input.sourceSelection, source.graph.getRowCount(), selected, 0);
                codes = new DictionaryCodes(selected, all.entries(), all.entryCount());
                codedInputs.add(this);
            }
            return codes;
        }

        @Override
        public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
            DictionaryCodes selected = source.isComplete() ? null : findCodes();
            if (selected != null) {
                markComplete();
                return LookupKernels.lookUpCodes(selected.entries(), selected.codes(), input.getRowCount(), buffer);
            }
            return rows.getCount() < input.getRowCount()
                    ? super.compute(rows, previous)
                    : buffer.compressRows(
                            source.evaluate(input.sourceSelection), input.sourceSelection, source.graph.getRowCount());
        }
    }

    /** The view's rows in the compact batch. */
    private final class CompactView extends RowView {
        private final RowView source;

        CompactView(RowView source) {
            super(CompactGraph.this.graph, copyNodes(source.conjuncts), copyNodes(source.columns));
            this.source = source;
        }

        @Override
        public @Nullable Runs getRuns(int index) {
            Runs sourceRuns = source.getRuns(index);
            if (sourceRuns == null) {
                return null;
            }
            if (parentMapping != null) {
                return parentMapping.getRuns();
            }
            try (ArrayLease lease = new ArrayLease()) {
                SelectedRuns runs = SelectedRuns.findRuns(sourceRuns, input.sourceSelection.getBitmap(), lease);
                return new Runs(Arrays.copyOf(runs.offsets(), runs.count() + 1), runs.count());
            }
        }
    }

    CompactGraph(RowView source) {
        super(source.getGraph());
        sourceRows = graph.getInputNode(0, DataType.INTEGER);
        view = new CompactView(source);
        schedule = new ReleaseSchedule(List.of(view));
    }

    /**
     * Returns the view of the selected rows that also satisfy the conjuncts from {@code firstConjunct} on, or null if
     * there is none. The selection must not change until {@link #releaseVectors}.
     */
    @Nullable
    RowBatch selectRows(Selection rows, int firstConjunct) {
        input.sourceSelection = rows;
        input.allRows.setAll(rows.getCount());
        if (sourceMapping != null && parentMapping != null) {
            parentMapping.clearRuns();
            try (ArrayLease lease = new ArrayLease()) {
                parentMapping.appendRuns(sourceMapping, sourceMapping.findSelectedRuns(rows, lease));
            }
        }
        graph.beginBatch(input);
        view.selectAvailableRows();
        return view.applyConjuncts(firstConjunct, view.conjuncts.length) ? view : null;
    }

    void releaseVectors() {
        for (CompactInputNode node : codedInputs) {
            node.codes = null;
            node.codeBuffer.release();
        }
        codedInputs.clear();
        schedule.releaseAfter(0);
        graph.releaseScratch();
    }

    @Override
    Node copyKernel(KernelNode source, Node[] arguments) {
        return new SharedKernelNode(source, arguments);
    }

    @Override
    ParentMapping getParentMapping(ParentMapping source) {
        sourceMapping = source;
        if (parentMapping == null) {
            parentMapping = new ParentMapping(source.parentGraph);
        }
        return parentMapping;
    }

    @Override
    Node copyInput(InputNode source) {
        return new CompactInputNode(source);
    }
}

package org.skyshard.executor.expression;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.expression.graph.CaseNode;
import org.skyshard.executor.expression.graph.CompactRuns;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.KernelNode;
import org.skyshard.executor.expression.graph.LogicalNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * A copy of one view's expressions over only the selected rows of the view's batch. Each input column is gathered once,
 * and every expression then runs on short, contiguous vectors. A value that the shared graph computes for all rows
 * anyway is gathered from there instead.
 */
final class CompactGraph {
    private static final double GATHER_NANOS = 2 * Operation.SIMD_NANOS;

    /** A cheaper expression, such as a cast, is computed again: its input has fewer bytes, and is often gathered anyway. */
    private static final double MINIMUM_SHARED_NANOS = 0.3;

    private final ExpressionGraph graph;
    private final IdentityHashMap<Node, Node> copies = new IdentityHashMap<>();
    private final RowIndexes input = new RowIndexes();
    private final Node sourceRows;
    private final RowView view;
    private final ReleaseSchedule schedule;
    private final CompactRuns parentRuns = new CompactRuns();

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

    /** The view's rows in the compact batch. */
    private final class CompactView extends RowView {
        private final RowView source;
        private final CompactRuns runs = new CompactRuns();

        CompactView(RowView source) {
            super(CompactGraph.this.graph, copyNodes(source.conjuncts), copyNodes(source.columns));
            this.source = source;
        }

        @Override
        public @Nullable Runs getRuns(int index) {
            Runs sourceRuns = source.getRuns(index);
            return sourceRuns == null ? null : runs.convertRuns(sourceRuns, input.sourceSelection.getBitmap());
        }
    }

    CompactGraph(RowView source) {
        graph = new ExpressionGraph(source.getGraph().pool);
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
            parentMapping.setSelectedChildren(sourceMapping, rows, parentRuns);
        }
        graph.beginBatch(input);
        view.selectAvailableRows();
        return view.applyConjuncts(firstConjunct, view.conjuncts.length) ? view : null;
    }

    void releaseVectors() {
        schedule.releaseAfter(0);
        graph.releaseScratch();
    }

    private Node[] copyNodes(Node[] nodes) {
        return Arrays.stream(nodes).map(this::copyNode).toArray(Node[]::new);
    }

    private Node copyNode(Node source) {
        Node copy = copies.get(source);
        if (copy == null) {
            copy = switch (source) {
                case ConstantNode constant -> graph.getConstant(constant.type, constant.value);
                case KernelNode kernel -> new SharedKernelNode(kernel, copyNodes(kernel.arguments));
                case CaseNode _ -> new CaseNode(graph, copyNodes(source.arguments));
                case LogicalNode logical -> new LogicalNode(graph, logical.getFunction(), copyNodes(source.arguments));
                case ParentNode parent -> new ParentNode(graph, getParentMapping(parent.mapping), parent.arguments[0]);
                default -> gatherValues(source);
            };
            copies.put(source, copy);
        }
        return copy;
    }

    private ParentMapping getParentMapping(ParentMapping source) {
        sourceMapping = source;
        if (parentMapping == null) {
            parentMapping = new ParentMapping(source.parentGraph);
        }
        return parentMapping;
    }

    private Node gatherValues(Node source) {
        Kernel kernel = (arguments, rowCount, output) -> output.gatherRows(
                source.evaluate(input.sourceSelection), ((IntColumn) arguments[0]).values(), rowCount);
        return new KernelNode(
                graph, source, new Operation(kernel, source.type, GATHER_NANOS), new Node[] {sourceRows}) {
            @Override
            public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
                return rows.getCount() < input.getRowCount()
                        ? super.compute(rows, previous)
                        : buffer.compressRows(
                                source.evaluate(input.sourceSelection),
                                input.sourceSelection,
                                source.graph.getRowCount());
            }
        };
    }
}

package org.skyshard.executor.expression;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * A copy of one view's expressions over only the selected rows of the view's batch. Each input column is gathered once,
 * and every expression then runs on short, contiguous vectors. A value that the shared graph computes for all rows
 * anyway is gathered from there instead.
 */
final class CompactGraph {
    private static final double GATHER_NANOS = 2 * Operation.SIMD_NANOS;

    private final ExpressionGraph sourceGraph;
    private final ExpressionGraph graph;
    private final IdentityHashMap<Node, Node> copies = new IdentityHashMap<>();
    private final RowIndexes input = new RowIndexes();
    private final Node sourceRows;
    private final RowView view;
    private final ReleaseSchedule schedule;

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
        ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
            ColumnVector shared = previous == null ? source.evaluateIfShared(rows.getCount()) : null;
            if (shared == null) {
                return super.compute(rows, previous);
            }
            markComplete();
            return buffer.gatherRows(shared, input.sourceSelection.getRows(), input.getRowCount());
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
        sourceGraph = source.getGraph();
        graph = new ExpressionGraph(sourceGraph.pool);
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
                case ParentNode parent when parent.type != DataType.BOOLEAN -> gatherParentValues(parent);
                default -> gatherValues(source);
            };
            copies.put(source, copy);
        }
        return copy;
    }

    private Node gatherValues(Node source) {
        return createGather(source, () -> source.evaluate(input.sourceSelection), sourceRows);
    }

    /** Reads the parent's vector through the parent row indexes, which all queries share, without expanding it. */
    private Node gatherParentValues(ParentNode source) {
        return createGather(source, source::evaluateParentValues, copyNode(source.getParentRows()));
    }

    private Node createGather(Node source, Supplier<ColumnVector> values, Node rows) {
        Kernel kernel = (arguments, rowCount, output) ->
                output.gatherRows(values.get(), ((IntColumn) arguments[0]).values(), rowCount);
        return new KernelNode(graph, source, new Operation(kernel, source.type, GATHER_NANOS), new Node[] {rows});
    }
}

package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * The input columns of a child table's view at the selected rows of several batches, with a copy of the view over them.
 * A selective query thus loads its operators and states into the cache once for all those batches.
 */
final class ViewBuffer extends NodeCopier {
    static final int CAPACITY = 8192;

    /** The buffered rows satisfy the source view's conjuncts below this index. */
    final int firstConjunct;

    private final List<InputNode> sources = new ArrayList<>();
    private final ParentMapping sourceMapping;
    private final ParentMapping parentMapping;
    /** Has the codes of the string columns, which refer to {@link #dictionaries}. */
    private final BatchBuilder rows;

    private final @Nullable BytesDictionary[] dictionaries;
    private final AdaptiveView view;
    private final ReleaseSchedule schedule;
    private final BufferedBatch batch = new BufferedBatch();
    private final int idColumn;
    private final VectorBuffer scratch = new VectorBuffer(graph.pool);

    private final class BufferedBatch implements RowBatch {
        private final RowSelection allRows = new RowSelection();

        @Override
        public int getRowCount() {
            return rows.getRowCount();
        }

        @Override
        public Selection getSelection() {
            return allRows.setAll(getRowCount());
        }

        @Override
        public ColumnVector getColumn(int index) {
            ColumnVector column = rows.getColumn(index).getVector();
            BytesDictionary dictionary = dictionaries[index];
            return dictionary == null ? column : new BytesColumn(((IntColumn) column).values(), dictionary);
        }

        @Override
        public @Nullable Runs getRuns(int index) {
            return sources.get(index).columnIndex == idColumn ? parentMapping.getRuns() : null;
        }
    }

    /** @param idColumn the source graph's input column that has the parent ID */
    ViewBuffer(RowView source, int firstConjunct, ParentMapping sourceMapping, int idColumn) {
        super(source.getGraph());
        this.firstConjunct = firstConjunct;
        this.sourceMapping = sourceMapping;
        this.idColumn = idColumn;
        parentMapping = new ParentMapping(sourceMapping.parentGraph);
        Node[] conjuncts = Arrays.copyOfRange(source.conjuncts, firstConjunct, source.conjuncts.length);
        RowView copy = new RowView(graph, copyNodes(conjuncts), copyNodes(source.columns));
        view = new AdaptiveView(copy);
        schedule = new ReleaseSchedule(List.of(copy));
        rows = new BatchBuilder(sources.stream()
                .map(node -> isString(node) ? DataType.INTEGER : node.type)
                .toList());
        dictionaries = new BytesDictionary[sources.size()];
    }

    boolean isEmpty() {
        return rows.getRowCount() == 0;
    }

    /** Returns false if the buffer must be flushed before it receives these rows. */
    boolean acceptsRows(Selection selection) {
        for (int index = 0; index < dictionaries.length; index++) {
            if (dictionaries[index] != null
                    && dictionaries[index] != ((BytesColumn) sources.get(index).evaluate(selection)).dictionary()) {
                return false;
            }
        }
        return rows.getRowCount() + selection.getCount() <= CAPACITY;
    }

    /** Appends rows of the source graph's current batch, which has parents. */
    void appendRows(Selection selection) {
        if (isEmpty()) {
            rows.reserve(CAPACITY + ArrayLease.PADDING);
        }
        int count = selection.getCount();
        for (int index = 0; index < sources.size(); index++) {
            ColumnVector column = sources.get(index).evaluate(selection);
            if (column instanceof BytesColumn(int[] codes, BytesDictionary dictionary)) {
                dictionaries[index] = dictionary;
                column = new IntColumn(codes, null);
            }
            rows.getColumn(index)
                    .appendRange(
                            scratch.compressRows(
                                    column, selection, sources.get(index).graph.getRowCount()),
                            0,
                            count);
        }
        scratch.release();
        rows.commitRows(count);
        parentMapping.appendSelectedChildren(sourceMapping, selection);
    }

    /** Requires that the parent graph still has the batch of the rows' parents. */
    void flushRows(Operator consumer) {
        if (isEmpty()) {
            return;
        }
        graph.beginBatch(batch);
        view.pushRows(consumer);
        schedule.releaseAfter(0);
        graph.releaseScratch();
        clearRows();
    }

    void clearRows() {
        rows.clear();
        Arrays.fill(dictionaries, null);
        parentMapping.setOrphans(0);
    }

    @Override
    Node copyInput(InputNode source) {
        sources.add(source);
        return graph.getInputNode(sources.size() - 1, source.type);
    }

    @Override
    ParentMapping getParentMapping(ParentMapping source) {
        return parentMapping;
    }

    private static boolean isString(Node node) {
        return node.type == DataType.VARCHAR || node.type == DataType.BINARY;
    }
}

package org.skyshard.executor.fused;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.loop.VectorBlocks;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * Computes {@link PartialResults} of a span for all scans that have subscribed to it. After each batch, and after the span, every
 * subscriber reads the results that became complete, and adds the rows that the loops rejected by itself. The first subscriber's call
 * does the work. If a kernel cancels that call, the summary is unchanged or complete, and the next one continues.
 */
final class Summary {
    private final SummaryDefinition definition;
    private final ChildBatches batches;
    private final ExpressionGraph graph;
    private final SummaryTuner tuner;
    private final List<PartialResults> completeResults = new ArrayList<>();

    private long spanNumber = -1;
    private boolean isUsable;
    private int subscriberCount;

    /** The union of the subscribers' rows of the parent's batch. */
    private long[] selectedParents = {};

    private boolean selectsAllParents;
    private List<Node> entryConjuncts = List.of();
    private int @Nullable [] parentGroups;
    private @Nullable ResultCollector collector;
    private long[][] emptyCells = {};
    private long batchNumber = -1;
    private boolean isFinished;
    private boolean isUpdating;
    private @Nullable Selection rejectedRows;

    Summary(SummaryDefinition definition, ChildBatches batches) {
        this.definition = definition;
        this.batches = batches;
        graph = batches.graph;
        tuner = new SummaryTuner(definition, batches);
    }

    /** Returns true if scans may subscribe for the span that begins with the current batch. */
    boolean beginSpan(int cellLimit) {
        if (spanNumber != batches.getSpanNumber()) {
            isUsable = tuner.beginSpan(cellLimit);
            parentGroups = isUsable ? groupParents() : null;
            spanNumber = batches.getSpanNumber();
            subscriberCount = 0;
            selectedParents = Bitmaps.allocate(batches.mapping.parentGraph.getRowCount());
            collector = null;
            isFinished = false;
            isUpdating = false;
        }
        return isUsable && tuner.getLayout().countCells() <= cellLimit;
    }

    /** Records that the span has ended for a scan that could not subscribe. */
    void skipSpan() {
        tuner.requestLoops(batches.getSpanRowCount());
    }

    /**
     * @param parents the scan's rows of the parent's batch
     * @param conditions the scan's conditions on the coded input, which it also applies to the results
     */
    void addSubscriber(long[] parents, List<Node> conditions) {
        for (int word = 0; word < selectedParents.length; word++) {
            selectedParents[word] |= parents[word];
        }
        int parentCount = batches.mapping.parentGraph.getRowCount();
        selectsAllParents = Bitmaps.countBits(selectedParents, parentCount) == parentCount;
        entryConjuncts = subscriberCount++ == 0 ? conditions : List.of();
    }

    /** Returns the results that the last call of {@link #addBatch} or {@link #finishSpan} completed. */
    List<PartialResults> getCompleteResults() {
        return completeResults;
    }

    /** Returns the rows of the current batch that no result includes, or null if there are none. */
    @Nullable
    Selection getRejectedRows() {
        return rejectedRows;
    }

    void addBatch(KeyedRuns runs) {
        Preconditions.checkState(!isUpdating, "another scan has failed while it updated a shared aggregate");
        if (batchNumber == graph.getBatchNumber()) {
            return;
        }
        completeResults.clear();
        rejectedRows = null;
        Selection rows = selectRows();
        int selectedCount = rows.getCount();
        if (selectedCount > 0) {
            addRows(rows, runs);
        }
        batchNumber = graph.getBatchNumber();
        tuner.countRows(selectedCount, 0);
        Selection rejected = rejectedRows;
        SummaryLayout previous = tuner.getLayout();
        if (rejected != null && tuner.adaptLayout(rejected) != previous) {
            finishCollector();
            addRows(rejected, runs);
        }
        tuner.countRows(0, rejectedRows == null ? 0 : rejectedRows.getCount());
    }

    void finishSpan() {
        Preconditions.checkState(!isUpdating, "another scan has failed while it updated a shared aggregate");
        if (!isFinished) {
            completeResults.clear();
            finishCollector();
            tuner.finishSpan(batches.getSpanRowCount());
            isFinished = true;
        }
    }

    private int @Nullable [] groupParents() {
        List<Node> keys = definition.keys().parentKeys();
        int parentCount = batches.mapping.parentGraph.getRowCount();
        if (keys.isEmpty()) {
            return null;
        }
        if (keys.stream().anyMatch(batches::isParentId)) {
            return Indexes.getIdentity(parentCount);
        }
        List<ColumnVector> columns = keys.stream()
                .map(key -> ChildBatches.evaluateParent((ParentNode) key))
                .toList();
        int[] groups = new int[parentCount];
        new GroupTable(keys.stream().map(Node::getType).toList())
                .insertRows(columns, Indexes.getIdentity(parentCount), parentCount, groups);
        return groups;
    }

    private Selection selectRows() {
        Workspace workspace = batches.getWorkspace();
        int rowCount = graph.getRowCount();
        RowSelection rows = selectsAllParents
                ? workspace.rows.setAll(rowCount)
                : workspace.rows.setBitmap(
                        batches.mapping.expandBits(selectedParents, workspace.takeEmptyBitmap(rowCount)), rowCount);
        Conjuncts.applyConjuncts(entryConjuncts, rows);
        Conjuncts.applyConjuncts(definition.conjuncts(), rows);
        return rows;
    }

    /** Sets {@link #rejectedRows} to those among {@code rows} that it does not add. */
    private void addRows(Selection rows, KeyedRuns runs) {
        int rowCount = graph.getRowCount();
        Workspace workspace = batches.getWorkspace();
        long[] rejected = workspace.takeEmptyBitmap(rowCount);
        BoundLoop.bindInputs(tuner.getLayout().loops, rows, rejected);
        long[] selected = rows.getBitmap();
        boolean hasRejected = Bitmaps.countBits(rejected, rowCount) > 0;
        if (hasRejected) {
            selected =
                    new RowSelection().setDifference(rows, rejected, rowCount).getBitmap();
        }
        ResultCollector target = getCollector();
        isUpdating = true;
        hasRejected |= addRuns(selected, runs, target, workspace.blocks, rejected);
        target.finishBatch();
        Selection remaining = hasRejected ? new RowSelection().setIntersection(rows, rejected, rowCount) : null;
        rejectedRows = remaining != null && remaining.getCount() > 0 ? remaining : null;
        isUpdating = false;
    }

    /** Returns true if it has set bits of {@code rejected}. */
    private boolean addRuns(
            long[] selected, KeyedRuns runs, ResultCollector target, VectorBlocks blocks, long[] rejected) {
        int pieceLength = target.getPieceLength();
        boolean hasRejected = false;
        for (int run = 0; run < runs.count; run++) {
            int parent = runs.parents[run];
            int end = Bitmaps.isSet(selectedParents, parent) ? runs.offsets[run + 1] : 0;
            for (int start = runs.offsets[run]; start < end; start += pieceLength) {
                int count = blocks.listRows(selected, start, Math.min(end, start + pieceLength));
                if (count > 0 && !target.addBlocks(parent, runs.groups[run], count)) {
                    blocks.markRows(rejected);
                    hasRejected = true;
                }
            }
        }
        return hasRejected;
    }

    private ResultCollector getCollector() {
        Node codedInput = definition.keys().codedInput();
        DictionaryCodes codes =
                codedInput == null ? null : Objects.requireNonNull(ChildBatches.findCodes(codedInput), "codes");
        if (collector instanceof CellTable table && !table.hasDictionary(codes)) {
            finishCollector();
        }
        if (collector == null) {
            long[][] cells = emptyCells;
            emptyCells = new long[0][];
            collector = definition.keys().hasCells()
                    ? new CellTable(
                            tuner.getLayout(),
                            codes,
                            parentGroups,
                            batches.getTableLengthLimit(),
                            cells,
                            batches.getWorkspace())
                    : new RunCollector(tuner.getLayout(), batches.getWorkspace());
        }
        return collector;
    }

    private void finishCollector() {
        if (collector != null) {
            isUpdating = true;
            completeResults.add(collector.finishResults());
            tuner.countResults(completeResults.getLast().count);
            if (collector instanceof CellTable table
                    && table.getCells().length * table.getCells()[0].length <= batches.getTableLengthLimit()) {
                emptyCells = table.getCells();
            }
            collector = null;
            isUpdating = false;
        }
    }
}

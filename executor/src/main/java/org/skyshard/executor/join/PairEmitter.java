package org.skyshard.executor.join;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.Expression;
import org.skyshard.plan.JoinType;

/**
 * Turns candidate pairs into a join's output: applies the residual condition and the join type, and keeps the order of
 * the left rows. For one thread.
 */
public final class PairEmitter {
    private final JoinDefinition definition;
    private final ExecutionContext context;
    private final Operator downstream;
    private final @Nullable ExpressionEvaluator condition;
    private final PairBatch pairs;
    private final PairBuffer candidates;
    private final PairBuffer trialPairs;
    /** The output of a LEFT or FULL join: the matches, and the unmatched rows between them. */
    private final PairBuffer outerPairs;

    private final RowSelection existenceSelection = new RowSelection();
    private Selection leftSelection = existenceSelection;
    private long[] ownMatchedLeftRows = {};
    private long[] matchedLeftRows = {};
    private long[] matchedRightRows = {};
    private boolean emitsUnmatchedLeftRows;
    /** The index, in the left selection, of the first row not yet considered for emission as unmatched. */
    private int leftPosition;

    private boolean satisfied;

    public PairEmitter(JoinDefinition definition, ExecutionContext context, Operator downstream) {
        this.definition = definition;
        this.context = context;
        this.downstream = downstream;
        Expression residual = definition.condition();
        condition = residual == null ? null : new ExpressionEvaluator(residual);
        pairs = new PairBatch(definition);
        candidates = new PairBuffer(definition.getMaximumPairCount());
        trialPairs = new PairBuffer(definition.getMaximumPairCount());
        outerPairs = new PairBuffer(definition.getMaximumPairCount());
    }

    /** Joins a left batch with a table that holds all the right rows. */
    public void joinBatch(RowBatch left, JoinTable table, JoinTable.PairFinder finder) {
        if (definition.mayExpandRightRows(left.getRowCount()) && tryJoinRuns(left, table, finder)) {
            return;
        }
        int wordCount = Bitmaps.getWordCount(left.getRowCount());
        if (ownMatchedLeftRows.length < wordCount) {
            ownMatchedLeftRows = new long[wordCount];
        }
        Arrays.fill(ownMatchedLeftRows, 0, wordCount, 0);
        joinBlock(left, table, finder, ownMatchedLeftRows, true);
    }

    /** Adds the pairs {@code (leftRows[i], rightRows[i])} for each i below {@code count}. */
    public void addPairs(int[] leftRows, int[] rightRows, int count) {
        for (int start = 0; start < count && !satisfied; ) {
            start += candidates.append(leftRows, rightRows, start, count - start);
            processCandidatesIfFull();
        }
    }

    /** Adds the pairs of one left row with each of {@code rightRows[start, end)}, or of rows start to end if that is null. */
    public void addMatches(int leftRow, int @Nullable [] rightRows, int start, int end) {
        boolean needsOneMatch = definition.isExistenceJoin();
        if (needsOneMatch && condition == null && start < end) {
            Bitmaps.set(matchedLeftRows, leftRow);
        }
        int position = start;
        while (position < end && !satisfied && !(needsOneMatch && Bitmaps.isSet(matchedLeftRows, leftRow))) {
            int length = candidates.reserve(end - position);
            Arrays.fill(candidates.leftRows, candidates.count, candidates.count + length, leftRow);
            if (rightRows == null) {
                fillAscending(candidates.rightRows, candidates.count, position, length);
            } else {
                System.arraycopy(rightRows, position, candidates.rightRows, candidates.count, length);
            }
            position += length;
            candidates.count += length;
            processCandidatesIfFull();
        }
    }

    /** Returns how many of the pairs of one left row with {@code rightRows[0, count)} meet the condition. It adds none. */
    int countMatches(int leftRow, int[] rightRows, int count) {
        if (condition == null) {
            return count;
        }
        int matchCount = 0;
        for (int start = 0, length; start < count; start += length) {
            context.checkCancelled();
            length = trialPairs.reserve(count - start);
            Arrays.fill(trialPairs.leftRows, 0, length, leftRow);
            System.arraycopy(rightRows, start, trialPairs.rightRows, 0, length);
            matchCount += condition
                    .filter(pairs.setPairs(trialPairs.leftRows, trialPairs.rightRows, length))
                    .getCount();
        }
        return matchCount;
    }

    /** Calls {@link #addMatches} for each of {@code count} left rows; overwrites {@code starts}. */
    void addRanges(int[] leftRows, int @Nullable [] rightRows, int[] starts, int[] ends, int count) {
        // One match decides a row of a semi or anti join, so short prefixes of all ranges are tested first.
        for (int length = 2;
                definition.isExistenceJoin() && condition != null && length < Batch.TARGET_ROW_COUNT;
                length *= 16) {
            for (int index = 0; index < count; index++) {
                int end = Math.min(ends[index], starts[index] + length);
                addMatches(leftRows[index], rightRows, starts[index], end);
                starts[index] = end;
            }
            processCandidates();
        }
        for (int index = 0; index < count; index++) {
            addMatches(leftRows[index], rightRows, starts[index], ends[index]);
        }
    }

    /**
     * Joins a left batch with one block of the right rows.
     *
     * @param matched the left rows that matched earlier blocks, to which this block's are added
     */
    void joinBlock(RowBatch left, JoinTable table, JoinTable.PairFinder finder, long[] matched, boolean lastBlock) {
        leftSelection = left.getSelection();
        matchedLeftRows = matched;
        emitsUnmatchedLeftRows = lastBlock && definition.keepsUnmatchedLeftRows();
        leftPosition = 0;
        satisfied = false;
        candidates.count = 0;
        outerPairs.count = 0;
        pairs.setSources(left::getColumn, table::getColumn);
        finder.findPairs(left, this);
        processCandidates();
        if (emitsUnmatchedLeftRows && !satisfied) {
            addUnmatchedLeftRows(left.getRowCount());
            emitPairs(outerPairs);
        }
        pairs.releaseSources();
        if (lastBlock && definition.isExistenceJoin()) {
            emitExistenceResult(left);
        }
    }

    /** Starts recording which rows of a new table match, if the join type needs that. */
    void startTable(int rowCount) {
        if (definition.keepsUnmatchedRightRows()) {
            matchedRightRows = Bitmaps.allocate(rowCount);
        }
    }

    /** Emits the table's unmatched rows, if the join type keeps them. */
    void finishTable(JoinTable table, int rowCount) {
        // A satisfied operator has ended the probe early, so the matches are incomplete and pairs may still be
        // buffered.
        if (!definition.keepsUnmatchedRightRows() || downstream.isSatisfied()) {
            return;
        }
        List<DataType> leftTypes = definition.leftTypes();
        pairs.setSources(
                index -> ColumnBuilder.create(index < leftTypes.size() ? leftTypes.get(index) : DataType.BIGINT)
                        .getVector(),
                table::getColumn);
        for (int row = 0; row < rowCount; row++) {
            if (!Bitmaps.isSet(matchedRightRows, row)) {
                addOuterPair(-1, row);
            }
        }
        emitPairs(outerPairs);
        pairs.releaseSources();
    }

    private boolean tryJoinRuns(RowBatch left, JoinTable table, JoinTable.PairFinder finder) {
        try (ArrayLease lease = new ArrayLease()) {
            RunJoinBatch.Matches matches = finder.findRunMatches(left, lease);
            if (matches == null) {
                return false;
            }
            try (RunJoinBatch joined = new RunJoinBatch(definition, left, table, matches)) {
                RowBatch output = condition == null || matches.selection().getCount() == 0
                        ? joined
                        : new SubsetRowBatch(joined, condition.filter(joined));
                if (output.getSelection().getCount() > 0) {
                    downstream.consume(output);
                }
            }
            return true;
        }
    }

    private static void fillAscending(int[] rows, int offset, int firstRow, int count) {
        for (int index = 0; index < count; index++) {
            rows[offset + index] = firstRow + index;
        }
    }

    private void processCandidatesIfFull() {
        if (candidates.isFull()) {
            context.checkCancelled();
            processCandidates();
            satisfied = downstream.isSatisfied();
        }
    }

    private void processCandidates() {
        if (condition != null && candidates.count > 0) {
            candidates.retain(
                    condition.filter(pairs.setPairs(candidates.leftRows, candidates.rightRows, candidates.count)));
        }
        if (definition.keepsUnmatchedRightRows()) {
            markRows(candidates.rightRows, matchedRightRows);
        }
        if (definition.keepsUnmatchedLeftRows() || definition.isExistenceJoin()) {
            markRows(candidates.leftRows, matchedLeftRows);
        }
        if (emitsUnmatchedLeftRows) {
            for (int start = 0, end; start < candidates.count; start = end) {
                addUnmatchedLeftRows(candidates.leftRows[start]);
                end = candidates.findLeftRow(findUnmatchedLeftRow(candidates.leftRows[candidates.count - 1]), start);
                addOuterPairs(start, end);
            }
        } else if (!definition.isExistenceJoin()) {
            emitPairs(candidates);
        }
        candidates.count = 0;
    }

    private void markRows(int[] rows, long[] bitmap) {
        for (int index = 0, previous = -1; index < candidates.count; index++) {
            if (rows[index] != previous) {
                previous = rows[index];
                Bitmaps.set(bitmap, previous);
            }
        }
    }

    private void addUnmatchedLeftRows(int endRow) {
        int[] rows = leftSelection.getRows();
        for (; leftPosition < leftSelection.getCount() && rows[leftPosition] < endRow; leftPosition++) {
            if (!Bitmaps.isSet(matchedLeftRows, rows[leftPosition])) {
                addOuterPair(rows[leftPosition], -1);
            }
        }
    }

    /** Skips the matched left rows up to {@code lastRow}, and returns the next left row, which may lie beyond it. */
    private int findUnmatchedLeftRow(int lastRow) {
        int[] rows = leftSelection.getRows();
        while (leftPosition < leftSelection.getCount()
                && rows[leftPosition] <= lastRow
                && Bitmaps.isSet(matchedLeftRows, rows[leftPosition])) {
            leftPosition++;
        }
        return leftPosition < leftSelection.getCount() ? rows[leftPosition] : Integer.MAX_VALUE;
    }

    private void addOuterPairs(int start, int end) {
        for (int position = start; position < end; ) {
            position += outerPairs.append(candidates.leftRows, candidates.rightRows, position, end - position);
            if (outerPairs.isFull()) {
                emitPairs(outerPairs);
            }
        }
    }

    private void addOuterPair(int leftRow, int rightRow) {
        outerPairs.reserve(1);
        outerPairs.leftRows[outerPairs.count] = leftRow;
        outerPairs.rightRows[outerPairs.count++] = rightRow;
        if (outerPairs.isFull()) {
            emitPairs(outerPairs);
        }
    }

    private void emitPairs(PairBuffer buffer) {
        if (buffer.count > 0) {
            downstream.consume(pairs.setPairs(buffer.leftRows, buffer.rightRows, buffer.count));
            buffer.count = 0;
        }
    }

    private void emitExistenceResult(RowBatch left) {
        if (definition.type() == JoinType.SEMI) {
            existenceSelection.setIntersection(leftSelection, matchedLeftRows, left.getRowCount());
        } else {
            existenceSelection.setDifference(leftSelection, matchedLeftRows, left.getRowCount());
        }
        if (existenceSelection.getCount() == leftSelection.getCount()) {
            downstream.consume(left);
        } else if (existenceSelection.getCount() > 0) {
            downstream.consume(new SubsetRowBatch(left, existenceSelection));
        }
    }
}

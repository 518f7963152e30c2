package org.skyshard.executor.aggregate;
import static org.skyshard.executor.aggregate.ScatterKernels.QUAD_LENGTH;

import static org.skyshard.executor.aggregate.StateEncoder.BLOCK_LENGTH;
import static org.skyshard.executor.aggregate.StateEncoder.WORD_STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/**
 * A row-wise buffer in front of an aggregate's accumulators. A group's words form quads, which {@link ScatterKernels}
 * update. The first words hold 12-bit counters: that of all rows, then those of the states' valid rows. A
 * group moves to the accumulators before a word can overflow, and at {@link #drainGroups}. For one thread.
 */
final class FusedAggregator {
    /** From this fraction of selected rows on, encoding all rows costs less than gathering. */
    private static final double MINIMUM_DENSE_FRACTION = Double.parseDouble(System.getProperty("df", "0.6"));

    private static final int FULL_ROW_COUNT = StateEncoder.MAXIMUM_ROW_COUNT - BLOCK_LENGTH;
    private static final int COUNTER_BITS = 12;
    private static final int COUNTER_MASK = (1 << COUNTER_BITS) - 1;
    private static final int COUNTERS_PER_WORD = Long.SIZE / COUNTER_BITS;

    private final List<StateDefinition> definitions;
    private final Accumulator[] accumulators;
    private final StateEncoder[] encoders;
    private final int[] counterIndexes;
    private final int[] firstWords;
    private final int counterWordCount;
    

    /** For each quad, an array over the groups. Those of sums precede those of maxima. */
private long[][] quadStates = {};

private int sumQuadCount;
/** The words of the group that is being drained. */
private long[] groupWords = {};

private int groupCapacity;
    private long irregularRowCount;

    /** The caller may replace the elements of {@code accumulators} while no group is buffered. */
    FusedAggregator(List<StateDefinition> definitions, Accumulator[] accumulators) {
        this.definitions = definitions;
        this.accumulators = accumulators;
        encoders = definitions.stream().map(StateDefinition::createEncoder).toArray(StateEncoder[]::new);
        counterIndexes = new int[encoders.length];
        firstWords = new int[encoders.length];
        int counterCount = 1;
        for (int state = 0; state < encoders.length; state++) {
            counterIndexes[state] = definitions.get(state).countsAllRows() ? 0 : counterCount++;
        }
        counterWordCount = Math.ceilDiv(counterCount, COUNTERS_PER_WORD);
        assignWords();
    }

    static boolean isSupported(List<StateDefinition> definitions) {
        return ScatterKernels.isSupported() && definitions.stream().anyMatch(state -> !state.countsAllRows())
                && definitions.stream().allMatch(StateDefinition::isEncodable)
                && definitions.stream()
                                .mapToInt(state -> state.getMaximumWordCount() + 1)
                                .sum()
                        < Long.SIZE;
    }

    void resize(int newGroupCapacity) {
        groupCapacity = newGroupCapacity;
        for (int quad = 0; quad < quadStates.length; quad++) {
int previousLength = quadStates[quad].length;
if (previousLength < QUAD_LENGTH * groupCapacity) {
quadStates[quad] = Arrays.copyOf(quadStates[quad], QUAD_LENGTH * groupCapacity);
Arrays.fill(quadStates[quad], previousLength, QUAD_LENGTH * groupCapacity, getEmptyWord(quad)); } } }

long getRetainedBytes() { return 8L * QUAD_LENGTH * quadStates.length * groupCapacity; }

/** Returns the number of rows so far that a state could not encode. */
    long getIrregularRowCount() {
        return irregularRowCount;
    }

    /** Returns false, and adds nothing, if some argument cannot be encoded. Each selected row has a group ID. */
    boolean addRows(RowBatch batch, int[] groupIds, ArrayLease lease) {
        InputRows rows = InputRows.createDenseFrom(MINIMUM_DENSE_FRACTION, batch);
        long[][] validPositions = new long[encoders.length][];
        for (int state = 0; state < encoders.length; state++) {
            StateDefinition definition = definitions.get(state);
            validPositions[state] = definition.applyFilter(batch, rows, lease);
            if (!encoders[state].beginBatch(definition.getArguments(batch), rows, validPositions[state], lease)) {
                return false;
            }
            if (encoders[state] instanceof MomentEncoder moments && moments.needsNewScales(groupCapacity)) {
                drainGroups();
                moments.chooseScales();
                assignWords();
            }
        }
        Selection selection = batch.getSelection();
        boolean selectsAll = rows.getCount() == selection.getCount();
        addBlocks(rows, selectsAll ? Indexes.getIdentity(rows.getCount()) : selection.getRows(), validPositions, groupIds, lease);
        IntUnaryOperator groupFinder = position -> groupIds[
                selectsAll ? position : Arrays.binarySearch(selection.getRows(), 0, selection.getCount(), position)];
        for (int state = 0; state < encoders.length; state++) {
            if (encoders[state] instanceof MomentEncoder moments) {
                irregularRowCount += moments.addIrregularRows((MomentAccumulator) accumulators[state], groupFinder);
            }
        }
        return true;
    }

    /** Moves all buffered rows to the accumulators. */
    void drainGroups() {
        for (int group = 0; group < groupCapacity; group++) {
            drainGroup(group);
        }
    }

    /** {@code positions} lists the selected positions. */
    private void addBlocks(
            InputRows rows, int[] positions, long[][] validPositions, int[] groupIds, ArrayLease lease) {
        long[] selected = rows.createValidBitmap(lease);
        long[] words = lease.takeLongs(groupWords.length * WORD_STRIDE);
long[] quads = lease.takeLongs(QUAD_LENGTH * BLOCK_LENGTH);
for (long[] states : quadStates) { Prefetch.loadArray(states, rows.getCount()); }
for (int start = 0, first = 0; start < rows.getCount(); start += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, rows.getCount() - start);
            for (int state = 0; state < encoders.length; state++) {
                encoders[state].encodeBlock(start, length, selected, words, firstWords[state] * WORD_STRIDE);
            }
            encodeCounters(start, length, selected, validPositions, words);
            int end = first;
            for (int position = start; position < start + length; position += Long.SIZE) {
                end += Long.bitCount(selected[position >>> 6]);
            }
            long counters = 0;
for (int quad = quadStates.length - 1; quad >= 0; quad--) {
ScatterKernels.transposeWords(words, quad * QUAD_LENGTH * WORD_STRIDE, length, quads);
if (quad < sumQuadCount) { counters = ScatterKernels.addQuads(quads, positions, start, groupIds, first, end, quadStates[quad]); }
else { ScatterKernels.raiseQuads(quads, positions, start, groupIds, first, end, quadStates[quad]); } }
if ((counters & FULL_ROW_COUNT) != 0) {
                drainFullGroups(groupIds, first, end);
            }
            first = end;
        }
    }

    /** Also drains the groups that are half full, so that the following blocks need no search. */
    private void drainFullGroups(int[] groupIds, int start, int end) {
        for (int i = start; i < end; i++) {
            if ((quadStates[0][groupIds[i] * QUAD_LENGTH] & COUNTER_MASK) >= FULL_ROW_COUNT / 2) {
                drainGroup(groupIds[i]);
            }
        }
    }

    private void encodeCounters(int start, int length, long[] selected, long[][] validPositions, long[] words) {
        for (int word = 0; word < counterWordCount; word++) {
            long increments = word == 0 ? 1 : 0;
            long incompleteStates = 0;
            for (int state = 0; state < encoders.length; state++) {
                if (counterIndexes[state] > 0 && counterIndexes[state] / COUNTERS_PER_WORD == word) {
                    int end = Bitmaps.getWordCount(start + length);
                    if (Arrays.equals(selected, start >>> 6, end, validPositions[state], start >>> 6, end)) {
                        increments |= 1L << getCounterShift(state);
                    } else {
                        incompleteStates |= 1L << state;
                    }
                }
            }
            Arrays.fill(words, word * WORD_STRIDE, word * WORD_STRIDE + length, increments);
            for (; incompleteStates != 0; incompleteStates &= incompleteStates - 1) {
                int state = Long.numberOfTrailingZeros(incompleteStates);
                FixedPointKernels.incrementValidWords(
                        validPositions[state], start, length, 1L << getCounterShift(state), words, word * WORD_STRIDE);
            }
        }
    }

    private void drainGroup(int group) {
        if (quadStates[0][group * QUAD_LENGTH] == 0) { return; }
for (int word = 0; word < groupWords.length; word++) { long[] states = quadStates[word / QUAD_LENGTH]; int index = group * QUAD_LENGTH + word % QUAD_LENGTH;
groupWords[word] = states[index]; states[index] = getEmptyWord(word / QUAD_LENGTH); }
for (int state = 0; state < encoders.length; state++) {
            long counters = groupWords[counterIndexes[state] / COUNTERS_PER_WORD];
            int rowCount = (int) (counters >>> getCounterShift(state)) & COUNTER_MASK;
            if (rowCount > 0) {
                encoders[state].addState(accumulators[state], group, rowCount, groupWords, firstWords[state]);
            }
        }
        
    }

    private int getCounterShift(int state) {
        return counterIndexes[state] % COUNTERS_PER_WORD * COUNTER_BITS;
    }

    private long getEmptyWord(int quad) { return quad < sumQuadCount ? 0 : Long.MIN_VALUE; }

private void assignWords() {
sumQuadCount = assignQuads(counterWordCount, false);
quadStates = new long[assignQuads(sumQuadCount * QUAD_LENGTH, true)][0];
groupWords = new long[quadStates.length * QUAD_LENGTH];
resize(groupCapacity); }

/** Assigns the words from {@code firstWord} on to the sums or to the maxima, and returns the end of their quads. */
private int assignQuads(int firstWord, boolean maxima) { int word = firstWord;
for (int state = 0; state < encoders.length; state++) { if (encoders[state].combinesByMaximum() == maxima) { firstWords[state] = word; word += encoders[state].getWordCount(); } }
return Math.ceilDiv(word, QUAD_LENGTH); }
}

package org.skyshard.executor.aggregate;

import static org.skyshard.executor.aggregate.StateEncoder.BLOCK_LENGTH;
import static org.skyshard.executor.aggregate.StateEncoder.WORD_STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;

/**
 * A row-wise buffer in front of an aggregate's accumulators. A group's words are adjacent, and one {@link ScatterLoop}
 * updates them all. The first words hold 12-bit counters: that of all rows, then those of the states' valid rows. A
 * group moves to the accumulators before a word can overflow, and at {@link #drainGroups}. For one thread.
 */
final class FusedAggregator {
    private static final int COUNTER_BITS = 12;
    private static final int COUNTER_MASK = (1 << COUNTER_BITS) - 1;
    private static final int COUNTERS_PER_WORD = Long.SIZE / COUNTER_BITS;

    private final List<StateDefinition> definitions;
    private final Accumulator[] accumulators;
    private final StateEncoder[] encoders;
    private final int[] counterIndexes;
    private final int[] firstWords;
    private final int counterWordCount;
    private final @Nullable ScatterLoop[] loops = new ScatterLoop[4];

    /** The words of a group without rows. */
    private long[] emptyState = {};

    private long maximumWords;
    /** Group g starts at (g + 1) * width. The first words receive the rows whose group is unknown, and are never read. */
    private long[] states = {};

    private int groupCapacity;
    private long irregularRowCount;

    /**
     * The group of each position: {@code cellGroups[cells[position]]}, which is negative if unknown, or the cell itself if
     * there are no {@code cellGroups}.
     *
     * @param groupFinder returns the groups of any positions, and calls {@link #resize} if it adds groups
     */
    record GroupMapping(int[] cells, int @Nullable [] cellGroups, UnaryOperator<int[]> groupFinder) {
        static GroupMapping createFromIds(int[] groupIds) {
            return new GroupMapping(
                    groupIds, null, positions -> Indexes.gatherElements(groupIds, positions, positions.length));
        }
    }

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
        return !definitions.isEmpty()
                && definitions.stream().allMatch(StateDefinition::isEncodable)
                && definitions.stream()
                                .mapToInt(state -> state.getMaximumWordCount() + 1)
                                .sum()
                        < Long.SIZE;
    }

    void resize(int newGroupCapacity) {
        groupCapacity = newGroupCapacity;
        int width = emptyState.length;
        int previousLength = states.length;
        if (previousLength < (groupCapacity + 1L) * width) {
            states = Arrays.copyOf(states, Math.multiplyExact(groupCapacity + 1, width));
            for (int base = previousLength; maximumWords != 0 && base < states.length; base += width) {
                System.arraycopy(emptyState, 0, states, base, width);
            }
        }
    }

    long getRetainedBytes() {
        return 8L * states.length;
    }

    /** Returns the number of rows so far that a state could not encode. */
    long getIrregularRowCount() {
        return irregularRowCount;
    }

    /** Returns false, and adds nothing, if some argument cannot be encoded. */
    boolean addRows(RowBatch batch, InputRows rows, GroupMapping groups, ArrayLease lease) {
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
        addBlocks(rows, rows.getCount() == batch.getSelection().getCount(), validPositions, groups, lease);
        for (int state = 0; state < encoders.length; state++) {
            if (encoders[state] instanceof MomentEncoder moments) {
                irregularRowCount +=
                        moments.addIrregularRows((MomentAccumulator) accumulators[state], groups.groupFinder());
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

    private void addBlocks(
            InputRows rows, boolean selectsAll, long[][] validPositions, GroupMapping groups, ArrayLease lease) {
        long[] selected = rows.createValidBitmap(lease);
        long[] words = lease.takeLongs((emptyState.length + 1) * WORD_STRIDE);
        int[] events = lease.takeInts(BLOCK_LENGTH);
        int[] cellGroups = Objects.requireNonNullElse(groups.cellGroups(), groups.cells());
        ScatterLoop loop = getLoop(selectsAll, groups.cellGroups() != null);
        Prefetch.loadArray(states, rows.getCount());
        for (int start = 0; start < rows.getCount(); start += BLOCK_LENGTH) {
            int length = Math.min(BLOCK_LENGTH, rows.getCount() - start);
            for (int state = 0; state < encoders.length; state++) {
                encoders[state].encodeBlock(start, length, selected, words, firstWords[state] * WORD_STRIDE);
            }
            encodeCounters(start, length, selected, validPositions, words);
            int eventCount =
                    loop.addBlock(selected, start, start + length, groups.cells(), cellGroups, words, states, events);
            if (eventCount > 0) {
                handleEvents(events, eventCount, start, groups, words);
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

    /** Drains the groups that are full, and adds the rows whose groups were unknown. */
    private void handleEvents(int[] positions, int count, int start, GroupMapping groups, long[] words) {
        int missCount = 0;
        for (int index = 0; index < count; index++) {
            int cell = groups.cells()[positions[index]];
            int group = groups.cellGroups() == null ? cell : groups.cellGroups()[cell];
            if (group >= 0) {
                drainGroup(group);
            } else {
                positions[missCount++] = positions[index];
            }
        }
        if (missCount == 0) {
            return;
        }
        int[] missedGroups = groups.groupFinder().apply(Arrays.copyOf(positions, missCount));
        for (int miss = 0; miss < missCount; miss++) {
            int base = (missedGroups[miss] + 1) * emptyState.length;
            for (int word = 0; word < emptyState.length; word++) {
                long value = words[word * WORD_STRIDE + positions[miss] - start];
                states[base + word] = (maximumWords >>> word & 1) != 0
                        ? Math.max(states[base + word], value)
                        : states[base + word] + value;
            }
            if ((states[base] & ScatterLoop.FULL_ROW_COUNT) != 0) {
                drainGroup(missedGroups[miss]);
            }
        }
    }

    private void drainGroup(int group) {
        int base = (group + 1) * emptyState.length;
        if (states[base] == 0) {
            return;
        }
        for (int state = 0; state < encoders.length; state++) {
            long counters = states[base + counterIndexes[state] / COUNTERS_PER_WORD];
            int rowCount = (int) (counters >>> getCounterShift(state)) & COUNTER_MASK;
            if (rowCount > 0) {
                encoders[state].addState(accumulators[state], group, rowCount, states, base + firstWords[state]);
            }
        }
        System.arraycopy(emptyState, 0, states, base, emptyState.length);
    }

    private int getCounterShift(int state) {
        return counterIndexes[state] % COUNTERS_PER_WORD * COUNTER_BITS;
    }

    private void assignWords() {
        LongArrayList words = new LongArrayList(new long[counterWordCount]);
        maximumWords = 0;
        for (int state = 0; state < encoders.length; state++) {
            firstWords[state] = words.size();
            for (int word = 0; word < encoders[state].getWordCount(); word++) {
                maximumWords |= encoders[state].combinesByMaximum() ? 1L << words.size() : 0;
                words.add(encoders[state].combinesByMaximum() ? Long.MIN_VALUE : 0);
            }
        }
        emptyState = words.toLongArray();
        Arrays.fill(loops, null);
        states = new long[0];
        resize(groupCapacity);
    }

    private ScatterLoop getLoop(boolean selectsAll, boolean mapsCells) {
        int index = (selectsAll ? 2 : 0) + (mapsCells ? 1 : 0);
        ScatterLoop loop = loops[index];
        if (loop == null) {
            loop = new ScatterLoopGenerator(emptyState.length, maximumWords, selectsAll, mapsCells).getLoop();
            loops[index] = loop;
        }
        return loop;
    }
}

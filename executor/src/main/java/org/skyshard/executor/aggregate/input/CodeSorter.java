package org.skyshard.executor.aggregate.input;

import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.SortKey;

/**
 * Sorts segments by a dictionary-encoded key without comparing rows, as light curves by the time of their visits. The dictionary is ranked
 * once for all queries. Each row then moves to the slot of its rank, and a vector pass removes the empty slots.
 */
final class CodeSorter {
    private static final int MINIMUM_MEAN_LENGTH = 64;

    /** With more slots for each row, the pass over them costs more than comparing the rows. */
    private static final int MAXIMUM_SLOTS_PER_ROW = 24;

    /** A batch of this size belongs to a scan, whose other batches repay the ranking of a larger dictionary. */
    private static final int SCAN_ROW_COUNT = 4096;

    private static final int EMPTY_SLOT = -1;

    /** By the identity of a dictionary's entries, for as long as a reader has those. */
    private static final ConcurrentMap<ColumnVector, int[]> RANKS = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .<ColumnVector, int[]>build()
            .asMap();

    private CodeSorter() {}

    /** Returns the sorted rows, or null if the key has no suitable dictionary or two rows of a segment tie on it. */
    static int @Nullable [] sortSegments(RowBatch batch, SortKey key, int[] rows, Segments segments, ArrayLease lease) {
        int count = segments.getPositionCount();
        DictionaryCodes dictionary =
                count < (long) MINIMUM_MEAN_LENGTH * segments.count() ? null : batch.requestCodes(key.getColumn());
        if (dictionary == null
                || (long) dictionary.entryCount() * segments.count() > (long) MAXIMUM_SLOTS_PER_ROW * count
                || count < Math.min(2 * dictionary.entryCount(), SCAN_ROW_COUNT)) {
            return null;
        }
        int slotCount = dictionary.entryCount();
        int[] ranks = RANKS.computeIfAbsent(dictionary.entries(), entries -> rankEntries(entries, slotCount));
        if (ranks.length == 0) {
            return null;
        }
        int[] sorted = lease.takeInts(count);
        try (ArrayLease temporary = new ArrayLease()) {
            int[] slots = temporary.takeInts(slotCount);
            Arrays.fill(slots, 0, slotCount + NARROW_LANES, EMPTY_SLOT);
            for (int segment = 0; segment < segments.count(); segment++) {
                int start = segments.offsets()[segment];
                int end = segments.offsets()[segment + 1];
                fillSlots(rows, start, end, dictionary.codes(), ranks, slots);
                if (drainSlots(slots, slotCount, sorted, start) < end) {
                    return null;
                }
                if (key.getDescending()) {
                    Ints.reverse(sorted, start, end);
                }
            }
        }
        return sorted;
    }

    /** Returns the number of distinct lesser entries for each entry, or an empty array if one is NULL. */
    private static int[] rankEntries(ColumnVector entries, int entryCount) {
        int[] order =
                RowSorter.sortRows(new Batch(entryCount, List.of(entries)), List.of(SortKey.getDefaultInstance()));
        if (entries.isNull(order[0]) || entries.isNull(order[entryCount - 1])) {
            return new int[0];
        }
        Segments ties = Segments.createSingle(entryCount).splitByKeys(List.of(entries), order);
        int[] sortedRanks = ties.computeSegmentIndexes();
        int[] ranks = new int[entryCount];
        for (int position = 0; position < entryCount; position++) {
            ranks[order[position]] = sortedRanks[position];
        }
        return ranks;
    }

    private static void fillSlots(int[] rows, int start, int end, int[] codes, int[] ranks, int[] slots) {
        for (int position = start; position < end; position++) {
            int row = rows[position];
            slots[ranks[codes[row]]] = row;
        }
    }

    /** Moves the rows of the slots to {@code output} from {@code offset} on, and returns their end. */
    private static int drainSlots(int[] slots, int slotCount, int[] output, int offset) {
        IntVector emptySlots = IntVector.broadcast(INTS, EMPTY_SLOT);
        int end = offset;
        for (int slot = 0; slot < slotCount; slot += NARROW_LANES) {
            IntVector rows = IntVector.fromArray(INTS, slots, slot);
            VectorMask<Integer> isFilled = rows.compare(VectorOperators.GT, emptySlots);
            rows.compress(isFilled).intoArray(output, end);
            emptySlots.intoArray(slots, slot);
            end += isFilled.trueCount();
        }
        return end;
    }
}

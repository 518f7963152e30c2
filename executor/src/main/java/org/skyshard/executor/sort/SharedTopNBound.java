package org.skyshard.executor.sort;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Sort;
import org.skyshard.plan.Stages;

/**
 * The N least prefixes of the first sort key among the rows that the threads of one partial result have added. A row
 * with a greater prefix is not in the query's answer. Thread-safe.
 */
public final class SharedTopNBound {
    /** The candidates are in no memory budget. */
    private static final long MAXIMUM_ROW_LIMIT = 1 << 18;

    /** The range that remains after this many passes is sorted, which bounds the cost of bad pivots. */
    private static final int MAXIMUM_PARTITION_PASS_COUNT = 12;

    private final long rowLimit;

    /** The N least prefixes, and up to half as many more. */
    private final LongArrayList candidates = new LongArrayList();

    /** Guards {@link #candidates}. */
    private final ReentrantLock lock = new ReentrantLock();

    private volatile long limitPrefix = Long.MAX_VALUE;

    SharedTopNBound(long rowLimit) {
        this.rowLimit = rowLimit;
    }

    /** Returns null unless the node is a partial top-N whose input has the same rows in every run. */
    public static @Nullable SharedTopNBound createBound(PlanNode node) {
        Sort sort = node.getSort();
        return sort.getPartial()
                        && sort.getOffset() == 0
                        && sort.getLimit() > 0
                        && sort.getLimit() <= MAXIMUM_ROW_LIMIT
                        && Stages.streamNodes(node.getInputs(0))
                                .noneMatch(input -> input.hasLimit()
                                        || input.hasSort()
                                        || input.hasWindow()
                                        || input.hasRankFilter())
                ? new SharedTopNBound(sort.getLimit())
                : null;
    }

    /** Returns the greatest prefix that a row of the answer can have. */
    long getLimitPrefix() {
        return limitPrefix;
    }

    /** No row may be added twice. The prefixes are omitted while another thread adds its own, which only loosens the bound. */
    void addPrefixes(long[] prefixes, int count) {
        // Rows that tie with the limit can be most of the input, and need no lock.
        long limit = limitPrefix;
        int start = 0;
        while (start < count && prefixes[start] >= limit) {
            start++;
        }
        if (start < count && lock.tryLock()) {
            try {
                addCandidates(prefixes, start, count);
            } finally {
                lock.unlock();
            }
        }
    }

    private void addCandidates(long[] prefixes, int start, int end) {
        for (int index = start; index < end; index++) {
            if (prefixes[index] < limitPrefix) {
                candidates.add(prefixes[index]);
            }
        }
        if (candidates.size() > rowLimit + rowLimit / 2) {
            selectRank(candidates.elements(), candidates.size(), (int) rowLimit - 1);
            candidates.size((int) rowLimit);
            limitPrefix = candidates.getLong(candidates.size() - 1);
        }
    }

    /**
     * Quickselect: reorders {@code values[0, count)} so that no value before index {@code rank} is greater than the one there, and
     * none after it is less.
     */
    private static void selectRank(long[] values, int count, int rank) {
        int first = 0;
        int last = count - 1;
        for (int pass = 0; first < last && pass < MAXIMUM_PARTITION_PASS_COUNT; pass++) {
            long pivot = values[rank];
            int left = first;
            int right = last;
            while (left <= right) {
                while (values[left] < pivot) {
                    left++;
                }
                while (values[right] > pivot) {
                    right--;
                }
                if (left <= right) {
                    LongArrays.swap(values, left++, right--);
                }
            }
            first = right < rank ? left : first;
            last = rank < left ? right : last;
        }
        if (first < last) {
            Arrays.sort(values, first, last + 1);
        }
    }
}

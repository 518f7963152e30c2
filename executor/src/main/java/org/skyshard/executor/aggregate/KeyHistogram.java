package org.skyshard.executor.aggregate;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Counts {@link OrderedKeys} in buckets of equal {@code key >> shift}. The shift is the least at which the number of
 * occupied buckets is within the limit, so the histogram does not depend on the order of the keys or of merges. Keys
 * outside the range of interest are only counted.
 */
final class KeyHistogram {
    private final int bucketLimit;
    private Long2LongOpenHashMap buckets = new Long2LongOpenHashMap(2);
    private int shift;
    private long belowCount;
    private long totalCount;
    private long @Nullable [] sortedBuckets;

    KeyHistogram(int bucketLimit) {
        this.bucketLimit = bucketLimit;
    }

    void addKey(long key) {
        totalCount++;
        addToBucket(key >> shift, 1);
    }

    void addOutsideRange(long countBelow, long countAbove) {
        belowCount += countBelow;
        totalCount += countBelow + countAbove;
    }

    long getTotalCount() {
        return totalCount;
    }

    void writeState(StateWriter output) {
        output.writeCount(totalCount);
        output.writeCount(belowCount);
        output.writeByte(shift);
        output.writeCount(buckets.size());
        buckets.long2LongEntrySet().fastForEach(entry -> {
            output.writeLong(entry.getLongKey());
            output.writeCount(entry.getLongValue());
        });
    }

    void mergeState(StateReader input) {
        totalCount += input.readCount();
        belowCount += input.readCount();
        int inputShift = input.readByte();
        while (shift < inputShift) {
            halveResolution();
        }
        int bucketCount = (int) input.readCount();
        // Inserting in another table's iteration order is quadratic while this table is the smaller one.
        buckets.ensureCapacity(buckets.size() + bucketCount);
        for (int i = 0; i < bucketCount; i++) {
            addToBucket(input.readLong() >> shift - inputShift, input.readCount());
        }
    }

    /** Returns the least key of the bucket that holds a rank. */
    long findLowerKey(long rank) {
        if (sortedBuckets == null) {
            sortedBuckets = buckets.keySet().toLongArray();
            Arrays.sort(sortedBuckets);
        }
        long remaining = rank - belowCount;
        for (int i = 0; remaining >= 0 && i < sortedBuckets.length; i++) {
            remaining -= buckets.get(sortedBuckets[i]);
            if (remaining < 0) {
                return sortedBuckets[i] << shift;
            }
        }
        throw new SkyshardException(
                ErrorCode.INTERNAL, "percentile rank " + rank + " of " + totalCount + " is outside its bounds");
    }

    /** Returns the greatest key of the bucket that holds a rank. */
    long findUpperKey(long rank) {
        return findLowerKey(rank) | (1L << shift) - 1;
    }

    int getBucketCount() {
        return buckets.size();
    }

    private void addToBucket(long bucket, long count) {
        buckets.addTo(bucket, count);
        sortedBuckets = null;
        while (buckets.size() > bucketLimit) {
            halveResolution();
        }
    }

    private void halveResolution() {
        Long2LongOpenHashMap merged = new Long2LongOpenHashMap(buckets.size(), 0.5f);
        buckets.long2LongEntrySet().fastForEach(entry -> merged.addTo(entry.getLongKey() >> 1, entry.getLongValue()));
        buckets = merged;
        sortedBuckets = null;
        shift++;
    }
}

package org.skyshard.executor.aggregate.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Prefetch;

/**
 * Counts {@code OrderedKeys} in buckets of equal {@code key >> shift}. Consecutive buckets form a page, and only pages
 * with a key exist. The shift is the least at which their number is within the limit, so the histogram does not depend
 * on the order of the keys or of merges.
 */
public final class KeyHistogram {
    private static final int BOUNDED_PAGE_BITS = 6;
    private static final int BOUNDED_PAGE_LIMIT = 512;
    private static final int BYTES_PER_DIRECTORY_ENTRY = 64;
    private static final int ABSENT = -1;
    private static final byte[] NO_COUNTS = {};

    /** Consecutive pages have consecutive slots, and those of negative keys have as many slots of their own. */
    private static final int CACHE_SLOTS_PER_SIGN = BOUNDED_PAGE_LIMIT;

    /** No page of a bounded histogram has this number. */
    private static final long NO_PAGE = Long.MIN_VALUE;

    private final int pageBits;
    private final int pageLimit;
    /** Maps {@code key >> shift >> pageBits} to the index in {@link #counts} of the page's first bucket. */
    private Long2IntOpenHashMap pages = createDirectory();

    private long[] counts = new long[0];
    /** What {@link #addKeys} has not yet added to {@link #counts}, modulo 256. It takes an eighth of the cache. */
    private byte[] recentCounts = NO_COUNTS;

    private int shift;

    /** A direct-mapped cache of {@link #pages}, for {@link #addKeys}: pairs of a page number and a start. Null until needed, and after a change of the shift. */
    private long @Nullable [] pageCache;

    /** An exact histogram has one bucket for each distinct key; the other kind has a bounded size. */
    public KeyHistogram(boolean exact) {
        pageBits = exact ? 0 : BOUNDED_PAGE_BITS;
        pageLimit = exact ? Integer.MAX_VALUE : BOUNDED_PAGE_LIMIT;
    }

    /** Returns the change of {@link #getRetainedBytes}. */
    public long addKey(long key, long count) {
        long bucket = key >> shift;
        int pageStart = pages.get(bucket >> pageBits);
        if (pageStart == ABSENT) {
            long previousBytes = getRetainedBytes();
            addToNewPage(key, count);
            return getRetainedBytes() - previousBytes;
        }
        counts[pageStart + ((int) bucket & (1 << pageBits) - 1)] += count;
        return 0;
    }

    /** Counts {@code keys[start, end)} in a bounded histogram, and returns the change of {@link #getRetainedBytes}. */
    public long addKeys(long[] keys, int start, int end) {
        long previousBytes = getRetainedBytes();
        boolean hasLookedAhead = false;
        Prefetch.loadArray(recentCounts, end - start);
        if (pageCache != null) {
            Prefetch.loadArray(pageCache, end - start);
        }
        for (int i = start; i < end; i++) {
            if (pageCache == null) {
                pageCache = new long[4 * CACHE_SLOTS_PER_SIGN];
                Arrays.fill(pageCache, NO_PAGE);
            }
            if (recentCounts.length < counts.length) {
                recentCounts = Arrays.copyOf(recentCounts, counts.length);
            }
            i = addCachedKeys(keys, i, end, pageCache);
            if (i < end) {
                if (pages.size() == pageLimit && !hasLookedAhead) {
                    hasLookedAhead = true;
                    fitShift(keys, i, end);
                }
                addKey(keys[i], 1);
                cachePage(keys[i] >> shift >> pageBits);
            }
        }
        return getRetainedBytes() - previousBytes;
    }

    /** Writes the shift, the page count, and each page's number and counts, in ascending order. */
    public void writeState(StateWriter output) {
        flushRecentCounts();
        output.writeByte(shift);
        output.writeCount(pages.size());
        for (long page : sortPages()) {
            output.writeLong(page);
            for (int index = pages.get(page), end = index + (1 << pageBits); index < end; index++) {
                output.writeCount(counts[index]);
            }
        }
    }

    public void mergeState(StateReader input) {
        int inputShift = input.readByte();
        if (inputShift > shift) {
            increaseShift(inputShift);
        }
        for (long remaining = input.readCount(); remaining > 0; remaining--) {
            long firstBucket = input.readLong() << pageBits;
            for (int offset = 0; offset < 1 << pageBits; offset++) {
                long count = input.readCount();
                if (count > 0) {
                    addKey(firstBucket + offset << inputShift, count);
                }
            }
        }
    }

    /** Returns the least key of the bucket that holds a rank, counted from 0. */
    public long findLowerKey(long rank) {
        flushRecentCounts();
        long remaining = rank;
        for (long page : sortPages()) {
            for (int offset = 0, pageStart = pages.get(page); remaining >= 0 && offset < 1 << pageBits; offset++) {
                remaining -= counts[pageStart + offset];
                if (remaining < 0) {
                    return (page << pageBits) + offset << shift;
                }
            }
        }
        throw new SkyshardException(ErrorCode.INTERNAL, "a percentile lies outside its bounds, at rank " + rank);
    }

    /** Returns the greatest key of the bucket that holds a rank. */
    public long findUpperKey(long rank) {
        return findLowerKey(rank) | (1L << shift) - 1;
    }

    public long getRetainedBytes() {
        return 8L * counts.length
                + recentCounts.length
                + (long) BYTES_PER_DIRECTORY_ENTRY * pages.size()
                + (pageCache == null ? 0 : 8L * pageCache.length);
    }

    /** Stops at the first key whose page is not cached, and returns its index. */
    private int addCachedKeys(long[] keys, int start, int end, long[] cache) {
        byte[] bucketCounts = recentCounts;
        int bucketShift = shift;
        for (int i = start; i < end; i++) {
            long bucket = keys[i] >> bucketShift;
            int slot = getCacheSlot(bucket >> BOUNDED_PAGE_BITS);
            if (cache[slot] != bucket >> BOUNDED_PAGE_BITS) {
                return i;
            }
            int index = (int) cache[slot + 1] + ((int) bucket & (1 << BOUNDED_PAGE_BITS) - 1);
            if (++bucketCounts[index] == 0) {
                counts[index] += 1 << Byte.SIZE;
            }
        }
        return end;
    }

    /** Raises the shift at once to what {@code keys[start, end)} will need, since each increase moves all counts. */
    private void fitShift(long[] keys, int start, int end) {
        int pageShift = shift + pageBits;
        long[] numbers = LongStream.concat(
                        pages.keySet().longStream(),
                        Arrays.stream(keys, start, end)
                                .map(key -> key >> pageShift)
                                .filter(page -> !pages.containsKey(page)))
                .sorted()
                .toArray();
        // Two adjacent pages stay apart under any further shift below the bit length of their XOR.
        int[] boundaryCounts = new int[Long.SIZE + 1];
        for (int index = 1; index < numbers.length; index++) {
            boundaryCounts[Long.SIZE - Long.numberOfLeadingZeros(numbers[index] ^ numbers[index - 1])]++;
        }
        int increase = 0;
        for (int pageCount = numbers.length - boundaryCounts[0]; pageCount > pageLimit; ) {
            pageCount -= boundaryCounts[++increase];
        }
        if (increase > 0) {
            increaseShift(shift + increase);
        }
    }

    private void flushRecentCounts() {
        for (int index = 0; index < recentCounts.length; index++) {
            counts[index] += recentCounts[index] & 0xFF;
        }
        Arrays.fill(recentCounts, (byte) 0);
    }

    private void cachePage(long page) {
        if (pageCache != null) {
            pageCache[getCacheSlot(page)] = page;
            pageCache[getCacheSlot(page) + 1] = pages.get(page);
        }
    }

    private static int getCacheSlot(long page) {
        return 2 * ((int) page & CACHE_SLOTS_PER_SIGN - 1 | (int) (page >> 63) & CACHE_SLOTS_PER_SIGN);
    }

    private void addToNewPage(long key, long count) {
        int pageStart = pages.size() << pageBits;
        if (pageStart == counts.length) {
            counts = Arrays.copyOf(counts, pages.size() + pages.size() / 2 + 1 << pageBits);
        }
        pages.put(key >> shift >> pageBits, pageStart);
        addKey(key, count);
        if (pages.size() > pageLimit) {
            // The least shift that joins two pages.
            long[] sorted = sortPages();
            int leastDifferentBitCount = Long.SIZE;
            for (int index = 1; index < sorted.length; index++) {
                int bitCount = Long.SIZE - Long.numberOfLeadingZeros(sorted[index] ^ sorted[index - 1]);
                leastDifferentBitCount = Math.min(leastDifferentBitCount, bitCount);
            }
            increaseShift(shift + leastDifferentBitCount);
        }
    }

    private void increaseShift(int newShift) {
        flushRecentCounts();
        Long2IntOpenHashMap previousPages = pages;
        long[] previousCounts = counts;
        int previousShift = shift;
        long[] sorted = sortPages();
        pages = createDirectory();
        counts = new long[previousCounts.length];
        shift = newShift;
        pageCache = null;
        for (long page : sorted) {
            for (int offset = 0, pageStart = previousPages.get(page); offset < 1 << pageBits; offset++) {
                if (previousCounts[pageStart + offset] > 0) {
                    addKey((page << pageBits) + offset << previousShift, previousCounts[pageStart + offset]);
                }
            }
        }
    }

    private long[] sortPages() {
        long[] sorted = pages.keySet().toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private static Long2IntOpenHashMap createDirectory() {
        Long2IntOpenHashMap directory = new Long2IntOpenHashMap(2, Long2IntOpenHashMap.VERY_FAST_LOAD_FACTOR);
        directory.defaultReturnValue(ABSENT);
        return directory;
    }
}

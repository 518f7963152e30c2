package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** Assigns dictionary codes to 64-bit words in order of first use. Reusable, by one thread. */
public final class WordDictionary {
    /** Keeps a numeric dictionary within 256 KiB, which a scan holds in cache and a lookup reads whole. */
    private static final int MAX_SIZE = 1 << 15;
    /** The mean number of uses of an entry below which a dictionary saves too little. */
    private static final int MIN_USE_COUNT = 4;

    /** Among this many words, a dictionary of MAX_SIZE equally frequent entries gives about 250 repeats. */
    private static final int SAMPLE_COUNT = 4096;

    /** Such a dictionary gives about 128 more among this many later words. */
    private static final int LATER_SAMPLE_COUNT = 1024;

    private static final int MIN_SAMPLE_REPEAT_COUNT = 64;

    private long[] entries = new long[0];
    /** Open addressing; a slot holds code + 1, or 0 if it is empty. */
    private char[] slots = new char[0];

    private long[] codes = new long[0];
    private int size;

    /** Returns false if there are too many distinct words. */
    public boolean tryBuild(long[] words, int count) {
        int limit = Math.min(MAX_SIZE, count / MIN_USE_COUNT);
        if (limit == 0) {
            return false;
        }
        int slotCount = Integer.highestOneBit(limit) * 8;
        if (codes.length < count) {
            codes = new long[count];
            entries = new long[2 * limit];
            slots = new char[slotCount];
        }
        Arrays.fill(slots, 0, slotCount, (char) 0);
        size = 0;
        for (int index = 0; index < count; index++) {
            long word = words[index];
            int slot = findSlot(word, slotCount);
            if (slots[slot] == 0) {
                if (size == limit
                        || size == SAMPLE_COUNT
                                && index - size + countLaterRepeats(words, index, count, slotCount)
                                        < MIN_SAMPLE_REPEAT_COUNT) {
                    return false;
                }
                entries[size++] = word;
                slots[slot] = (char) size;
            }
            codes[index] = slots[slot] - 1L;
        }
        return true;
    }

    /** Returns the slot that holds {@code word}, or the empty one in which to insert it. */
    private int findSlot(long word, int slotCount) {
        int slot = (int) ((word ^ word >>> 32) * 0x9E3779B97F4A7C15L >>> Long.numberOfLeadingZeros(slotCount - 1));
        while (slots[slot] != 0 && entries[slots[slot] - 1] != word) {
            slot = slot + 1 & slotCount - 1;
        }
        return slot;
    }

    /** Looks up a sample of {@code words[from, to)}: the visits of a long light curve repeat only in the next one. */
    private int countLaterRepeats(long[] words, int from, int to, int slotCount) {
        int repeatCount = 0;
        for (int index = from, step = Math.ceilDiv(to - from, LATER_SAMPLE_COUNT); index < to; index += step) {
            repeatCount += slots[findSlot(words[index], slotCount)] == 0 ? 0 : 1;
        }
        return repeatCount;
    }

    /**
     * If the entries are at least half of a range of integers, replaces them by that whole range in ascending order. A
     * reader then adds the first entry to each code, and need not read the dictionary.
     */
    public boolean tryMakeConsecutive(long[] words, int count) {
        LongSummaryStatistics range = Arrays.stream(entries, 0, size).summaryStatistics();
        long minimum = range.getMin();
        if (range.getMax() - minimum >= 2L * size) {
            return false;
        }
        size = (int) (range.getMax() - minimum + 1);
        for (int code = 0; code < size; code++) {
            entries[code] = minimum + code;
        }
        for (int index = 0; index < count; index++) {
            codes[index] = words[index] - minimum;
        }
        return true;
    }

    /**
     * Uses another column's codes for the same words, if equal codes have equal words and the dictionary grows at most
     * twofold. Entries may then repeat.
     */
    public boolean tryAdoptCodes(long[] words, char[] otherCodes, int otherSize) {
        if (otherSize < size || otherSize > 2 * size) {
            return false;
        }
        long[] newEntries = new long[otherSize];
        Arrays.fill(newEntries, words[0]);
        boolean[] isAssigned = new boolean[otherSize];
        for (int index = 0; index < otherCodes.length; index++) {
            int code = otherCodes[index];
            if (!isAssigned[code]) {
                isAssigned[code] = true;
                newEntries[code] = words[index];
            } else if (newEntries[code] != words[index]) {
                return false;
            }
        }
        size = otherSize;
        System.arraycopy(newEntries, 0, entries, 0, size);
        for (int index = 0; index < otherCodes.length; index++) {
            codes[index] = otherCodes[index];
        }
        return true;
    }

    /** Moves each entry to its index in the permutation {@code ranks}, and updates the first {@code count} codes. */
    public void reorderEntries(char[] ranks, int count) {
        long[] previousEntries = Arrays.copyOf(entries, size);
        for (int code = 0; code < size; code++) {
            entries[ranks[code]] = previousEntries[code];
        }
        for (int index = 0; index < count; index++) {
            codes[index] = ranks[(int) codes[index]];
        }
    }

    public int getSize() {
        return size;
    }

    public long[] getEntries() {
        return entries;
    }

    public long[] getCodes() {
        return codes;
    }
}

package org.skyshard.common.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An append-only dictionary. It deduplicates short entries while there are few, and then appends without looking. */
final class DictionaryBuilder {
    private static final int MAXIMUM_DEDUPLICATED_COUNT = 1024;
    private static final int MAXIMUM_DEDUPLICATED_LENGTH = 64;
    private static final int MAXIMUM_REUSED_BYTES = 4096;

    private byte[] data = new byte[32];
    private int[] offsets = new int[8];
    private int size;
    /** Open addressing; a slot holds code + 1, or 0 if it is empty. */
    private int[] slots = new int[16];

    private @Nullable BytesDictionary snapshot;

    private final boolean deduplicates;

    DictionaryBuilder(boolean deduplicates) {
        this.deduplicates = deduplicates;
    }

    /** Returns the code of an entry with these bytes. */
    int add(byte[] source, int offset, int length) {
        if (!deduplicates || size >= MAXIMUM_DEDUPLICATED_COUNT || length > MAXIMUM_DEDUPLICATED_LENGTH) {
            return append(source, offset, length);
        }
        if (size * 2 >= slots.length) {
            rehash();
        }
        int slot = findSlot(source, offset, length);
        if (slots[slot] == 0) {
            slots[slot] = append(source, offset, length) + 1;
        }
        return slots[slot] - 1;
    }

    /** Returns the same object until an entry is added, so that consumers' caches stay valid. */
    BytesDictionary getDictionary() {
        if (snapshot == null || snapshot.size() != size) {
            snapshot = new BytesDictionary(data, offsets, size);
        }
        return snapshot;
    }

    /** Returns true if the entries are few enough to keep for the next batch. */
    boolean isSmall() {
        return size < MAXIMUM_DEDUPLICATED_COUNT / 4 && offsets[size] <= MAXIMUM_REUSED_BYTES;
    }

    long getRetainedBytes() {
        return data.length + (long) Integer.BYTES * (offsets.length + slots.length);
    }

    void reserveEntries(int entryCount, int byteCount) {
        int end = Math.addExact(offsets[size], byteCount);
        if (end > data.length) {
            data = Arrays.copyOf(data, (int) Math.max(end, Math.min(Integer.MAX_VALUE - 64, data.length * 3L / 2)));
        }
        if (size + entryCount >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(size + entryCount + 1, offsets.length + (offsets.length >> 1)));
        }
    }

    private int append(byte[] source, int offset, int length) {
        reserveEntries(1, length);
        int start = offsets[size];
        ByteWords.copyBytes(source, offset, data, start, length);
        offsets[size + 1] = start + length;
        return size++;
    }

    private int findSlot(byte[] source, int offset, int length) {
        long hash = length;
        for (int index = 0; index < length; index += Long.BYTES) {
            hash += ByteWords.readWord(source, offset + index, offset + length);
            hash = (hash ^ hash >>> Integer.SIZE) * 0x9E3779B97F4A7C15L;
        }
        int mask = slots.length - 1;
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0
                && !Arrays.equals(
                        data, offsets[slots[slot] - 1], offsets[slots[slot]], source, offset, offset + length)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void rehash() {
        int[] previous = slots;
        slots = new int[Integer.highestOneBit(size) * 8];
        for (int entry : previous) {
            if (entry != 0) {
                slots[findSlot(data, offsets[entry - 1], offsets[entry] - offsets[entry - 1])] = entry;
            }
        }
    }
}

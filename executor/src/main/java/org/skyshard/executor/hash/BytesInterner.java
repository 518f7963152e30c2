package org.skyshard.executor.hash;

import java.util.Arrays;
import org.skyshard.common.vector.ByteWords;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.executor.operator.ArrayLease;

/** Assigns consecutive IDs to distinct byte strings. Concurrent lookups are safe without a writer. */
final class BytesInterner {
    /** Differs from every ID and from the NULL code. */
    static final int ABSENT = -2;

    private byte[] data = new byte[32];
    private int[] offsets = new int[5];

    /** The result of {@link #hashEntry} for each ID. */
    private long[] hashes = new long[4];

    private int size;

    /** An ID plus one, or 0. At most a quarter of the slots is used. */
    private int[] slots = new int[16];

    /** Returns the ID of a dictionary entry, or {@link #ABSENT}. */
    int findId(BytesDictionary dictionary, int code) {
        return translateEntry(dictionary, code, hashEntry(dictionary, code), false);
    }

    /**
     * Sets {@code ids[i]} to the ID of entry {@code codes[i]}, for each i below {@code count}. An unknown string gets a new ID if
     * {@code inserting}, and otherwise {@link #ABSENT}.
     */
    void translateEntries(BytesDictionary dictionary, int[] codes, int count, boolean inserting, int[] ids) {
        try (ArrayLease lease = new ArrayLease()) {
            long[] entryHashes = lease.takeLongs(count);
            for (int i = 0; i < count; i++) {
                entryHashes[i] = hashEntry(dictionary, codes[i]);
            }
            probeFirstSlots(entryHashes, count, ids);
            for (int i = 0; i < count; i++) {
                if (ids[i] < 0 || !hasEqualBytes(ids[i], dictionary, codes[i], entryHashes[i])) {
                    ids[i] = translateEntry(dictionary, codes[i], entryHashes[i], inserting);
                }
            }
        }
    }

    /** Returns the strings, with their IDs as codes. Later insertions do not change the result. */
    BytesDictionary getDictionary() {
        return new BytesDictionary(data, offsets, size);
    }

    long getRetainedBytes() {
        return data.length + 4L * offsets.length + 8L * hashes.length + 4L * slots.length;
    }

    /** Returns a string of under eight bytes itself, with its length in the top byte, and a negative hash of a longer one. */
    private static long hashEntry(BytesDictionary dictionary, int code) {
        int start = dictionary.offsets()[code];
        int end = dictionary.offsets()[code + 1];
        return end - start < Long.BYTES
                ? ByteWords.readWord(dictionary.data(), start, end) | (long) (end - start) << 56
                : hashBytes(dictionary.data(), start, end) | Long.MIN_VALUE;
    }

    private static long hashBytes(byte[] bytes, int start, int end) {
        long hash = KeyHashes.mixBits(end - start);
        for (int offset = start; offset < end; offset += Long.BYTES) {
            hash = KeyHashes.mixBits(hash + ByteWords.readWord(bytes, offset, end));
        }
        return hash;
    }

    /** Sets each ID to that in the first slot if it has the same hash, and otherwise to -1. The cache misses overlap. */
    private void probeFirstSlots(long[] entryHashes, int count, int[] ids) {
        for (int i = 0; i < count; i++) {
            ids[i] = slots[getFirstSlot(entryHashes[i])] - 1;
        }
        for (int i = 0; i < count; i++) {
            long difference = hashes[Math.max(ids[i], 0)] ^ entryHashes[i];
            ids[i] |= (int) ((difference | -difference) >> 63);
        }
    }

    private int getFirstSlot(long hash) {
        return (int) KeyHashes.mixBits(hash) & slots.length - 1;
    }

    /** Requires that the ID and the entry both have this hash. */
    private boolean hasEqualBytes(int id, BytesDictionary dictionary, int code, long hash) {
        int[] bounds = dictionary.offsets();
        return hash >= 0
                || Arrays.equals(data, offsets[id], offsets[id + 1], dictionary.data(), bounds[code], bounds[code + 1]);
    }

    private int translateEntry(BytesDictionary dictionary, int code, long hash, boolean inserting) {
        int slot = getFirstSlot(hash);
        for (; slots[slot] != 0; slot = slot + 1 & slots.length - 1) {
            int id = slots[slot] - 1;
            if (hashes[id] == hash && hasEqualBytes(id, dictionary, code, hash)) {
                return id;
            }
        }
        if (!inserting) {
            return ABSENT;
        }
        int length = dictionary.getLength(code);
        int end = Math.addExact(offsets[size], length);
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, end + end / 2));
        }
        System.arraycopy(dictionary.data(), dictionary.offsets()[code], data, offsets[size], length);
        hashes[size] = hash;
        offsets[++size] = end;
        slots[slot] = size;
        if (size == hashes.length) {
            doubleCapacity();
        }
        return size - 1;
    }

    private void doubleCapacity() {
        slots = new int[Math.multiplyExact(slots.length, 2)];
        hashes = Arrays.copyOf(hashes, 2 * size);
        offsets = Arrays.copyOf(offsets, 2 * size + 1);
        for (int id = 0; id < size; id++) {
            int slot = getFirstSlot(hashes[id]);
            while (slots[slot] != 0) {
                slot = slot + 1 & slots.length - 1;
            }
            slots[slot] = id + 1;
        }
    }
}

package org.skyshard.executor.hash;

import java.util.Arrays;
import org.skyshard.common.vector.BytesDictionary;

/** Assigns consecutive IDs to distinct byte strings. Concurrent {@link #findId} calls are safe without a writer. */
final class BytesInterner {
    /** Differs from every ID and from the NULL code. */
    static final int ABSENT = -2;

    private byte[] data = new byte[32];
    private int[] offsets = new int[9];
    private int size;
    /** 32 hash bits above the ID plus one; zero marks an empty slot. */
    private long[] slots = new long[16];

    /** Returns the ID of a dictionary entry, or {@link #ABSENT}. */
    int findId(BytesDictionary dictionary, int code) {
        long entry = slots[findSlot(dictionary, code, (int) KeyHashes.hashEntry(dictionary, code))];
        return entry == 0 ? ABSENT : (int) entry - 1;
    }

    int internEntry(BytesDictionary dictionary, int code) {
        int hash = (int) KeyHashes.hashEntry(dictionary, code);
        int slot = findSlot(dictionary, code, hash);
        if (slots[slot] != 0) {
            return (int) slots[slot] - 1;
        }
        int length = dictionary.getLength(code);
        int end = Math.addExact(offsets[size], length);
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, end + end / 2));
        }
        System.arraycopy(dictionary.data(), dictionary.offsets()[code], data, offsets[size], length);
        offsets[++size] = end;
        slots[slot] = (long) hash << 32 | size;
        if (size * 2 == slots.length) {
            doubleCapacity();
        }
        return size - 1;
    }

    /** Returns the strings, with their IDs as codes. Later insertions do not change the result. */
    BytesDictionary getDictionary() {
        return new BytesDictionary(data, offsets, size);
    }

    long getRetainedBytes() {
        return data.length + 4L * offsets.length + 8L * slots.length;
    }

    private int findSlot(BytesDictionary dictionary, int code, int hash) {
        int mask = slots.length - 1;
        int start = dictionary.offsets()[code];
        int end = dictionary.offsets()[code + 1];
        int slot = hash & mask;
        for (; slots[slot] != 0; slot = slot + 1 & mask) {
            int id = (int) slots[slot] - 1;
            if ((int) (slots[slot] >>> 32) == hash
                    && Arrays.equals(data, offsets[id], offsets[id + 1], dictionary.data(), start, end)) {
                break;
            }
        }
        return slot;
    }

    private void doubleCapacity() {
        long[] previousSlots = slots;
        slots = new long[previousSlots.length * 2];
        offsets = Arrays.copyOf(offsets, previousSlots.length + 1);
        int mask = slots.length - 1;
        for (long entry : previousSlots) {
            if (entry != 0) {
                int slot = (int) (entry >>> 32) & mask;
                while (slots[slot] != 0) {
                    slot = slot + 1 & mask;
                }
                slots[slot] = entry;
            }
        }
    }
}

package org.skyshard.executor.hash;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Maps keys to group IDs 0, 1, 2, ... in order of first insertion. NULL equals NULL, and -0.0 equals 0.0. Without key
 * columns there is one group. One thread inserts; afterwards any number of threads may look up, each through its own
 * {@link Lookup}. The table copies the keys, and reserves no memory itself: see {@link #getRetainedBytes}.
 */
public final class GroupTable {
    /** The result of looking up a key that was never inserted. */
    public static final int ABSENT = -1;

    private static final int COLLIDED = -2;

    private static final int INITIAL_SLOT_COUNT = 16;
    /** A table below this size stays sparse: it fits the cache, where mispredicted probes are the main cost. */
    private static final int SPARSE_SLOT_COUNT = 1 << 14;

    private final List<DataType> keyTypes;
    private final BytesInterner[] interners;
    private KeyEncoder encoder;
    /** Indexed by word, then by group. Flag words are empty until a key needs them. */
    private long[][] groupWords;
    /** Pairs of a hash and a group ID plus one; an ID word of zero marks an empty slot. */
    private long[] slots = new long[2 * INITIAL_SLOT_COUNT];

    private boolean sparse = true;
    private int groupCapacity;
    private int groupCount;

    /** The slots hold the groups below this. The others are added before the next insertion. */
    private int indexedCount;

    /** The number of groups at which the slots are doubled. */
    private int slotLimit;

    public GroupTable(List<DataType> keyTypes) {
        this.keyTypes = List.copyOf(keyTypes);
        interners = new BytesInterner[keyTypes.size()];
        encoder = createEmptyEncoder();
        groupWords = new long[encoder.getWords().length][0];
    }

    /** Sets {@code groupIds[i]} to the group of row {@code rows[i]}, for each i below {@code count}. */
    public void insertRows(List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
        try (ArrayLease lease = new ArrayLease()) {
            encoder.encodeRows(keys, rows, count, lease);
            insertEncodedRows(count, groupIds);
        }
    }

    /**
     * As {@link #insertRows}, for keys that the caller knows to be new and distinct. It needs no slots, so a table that only
     * receives such keys has none.
     */
    void appendRows(List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
        try (ArrayLease lease = new ArrayLease()) {
            encoder.encodeRows(keys, rows, count, lease);
            int wordCount = getStoredWordCount();
            resizeGroupWords(wordCount);
            for (int i = 0; i < count; i++) {
                groupIds[i] = storeWords(encoder.getWords(), wordCount, i);
            }
        }
    }

    /** Sizes an empty table for {@code count} groups, so that inserting them moves nothing. */
    void reserveGroups(int count) {
        int slotCount = Integer.highestOneBit(Math.max(count, INITIAL_SLOT_COUNT)) * 4;
        slots = new long[2 * slotCount];
        slotLimit = slotCount / 2;
        groupCapacity = count;
    }

    /** Frees the slots, which the next {@link #insertRows} builds again. Until then a {@link Lookup} is invalid. */
    void releaseSlots() {
        slots = new long[2 * INITIAL_SLOT_COUNT];
        slotLimit = 0;
        indexedCount = 0;
    }

    private void insertEncodedRows(int count, int[] groupIds) {
        indexGroups();
        int wordCount = getStoredWordCount();
        resizeGroupWords(wordCount);
        long[][] words = encoder.getWords();
        long[] hashes = encoder.getHashes();
        probeFirstSlots(words, wordCount, hashes, count, groupIds);
        for (int i = 0; i < count; i++) {
            if (groupIds[i] < 0) {
                int group = findGroup(words, wordCount, hashes[i], i);
                groupIds[i] = group == ABSENT ? addGroup(words, wordCount, hashes[i], i) : group;
            }
        }
    }

    /** Returns a reader for one thread. It is invalid after the next insertion or {@link #clear}. */
    public Lookup createLookup() {
        return new Lookup();
    }

    public int getGroupCount() {
        return groupCount;
    }

    /** Returns a new column whose row i is key {@code keyIndex} of group {@code groupIds[i]}. */
    public ColumnVector getKeyColumn(int keyIndex, int[] groupIds, int count) {
        return encoder.decodeColumn(keyIndex, groupWords, groupIds, count);
    }

    public long getRetainedBytes() {
        long bytes = 8L * slots.length + 8L * groupCapacity * getStoredWordCount();
        for (BytesInterner interner : interners) {
            bytes += interner == null ? 0 : interner.getRetainedBytes();
        }
        return bytes;
    }

    /** Removes all groups and releases their memory. */
    public void clear() {
        encoder = createEmptyEncoder();
        groupWords = new long[groupWords.length][0];
        releaseSlots();
        groupCapacity = 0;
        groupCount = 0;
    }

    /** A table that is rarely probed saves memory by growing without being sparse. */
    void setSparse(boolean sparse) {
        this.sparse = sparse;
    }

    /** Has an element at the index of each string key. */
    BytesInterner[] getInterners() {
        return interners;
    }

    private KeyEncoder createEmptyEncoder() {
        for (int key = 0; key < interners.length; key++) {
            if (keyTypes.get(key) == DataType.VARCHAR || keyTypes.get(key) == DataType.BINARY) {
                interners[key] = new BytesInterner();
            }
        }
        return new KeyEncoder(keyTypes, interners, true);
    }

    private int getStoredWordCount() {
        return encoder.isNullFlagged() ? groupWords.length : encoder.getValueWordCount();
    }

    /**
     * Sets each ID to the group in the key's first slot, {@link #ABSENT} if that is empty, or {@link #COLLIDED}. The
     * loops have no dependent branch, so their cache misses overlap.
     */
    private void probeFirstSlots(long[][] words, int wordCount, long[] hashes, int count, int[] groupIds) {
        long[] table = slots;
        Prefetch.loadArray(table, count);
        int mask = table.length - 2;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int i = 0; i < count; i++) {
            int slot = (int) (hashes[i] >>> shift) & mask;
            int group = (int) table[slot + 1] - 1;
            long difference = table[slot] ^ hashes[i];
            int collidedMask = (int) ((difference | -difference) >> 63) & ~(group >> 31);
            groupIds[i] = group & ~collidedMask | COLLIDED & collidedMask;
        }
        for (int word = 1; word < wordCount && groupCount > 0; word++) {
            long[] probedWords = words[word];
            long[] storedWords = groupWords[word];
            for (int i = 0; i < count; i++) {
                int group = groupIds[i];
                long difference = (probedWords[i] ^ storedWords[group & ~(group >> 31)]) & ~(group >> 31);
                if (difference != 0) {
                    groupIds[i] = COLLIDED;
                }
            }
        }
    }

    /** Equal hashes and equal other words imply an equal first word, because each step of the hash is a bijection. */
    private int findGroup(long[][] words, int wordCount, long hash, int index) {
        int mask = slots.length - 2;
        for (int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask)) & mask; ; slot = slot + 2 & mask) {
            int group = (int) slots[slot + 1] - 1;
            if (group == ABSENT || (slots[slot] == hash && hasEqualWords(words, wordCount, index, group))) {
                return group;
            }
        }
    }

    private boolean hasEqualWords(long[][] words, int wordCount, int index, int group) {
        for (int word = 1; word < wordCount; word++) {
            if (words[word][index] != groupWords[word][group]) {
                return false;
            }
        }
        return true;
    }

    private int addGroup(long[][] words, int wordCount, long hash, int index) {
        indexGroup(hash);
        return storeWords(words, wordCount, index);
    }

    private int storeWords(long[][] words, int wordCount, int index) {
        if (groupCount == groupCapacity) {
            groupCapacity += groupCapacity / 2 + 2;
            resizeGroupWords(wordCount);
        }
        for (int word = 0; word < wordCount; word++) {
            groupWords[word][groupCount] = words[word][index];
        }
        return groupCount++;
    }

    private void indexGroups() {
        while (indexedCount < groupCount) {
            indexGroup(encoder.hashGroup(groupWords, indexedCount));
        }
    }

    private void indexGroup(long hash) {
        if (indexedCount == slotLimit) {
            growSlots();
        }
        storeSlot(hash, ++indexedCount);
    }

    private void growSlots() {
        if (indexedCount > 0) {
            long[] previousSlots = slots;
            slots = new long[Math.multiplyExact(previousSlots.length, 2)];
            for (int slot = 0; slot < previousSlots.length; slot += 2) {
                if (previousSlots[slot + 1] != 0) {
                    storeSlot(previousSlots[slot], previousSlots[slot + 1]);
                }
            }
        }
        int slotCount = slots.length / 2;
        slotLimit = sparse && slotCount < SPARSE_SLOT_COUNT ? Math.max(slotCount / 8, 2 * indexedCount) : slotCount / 2;
    }

    private void resizeGroupWords(int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            if (groupWords[word].length < groupCapacity) {
                groupWords[word] = Arrays.copyOf(groupWords[word], groupCapacity);
            }
        }
    }

    private void storeSlot(long hash, long idPlusOne) {
        int mask = slots.length - 2;
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask)) & mask;
        while (slots[slot + 1] != 0) {
            slot = slot + 2 & mask;
        }
        slots[slot] = hash;
        slots[slot + 1] = idPlusOne;
    }

    /** Looks up keys without changing the table. Holds the buffers of one thread. */
    public final class Lookup {
        private final KeyEncoder lookupEncoder = new KeyEncoder(keyTypes, interners, false);

        private Lookup() {}

        /** Sets {@code groupIds[i]} to the group of row {@code rows[i]}, or to {@link #ABSENT}. */
        public void findRows(List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
            try (ArrayLease lease = new ArrayLease()) {
                lookupEncoder.encodeRows(keys, rows, count, lease);
                findEncodedRows(count, groupIds);
            }
        }

        private void findEncodedRows(int count, int[] groupIds) {
            long[][] words = lookupEncoder.getWords();
            int wordCount = getStoredWordCount();
            long[] hashes = lookupEncoder.getHashes();
            probeFirstSlots(words, wordCount, hashes, count, groupIds);
            for (int i = 0; i < count; i++) {
                if (groupIds[i] == COLLIDED) {
                    groupIds[i] = findGroup(words, wordCount, hashes[i], i);
                }
            }
            // A table that stores no flag words has no key with a NULL flag.
            for (int word = wordCount; lookupEncoder.isNullFlagged() && word < words.length; word++) {
                for (int i = 0; i < count; i++) {
                    groupIds[i] = words[word][i] == 0 ? groupIds[i] : ABSENT;
                }
            }
        }
    }
}

package org.skyshard.executor.hash;

import com.google.common.math.IntMath;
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
    /** A table below this size is at most an eighth full: it fits the cache, where mispredicted probes are the main cost. */
    private static final int SPARSE_SLOT_COUNT = 1 << 17;

    /** A table below this size is at most a quarter full, and a larger one half full. */
    private static final int LARGE_SLOT_COUNT = 1 << 26;

    private final List<DataType> keyTypes;
    private final BytesInterner[] interners;
    private KeyEncoder encoder;
    /** Indexed by word, then by group. Flag words are empty until a key needs them. */
    private long[][] groupWords;
    /**
     * Of 2^k slots, each is 0 or has a group ID plus one in its low k bits. The top k bits of a hash select its first slot, and
     * the next 32 - k are stored above the ID.
     */
    private int[] slots = new int[INITIAL_SLOT_COUNT];

    private boolean sparse = true;
    private int groupCapacity;
    private int groupCount;

    /** The slots hold the groups below this. The others are added before the next insertion. */
    private int indexedCount;

    /** The number of groups at which the slots grow. */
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

    /** Gives an empty table the arrays of one with the same key types, which becomes invalid. They are still in the cache. */
    void takeArrays(GroupTable previous) {
        slots = previous.slots;
        Arrays.fill(slots, 0);
        slotLimit = previous.slotLimit;
        groupCapacity = previous.groupCapacity;
        // Flag words must start as zeros.
        System.arraycopy(previous.groupWords, 0, groupWords, 0, encoder.getValueWordCount());
    }

    /** Frees the slots, which the next {@link #insertRows} builds again. Until then a {@link Lookup} is invalid. */
    void releaseSlots() {
        slots = new int[INITIAL_SLOT_COUNT];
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
        for (int start = 0; start < count; ) {
            start = insertMisses(words, wordCount, hashes, start, count, groupIds);
            if (start < count) {
                reserveGroup(wordCount);
                if (groupCount >= slotLimit) {
                    growSlots();
                }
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
        long bytes = 4L * slots.length + 8L * groupCapacity * getStoredWordCount();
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
            if (keyTypes.get(key).isBytes()) {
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
        int[] table = slots;
        Prefetch.loadArray(table, count);
        int idBitCount = Integer.numberOfTrailingZeros(table.length);
        int allResults = -1;
        for (int i = 0; i < count; i++) {
            int hash = (int) (hashes[i] >>> Integer.SIZE);
            int entry = table[hash >>> -idBitCount];
            int idPlusOne = entry & table.length - 1;
            int collidedMask = (-((entry ^ hash << idBitCount) >>> idBitCount) & -idPlusOne) >> 31;
            int result = idPlusOne - 1 & ~collidedMask | COLLIDED & collidedMask;
            groupIds[i] = result;
            allResults &= result;
        }
        for (int word = 0; word < wordCount && allResults >= 0; word++) {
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

    /**
     * Finds or adds the groups of the keys from {@code start} on whose IDs are negative. Returns {@code count}, or the index of a
     * new key for which the table must grow.
     */
    private int insertMisses(long[][] words, int wordCount, long[] hashes, int start, int count, int[] groupIds) {
        int[] table = slots;
        int mask = table.length - 1;
        int idBitCount = Integer.numberOfTrailingZeros(table.length);
        int limit = Math.min(slotLimit, groupCapacity);
        // Without key columns the hashes stand in, so that the loop needs no test.
        long[] firstWords = wordCount == 0 ? hashes : words[0];
        long[] firstStoredWords = wordCount == 0 ? hashes : groupWords[0];
        int nextGroup = groupCount;
        int i = start;
        for (; i < count; i++) {
            if (groupIds[i] >= 0) {
                continue;
            }
            int hash = (int) (hashes[i] >>> Integer.SIZE);
            int slot = hash >>> -idBitCount;
            int tag = hash << idBitCount;
            int entry = table[slot];
            while (entry != 0 && ((entry & ~mask) != tag || !hasEqualWords(words, wordCount, i, (entry & mask) - 1))) {
                slot = slot + 1 & mask;
                entry = table[slot];
            }
            if (entry == 0) {
                if (nextGroup >= limit) {
                    break;
                }
                firstStoredWords[nextGroup] = firstWords[i];
                for (int word = 1; word < wordCount; word++) {
                    groupWords[word][nextGroup] = words[word][i];
                }
                entry = tag | ++nextGroup;
                table[slot] = entry;
            }
            groupIds[i] = (entry & mask) - 1;
        }
        groupCount = nextGroup;
        indexedCount = nextGroup;
        return i;
    }

    private int findGroup(long[][] words, int wordCount, int hash, int index) {
        int mask = slots.length - 1;
        int idBitCount = Integer.numberOfTrailingZeros(slots.length);
        for (int slot = hash >>> -idBitCount; ; slot = slot + 1 & mask) {
            int group = (slots[slot] & mask) - 1;
            if (group == ABSENT
                    || ((slots[slot] & ~mask) == hash << idBitCount && hasEqualWords(words, wordCount, index, group))) {
                return group;
            }
        }
    }

    private boolean hasEqualWords(long[][] words, int wordCount, int index, int group) {
        for (int word = 0; word < wordCount; word++) {
            if (words[word][index] != groupWords[word][group]) {
                return false;
            }
        }
        return true;
    }

    private void reserveGroup(int wordCount) {
        if (groupCount == groupCapacity) {
            groupCapacity += groupCapacity / 2 + 2;
            resizeGroupWords(wordCount);
        }
    }

    private int storeWords(long[][] words, int wordCount, int index) {
        reserveGroup(wordCount);
        for (int word = 0; word < wordCount; word++) {
            groupWords[word][groupCount] = words[word][index];
        }
        return groupCount++;
    }

    private void indexGroups() {
        if (groupCount > slotLimit) {
            growSlots();
        }
        int[] table = slots;
        int idBitCount = Integer.numberOfTrailingZeros(table.length);
        for (int group = indexedCount; group < groupCount; group++) {
            int hash = (int) (encoder.hashGroup(groupWords, group) >>> Integer.SIZE);
            int slot = hash >>> -idBitCount;
            while (table[slot] != 0) {
                slot = slot + 1 & table.length - 1;
            }
            table[slot] = hash << idBitCount | group + 1;
        }
        indexedCount = groupCount;
    }

    /** Makes room for at least twice the groups. */
    private void growSlots() {
        slotLimit = IntMath.ceilingPowerOfTwo(Math.multiplyExact(2, Math.max(groupCount, 2)));
        int slotsPerGroup =
                sparse && slotLimit <= SPARSE_SLOT_COUNT / 8 ? 8 : slotLimit <= LARGE_SLOT_COUNT / 4 ? 4 : 2;
        slots = new int[Math.multiplyExact(slotLimit, slotsPerGroup)];
        indexedCount = 0;
        indexGroups();
    }

    private void resizeGroupWords(int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            if (groupWords[word].length < groupCapacity) {
                groupWords[word] = Arrays.copyOf(groupWords[word], groupCapacity);
            }
        }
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
                    groupIds[i] = findGroup(words, wordCount, (int) (hashes[i] >>> Integer.SIZE), i);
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

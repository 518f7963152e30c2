package org.skyshard.ingest.generator;

import java.util.Arrays;
import org.skyshard.storage.release.IdKeys;

/**
 * The objects' IDs, which lie in [2^60, 2^61). An object's <em>rank</em> is its position in the ID index, and a
 * pseudorandom permutation of its ordinal. IDs are found by inverting {@link IdKeys} on evenly spaced keys, so an index
 * shard can be listed in key order without a shuffle. Thread-safe.
 */
final class ObjectIds {
    private static final int ROUND_COUNT = 4;
    private static final int ID_BIT = 60;

    private final long objectCount;
    private final long keyStride;
    private final long firstKey;
    private final int halfBits;
    private final long[] roundKeys = new long[ROUND_COUNT];

    ObjectIds(long objectCount, long seed) {
        KeyedRandom random = new KeyedRandom(seed, KeyedRandom.Purpose.IDS).seek(0);
        Arrays.setAll(roundKeys, _ -> random.nextLong());
        this.objectCount = objectCount;
        keyStride = Long.divideUnsigned(-1, objectCount);
        firstKey = Long.MIN_VALUE + Long.remainderUnsigned(random.nextLong(), keyStride >>> 1);
        halfBits = (Long.SIZE + 1 - Long.numberOfLeadingZeros(objectCount)) / 2;
    }

    /** A Feistel network, repeated until the value is in range. */
    long getRank(long ordinal) {
        long value = ordinal;
        do {
            for (int round = 0; round < ROUND_COUNT; round++) {
                value = applyRound(value, round);
            }
        } while (value >= objectCount);
        return value;
    }

    long getOrdinal(long rank) {
        long value = rank;
        do {
            for (int round = ROUND_COUNT - 1; round >= 0; round--) {
                value = applyRound(value, round);
            }
        } while (value >= objectCount);
        return value;
    }

    /** Returns the index key of the object with this rank. Keys ascend with the rank. */
    long getKey(long rank) {
        return findValidKey(firstKey + rank * keyStride);
    }

    /** Returns a key between this rank's and the next one's, whose ID belongs to no object. */
    long getUnusedKey(long rank) {
        return findValidKey(getKey(rank) + 1);
    }

    /** Returns the first rank whose key is in this shard or a later one. */
    long findFirstRank(int shard, int shardCount) {
        long low = 0;
        long high = objectCount;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (IdKeys.getShard(getKey(middle), shardCount) < shard) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The inverse of {@link IdKeys#getKey(long)}. */
    static long toId(long key) {
        long value = (key ^ key >>> 31 ^ key >>> 62) * 0x319642B2D24D8EC3L;
        value = (value ^ value >>> 27 ^ value >>> 54) * 0x96DE1B173F119089L;
        return value ^ value >>> 30 ^ value >>> 60;
    }

    /** Takes 16 steps on average; the stride is at least 2^24. */
    private static long findValidKey(long start) {
        long key = start;
        while (toId(key) >>> ID_BIT != 1) {
            key++;
        }
        return key;
    }

    /** Changes one half by a hash of the other, and so is its own inverse. */
    private long applyRound(long value, int round) {
        long mask = (1L << halfBits) - 1;
        int sourceShift = round % 2 * halfBits;
        return value
                ^ (KeyedRandom.mixBits(roundKeys[round] + (value >>> sourceShift & mask)) & mask)
                        << (halfBits - sourceShift);
    }
}

package org.skyshard.storage.release;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * Maps IDs to the uniformly distributed 64-bit keys of the ID index, so that equal key ranges are equal shards whatever
 * the IDs are. The mapping is part of the stored format. It is one-to-one for integers; two VARCHAR IDs may share a key,
 * which only adds a candidate row to a lookup.
 */
public final class IdKeys {
    private IdKeys() {}

    /** For SMALLINT, INTEGER and BIGINT IDs. This is the SplitMix64 finalizer. */
    public static long getKey(long id) {
        long key = (id ^ id >>> 30) * 0xBF58476D1CE4E5B9L;
        key = (key ^ key >>> 27) * 0x94D049BB133111EBL;
        return key ^ key >>> 31;
    }

    public static long getKey(String id) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        return getKey(bytes, 0, bytes.length);
    }

    /** For a VARCHAR ID in UTF-8. */
    public static long getKey(byte[] data, int offset, int length) {
        return Hashing.farmHashFingerprint64().hashBytes(data, offset, length).asLong();
    }

    /** The row must not be NULL. */
    public static long getKey(ColumnVector ids, int row) {
        return switch (ids) {
            case LongColumn longs -> getKey(longs.values()[row]);
            case IntColumn integers -> getKey(integers.values()[row]);
            case BytesColumn(int[] codes, BytesDictionary dictionary) ->
                getKey(dictionary.data(), dictionary.offsets()[codes[row]], dictionary.getLength(codes[row]));
            default ->
                throw new IllegalArgumentException(
                        "unsupported ID column: " + ids.getClass().getSimpleName());
        };
    }

    /** Returns the shard of a key. Shards are equal ranges in ascending signed key order. */
    public static int getShard(long key, int shardCount) {
        return (int) Math.unsignedMultiplyHigh(key ^ Long.MIN_VALUE, shardCount);
    }
}

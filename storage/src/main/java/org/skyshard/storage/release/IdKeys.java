package org.skyshard.storage.release;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.encoding.Checksums;

/**
 * Maps IDs to the uniformly distributed 64-bit keys of an index, so that equal key ranges are equal shards whatever
 * the IDs are. The mapping is part of the stored format. It is one-to-one for integers; two VARCHAR IDs may share a key,
 * which only adds a candidate row to a lookup.
 */
public final class IdKeys {
    /** Keeps leading zeros, whose key is 0, from vanishing in a key of several columns. */
    private static final long COLUMN_INCREMENT = 0x9E3779B97F4A7C15L;

    private IdKeys() {}

    /** For SMALLINT, INTEGER and BIGINT IDs. This is the SplitMix64 finalizer. */
    public static long getKey(long id) {
        return Checksums.mixBits(id);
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

    /** Returns the key of a row of an index's columns, none of which may be NULL. Rows of several columns may share a key. */
    public static long getKey(List<ColumnVector> columns, int row) {
        long key = getKey(columns.getFirst(), row);
        for (int column = 1; column < columns.size(); column++) {
            key = getKey(key + COLUMN_INCREMENT) + getKey(columns.get(column), row);
        }
        return key;
    }

    /** Returns false for a row with a NULL, which equals no row and so is in no index. */
    public static boolean hasKey(List<ColumnVector> columns, int row) {
        for (ColumnVector column : columns) {
            if (column.isNull(row)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the distinct keys of the rows, in ascending order. */
    public static long[] getKeys(List<ColumnVector> columns, int rowCount) {
        return IntStream.range(0, rowCount)
                .filter(row -> hasKey(columns, row))
                .mapToLong(row -> getKey(columns, row))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Returns the keys of {@link TableSchema#sentinelIds}. */
    public static Set<Long> getSentinelKeys(TableSchema table) {
        Set<Long> keys = new HashSet<>();
        for (String id : table.sentinelIds()) {
            keys.add(
                    table.columns().get(table.idColumn()).type() == DataType.VARCHAR
                            ? getKey(id)
                            : getKey(Long.parseLong(id)));
        }
        return keys;
    }

    /** Returns the shard of a key. Shards are equal ranges in ascending signed key order. */
    public static int getShard(long key, int shardCount) {
        return (int) Math.unsignedMultiplyHigh(key ^ Long.MIN_VALUE, shardCount);
    }
}

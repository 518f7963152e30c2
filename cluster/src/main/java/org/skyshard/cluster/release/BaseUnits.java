package org.skyshard.cluster.release;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.DerivedManifests;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;
import org.skyshard.storage.release.TableIndex;

/** Relates the units of releases that share files. A shared file stays in one cell's chunk, or in one key range's index shard. */
public final class BaseUnits {
    private BaseUnits() {}

    /** Returns, for each unit of {@code derived}, the unit of {@code base} on whose workers it is stored. */
    public static int[] mapUnits(ReleaseManifest base, ReleaseManifest derived) {
        if (!derived.getParentHash().isEmpty()) {
            // Both have the units of their parent.
            return IntStream.range(0, derived.getUnitCount()).toArray();
        }
        Map<TableSchema, Integer> shardCounts = Maps.toMap(
                derived.getSchema().tables(),
                table -> derived.getTableEntry(table.name()).getIndexShardsCount());
        return mapUnits(base, derived.getName(), derived.listChunkStarts(), shardCounts);
    }

    /**
     * Maps each chunk to the base's chunk that contains its start, and each index shard to the base's shard that contains its first key.
     * The shards of an index that the base lacks are spread over all units.
     *
     * @param chunkStarts the first order-29 HEALPix index of each chunk
     * @param shardCounts the index shards of each table, in the order of the units
     */
    public static int[] mapUnits(
            ReleaseManifest base, String derivedName, long[] chunkStarts, Map<TableSchema, Integer> shardCounts) {
        long[] baseStarts = base.listChunkStarts();
        IntStream.Builder units = IntStream.builder();
        for (long start : chunkStarts) {
            int position = Arrays.binarySearch(baseStarts, start);
            units.add(position >= 0 ? position : -position - 2);
        }
        shardCounts.forEach((table, shardCount) -> IntStream.range(0, shardCount)
                .forEach(shard -> units.add(mapShard(
                        base,
                        DerivedManifests.getBaseTableName(base, derivedName, table.name()),
                        shard,
                        shardCount / table.listIndexes().size()))));
        return units.build().toArray();
    }

    /** Returns a key for each unit that is equal in all releases in which the unit has the same cell, or the same table and key range. */
    static long[] computeUnitKeys(ReleaseManifest manifest) {
        LongStream.Builder keys = LongStream.builder();
        for (int unit = 0; unit < manifest.getChunkCount(); unit++) {
            ChunkEntry chunk = manifest.getChunk(unit);
            keys.add((4L << (2 * chunk.getOrder())) + chunk.getCell());
        }
        for (TableEntry table : manifest.getEntry().getTablesList()) {
            long firstKey = IdKeys.getKey(
                    manifest.getSchema().getSimpleName(table.getName()) + "/" + table.getIndexShardsCount());
            IntStream.range(0, table.getIndexShardsCount()).forEach(shard -> keys.add(firstKey + shard));
        }
        // A value-added catalog has further, empty units.
        return LongStream.concat(keys.build(), LongStream.iterate(-1, key -> key - 1))
                .limit(manifest.getUnitCount())
                .toArray();
    }

    /** Returns, for each unit of {@code manifest}, the size of its files that {@code predecessor} lacks. */
    static long[] computeAddedBytes(ReleaseManifest predecessor, ReleaseManifest manifest) {
        int[] baseUnits = mapUnits(predecessor, manifest);
        return IntStream.range(0, baseUnits.length)
                .mapToLong(unit -> {
                    Set<StoredFile> sharedFiles = Set.copyOf(predecessor.getUnitFiles(baseUnits[unit]));
                    return manifest.getUnitFiles(unit).stream()
                            .filter(file -> !sharedFiles.contains(file))
                            .mapToLong(StoredFile::size)
                            .sum();
                })
                .toArray();
    }

    private static int mapShard(ReleaseManifest base, String table, int shard, int shardsPerIndex) {
        int index = shard / shardsPerIndex;
        if (!base.getSchema().containsTable(table)
                || base.getTableEntry(table).getIndexShardsCount() == 0
                || index >= base.getSchema().getTable(table).listIndexes().size()) {
            return Math.floorMod(IdKeys.getKey(table + "/" + shard), base.getUnitCount());
        }
        return base.getFirstIndexUnit(new TableIndex(table, index))
                + (int) ((long) (shard % shardsPerIndex) * base.getShardsPerIndex(table) / shardsPerIndex);
    }
}

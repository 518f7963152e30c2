package org.skyshard.storage;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.file.FileCache;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.file.LookupSource;
import org.skyshard.storage.file.OpenFile;
import org.skyshard.storage.file.ReadAdvisor;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.IdIndex;
import org.skyshard.storage.release.IndexShard;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.ReplicatedTable;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.StoredFile;
import org.skyshard.storage.release.TableIndex;
import org.skyshard.storage.scan.ScanStore;

/**
 * Reads the release files under one worker's file store. Any read may throw {@code CorruptFileException}; once the file is
 * replaced, new chunk reads read the replacement. Thread-safe.
 */
public final class ChunkStore implements AutoCloseable {
    /** Bounds the reads that one request puts in the disk's queue at once. */
    private static final int MAXIMUM_ADVISED_KEY_COUNT = 64;

    private final FileCache cache;
    private final ScanStore scans;
    private final ReadAdvisor advisor = new ReadAdvisor(System::nanoTime);
    private final LongAdder lookupBytes = new LongAdder();
    private final Map<StoredFile, TableData> replicatedTables = new ConcurrentHashMap<>();

    public ChunkStore(Path root, StorageOptions options) {
        this(root::resolve, options);
    }

    /** {@code pathResolver} returns the location of a {@link StoredFile#name}. */
    public ChunkStore(Function<String, Path> pathResolver, StorageOptions options) {
        cache = new FileCache(pathResolver, options.directoryCacheBytes());
        scans = new ScanStore(cache, options);
    }

    public ScanStore getScanStore() {
        return scans;
    }

    /** Starts a chunk read that reads only the pages of the requested rows. It does no I/O yet. */
    public ChunkRead openLookup(ReleaseManifest manifest, int chunkId, LookupBudget budget) {
        return new ChunkRead(
                manifest,
                chunkId,
                lookupBytes,
                (name, entry, counter) -> openLookupSource(name, entry, counter, budget));
    }

    /** Returns true if recent lookups waited for the disk, so that {@code LookupPlanner.adviseSlices} is worth its cost. */
    public boolean isDiskBound() {
        return advisor.isActive();
    }

    /** Returns the same object for a release and table until {@link #evictFiles} removes it. */
    public TableData openReplicatedTable(ReleaseManifest manifest, String table) {
        FileEntry entry = manifest.getTableEntry(table).getReplicatedFile();
        return replicatedTables.computeIfAbsent(
                manifest.toStoredFile(entry),
                _ -> new ReplicatedTable(manifest.getTableEntry(table), createOpener(manifest.getLineage())));
    }

    /**
     * Returns the locations of these {@code IdKeys} keys in the ID index, in no particular order. An unknown key has none. This
     * worker must hold each key's {@link ReleaseManifest#getIndexUnit}.
     */
    public List<RowLocation> findRows(ReleaseManifest manifest, String table, long[] keys) {
        return findRows(manifest, new TableIndex(table, 0), keys, Integer.MAX_VALUE, new LookupBudget());
    }

    /** Searches any index, and stops after the first key with which the result exceeds {@code locationLimit}. */
    public List<RowLocation> findRows(
            ReleaseManifest manifest, TableIndex tableIndex, long[] keys, int locationLimit, LookupBudget budget) {
        long[] sorted = keys.clone();
        Arrays.sort(sorted);
        int shardCount = manifest.getShardsPerIndex(tableIndex.table());
        Map<Integer, IndexShard> shards = new HashMap<>();
        LongFunction<IndexShard> shardOpener = key -> shards.computeIfAbsent(
                manifest.getIndexUnit(tableIndex, key),
                unit -> new IndexShard(
                        FileParts.listFiles(manifest.getIndexShard(unit)).stream()
                                .<Supplier<IdIndex>>map(file -> Suppliers.memoize(
                                        () -> new IdIndex(openPages(manifest, file, budget), shardCount)))
                                .toList(),
                        manifest.getIndexChunks(tableIndex.table()),
                        manifest.getIndexShard(unit).getPartsCount() > 0 && tableIndex.hasUniqueKeys(manifest)));
        List<RowLocation> locations = new ArrayList<>();
        for (int first = 0; first < sorted.length; first += MAXIMUM_ADVISED_KEY_COUNT) {
            int end = Math.min(sorted.length, first + MAXIMUM_ADVISED_KEY_COUNT);
            shards.keySet().retainAll(Set.of(manifest.getIndexUnit(tableIndex, sorted[first])));
            for (int index = first; index < end; index++) {
                IndexShard shard = shardOpener.apply(sorted[index]);
                if (isDiskBound()) {
                    shard.adviseKey(sorted[index]);
                }
            }
            for (int index = first; index < end; index++) {
                if (index == 0 || sorted[index] != sorted[index - 1]) {
                    shardOpener.apply(sorted[index]).collectLocations(sorted[index], locations);
                }
                if (locations.size() > locationLimit) {
                    return locations;
                }
            }
        }
        return locations;
    }

    public long getLookupBytesRead() {
        return lookupBytes.sum();
    }

    /** Closes the cached files whose names start with the prefix. Call it after deleting them, to free their space. */
    public void evictFiles(String namePrefix) {
        replicatedTables.keySet().removeIf(file -> file.name().startsWith(namePrefix));
        cache.evictFiles(namePrefix);
        scans.columnCache.evictReleases(namePrefix);
    }

    @Override
    public void close() {
        cache.close();
    }

    /** The result does not refer to a manifest, which it would keep in memory. */
    private Function<FileEntry, FileSource> createOpener(String lineage) {
        return file -> openLookupSource(
                ReleaseFiles.toStoredFile(lineage, file).name(), file, lookupBytes::add, new LookupBudget());
    }

    private FileSource openPages(ReleaseManifest manifest, FileEntry entry, LookupBudget budget) {
        return openLookupSource(manifest.toStoredFile(entry).name(), entry, lookupBytes::add, budget);
    }

    private FileSource openLookupSource(String name, FileEntry entry, LongConsumer counter, LookupBudget budget) {
        long startNanos = System.nanoTime();
        OpenFile file = cache.openFile(name, entry, IoClass.LOOKUP);
        long nanos = System.nanoTime() - startNanos;
        advisor.recordRead(nanos);
        budget.addReadNanos(nanos);
        return new LookupSource(file, counter, advisor, budget);
    }
}

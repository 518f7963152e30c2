package org.skyshard.storage.scan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.file.FileCache;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.file.StorageOptions.ScanMode;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.SegmentReads.Source;

/** The scans' access to a {@code ChunkStore}'s files. Thread-safe. */
public final class ScanStore {
    /** Page headers and small unused columns lie between the extents. */
    private static final int PAGE_GAP_BYTES = 8 << 10;

    /** The rest is for the pages of lookups and for temporary files. */
    private static final double CACHE_SHARE = 0.85;
    /** If seeks are slow, a small page of a lookup saves as much time as a large read of a scan. */
    private static final double SLOW_SEEK_CACHE_SHARE = 0.4;

    final SeekCost seekCost = new SeekCost(System::nanoTime);
    public final ColumnCache columnCache;
    public final ColumnSharing columnSharing = new ColumnSharing();

    private final FileCache files;
    private final ScanMode mode;
    private final LongSupplier pageCacheBytes;
    private final ScanThrottle throttle;
    private final BufferPool pool = new BufferPool();
    private final LongAdder bytesRead = new LongAdder();

    public ScanStore(FileCache files, StorageOptions options) {
        this.files = files;
        mode = options.scanMode();
        throttle = new ScanThrottle(options.scanBytesPerSecond(), options.scanReadsPerSecond());
        pageCacheBytes = options.pageCacheBytes() < 0 ? PageCacheCapacity::estimateBytes : options::pageCacheBytes;
        columnCache = new ColumnCache(pageCacheBytes, System::nanoTime);
    }

    /** Returns the part of the page cache that the selected columns may use; 0 if cached reads are no faster than others. */
    public long getColumnCacheBytes() {
        return mode == ScanMode.DIRECT || throttle.isLimited()
                ? 0
                : Math.round((seekCost.isHigh() ? SLOW_SEEK_CACHE_SHARE : CACHE_SHARE) * pageCacheBytes.getAsLong());
    }

    /** @param chunks those that the scan reads on this worker */
    public List<ColumnCost> getColumnCosts(ReleaseManifest manifest, ScanDemand demand, RoaringBitmap chunks) {
        List<ColumnCost> costs = new ArrayList<>();
        demand.getAllColumns()
                .forEach((table, columns) -> costs.addAll(columnCache.getColumns(manifest, table, columns, chunks)));
        return costs;
    }

    /** Reads page directories, prunes the chunk's rows and divides them. */
    public ChunkScan openScan(
            ReleaseManifest manifest, int chunkId, String sliceTable, List<ScanDemand> demands, ScanSizes sizes) {
        return createScan(manifest, chunkId, chunkRead -> new ColumnScan(this, chunkRead, sliceTable, demands, sizes));
    }

    /** Opens one scan for demands on the same cell and partitioned table in any releases of one lineage. */
    public ChunkScan openScan(List<ChunkDemand> demands, ScanSizes sizes) {
        Map<String, List<Integer>> indexesByHash = IntStream.range(0, demands.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> demands.get(index).manifest().getHash()));
        List<VersionScan.Version> versions = new ArrayList<>();
        try {
            for (List<Integer> indexes : indexesByHash.values()) {
                List<ChunkDemand> selected = Lists.transform(indexes, demands::get);
                ChunkDemand first = selected.getFirst();
                versions.add(new VersionScan.Version(
                        createScan(
                                first.manifest().addCatalogs(Lists.transform(selected, ChunkDemand::manifest)),
                                first.chunkId(),
                                chunkRead -> new ColumnScan(
                                        this,
                                        chunkRead,
                                        first.sliceTable(),
                                        selected.stream()
                                                .map(ChunkDemand::demand)
                                                .toList(),
                                        sizes,
                                        SelectedRows.ALL,
                                        selected.stream().anyMatch(ChunkDemand::fillsCache))),
                        indexes));
            }
            return versions.size() == 1 ? versions.getFirst().scan() : new VersionScan(this, versions, sizes);
        } catch (RuntimeException | Error e) {
            versions.forEach(version -> version.scan().close());
            throw e;
        }
    }

    public FileCache getFileCache() {
        return files;
    }

    /** Returns the bytes of the pages and records that scans have loaded, whether from disk or from the page cache. */
    public long getBytesRead() {
        return bytesRead.sum();
    }

    /** Returns the native memory of the read buffers, in use or not. */
    public long getBufferBytes() {
        return pool.getAllocatedBytes();
    }

    /** Frees the read buffers that were not needed since the previous call. */
    public void freeIdleBuffers() {
        pool.freeIdleSlabs();
    }

    /** Returns the reads that {@code planner} adds, or frees their buffers if it fails. */
    SegmentReads planReads(long estimatedBytes, Consumer<SegmentReads> planner) {
        SegmentReads reads = new SegmentReads(pool, throttle, seekCost, 2 * estimatedBytes);
        try {
            planner.accept(reads);
            return reads;
        } catch (RuntimeException | Error e) {
            reads.close();
            throw e;
        }
    }

    /** Returns the largest gap between the pages of two extents that one read spans. */
    int getPageGapBytes() {
        return seekCost.isHigh() ? 2 * seekCost.getBytes() : PAGE_GAP_BYTES;
    }

    Source selectSource(ScanFile file, long offset, long length, boolean admitted) {
        if (mode == ScanMode.DIRECT) {
            return Source.DISK;
        }
        if (file.mapping != null && file.file.isCached(offset, length)) {
            return mode == ScanMode.MAPPED || mode == ScanMode.AUTO && columnCache.isComplete()
                    ? Source.MAPPING
                    : Source.PAGE_CACHE;
        }
        return admitted || mode != ScanMode.AUTO ? Source.DISK_THROUGH_PAGE_CACHE : Source.DISK;
    }

    boolean countsAsMiss(Source source) {
        return throttle.isLimited() || !source.isResident();
    }

    <T> T createScan(ReleaseManifest manifest, int chunkId, Function<ChunkRead, T> factory) {
        ChunkRead chunkRead = openChunkRead(manifest, chunkId);
        try {
            return factory.apply(chunkRead);
        } catch (RuntimeException | Error e) {
            chunkRead.close();
            throw e;
        }
    }

    private ChunkRead openChunkRead(ReleaseManifest manifest, int chunkId) {
        return new ChunkRead(
                manifest,
                chunkId,
                bytesRead,
                (name, entry, counter) ->
                        new ScanFile(files.openFile(name, entry, IoClass.SCAN_DEMAND), throttle, counter));
    }
}

package org.skyshard.worker;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.skyshard.cluster.NodeConfiguration;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.Settings;
import org.skyshard.cluster.Subscription;
import org.skyshard.cluster.release.WorkerReleases;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.TableProvider;
import org.skyshard.storage.ChunkStore;
import org.skyshard.storage.ChunkVisit;
import org.skyshard.storage.CorruptFileException;
import org.skyshard.storage.ReleaseManifest;
import org.skyshard.storage.RowLocation;
import org.skyshard.storage.SlicePlanner;
import org.skyshard.storage.StorageOptions;
import org.skyshard.worker.convoy.ChunkLoader;
import org.skyshard.worker.convoy.ColumnSet;

/** A worker's access to its release files. A file that fails a read is reported for repair. Thread-safe. */
final class WorkerStorage implements TableProvider, AutoCloseable {
    /** A slice takes 80 queries about 100 ms: short enough to switch convoys, long enough to amortize its set-up. */
    private static final int PARENT_SLICE_ROW_COUNT = 32_768;

    private static final int CHILD_SLICE_ROW_COUNT = 262_144;

    private final WorkerReleases releases;
    private final ChunkStore store;
    private final Subscription invalidation;

    WorkerStorage(NodeRuntime runtime) {
        this.releases = runtime.getWorkerReleases();
        this.store = new ChunkStore(runtime.getFileStore().resolvePath(""), readOptions(runtime.getConfiguration()));
        this.invalidation = releases.addInvalidationListener(store::evictFiles);
        runtime.getCounters().registerGauge("scan_bytes_read", store::getScanBytesRead);
        runtime.getCounters().registerGauge("lookup_bytes_read", store::getLookupBytesRead);
    }

    private static StorageOptions readOptions(NodeConfiguration configuration) {
        Settings settings = configuration.settings();
        String modeName = settings.getString(
                "scan.mode", StorageOptions.DEFAULTS.scanMode().name());
        StorageOptions.ScanMode mode;
        try {
            mode = StorageOptions.ScanMode.valueOf(modeName.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "setting scan.mode must be mapped, buffered or direct, but is '" + modeName + "'",
                    e);
        }
        return new StorageOptions(
                mode,
                settings.getBytes("storage.directory_cache", configuration.memoryBytes() / 10),
                settings.getBytes("scan.bytes_per_second", 0),
                settings.getInt("scan.reads_per_second", 0));
    }

    ReleaseManifest getManifest(String manifestHash) {
        return releases.getManifest(manifestHash);
    }

    ChunkVisit openLookup(ReleaseManifest manifest, int chunk) {
        return store.openLookup(manifest, chunk);
    }

    boolean isDiskBound() {
        return store.isDiskBound();
    }

    List<RowLocation> findRows(String manifestHash, String table, long[] keys) {
        try {
            return store.findRows(getManifest(manifestHash), table, keys);
        } catch (SkyshardException e) {
            reportFailure(manifestHash, e);
            throw e;
        }
    }

    @Override
    public TableData getTable(TaskRequest request, String table) {
        return store.openReplicatedTable(getManifest(request.getManifestHash()), table);
    }

    @Override
    public int getIdColumn(TaskRequest request, String table) {
        return getManifest(request.getManifestHash())
                .getSchema()
                .getTable(table)
                .idColumn();
    }

    @Override
    public void reportFailure(String manifestHash, SkyshardException failure) {
        if (failure instanceof CorruptFileException corruption) {
            releases.reportDamagedFile(manifestHash, corruption.getFileName());
        }
    }

    ChunkLoader createLoader(String manifestHash) {
        return new ReleaseLoader(getManifest(manifestHash));
    }

    @Override
    public void close() {
        invalidation.close();
        store.close();
    }

    private final class ReleaseLoader implements ChunkLoader {
        private final ReleaseManifest manifest;

        ReleaseLoader(ReleaseManifest manifest) {
            this.manifest = manifest;
        }

        @Override
        public long getByteCount(int chunk, ColumnSet columns) {
            double byteCount = 0;
            for (Map.Entry<String, BitSet> entry : columns.chunkColumns().entrySet()) {
                TableSchema table = manifest.getSchema().getTable(entry.getKey());
                byteCount += (double) manifest.getRowCount(chunk, table.name())
                        / Math.max(1, table.rowCount())
                        * sumColumnBytes(table, entry.getValue());
            }
            return Math.round(byteCount);
        }

        private static long sumColumnBytes(TableSchema table, BitSet columns) {
            long byteCount = 0;
            for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
                byteCount += table.statistics().get(column).byteCount();
            }
            return byteCount;
        }

        @Override
        public LoadedChunk load(int chunk, String sliceTable, ColumnSet columns) {
            ChunkVisit visit = store.openScan(manifest, chunk);
            try {
                columns.chunkColumns()
                        .forEach((table, indexes) ->
                                visit.prefetch(table, indexes.stream().toArray()));
                columns.overlapColumns()
                        .forEach((table, indexes) ->
                                visit.prefetchOverlap(table, indexes.stream().toArray()));
                List<String> childTables = columns.chunkColumns().keySet().stream()
                        .filter(table -> manifest.getSchema().getTable(table).kind() == TableKind.CHILD)
                        .toList();
                return new LoadedChunk(
                        visit,
                        SlicePlanner.findSlices(
                                visit,
                                sliceTable,
                                childTables,
                                List.of(),
                                childTables.isEmpty() ? PARENT_SLICE_ROW_COUNT : CHILD_SLICE_ROW_COUNT),
                        visit::close);
            } catch (RuntimeException | Error e) {
                visit.close();
                throw e;
            }
        }
    }
}

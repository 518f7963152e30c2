package org.skyshard.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.TableProvider;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.ingest.partition.ReleaseRouter;
import org.skyshard.storage.ChunkStore;
import org.skyshard.storage.file.CorruptFileException;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.QueryManifests;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.release.TableIndex;
import org.skyshard.storage.scan.ScanStore;

/** A worker's access to its release files. A file that fails a read is reported for repair. Thread-safe. */
final class WorkerStorage implements TableProvider, AutoCloseable {
    /** Divided among the tasks of a routing stage, since their reads of the index compete with lookups. */
    private static final int CONCURRENT_INDEX_REQUEST_COUNT = 16;

    private final PeerIdLocator locator;
    private final WorkerReleases releases;
    private final ChunkStore store;
    private final Subscription invalidation;
    private final BackgroundTask bufferRelease;

    WorkerStorage(
            NodeConfiguration configuration,
            CachePool directoryCache,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            FileStore fileStore,
            WorkerReleases releases) {
        this.locator = new PeerIdLocator(membership, channels, releases);
        this.releases = releases;
        this.store = new ChunkStore(fileStore::resolvePath, readOptions(configuration, directoryCache));
        store.getScanStore().getFileCache().listCaches().forEach(directoryCache::addCache);
        this.invalidation = releases.addInvalidationListener(store::evictFiles);
        this.bufferRelease =
                new BackgroundTask("scan-buffers", Duration.ofSeconds(20), store.getScanStore()::freeIdleBuffers);
        bufferRelease.start();
        counters.registerGauge("scan_bytes_read", store.getScanStore()::getBytesRead);
        counters.registerGauge("scan_buffer_bytes", store.getScanStore()::getBufferBytes);
        counters.registerGauge("lookup_bytes_read", store::getLookupBytesRead);
    }

    private static StorageOptions readOptions(NodeConfiguration configuration, CachePool directoryCache) {
        Settings settings = configuration.settings();
        StorageOptions.ScanMode mode = StorageOptions.ScanMode.valueOf(
                settings.getValue(NodeSettings.SCAN_MODE).toUpperCase(Locale.ROOT));
        return new StorageOptions(
                mode,
                directoryCache.getMaximumBytes() / 2,
                settings.findValue(NodeSettings.SCAN_BYTES_PER_SECOND).orElse(0L),
                settings.findValue(NodeSettings.SCAN_READS_PER_SECOND).orElse(0),
                settings.findValue(NodeSettings.SCAN_PAGE_CACHE).orElse(-1L));
    }

    ReleaseManifest getManifest(String manifestHash) {
        return releases.getManifest(manifestHash);
    }

    /** Returns the manifest through which the task reads the table. */
    ReleaseManifest getManifest(TaskRequest request, String table) {
        return getManifests(request).getManifest(table);
    }

    private QueryManifests getManifests(TaskRequest request) {
        List<ReleaseManifest> manifests = new ArrayList<>();
        manifests.add(getManifest(request.getManifestHash()));
        request.getOtherManifestHashesList().forEach(hash -> manifests.add(getManifest(hash)));
        return new QueryManifests(manifests);
    }

    @Override
    public ChunkRouter getChunkRouter(TaskRequest request) {
        return new ReleaseRouter(
                getManifests(request),
                locator,
                Math.ceilDiv(CONCURRENT_INDEX_REQUEST_COUNT, Math.max(1, request.getStageTaskCount())));
    }

    ChunkRead openLookup(ReleaseManifest manifest, int chunk, LookupBudget budget) {
        return store.openLookup(manifest, chunk, budget);
    }

    boolean isDiskBound() {
        return store.isDiskBound();
    }

    List<RowLocation> findRows(
            String manifestHash, TableIndex index, long[] keys, int locationLimit, LookupBudget budget) {
        try {
            return store.findRows(getManifest(manifestHash), index, keys, locationLimit, budget);
        } catch (SkyshardException e) {
            reportFailure(manifestHash, e);
            throw e;
        }
    }

    @Override
    public TableData getTable(TaskRequest request, String table) {
        return store.openReplicatedTable(getManifest(request, table), table);
    }

    @Override
    public int getIdColumn(TaskRequest request, String table) {
        return getManifest(request, table).getSchema().getTable(table).idColumn();
    }

    @Override
    public void reportFailure(String manifestHash, SkyshardException failure) {
        if (failure instanceof CorruptFileException corruption) {
            releases.reportDamagedFile(manifestHash, corruption.getFileName());
        }
    }

    ScanStore getScanStore() {
        return store.getScanStore();
    }

    @Override
    public void close() {
        invalidation.close();
        bufferRelease.close();
        store.close();
    }
}

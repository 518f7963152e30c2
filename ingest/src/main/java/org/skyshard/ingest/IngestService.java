package org.skyshard.ingest;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.cluster.rpc.DiskBoundCalls;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.task.ExecutionThreads;
import org.skyshard.ingest.objectcache.SharedObjectCache;
import org.skyshard.ingest.partition.UnitMemory;
import org.skyshard.ingest.proto.Acknowledgment;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.FetchResponse;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.ListRequest;
import org.skyshard.ingest.proto.ObjectBytes;
import org.skyshard.ingest.proto.ObjectRange;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.Retention;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.proto.UnitSet;
import org.skyshard.ingest.reader.ParquetFormat;
import org.skyshard.ingest.shuffle.ShuffleReader;
import org.skyshard.ingest.shuffle.UnitStore;
import org.skyshard.ingest.unit.LoadPhase;
import org.skyshard.ingest.unit.ResultSplits;
import org.skyshard.ingest.unit.StoredParents;
import org.skyshard.ingest.unit.UnitRunner;

/** A worker's part in loading and generating releases. */
public final class IngestService extends IngestGrpc.IngestImplBase implements AutoCloseable {
    private static final int MAXIMUM_CONTEXTS_PER_RELEASE = 4;
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(2);

    private final NodeInfo localNode;
    private final Membership membership;
    private final RpcChannels channels;
    private final FileStore fileStore;
    private final UnitStore store;
    private final StoredParents storedParents;
    private final ResultSplits resultSplits;
    private final UnitRunner runner;
    private final UnitWatchdog watchdog;
    private final RunningUnits units;
    private final UnitRetention retention;
    private final SharedObjectCache objectCache;
    private final BackgroundTask sweeper;

    /** Serves the requests that read the disk, so that they never wait behind a unit. */
    private final ExecutorService diskExecutor;

    /** By release, then by ID. A context has no timeout, because one unit may run for hours. */
    private final Map<String, Map<String, LoadPhase>> phases = new ConcurrentHashMap<>();

    /** By release. */
    private final Map<String, Set<String>> liveWorkerIds = new ConcurrentHashMap<>();

    /** {@code hasIdlePriority} must be true if it is for scans, which a load would otherwise starve. */
    public IngestService(
            NodeConfiguration configuration,
            WorkerMemory memory,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            FileStore fileStore,
            RemoteFiles remoteFiles,
            ReplicatedFiles replicatedFiles,
            WorkerReleases releases,
            boolean hasIdlePriority) {
        this.resultSplits = new ResultSplits(replicatedFiles::openRange);
        this.storedParents = new StoredParents(releases, fileStore);
        this.localNode = localNode;
        this.membership = membership;
        this.channels = channels;

        int threadCount = UnitMemory.getConcurrentUnitCount(configuration.memoryBytes(), configuration.coreCount());
        this.fileStore = fileStore;
        store = new UnitStore(fileStore);
        runner = new UnitRunner(localNode, counters, fileStore, remoteFiles, store, threadCount, memory.loadSorts);
        ParquetFormat.setDecoderMemory(memory.parquetDecoders);
        Function<String, ThreadFactory> createFactory =
                hasIdlePriority ? ExecutionThreads::createIdleFactory : ExecutionThreads::createBulkFactory;
        ParquetFormat.setDecoderThreadFactory(createFactory.apply("parquet-decoder"));
        watchdog = new UnitWatchdog(
                localNode.id(),
                configuration
                        .settings()
                        .getValue(NodeSettings.DISK_TIMEOUT)
                        .multipliedBy(ReleaseServices.HUNG_FILE_TIMEOUT_FACTOR),
                threadCount);
        // Half of these threads wait for the disk or for their turn to compute.
        units = new RunningUnits(
                runner, ExecutionThreads.createPool(createFactory.apply("ingest"), 2 * threadCount), watchdog);
        diskExecutor = ExecutionThreads.createBulkPool("ingest-disk", threadCount + 4);
        retention = new UnitRetention(fileStore, release -> {
            phases.remove(release);
            liveWorkerIds.remove(release);
            units.cancelRelease(release);
        });
        objectCache = new SharedObjectCache(configuration.settings(), localNode, membership, channels, fileStore);
        sweeper = new BackgroundTask(
                "ingest-sweeper",
                SWEEP_INTERVAL,
                () -> objectCache.evictUnneededBlocks(retention.deleteExpiredUnits()));
        sweeper.start();
    }

    @Override
    public void openPhase(PhaseContext context, StreamObserver<Acknowledgment> observer) {
        DiskBoundCalls.sendResponse(observer, () -> {
            String release = context.getKey().getRelease();
            // An outdated coordinator does not know which formats this worker writes.
            FormatLevel.checkNodes(membership, FormatLevel.CURRENT, "write release " + release);
            retention.registerLoad(release, context.getDirectory());
            ShuffleReader input =
                    new ShuffleReader(localNode, channels, store, context, worker -> isLive(release, worker));
            phases.computeIfAbsent(release, _ -> createContextMap())
                    .put(context.getId(), new LoadPhase(context, input, storedParents, resultSplits));
            return Acknowledgment.getDefaultInstance();
        });
    }

    /** Evicts in LRU order: a frequency-based cache would keep finished phases and drop a new one. */
    private static Map<String, LoadPhase> createContextMap() {
        return Collections.synchronizedMap(new LinkedHashMap<>(MAXIMUM_CONTEXTS_PER_RELEASE, 1, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, LoadPhase> eldest) {
                return size() > MAXIMUM_CONTEXTS_PER_RELEASE;
            }
        });
    }

    @Override
    public void runUnit(UnitRequest request, StreamObserver<UnitResult> observer) {
        RpcErrors.sendResponse(observer, () -> {
            LoadPhase phase = phases.values().stream()
                    .map(contexts -> contexts.get(request.getContextId()))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseThrow(() -> new SkyshardException(
                            ErrorCode.UNAVAILABLE, "the worker has lost the context " + request.getContextId()));
            String release = phase.getContext().getKey().getRelease();
            Optional<UnitResult> stored = watchdog.waitForResult(
                    release,
                    diskExecutor.submit(() -> watchdog.watchUnit(
                            release,
                            request,
                            () -> Optional.ofNullable(runner.findResult(phase.getContext(), request)))));
            UnitResult result = stored.isEmpty() ? units.runUnit(phase, request) : stored.get();
            runner.replicateFiles(phase.getContext(), request, result);
            return result;
        });
    }

    @Override
    public void listUnits(ListRequest request, StreamObserver<UnitSet> observer) {
        liveWorkerIds.put(request.getKey().getRelease(), Set.copyOf(request.getWorkerIdsList()));
        DiskBoundCalls.sendResponse(observer, () -> {
            // The coordinator runs its attempt on the workers that answer this request.
            watchdog.checkRelease(request.getKey().getRelease());
            return UnitSet.newBuilder()
                    .addAllFingerprints(units.listUnits(request.getKey()))
                    .addAllFingerprints(store.listUnits(request.getKey()))
                    .setHasFullDisk(fileStore.getReplicaBytes() == 0)
                    .setDiskUsage(LoadDiskUsage.measureUsage(fileStore, request))
                    .build();
        });
    }

    @Override
    public void discardUnits(UnitSet request, StreamObserver<Acknowledgment> observer) {
        DiskBoundCalls.sendResponse(observer, () -> {
            for (long fingerprint : request.getFingerprintsList()) {
                units.cancelUnit(request.getKey(), fingerprint);
                store.deleteUnit(request.getKey(), fingerprint);
            }
            return Acknowledgment.getDefaultInstance();
        });
    }

    @Override
    public void retainUnits(Retention request, StreamObserver<Retention> observer) {
        DiskBoundCalls.sendResponse(
                observer,
                () -> request.toBuilder()
                        .setRetained(retention.setRetained(request.getRelease(), request.getRetained()))
                        .build());
    }

    @Override
    public void fetchBlocks(FetchRequest request, StreamObserver<FetchResponse> observer) {
        diskExecutor.execute(() -> RpcErrors.sendResponse(observer, () -> store.fetchBlocks(request)));
    }

    @Override
    public void readObjectRange(ObjectRange range, StreamObserver<ObjectBytes> observer) {
        objectCache.sendRange(range, observer);
    }

    @Override
    public void close() {
        sweeper.close();
        objectCache.close();
        watchdog.close();
        units.close();
        diskExecutor.shutdown();
    }

    private boolean isLive(String release, Peer worker) {
        Set<String> ids = liveWorkerIds.get(release);
        return ids == null || ids.contains(worker.getId());
    }
}

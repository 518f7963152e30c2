package org.skyshard.testing.scale;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.skyshard.cluster.proto.ReplicaStatusRequest;
import org.skyshard.cluster.proto.VerifiedReplicas;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.partial.FrameIndexer;
import org.skyshard.exchange.protocol.ChunkRowsList;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.LocateIdsRequest;
import org.skyshard.exchange.protocol.PackPartialsRequest;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PersistPartialResponse;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.exchange.protocol.YieldResponse;

/** Simulated workers in this JVM. Each has its own gRPC server and its own session with the metadata store. */
final class WorkerFleet implements AutoCloseable {
    /** The chunks of one query that workers have received, and when the last of them arrived. */
    record Dispatch(int chunkCount, long lastNanos) {}

    private record Worker(RpcServer server, NodeRegistration registration, Future<?> ticks) {}

    private static final int WORKERS_PER_FAILURE_DOMAIN = 10;

    /** The payloads beyond the inline limit, by query and name, which any worker can relay. A restart loses them. */
    final Map<String, Map<String, ByteString>> storedFrames = new ConcurrentHashMap<>();

    private final int workerCount;
    private final int chunkCount;
    private final double nanosPerChunk;
    private final Counters counters = new Counters();
    private final SimulatedFiles files = new SimulatedFiles(counters);
    private final Map<String, Dispatch> dispatches = new ConcurrentHashMap<>();
    private final Map<ByteString, SyntheticOutput> scanOutputs = new ConcurrentHashMap<>();
    private final Map<String, VerifiedReplicas> replicasByWorker = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            4, Thread.ofPlatform().daemon().name("tick-", 0).factory());
    /** Kept across restarts: one JVM needs most of a minute to replace 1,000 sessions under load. */
    private final List<ZooKeeperStore> sessions;

    private List<Worker> workers = List.of();

    WorkerFleet(String metadataAddresses, int workerCount, int chunkCount, Duration passDuration) {
        sessions = Concurrency.mapInParallel(
                Collections.nCopies(workerCount, metadataAddresses),
                addresses -> new ZooKeeperStore(addresses, ZooKeeperStore.DEFAULT_SESSION_TIMEOUT, null));
        this.workerCount = workerCount;
        this.chunkCount = chunkCount;
        nanosPerChunk = (double) passDuration.toNanos() * workerCount / chunkCount;
    }

    /** Starts all workers at once, each with a new incarnation and port, and returns when they are registered. */
    void startWorkers() {
        workers = Concurrency.mapInParallel(
                IntStream.range(0, workerCount).boxed().toList(), this::startWorker);
    }

    private Worker startWorker(int index) {
        String id = "worker-" + index;
        RpcServer server = new RpcServer(id, "127.0.0.1", 0, null);
        String domain = "rack-" + index % Math.max(3, workerCount / WORKERS_PER_FAILURE_DOMAIN);
        NodeInfo node = new NodeInfo(
                id,
                NodeRole.WORKER,
                ThreadLocalRandom.current().nextLong(),
                "127.0.0.1",
                server.getPort(),
                domain,
                32,
                16L << 30,
                "");
        Random random = new Random(id.hashCode());
        long tickMillis = SimulatedTasks.TICK_INTERVAL.toMillis();
        long firstTickMillis = random.nextLong(tickMillis);
        SimulatedTasks tasks = new SimulatedTasks(this, node, random.nextDouble(0.95, 1.05));
        List.of(tasks, files, new SimulatedChunks(tasks), new SimulatedReplicas(id))
                .forEach(server::addService);
        ZooKeeperStore metadata = sessions.get(index);
        Concurrency.waitUntil(metadata::isConnected, Duration.ofMinutes(1));
        return new Worker(
                server,
                new NodeRegistration(metadata, node, node.id()),
                timer.scheduleWithFixedDelay(tasks::advanceScans, firstTickMillis, tickMillis, TimeUnit.MILLISECONDS));
    }

    /** Closes all connections without ending any task, and then deregisters the workers. */
    void stopWorkers() {
        storedFrames.clear();
        var _ = Concurrency.mapInParallel(workers, worker -> {
            worker.ticks().cancel(false);
            worker.server().close();
            worker.registration().close();
            return worker;
        });
        workers = List.of();
    }

    /** Makes the workers report the release's present replicas as verified. They never copy one. */
    void storeRelease(PinnedRelease release) {
        Placement placement = release.getPlacement();
        placement
                .getWorkerIds()
                .forEach(id -> replicasByWorker.put(
                        id,
                        VerifiedReplicas.newBuilder()
                                .setManifestHash(release.getManifest().getHash())
                                .addAllAssignedUnits(Ints.asList(placement.findUnits(id)))
                                .build()));
    }

    Counters getCounters() {
        return counters;
    }

    double getNanosPerChunk() {
        return nanosPerChunk;
    }

    SyntheticOutput getScanOutput(ByteString encodedStage) {
        return scanOutputs.computeIfAbsent(encodedStage, SyntheticOutput::new);
    }

    void recordDispatch(String queryId, int taskChunkCount) {
        counters.getCounter("dispatched_chunks").add(taskChunkCount);
        dispatches.compute(
                queryId,
                (_, earlier) ->
                        new Dispatch(taskChunkCount + (earlier == null ? 0 : earlier.chunkCount()), System.nanoTime()));
    }

    Dispatch getDispatch(String queryId) {
        return dispatches.getOrDefault(queryId, new Dispatch(0, 0));
    }

    /** Returns the chunk in which the simulated index finds a key. */
    int locateKey(long key) {
        return Math.floorMod(key, chunkCount);
    }

    @Override
    public void close() {
        stopWorkers();
        timer.shutdownNow();
        var _ = Concurrency.mapInParallel(sessions, session -> {
            session.close();
            return session;
        });
    }

    /** Its ID index contains every key. */
    private final class SimulatedChunks extends ChunkServiceGrpc.ChunkServiceImplBase {
        private final SimulatedTasks tasks;

        SimulatedChunks(SimulatedTasks tasks) {
            this.tasks = tasks;
        }

        @Override
        public void locateIds(LocateIdsRequest request, StreamObserver<ChunkRowsList> observer) {
            ChunkRowsList.Builder rows = ChunkRowsList.newBuilder();
            request.getKeysList()
                    .forEach(key ->
                            rows.addChunksBuilder().setChunk(locateKey(key)).addRows(0));
            RpcErrors.sendResponse(observer, rows::build);
        }

        /** Keeps the rows as plain frames. */
        @Override
        public void packPartials(PackPartialsRequest request, StreamObserver<PersistPartialResponse> observer) {
            RpcErrors.sendResponse(observer, () -> {
                byte[] bytes = ByteString.copyFrom(Lists.transform(
                                request.getPartialsList(),
                                partial -> readFrames(request.getQuery().getId(), partial)))
                        .toByteArray();
                FrameIndexer indexer = new FrameIndexer();
                indexer.addFrames(ByteBuffer.wrap(bytes));
                FileReferenceMessage file =
                        files.storeFile(List.of(FileBlocks.wrapBytes(bytes, 0, bytes.length).toBuilder()
                                .setName(request.getFileName())
                                .build()));
                return PersistPartialResponse.newBuilder()
                        .setSizeBytes(file.getSizeBytes())
                        .setChecksum(file.getChecksum())
                        .setIndex(indexer.buildIndex())
                        .build();
            });
        }

        private ByteString readFrames(String queryId, Partial partial) {
            ByteString frames = partial.getHolderId().isEmpty()
                    ? partial.getInlinePartitionsOrThrow(0)
                    : storedFrames.getOrDefault(queryId, Map.of()).get(partial.getName());
            if (frames == null) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "no worker holds partial result " + partial.getName());
            }
            return frames;
        }

        @Override
        public void yieldChunks(YieldRequest request, StreamObserver<YieldResponse> observer) {
            RpcErrors.sendResponse(
                    observer,
                    () -> YieldResponse.newBuilder()
                            .setChunkCount(tasks.yieldChunks(request.getChunks(), ""))
                            .build());
        }

        @Override
        public void transferChunks(TransferOffer offer, StreamObserver<YieldResponse> observer) {
            TransferOffer.Peer peer = offer.getPeers(0);
            RpcErrors.sendResponse(
                    observer,
                    () -> YieldResponse.newBuilder()
                            .setChunkCount(tasks.transferChunks(offer.getQueryId(), peer.getChunks(), peer.getId()))
                            .build());
        }
    }

    /** Reports every replica as present and intact. */
    private final class SimulatedReplicas extends ReplicaServiceGrpc.ReplicaServiceImplBase {
        private final String workerId;

        SimulatedReplicas(String workerId) {
            this.workerId = workerId;
        }

        @Override
        public void verifyReplicas(ReleaseRecord release, StreamObserver<VerifyReplicasResponse> observer) {
            RpcErrors.sendResponse(observer, VerifyReplicasResponse::getDefaultInstance);
        }

        @Override
        public void getReplicaStatus(ReplicaStatusRequest request, StreamObserver<ReplicaStatus> observer) {
            VerifiedReplicas replicas = replicasByWorker.getOrDefault(workerId, VerifiedReplicas.getDefaultInstance());
            ReplicaStatus.Builder status = ReplicaStatus.newBuilder().setFingerprint(replicas.hashCode());
            if (request.getKnownFingerprint() != status.getFingerprint()) {
                status.addReleases(replicas);
            }
            RpcErrors.sendResponse(observer, status::build);
        }
    }
}

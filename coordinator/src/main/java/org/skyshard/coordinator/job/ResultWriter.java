package org.skyshard.coordinator.job;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.RepairOutcome;
import org.skyshard.cluster.file.ReplicaState;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.transfer.GrpcRemoteFiles;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.PackingPlan;
import org.skyshard.coordinator.job.store.WriteSequences;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.query.QueryOutput;
import org.skyshard.exchange.partial.FrameIndexer;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.PartialReader;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.FrameIndex;
import org.skyshard.exchange.protocol.PackPartialsRequest;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PersistPartialRequest;
import org.skyshard.exchange.protocol.PersistPartialResponse;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a job's result durable. A large partial stays on the worker that produced it and is copied from there, while
 * the scan continues; small ones are packed together, by workers unless they are few. For one thread.
 */
final class ResultWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResultWriter.class);
    private static final int MINIMUM_UNPACKED_BYTES = 1 << 20;
    private static final int CONCURRENT_PART_COUNT = 16;
    /** Afterwards the coordinator packs the partials itself, which avoids a slow disk. */
    private static final Duration PACKING_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration COPY_SUSPENSION = Duration.ofSeconds(10);

    private record StoredPart(FileReference reference, FrameIndex index) {}

    /** {@code partials} are those that a worker stores in the part, and empty if the coordinator does. */
    private record PendingPart(CompletableFuture<StoredPart> file, List<Partial> partials, boolean isLarge) {}

    /** {@code workers} were registered and not draining when the write began. */
    private record LargePart(CompletableFuture<StoredPart> file, List<NodeInfo> workers, boolean repaired) {}

    private final Membership membership;
    private final ReleaseCatalog catalog;
    private final RpcChannels channels;
    private final JobFiles files;
    private final PartialFetcher fetcher;
    private final PartPacker packer;
    private final QueryKey key;
    private final String user;
    private final ExecutorService threads;

    private final Map<String, LargePart> partsByPartialName = new HashMap<>();

    /** The holders from which a copy has just failed. Their queued parts do not each wait for a timeout. */
    private final Set<String> uncopyableHolderIds = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(COPY_SUSPENSION)
            .<String, Boolean>build()
            .asMap());

    private Subscription pendingWrite = () -> {};

    private volatile long writeSequence = WriteSequences.NONE;
    private volatile boolean closed;

    ResultWriter(JobStorage storage, OutputServices outputServices, QueryKey key, String user) {
        this.packer = outputServices.partPacker();
        this.user = user;
        this.membership = storage.membership();
        this.catalog = storage.catalog();
        this.channels = outputServices.channels();
        this.files = storage.files();
        this.fetcher = outputServices.fetcher();
        this.key = key;

        this.threads = Executors.newFixedThreadPool(
                Math.max(CONCURRENT_PART_COUNT, membership.getWorkers().size() / 4),
                Thread.ofVirtual().factory());
    }

    /** Sets the attempt's number of {@link WriteSequences}, before the first write. */
    void setWriteSequence(long sequence) {
        writeSequence = sequence;
    }

    /** Starts storing a partial that is expected to belong to the result, if it is large. Does not block. */
    void prepareLargePart(Partial partial) {
        var _ = findOrStartLargePart(partial);
    }

    /**
     * Returns the parts with the output's rows, once all replicas are synced. A lost partial is an {@link UnreadablePartialException}.
     *
     * @param stage produced the partials; null for the output of EXPLAIN
     */
    JobResult.Builder writeParts(QueryOutput output, @Nullable Stage stage) throws InterruptedException {
        List<Partial> partials = new ArrayList<>(output.partials());
        if (stage != null
                && stage.getKind() == Stage.Kind.CHUNKS
                && output.rowCount()
                        == partials.stream().mapToLong(Partial::getRowCount).sum()) {
            // Small partials between large ones would each become a part.
            partials.sort(
                    Comparator.comparing(partial -> Partials.getDecodedByteCount(partial) < MINIMUM_UNPACKED_BYTES));
        }
        uncopyableHolderIds.clear();
        pendingWrite.close();
        pendingWrite = files.getPendingWrites().registerWrite(catalog.getDrainingWorkerIds());
        Set<NodeInfo> workers = Set.copyOf(catalog.getPlacementWorkers());
        // A write that began with other workers must end before its holders can be checked.
        partsByPartialName
                .values()
                .removeIf(part -> part.file().isCompletedExceptionally()
                        || (!workers.containsAll(part.workers())
                                && part.file()
                                        .handle((_, failure) -> failure != null)
                                        .join()));
        partials.forEach(partial -> partsByPartialName.computeIfPresent(
                partial.getName(), (_, part) -> needsCheck(part, workers) ? startRepair(part) : part));
        // A part that cannot be repaired is written again from its partial.
        partsByPartialName
                .values()
                .removeIf(part -> part.repaired()
                        && part.file().handle((_, failure) -> failure != null).join());
        JobResult.Builder result = JobResult.newBuilder();
        for (PendingPart part : startParts(partials, output.rowCount(), stage)) {
            addPart(part, result);
        }
        return result;
    }

    /** Returns further parts, once all replicas are synced. Call it after {@link #writeParts}. */
    JobResult writeRows(long byteCount, Supplier<BatchSource> rows) throws InterruptedException {
        JobResult.Builder result = JobResult.newBuilder();
        for (CompletableFuture<StoredPart> file : packer.packRows(user, byteCount, rows, this::startPackedPart)) {
            addPart(new PendingPart(file, List.of(), false), result);
        }
        return result.build();
    }

    private List<PendingPart> startParts(List<Partial> partials, long rowCount, @Nullable Stage stage)
            throws InterruptedException {
        List<PendingPart> parts = new ArrayList<>();
        List<Partial> smallPartials = new ArrayList<>();
        long excessRowCount = -rowCount;
        for (Partial partial : partials) {
            excessRowCount += partial.getRowCount();
            CompletableFuture<StoredPart> largePart = excessRowCount > 0 ? null : findOrStartLargePart(partial);
            if (largePart == null) {
                smallPartials.add(partial);
            } else {
                parts.addAll(startPacking(smallPartials, 0, stage));
                smallPartials.clear();
                parts.add(new PendingPart(largePart, List.of(partial), true));
            }
        }
        parts.addAll(startPacking(smallPartials, excessRowCount, stage));
        return parts;
    }

    private void addPart(PendingPart part, JobResult.Builder result) throws InterruptedException {
        try {
            StoredPart stored = part.file().get();
            result.addParts(stored.reference().toMessage()).addPartIndexes(stored.index());
        } catch (ExecutionException e) {
            SkyshardException failure = SkyshardException.classify(e);
            if (part.partials().isEmpty() || (part.isLarge() && !isCopyFailure(failure))) {
                throw failure;
            }
            // The coordinator's own read shows whether a partial is lost.
            LOG.info("a worker cannot store partials of job {}: {}", key.getId(), e.getMessage());
            for (PendingPart repeated : packPartials(part.partials(), 0)) {
                addPart(repeated, result);
            }
        }
    }

    /** Returns true if other workers could not copy a large partial, whose holder the coordinator may still reach. */
    private static boolean isCopyFailure(SkyshardException failure) {
        return failure.getCode() == ErrorCode.UNAVAILABLE && !(failure instanceof UnreadablePartialException);
    }

    private List<PendingPart> startPacking(List<Partial> partials, long excessRowCount, @Nullable Stage stage)
            throws InterruptedException {
        List<List<Partial>> groups = PackingPlan.groupPartials(partials);
        if (groups.isEmpty() || stage == null) {
            return packPartials(partials, excessRowCount);
        }
        List<PendingPart> parts = new ArrayList<>();
        for (List<Partial> group : excessRowCount > 0 ? groups.subList(0, groups.size() - 1) : groups) {
            parts.add(new PendingPart(startPart(threads, name -> packOnWorker(group, stage, name)), group, false));
        }
        if (excessRowCount > 0) {
            parts.addAll(packPartials(groups.getLast(), excessRowCount));
        }
        return parts;
    }

    private StoredPart packOnWorker(List<Partial> partials, Stage stage, String name) {
        NodeInfo worker = PackingPlan.choosePacker(partials, catalog.getPlacementWorkers())
                .orElseThrow(() -> new SkyshardException(ErrorCode.UNAVAILABLE, "every worker is down or draining"));
        PersistPartialResponse response = RpcErrors.invokeCall(() -> ChunkServiceGrpc.newBlockingStub(
                        channels.getChannel(worker, PriorityClass.BULK))
                .withDeadlineAfter(PACKING_TIMEOUT)
                .packPartials(PackPartialsRequest.newBuilder()
                        .setQuery(key)
                        .addAllPartials(partials)
                        .setFileName(name)
                        .addAllColumnTypes(Lists.transform(PlanTypes.getOutputTypes(stage.getRoot()), DataType::name))
                        .build()));
        return new StoredPart(replicateFile(name, response, worker), response.getIndex());
    }

    private FileReference replicateFile(String name, PersistPartialResponse stored, NodeInfo holder) {
        return files.getReplicatedFiles()
                .replicateFile(
                        new FileInfo(name, stored.getSizeBytes(), stored.getChecksum()),
                        holder.id(),
                        files.getReplicaCount());
    }

    /**
     * A part may be hours old: a holder may have left, lost its disk or begun to drain, or a worker may have returned that can
     * hold a missing replica.
     */
    private boolean needsCheck(LargePart part, Set<NodeInfo> workers) {
        if (part.file().state() != Future.State.SUCCESS) {
            return false;
        }
        List<String> holderIds = part.file().resultNow().reference().holderIds();
        List<String> unchangedIds = part.workers().stream()
                .filter(workers::contains)
                .map(NodeInfo::id)
                .toList();
        return !unchangedIds.containsAll(holderIds)
                || holderIds.size() < files.getReplicaCount() && unchangedIds.size() < workers.size();
    }

    /** Keeps the intact replicas, so that a rolling restart does not cause the whole result to be written again. */
    private LargePart startRepair(LargePart part) {
        StoredPart stored = part.file().resultNow();
        List<NodeInfo> workers = catalog.getPlacementWorkers();
        CompletableFuture<StoredPart> repair = CompletableFuture.supplyAsync(() -> repairPart(stored), threads);

        return new LargePart(repair, workers, true);
    }

    private StoredPart repairPart(StoredPart part) {
        RepairOutcome outcome =
                files.getReplicatedFiles().maintainFile(part.reference(), files.getReplicaCount(), false);
        if (outcome.state() != ReplicaState.SAFE && outcome.state() != ReplicaState.DEGRADED) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "file " + part.reference().file().name() + " has too few intact replicas");
        }
        return new StoredPart(outcome.reference(), part.index());
    }

    /** Returns null for a partial that must be packed. */
    private @Nullable CompletableFuture<StoredPart> findOrStartLargePart(Partial partial) {
        NodeInfo holder = membership.findNode(partial.getHolderId()).orElse(null);
        return holder == null
                        || holder.role() != NodeRole.WORKER
                        || Partials.getDecodedByteCount(partial) < MINIMUM_UNPACKED_BYTES
                ? null
                : partsByPartialName
                        .computeIfAbsent(partial.getName(), _ -> {
                            List<NodeInfo> workers = catalog.getPlacementWorkers();
                            return new LargePart(
                                    startPart(threads, name -> replicatePartial(partial, holder, name)),
                                    workers,
                                    false);
                        })
                        .file();
    }

    /** One reader overlaps the transfers. The last {@code excessRowCount} rows are omitted. */
    private List<PendingPart> packPartials(List<Partial> partials, long excessRowCount) throws InterruptedException {
        long rowCount = partials.stream().mapToLong(Partial::getRowCount).sum() - excessRowCount;
        return packer
                .packRows(
                        user,
                        partials.stream()
                                .mapToLong(Partials::getDecodedByteCount)
                                .sum(),
                        () -> {
                            BatchSource allRows = new PartialReader(fetcher, key.getId(), partials, 0);
                            return excessRowCount > 0 ? new RowRangeSource(allRows, 0, rowCount) : allRows;
                        },
                        this::startPackedPart)
                .stream()
                .map(file -> new PendingPart(file, List.of(), false))
                .toList();
    }

    /** The part holds memory that all jobs share, so it must not queue behind this job's large parts. */
    private CompletableFuture<StoredPart> startPackedPart(byte[] frames) {
        return startPart(Thread::startVirtualThread, name -> {
            FrameIndexer indexer = new FrameIndexer();
            indexer.addFrames(ByteBuffer.wrap(frames));
            return new StoredPart(files.writePart(name, frames), indexer.buildIndex());
        });
    }

    private CompletableFuture<StoredPart> startPart(Executor executor, Function<String, StoredPart> writing) {
        String name =
                JobFiles.createName(key.getId(), JobFiles.RESULT_DIRECTORY_PREFIX + key.getEpoch(), writeSequence);
        return CompletableFuture.supplyAsync(
                () -> {
                    if (closed) {
                        throw new CancellationException();
                    }
                    return writing.apply(name);
                },
                executor);
    }

    private StoredPart replicatePartial(Partial partial, NodeInfo holder, String name) {
        if (uncopyableHolderIds.contains(holder.id())) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "an earlier copy from " + holder.id() + " has failed");
        }
        PersistPartialResponse response = persistPartial(partial, holder, name);
        SkyshardException failure;
        try {
            // Each further target of the copy would wait as long again.
            FileReference reference = Concurrency.callWithTimeout(
                    () -> replicateFile(name, response, holder),
                    GrpcRemoteFiles.computeTimeout(response.getSizeBytes()));
            return new StoredPart(
                    reference,
                    response.getIndex().toBuilder()
                            .setDecodedByteCount(partial.getDecodedByteCount())
                            .build());
        } catch (ExecutionException e) {
            failure = SkyshardException.classify(e);
        } catch (TimeoutException e) {
            failure =
                    new SkyshardException(ErrorCode.UNAVAILABLE, "the copies from " + holder.id() + " have stalled", e);
        }
        if (isCopyFailure(failure)) {
            uncopyableHolderIds.add(holder.id());
        }
        throw failure;
    }

    private PersistPartialResponse persistPartial(Partial partial, NodeInfo holder, String name) {
        try {
            return RpcErrors.invokeCall(
                    () -> ChunkServiceGrpc.newBlockingStub(channels.getChannel(holder, PriorityClass.BULK))
                            // Allows for a disk that syncs 10 MB each second.
                            .withDeadlineAfter(20 + partial.getByteCount() / 10_000_000, TimeUnit.SECONDS)
                            .persistPartial(PersistPartialRequest.newBuilder()
                                    .setQueryId(key.getId())
                                    .setName(partial.getName())
                                    .setFileName(name)
                                    .build()));
        } catch (SkyshardException e) {
            throw e.getCode().isRetryable() ? new UnreadablePartialException(partial, e) : e;
        }
    }

    @Override
    public void close() {
        closed = true;
        pendingWrite.close();
        threads.shutdown();
    }
}

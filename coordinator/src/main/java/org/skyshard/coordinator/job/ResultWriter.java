package org.skyshard.coordinator.job;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.NodeRole;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.rpc.Lane;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.partial.FrameCodec;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.PartialReader;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PersistPartialRequest;
import org.skyshard.exchange.protocol.PersistPartialResponse;
import org.skyshard.exchange.protocol.QueryKey;

/**
 * Makes a job's result durable. A large partial stays on the worker that produced it and is copied from there, while
 * the scan continues; small ones pass through the coordinator and are packed together. For one thread.
 */
final class ResultWriter implements AutoCloseable {
    private static final int MINIMUM_UNPACKED_BYTES = 1 << 20;
    private static final int PACKED_PART_BYTES = 4 << 20;
    private static final int CONCURRENT_PART_COUNT = 16;

    /** {@code workers} were registered when the write began. */
    private record LargePart(CompletableFuture<FileReference> file, List<NodeInfo> workers) {}

    private final NodeRuntime runtime;
    private final JobFiles files;
    private final PartialFetcher fetcher;
    private final QueryKey key;
    private final ExecutorService threads;

    /** Bounds the packed parts in memory. */
    private final Semaphore packedPartPermits = new Semaphore(CONCURRENT_PART_COUNT);

    private final Map<String, LargePart> partsByPartialName = new HashMap<>();

    /** The parts that {@link #writeParts} has not returned, and that no record can therefore refer to. */
    private final Map<String, CompletableFuture<FileReference>> unlistedPartsByName = new HashMap<>();

    private volatile boolean closed;

    ResultWriter(JobContext context, QueryKey key) {
        this.runtime = context.runtime();
        this.files = context.files();
        this.fetcher = context.fetcher();
        this.key = key;
        this.threads = Executors.newFixedThreadPool(
                Math.max(
                        CONCURRENT_PART_COUNT,
                        runtime.getMembership().getWorkers().size() / 4),
                Thread.ofVirtual().factory());
    }

    /** Starts storing a partial that is expected to belong to the result, if it is large. Does not block. */
    void prepareLargePart(Partial partial) {
        var _ = findOrStartLargePart(partial);
    }

    /** Returns the parts in order, once all replicas are synced. A lost partial is an {@link UnreadablePartialException}. */
    List<FileReferenceMessage> writeParts(List<Partial> partials) throws InterruptedException {
        partsByPartialName.values().removeIf(this::needsRewrite);
        List<CompletableFuture<FileReference>> parts = new ArrayList<>();
        List<Partial> smallPartials = new ArrayList<>();
        for (Partial partial : partials) {
            CompletableFuture<FileReference> largePart = findOrStartLargePart(partial);
            if (largePart == null) {
                smallPartials.add(partial);
            } else {
                parts.addAll(packPartials(smallPartials));
                smallPartials.clear();
                parts.add(largePart);
            }
        }
        parts.addAll(packPartials(smallPartials));
        List<FileReferenceMessage> references = new ArrayList<>();
        try {
            for (CompletableFuture<FileReference> part : parts) {
                references.add(part.get().toMessage());
            }
        } catch (ExecutionException e) {
            throw SkyshardException.classify(e);
        }
        references.forEach(reference -> unlistedPartsByName.remove(reference.getName()));
        return references;
    }

    /**
     * A part may be hours old: the cause of its failure may have passed, a holder may have left or lost its disk, or a
     * worker may have returned that can hold a missing replica.
     */
    private boolean needsRewrite(LargePart part) {
        if (part.file().state() != Future.State.SUCCESS) {
            return part.file().isDone();
        }
        List<String> holderIds = part.file().resultNow().holderIds();
        Membership membership = runtime.getMembership();
        return !holderIds.stream()
                        .allMatch(id -> membership
                                .findNode(id)
                                .filter(part.workers()::contains)
                                .isPresent())
                || holderIds.size() < files.getReplicaCount() && !part.workers().containsAll(membership.getWorkers());
    }

    /** Returns null for a partial that must be packed. */
    private @Nullable CompletableFuture<FileReference> findOrStartLargePart(Partial partial) {
        NodeInfo holder =
                runtime.getMembership().findNode(partial.getHolderId()).orElse(null);
        return holder == null || holder.role() != NodeRole.WORKER || partial.getByteCount() < MINIMUM_UNPACKED_BYTES
                ? null
                : partsByPartialName
                        .computeIfAbsent(
                                partial.getName(),
                                _ -> new LargePart(
                                        startPart(name -> replicatePartial(partial, holder, name)),
                                        runtime.getMembership().getWorkers()))
                        .file();
    }

    /** One reader overlaps the transfers. */
    private List<CompletableFuture<FileReference>> packPartials(List<Partial> partials) throws InterruptedException {
        List<CompletableFuture<FileReference>> parts = new ArrayList<>();
        ByteString frames = ByteString.EMPTY;
        try (PartialReader reader = new PartialReader(fetcher, key.getId(), partials, 0)) {
            for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                frames = frames.concat(FrameCodec.encodeFrame(batch));
                if (frames.size() >= PACKED_PART_BYTES) {
                    parts.add(startPackedPart(frames.toByteArray()));
                    frames = ByteString.EMPTY;
                }
            }
        }
        if (!frames.isEmpty()) {
            parts.add(startPackedPart(frames.toByteArray()));
        }
        return parts;
    }

    private CompletableFuture<FileReference> startPackedPart(byte[] frames) throws InterruptedException {
        packedPartPermits.acquire();
        return startPart(name -> {
            try {
                return files.writePart(name, frames);
            } finally {
                packedPartPermits.release();
            }
        });
    }

    private CompletableFuture<FileReference> startPart(Function<String, FileReference> writing) {
        String name = JobFiles.createName(key.getId(), "result-" + key.getEpoch());
        CompletableFuture<FileReference> part = CompletableFuture.supplyAsync(
                () -> {
                    if (closed) {
                        throw new CancellationException();
                    }
                    return writing.apply(name);
                },
                threads);
        unlistedPartsByName.put(name, part);
        return part;
    }

    private FileReference replicatePartial(Partial partial, NodeInfo holder, String name) {
        try {
            return files.getReplicatedFiles()
                    .replicateFile(persistPartial(partial, holder, name), holder.id(), files.getReplicaCount());
        } catch (SkyshardException e) {
            Thread.startVirtualThread(() -> files.getReplicatedFiles().deleteByPrefix(name, List.of(holder.id())));
            throw e;
        }
    }

    private FileInfo persistPartial(Partial partial, NodeInfo holder, String name) {
        try {
            PersistPartialResponse response = RpcErrors.invokeCall(
                    () -> ChunkServiceGrpc.newBlockingStub(runtime.getChannels().getChannel(holder, Lane.BULK))
                            // Allows for a disk that syncs 10 MB each second.
                            .withDeadlineAfter(20 + partial.getByteCount() / 10_000_000, TimeUnit.SECONDS)
                            .persistPartial(PersistPartialRequest.newBuilder()
                                    .setQueryId(key.getId())
                                    .setName(partial.getName())
                                    .setFileName(name)
                                    .build()));
            return new FileInfo(name, response.getSizeBytes(), response.getChecksum());
        } catch (SkyshardException e) {
            throw e.getCode().isRetryable() ? new UnreadablePartialException(partial, e) : e;
        }
    }

    /** Deletes the unlisted parts in the background, each as soon as its write has ended. */
    @Override
    public void close() {
        closed = true;
        threads.shutdown();
        for (CompletableFuture<FileReference> part : unlistedPartsByName.values()) {
            var _ = part.thenAcceptAsync(file -> files.deleteFile(file.toMessage()), Thread::startVirtualThread);
        }
    }
}

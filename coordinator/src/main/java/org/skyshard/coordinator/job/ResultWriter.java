package org.skyshard.coordinator.job;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.NodeRole;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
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
 * Makes a job's result durable. A large partial stays on the worker that produced it and is copied from there; small
 * ones pass through the coordinator and are packed together.
 */
final class ResultWriter {
    private static final int MINIMUM_UNPACKED_BYTES = 1 << 20;
    private static final int PACKED_PART_BYTES = 4 << 20;
    private static final int CONCURRENT_PART_COUNT = 16;

    private final NodeRuntime runtime;
    private final JobFiles files;
    private final PartialFetcher fetcher;
    private final QueryKey key;
    private final Semaphore permits = new Semaphore(CONCURRENT_PART_COUNT);
    private final List<Future<FileReference>> parts = new ArrayList<>();
    private final ByteArrayOutputStream packedFrames = new ByteArrayOutputStream();

    ResultWriter(NodeRuntime runtime, JobFiles files, PartialFetcher fetcher, QueryKey key) {
        this.runtime = runtime;
        this.files = files;
        this.fetcher = fetcher;
        this.key = key;
    }

    /** Returns the parts in order, once all replicas are synced. A lost partial is an {@link UnreadablePartialException}. */
    List<FileReferenceMessage> writeParts(List<Partial> partials) throws InterruptedException {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            List<Partial> smallPartials = new ArrayList<>();
            for (Partial partial : partials) {
                NodeInfo holder =
                        runtime.getMembership().findNode(partial.getHolderId()).orElse(null);
                if (holder != null
                        && holder.role() == NodeRole.WORKER
                        && partial.getByteCount() >= MINIMUM_UNPACKED_BYTES) {
                    packPartials(threads, smallPartials);
                    smallPartials.clear();
                    submitPart(threads, () -> replicatePartial(partial, holder));
                } else {
                    smallPartials.add(partial);
                }
            }
            packPartials(threads, smallPartials);
            List<FileReferenceMessage> references = new ArrayList<>();
            for (Future<FileReference> part : parts) {
                references.add(part.get().toMessage());
            }
            return references;
        } catch (ExecutionException e) {
            throw SkyshardException.classify(e);
        } finally {
            threads.shutdownNow();
        }
    }

    /** One reader overlaps the transfers. */
    private void packPartials(ExecutorService threads, List<Partial> partials) throws InterruptedException {
        try (PartialReader reader = new PartialReader(fetcher, key.getId(), partials, 0)) {
            for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                packedFrames.writeBytes(FrameCodec.encodeFrame(batch));
                if (packedFrames.size() >= PACKED_PART_BYTES) {
                    submitPackedPart(threads);
                }
            }
        }
        submitPackedPart(threads);
    }

    private void submitPackedPart(ExecutorService threads) throws InterruptedException {
        if (packedFrames.size() > 0) {
            byte[] frames = packedFrames.toByteArray();
            packedFrames.reset();
            submitPart(
                    threads,
                    () -> files.getReplicatedFiles().writeFile(createPartName(), frames, files.getReplicaCount()));
        }
    }

    private void submitPart(ExecutorService threads, Callable<FileReference> writing) throws InterruptedException {
        permits.acquire();
        parts.add(threads.submit(() -> {
            try {
                return writing.call();
            } finally {
                permits.release();
            }
        }));
    }

    private FileReference replicatePartial(Partial partial, NodeInfo holder) {
        String name = createPartName();
        PersistPartialResponse response;
        try {
            response = RpcErrors.invokeCall(
                    () -> ChunkServiceGrpc.newBlockingStub(runtime.getChannels().getChannel(holder, Lane.BULK))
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
        return files.getReplicatedFiles()
                .replicateFile(
                        new FileInfo(name, response.getSizeBytes(), response.getChecksum()),
                        holder.id(),
                        files.getReplicaCount());
    }

    private String createPartName() {
        return JobFiles.createName(key.getId(), "result-" + key.getEpoch());
    }
}

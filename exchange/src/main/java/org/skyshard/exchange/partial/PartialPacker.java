package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.protocol.PackPartialsRequest;
import org.skyshard.exchange.protocol.PersistPartialResponse;
import org.skyshard.executor.api.MemoryBudget;

/** Turns a few MiB of small partials into one part of a job's result, so that their rows need not pass through the coordinator. Thread-safe. */
public final class PartialPacker {
    /** Each holds its part in memory. */
    private static final int CONCURRENT_PART_COUNT = 2;

    private static final long PERMIT_POLL_MILLIS = 1000;

    private final QueryScopes scopes;
    private final PartialFetcher fetcher;
    private final LongAdder packedPartialCount;
    private final Semaphore permits = new Semaphore(CONCURRENT_PART_COUNT, true);

    public PartialPacker(QueryScopes scopes, PartialFetcher fetcher, Counters counters) {
        this.scopes = scopes;
        this.fetcher = fetcher;
        this.packedPartialCount = counters.getCounter("packed_partials");
    }

    /** Returns once the file is durable on this worker. */
    public PersistPartialResponse packPartials(PackPartialsRequest request) throws InterruptedException {
        AtomicBoolean fenced = new AtomicBoolean();
        Runnable cancellation = () -> fenced.set(true);
        QueryScope scope = scopes.addTask(request.getQuery(), false, cancellation);
        try {
            while (!permits.tryAcquire(PERMIT_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
                // Writes that hang keep their permits, and the coordinator packs the partials itself after its
                // deadline.
                if (Context.current().isCancelled()) {
                    throw new SkyshardException(
                            ErrorCode.CANCELLED, "the call was cancelled while it waited for a permit");
                }
            }
            try {
                return writePart(request, scope.getOutputMemory(), fenced);
            } finally {
                permits.release();
            }
        } finally {
            scopes.removeTask(scope, cancellation);
        }
    }

    private PersistPartialResponse writePart(PackPartialsRequest request, MemoryBudget memory, AtomicBoolean fenced) {
        FrameBuffer frames = new FrameBuffer();
        RowGroupBuffer rowGroups = new RowGroupBuffer(
                frames,
                request.getColumnTypesList().stream().map(DataType::valueOf).toList(),
                memory);
        try (PartialReader reader =
                new PartialReader(fetcher, request.getQuery().getId(), request.getPartialsList(), 0)) {
            for (Batch batch; (batch = reader.readBatch()) != null; ) {
                if (fenced.get()) {
                    throw new SkyshardException(
                            ErrorCode.CANCELLED, "query " + request.getQuery().getId() + " has a new owner");
                }
                rowGroups.addBatch(batch);
            }
            rowGroups.flushRows();
        } finally {
            rowGroups.discardRows();
        }
        byte[] bytes = frames.bytes.toByteArray();
        if (scopes.fileStore.getAvailableBytes() < bytes.length) {
            throw new SkyshardException(ErrorCode.RESOURCE_EXHAUSTED, "the disk of " + scopes.nodeId + " is full");
        }
        FrameIndexer indexer = new FrameIndexer();
        indexer.addFrames(ByteBuffer.wrap(bytes));
        FileInfo file = scopes.fileStore.writeFile(request.getFileName(), bytes);
        packedPartialCount.add(request.getPartialsCount());
        return PersistPartialResponse.newBuilder()
                .setSizeBytes(file.sizeBytes())
                .setChecksum(file.checksum())
                .setIndex(indexer.buildIndex().toBuilder()
                        .setDecodedByteCount(rowGroups.hasRowGroups() ? rowGroups.getTotalByteCount() : 0))
                .build();
    }

    private static final class FrameBuffer implements RowGroupBuffer.FrameSink {
        private ByteString bytes = ByteString.EMPTY;
        private long rowCount;

        @Override
        public PartialWriter.Position writeFrame(ByteString frame, int frameRowCount) {
            PartialWriter.Position position = new PartialWriter.Position(rowCount, bytes.size());
            bytes = bytes.concat(frame);
            rowCount += frameRowCount;
            return position;
        }
    }
}

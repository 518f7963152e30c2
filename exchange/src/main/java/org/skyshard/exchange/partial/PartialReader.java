package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.partial.PartialFetcher.FrameStream;
import org.skyshard.exchange.protocol.Partial;

/** Reads one partition of a list of partial results, in list order. A lost one is an {@link UnreadablePartialException}. */
public final class PartialReader implements BatchSource {
    /** Many small transfers are bound by latency, so they overlap; each large one buffers a few megabytes. */
    private static final int MAXIMUM_STREAM_COUNT = 48;

    private static final long READ_AHEAD_BYTES = 16 << 20;
    private static final long STREAM_BUFFER_BYTES = 2 << 20;

    private final PartialFetcher fetcher;
    private final String queryId;
    private final List<Partial> partials;
    private final int partition;
    /** The streams of the partials from {@link #currentIndex} on. */
    private final Queue<FrameStream> streams = new ArrayDeque<>();

    private int currentIndex;
    private long bufferBytes;
    private InputStream frames = InputStream.nullInputStream();

    public PartialReader(PartialFetcher fetcher, String queryId, List<Partial> partials, int partition) {
        this.fetcher = fetcher;
        this.queryId = queryId;
        this.partials = partials;
        this.partition = partition;
    }

    @Override
    public @Nullable Batch readBatch() {
        while (currentIndex < partials.size()) {
            openStreams();
            try {
                Batch batch = FrameCodec.readFrame(frames);
                if (batch != null) {
                    return batch;
                }
                ByteString next = streams.element().readFrames();
                if (next == null) {
                    streams.remove();
                    bufferBytes -= estimateBufferBytes(currentIndex++);
                } else {
                    frames = next.newInput();
                }
            } catch (RuntimeException e) {
                throw classifyFailure(currentIndex, e);
            }
        }
        return null;
    }

    private void openStreams() {
        for (int index = currentIndex + streams.size();
                index < partials.size() && streams.size() < MAXIMUM_STREAM_COUNT && bufferBytes < READ_AHEAD_BYTES;
                index++) {
            bufferBytes += estimateBufferBytes(index);
            try {
                streams.add(fetcher.openStream(queryId, partials.get(index), partition));
            } catch (RuntimeException e) {
                throw classifyFailure(index, e);
            }
        }
    }

    private long estimateBufferBytes(int index) {
        return Math.min(
                STREAM_BUFFER_BYTES,
                partials.get(index).getByteCount()
                        / Math.max(1, partials.get(index).getPartitionCount()));
    }

    private SkyshardException classifyFailure(int index, RuntimeException failure) {
        SkyshardException cause = SkyshardException.classify(failure);
        return cause.getCode().isRetryable() ? new UnreadablePartialException(partials.get(index), cause) : cause;
    }

    @Override
    public void close() {
        streams.forEach(FrameStream::close);
        streams.clear();
    }
}

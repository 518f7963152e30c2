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
    private static final int OPEN_STREAM_COUNT = 4;

    private final PartialFetcher fetcher;
    private final String queryId;
    private final List<Partial> partials;
    private final int partition;
    /** The streams of the partials from {@link #currentIndex} on. */
    private final Queue<FrameStream> streams = new ArrayDeque<>();

    private int currentIndex;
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
                    currentIndex++;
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
                index < partials.size() && streams.size() < OPEN_STREAM_COUNT;
                index++) {
            try {
                streams.add(fetcher.openStream(queryId, partials.get(index), partition));
            } catch (RuntimeException e) {
                throw classifyFailure(index, e);
            }
        }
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

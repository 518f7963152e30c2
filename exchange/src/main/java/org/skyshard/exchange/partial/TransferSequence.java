package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.Partial;

/** Concatenates transfers, and starts each before it is read. */
final class TransferSequence implements FrameStream {
    /** Many small transfers are bound by latency, so they overlap; each large one buffers a few megabytes. */
    private static final int MAXIMUM_STREAM_COUNT = 48;

    private static final long READ_AHEAD_BYTES = 16 << 20;
    private static final long STREAM_BUFFER_BYTES = 2 << 20;

    private final List<Transfer> transfers;
    private final Function<Transfer, FrameStream> openStream;
    /** The streams of the transfers from {@link #currentIndex} on. */
    private final Queue<FrameStream> streams = new ArrayDeque<>();

    private int currentIndex;
    private long bufferBytes;

    /** {@code openStream} must leave all failures to the stream's reads. */
    TransferSequence(List<Transfer> transfers, Function<Transfer, FrameStream> openStream) {
        this.transfers = transfers;
        this.openStream = openStream;
    }

    @Override
    public @Nullable ByteString readFrames() {
        while (currentIndex < transfers.size()) {
            openStreams();
            ByteString frames = streams.element().readFrames();
            if (frames != null) {
                return frames;
            }
            streams.remove();
            bufferBytes -= estimateBufferBytes(currentIndex++);
        }
        return null;
    }

    private void openStreams() {
        for (int index = currentIndex + streams.size();
                index < transfers.size() && streams.size() < MAXIMUM_STREAM_COUNT && bufferBytes < READ_AHEAD_BYTES;
                index++) {
            bufferBytes += estimateBufferBytes(index);
            streams.add(openStream.apply(transfers.get(index)));
        }
    }

    private long estimateBufferBytes(int index) {
        return Math.min(STREAM_BUFFER_BYTES, transfers.get(index).estimateBytes());
    }

    @Override
    public Partial getSource() {
        return streams.isEmpty()
                ? Partial.getDefaultInstance()
                : streams.element().getSource();
    }

    @Override
    public void close() {
        streams.forEach(FrameStream::close);
        streams.clear();
    }
}

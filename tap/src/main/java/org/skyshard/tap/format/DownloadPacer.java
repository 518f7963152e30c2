package org.skyshard.tap.format;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.api.QueryResult;

/**
 * Limits the sum of all large downloads to a rate below that of the coordinator's link. Without it, TCP fills the queue of the
 * next switch, in which the replies to lookups are then delayed or dropped. Thread-safe.
 */
public final class DownloadPacer {
    /** Blocks until a number of bytes may be sent. */
    private final IntConsumer waitForBytes;

    public DownloadPacer(IntConsumer waitForBytes) {
        this.waitForBytes = waitForBytes;
    }

    /** {@code bytesPerSecond} is 0 for no limit. */
    public static DownloadPacer createPacer(long bytesPerSecond) {
        return new DownloadPacer(createRateLimit(bytesPerSecond));
    }

    /** Returns an action that blocks until a number of bytes may be sent. {@code bytesPerSecond} is 0 for no limit. */
    public static IntConsumer createRateLimit(long bytesPerSecond) {
        return bytesPerSecond == 0 ? _ -> {} : RateLimiter.create((double) bytesPerSecond)::acquire;
    }

    /**
     * The returned output counts its client as stalled only if a single write blocks. It does not limit a result that is small
     * enough not to queue behind downloads.
     */
    public ResultStreamer.Output paceOutput(QueryResult result, ResultStreamer.Output output) {
        return new PacedOutput(output, EncodingPlan.isInteractive(result) ? _ -> {} : waitForBytes);
    }

    private static final class PacedOutput implements ResultStreamer.Output {
        private final ResultStreamer.Output output;
        private final IntConsumer waitForBytes;

        /** Null unless a write to the client is in progress. */
        private volatile @Nullable Long writeStartNanos;

        PacedOutput(ResultStreamer.Output output, IntConsumer waitForBytes) {
            this.output = output;
            this.waitForBytes = waitForBytes;
        }

        @Override
        public void writeBytes(ByteBuffer bytes, boolean last) throws IOException {
            if (bytes.hasRemaining()) {
                waitForBytes.accept(bytes.remaining());
            }
            writeStartNanos = System.nanoTime();
            try {
                output.writeBytes(bytes, last);
            } finally {
                writeStartNanos = null;
            }
        }

        @Override
        public void announceLength(long byteCount) {
            output.announceLength(byteCount);
        }

        @Override
        public void writeErrorMarker(ByteBuffer bytes) throws IOException {
            output.writeErrorMarker(bytes);
        }

        @Override
        public boolean isClientStalled(Duration timeout) {
            Long startNanos = writeStartNanos;
            return startNanos != null && System.nanoTime() - startNanos >= timeout.toNanos();
        }
    }
}

package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Partial;

/**
 * A transfer that outlasts the restart of a holder. After an UNAVAILABLE failure it reads the remaining partials one by
 * one, from a replica or from the holder once that has returned, and skips the bytes that it has delivered.
 */
final class ResumingFrames implements FrameStream {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final List<Partial> partials;
    private final Function<Partial, FrameStream> openPartial;
    private final RetryPolicy policy;
    private FrameStream stream;
    private boolean resumed;
    private int partialIndex;

    /** 0 for the holder. Another copy can be used only before the first delivery, since the order of its frames may differ. */
    private int copyIndex;

    private long deliveredBytes;

    /** The position of {@link #stream} in the current partial. */
    private long receivedBytes;

    ResumingFrames(
            List<Partial> partials,
            FrameStream stream,
            Function<Partial, FrameStream> openPartial,
            RetryPolicy policy) {
        this.partials = partials;
        this.stream = stream;
        this.openPartial = openPartial;
        this.policy = policy;
    }

    @Override
    public @Nullable ByteString readFrames() {
        long startNanos = System.nanoTime();
        for (int failureCount = 1; ; failureCount++) {
            try {
                return readUndeliveredFrames();
            } catch (SkyshardException e) {
                Partial partial = partials.get(partialIndex);
                boolean triedAllCopies = deliveredBytes > 0 || failureCount > partial.getReplicasCount();
                if (e.getCode() != ErrorCode.UNAVAILABLE
                        || failureCount > policy.maximumRetryCount()
                        || triedAllCopies && System.nanoTime() - startNanos >= policy.timeoutNanos()) {
                    throw e;
                }
                stream.close();
                // After a reset, a new connection works at once.
                if (triedAllCopies && failureCount > 1) {
                    Concurrency.sleepFor(RETRY_DELAY);
                }
                policy.cancellationCheck().run();
                copyIndex = deliveredBytes > 0 ? copyIndex : (copyIndex + 1) % (1 + partial.getReplicasCount());
                stream = openPartial.apply(copyIndex == 0 ? partial : partial.getReplicas(copyIndex - 1));
                resumed = true;
                receivedBytes = 0;
            }
        }
    }

    private @Nullable ByteString readUndeliveredFrames() {
        while (true) {
            ByteString frames = stream.readFrames();
            if (frames == null) {
                if (!resumed || partialIndex == partials.size() - 1) {
                    return null;
                }
                beginPartial(partialIndex + 1);
                stream = openPartial.apply(partials.get(partialIndex));
                continue;
            }
            while (!resumed && !partials.get(partialIndex).equals(stream.getSource())) {
                beginPartial(partialIndex + 1);
            }
            receivedBytes += frames.size();
            if (receivedBytes > deliveredBytes) {
                int newByteCount = (int) (receivedBytes - deliveredBytes);
                deliveredBytes = receivedBytes;
                return frames.substring(frames.size() - newByteCount);
            }
        }
    }

    private void beginPartial(int index) {
        partialIndex = index;
        copyIndex = 0;
        deliveredBytes = 0;
        receivedBytes = 0;
    }

    @Override
    public Partial getSource() {
        return resumed ? partials.get(partialIndex) : stream.getSource();
    }

    @Override
    public void close() {
        stream.close();
    }
}

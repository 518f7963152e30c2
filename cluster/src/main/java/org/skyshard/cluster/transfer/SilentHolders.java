package org.skyshard.cluster.transfer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.membership.NodeInfo;

/** The workers that have recently left a read of a replica unanswered, as when the file hangs. Thread-safe. */
final class SilentHolders {
    private static final long MINIMUM_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A holder verifies the expected bytes before it sends the first. */
    private static final long SILENCE_NANOS_PER_BYTE = 100;

    private static final Duration AVOIDANCE_DURATION = Duration.ofMinutes(1);

    private final Cache<NodeInfo, Boolean> holders = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(AVOIDANCE_DURATION)
            .build();

    /** Records that a read of {@code sizeBytes} has waited for {@code waitNanos}, and returns whether that makes the holder silent. */
    boolean recordWait(NodeInfo holder, long sizeBytes, long waitNanos) {
        boolean isSilent = waitNanos > MINIMUM_SILENCE_NANOS + sizeBytes * SILENCE_NANOS_PER_BYTE;
        if (isSilent) {
            holders.put(holder, true);
        }
        return isSilent;
    }

    /** Records data that arrived after {@code waitNanos}. */
    void recordData(NodeInfo holder, long waitNanos) {
        if (waitNanos < MINIMUM_SILENCE_NANOS && isSilent(holder)) {
            holders.invalidate(holder);
        }
    }

    boolean isSilent(NodeInfo holder) {
        return holders.getIfPresent(holder) != null;
    }
}

package org.skyshard.coordinator.query;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * When to duplicate a request: at the 95th percentile of the latency of recent requests of similar cost. Thread-safe.
 *
 * <p>Each sample moves the estimate up if it exceeds it, and otherwise down by a nineteenth of that step. The estimate
 * therefore settles where a twentieth of the samples exceed it, however far.
 */
final class HedgeDelay {
    private static final double QUANTILE = 0.95;
    private static final double STEP = 0.1;

    /** A shorter delay would mostly duplicate the requests that wait for a core for one time slice. */
    private static final long MINIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** One delay for each power of four of a request's cost. */
    static final class ByCost {
        private final List<HedgeDelay> delays;

        ByCost(Duration maximum) {
            delays = Stream.generate(() -> new HedgeDelay(maximum))
                    .limit(Long.SIZE / 2)
                    .toList();
        }

        HedgeDelay selectDelay(long cost) {
            return delays.get(LongMath.log2(Math.max(1, cost), RoundingMode.FLOOR) / 2);
        }
    }

    private final long maximumNanos;
    private final AtomicLong nanos;

    /** The delay starts at its maximum. */
    HedgeDelay(Duration maximum) {
        maximumNanos = maximum.toNanos();
        nanos = new AtomicLong(maximumNanos);
    }

    long getNanos() {
        return nanos.get();
    }

    void recordLatency(long latencyNanos) {
        nanos.updateAndGet(oldNanos -> {
            double factor = Math.exp(STEP * (latencyNanos > oldNanos ? QUANTILE : QUANTILE - 1));
            return Math.clamp(Math.round(oldNanos * factor), Math.min(MINIMUM_NANOS, maximumNanos), maximumNanos);
        });
    }

    /** Records a request that was cancelled at this age, which says nothing unless it was already late. */
    void recordCancellation(long ageNanos) {
        if (ageNanos > nanos.get()) {
            recordLatency(ageNanos);
        }
    }
}

package org.skyshard.cluster.concurrent;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Detects that this process was stopped, from the gaps between calls of {@link #recordTick}. Thread-safe for one ticking thread. */
public final class PauseDetector {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    private static final long MAXIMUM_GAP_NANOS = 4 * TICK_INTERVAL.toNanos();

    private final LongSupplier nanoClock;
    private volatile long tickNanos;
    private volatile long resumptionNanos;

    public PauseDetector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        tickNanos = nanoClock.getAsLong();
        resumptionNanos = tickNanos;
    }

    public void recordTick() {
        long nanos = nanoClock.getAsLong();
        if (nanos - tickNanos > MAXIMUM_GAP_NANOS) {
            resumptionNanos = nanos;
        }
        tickNanos = nanos;
    }

    /** Returns whether no pause has ended within {@code duration}, including one that the ticking thread has yet to record. */
    public boolean hasRunFor(Duration duration) {
        long nanos = nanoClock.getAsLong();
        return nanos - tickNanos <= MAXIMUM_GAP_NANOS && nanos - resumptionNanos >= duration.toNanos();
    }
}

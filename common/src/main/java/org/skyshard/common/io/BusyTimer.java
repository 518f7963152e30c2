package org.skyshard.common.io;

/** Measures the time during which at least one request is outstanding. Thread-safe. */
final class BusyTimer {
    private int requestCount;
    private long periodStartNanos;
    private long endedPeriodsNanos;

    synchronized void recordStart(long nanos) {
        if (requestCount++ == 0) {
            periodStartNanos = nanos;
        }
    }

    synchronized void recordEnd(long nanos) {
        if (--requestCount == 0) {
            endedPeriodsNanos += nanos - periodStartNanos;
        }
    }

    synchronized long getBusyNanos(long nanos) {
        return endedPeriodsNanos + (requestCount == 0 ? 0 : nanos - periodStartNanos);
    }
}

package org.skyshard.benchmark;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Fetches the node counters once when 90% of a list's scans have ended, without delaying the next scan. */
final class CounterSampler implements IntConsumer {
    private final Coordinators coordinators;
    private final int scanCount;
    private final CompletableFuture<NodeCounters> sample = new CompletableFuture<>();

    CounterSampler(Coordinators coordinators, int scanCount) {
        this.coordinators = coordinators;
        this.scanCount = scanCount;
    }

    @Override
    public void accept(int endedCount) {
        if (endedCount == Math.ceilDiv(9L * scanCount, 10)) {
            var _ = sample.completeAsync(() -> NodeCounters.fetchCounters(coordinators), Thread::startVirtualThread);
        }
    }

    /** Requires that the scans have ended. Without scans, returns the current counters. */
    NodeCounters awaitSample() {
        return scanCount == 0 ? NodeCounters.fetchCounters(coordinators) : sample.join();
    }
}

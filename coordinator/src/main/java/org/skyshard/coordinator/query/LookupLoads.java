package org.skyshard.coordinator.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * Counts this coordinator's unanswered lookups at each worker. They pile up within milliseconds at one that is overloaded, paused or
 * dead, long before a hedge or a probe shows that. Only then do lookups leave their first replica, which has their pages cached. Thread-safe.
 */
final class LookupLoads {
    private static final int MINIMUM_LOADED_COUNT = 8;
    private static final int LOADED_TO_MEAN_RATIO = 3;

    private final IntSupplier workerCount;
    private final Map<String, AtomicInteger> countsByWorker = new ConcurrentHashMap<>();
    private final LongAdder totalCount = new LongAdder();

    LookupLoads(IntSupplier workerCount) {
        this.workerCount = workerCount;
    }

    void beginRequest(String workerId) {
        getCount(workerId).incrementAndGet();
        totalCount.increment();
    }

    void endRequest(String workerId) {
        getCount(workerId).decrementAndGet();
        totalCount.decrement();
    }

    /** Returns true if the worker has many more unanswered requests than the others have on average. */
    boolean isLoaded(String workerId) {
        long count = getCount(workerId).get();
        return count >= MINIMUM_LOADED_COUNT
                && count * (workerCount.getAsInt() - 1) > LOADED_TO_MEAN_RATIO * (totalCount.sum() - count);
    }

    private AtomicInteger getCount(String workerId) {
        return countsByWorker.computeIfAbsent(workerId, _ -> new AtomicInteger());
    }
}

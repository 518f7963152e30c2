package org.skyshard.coordinator.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * Tracks this coordinator's lookups at each worker. Unanswered ones pile up within milliseconds at a worker that is overloaded, paused or
 * dead, long before a hedge or a probe shows that. One that is still warming up answers late. Only in these cases do lookups leave their
 * first replica, which has their pages cached. Thread-safe.
 */
final class LookupLoads {
    private static final int MINIMUM_LOADED_COUNT = 8;
    private static final int LOADED_TO_MEAN_RATIO = 3;
    private static final int SATURATED_COUNT = 64;
    private static final double MAXIMUM_EXCESS_LATE_SHARE = 0.25;
    private static final int WORKER_SAMPLE_COUNT = 16;
    private static final int CLUSTER_SAMPLE_COUNT = 256;

    /** An exponential moving average, which may lose concurrent samples. */
    private static final class LateShare {
        private final int sampleCount;
        volatile double value;

        LateShare(int sampleCount) {
            this.sampleCount = sampleCount;
        }

        void addSample(boolean isLate) {
            double oldValue = value;
            value = oldValue + ((isLate ? 1 : 0) - oldValue) / sampleCount;
        }
    }

    private record WorkerLoad(AtomicInteger requestCount, LateShare lateShare) {}

    private final IntSupplier workerCount;
    private final Map<String, WorkerLoad> loadsByWorker = new ConcurrentHashMap<>();
    private final LongAdder totalCount = new LongAdder();
    private final AtomicInteger saturatedWorkerCount = new AtomicInteger();
    private final LateShare clusterLateShare = new LateShare(CLUSTER_SAMPLE_COUNT);

    LookupLoads(IntSupplier workerCount) {
        this.workerCount = workerCount;
    }

    void beginRequest(String workerId) {
        if (getLoad(workerId).requestCount().incrementAndGet() == SATURATED_COUNT) {
            saturatedWorkerCount.incrementAndGet();
        }
        totalCount.increment();
    }

    void endRequest(String workerId) {
        if (getLoad(workerId).requestCount().getAndDecrement() == SATURATED_COUNT) {
            saturatedWorkerCount.decrementAndGet();
        }
        totalCount.decrement();
    }

    /** Records the latency of an answer, also in the {@code hedgeDelay} of its request. */
    void recordAnswer(String workerId, long latencyNanos, HedgeDelay hedgeDelay) {
        recordLateness(workerId, latencyNanos > hedgeDelay.getNanos());
        hedgeDelay.recordLatency(latencyNanos);
    }

    /** Records a request that was cancelled at {@code ageNanos}, also in its {@code hedgeDelay}. */
    void recordCancellation(String workerId, long ageNanos, HedgeDelay hedgeDelay) {
        if (ageNanos > hedgeDelay.getNanos()) {
            recordLateness(workerId, true);
        }
        hedgeDelay.recordCancellation(ageNanos);
    }

    /**
     * Returns true if the worker has many more unanswered requests than the others have on average. A worker that is late much more often
     * than the cluster gets one request at a time, which compiles its code and shows when it has recovered.
     */
    boolean isLoaded(String workerId) {
        WorkerLoad load = getLoad(workerId);
        long count = load.requestCount().get();
        if (load.lateShare().value > clusterLateShare.value + MAXIMUM_EXCESS_LATE_SHARE) {
            return count > 0;
        }
        return count >= MINIMUM_LOADED_COUNT
                && count * (workerCount.getAsInt() - 1) > LOADED_TO_MEAN_RATIO * (totalCount.sum() - count);
    }

    boolean areMostWorkersSaturated() {
        return 2 * saturatedWorkerCount.get() > workerCount.getAsInt();
    }

    private void recordLateness(String workerId, boolean isLate) {
        getLoad(workerId).lateShare().addSample(isLate);
        clusterLateShare.addSample(isLate);
    }

    private WorkerLoad getLoad(String workerId) {
        return loadsByWorker.computeIfAbsent(
                workerId, _ -> new WorkerLoad(new AtomicInteger(), new LateShare(WORKER_SAMPLE_COUNT)));
    }
}

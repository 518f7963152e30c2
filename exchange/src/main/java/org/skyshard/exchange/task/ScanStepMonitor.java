package org.skyshard.exchange.task;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Finds the steps of shared scans that are blocked, as in a read of one file. Such a step keeps a thread, a read slot and buffers,
 * so any scan of the node may be waiting for it. Thread-safe.
 */
final class ScanStepMonitor {
    private static final ScopedValue<Step> CURRENT = ScopedValue.newInstance();

    private final long timeoutNanos;
    private final Set<Step> steps = ConcurrentHashMap.newKeySet();
    private volatile boolean hasBlockedStep;

    private static final class Step {
        volatile boolean isActive = true;

        /** Used by the caller of {@link #checkSteps} only. */
        long activityNanos;
    }

    /** A step is blocked after {@code timeoutNanos} without a call of {@link #recordActivity}. */
    ScanStepMonitor(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    <T> T runStep(Supplier<T> work) {
        Step step = new Step();
        steps.add(step);
        try {
            return ScopedValue.where(CURRENT, step).call(work::get);
        } finally {
            steps.remove(step);
        }
    }

    /** Shows that the calling thread's step, if it has one, is not blocked. */
    static void recordActivity() {
        if (CURRENT.isBound() && !CURRENT.get().isActive) {
            CURRENT.get().isActive = true;
        }
    }

    /** Updates {@link #hasBlockedStep}. Call it periodically, from one thread. */
    void checkSteps(long nanos) {
        boolean isBlocked = false;
        for (Step step : steps) {
            if (step.isActive) {
                step.isActive = false;
                step.activityNanos = nanos;
            }
            isBlocked |= nanos - step.activityNanos > timeoutNanos;
        }
        hasBlockedStep = isBlocked;
    }

    boolean hasBlockedStep() {
        return hasBlockedStep;
    }
}

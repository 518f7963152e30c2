package org.skyshard.exchange.task;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the task that keeps a shared scan thread to itself. A slice cannot be preempted, so one task with a cross join
 * would otherwise block all others. Successive cancellation checks of one task show that it is the one that runs.
 */
public final class SliceTimer {
    private static final long UNMEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAXIMUM_CPU_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final ScopedValue<SliceTimer> CURRENT = ScopedValue.newInstance();

    private @Nullable RunningTask task;
    private long startNanos;
    private long cpuBaselineNanos;

    private SliceTimer() {}

    public static void runSlice(Runnable slice) {
        ScopedValue.where(CURRENT, new SliceTimer()).run(slice);
    }

    /** Returns true if this thread executes a slice, of which {@code caller} has used too much without interruption. */
    static boolean hasOverrun(RunningTask caller) {
        return CURRENT.isBound() && CURRENT.get().measureCpuNanos(caller) > MAXIMUM_CPU_NANOS;
    }

    @SuppressWarnings("ReferenceEquality")
    private long measureCpuNanos(RunningTask caller) {
        long nanos = System.nanoTime();
        if (caller != task) {
            task = caller;
            startNanos = nanos;
            cpuBaselineNanos = -1;
        }
        if (nanos - startNanos < UNMEASURED_NANOS) {
            return 0;
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        cpuBaselineNanos = cpuBaselineNanos < 0 ? cpuNanos : cpuBaselineNanos;
        return cpuNanos - cpuBaselineNanos;
    }
}

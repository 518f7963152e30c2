package org.skyshard.exchange.task;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the task that keeps a shared scan thread to itself. A slice cannot be preempted, so one task with a cross join
 * would otherwise block all others. Successive cancellation checks of one task show that it is the one that runs.
 * During a long slice, the timer also adds provisionally to that task's reported processor time.
 */
public final class SliceTimer {
    private static final long UNMEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAXIMUM_CPU_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final ScopedValue<SliceTimer> CURRENT = ScopedValue.newInstance();

    private final Map<RunningTask, Long> provisionalNanos = new HashMap<>();
    private @Nullable RunningTask task;
    private long startNanos;
    private long cpuBaselineNanos;
    private long lastCpuNanos;

    private SliceTimer() {}

    public static void runSlice(Runnable slice) {
        SliceTimer timer = new SliceTimer();
        ScopedValue.where(CURRENT, timer).run(slice);
        timer.provisionalNanos.forEach((task, nanos) -> task.addProcessorNanos(-nanos));
    }

    /** Runs {@code work}, which belongs to {@code task} alone, and adds its processor time to the task's cost. */
    public static void runMeasured(RunningTask task, Runnable work) {
        long startCpuNanos = InteractiveSlots.getCpuNanos();
        runSlice(work);
        task.addProcessorNanos(InteractiveSlots.getCpuNanos() - startCpuNanos);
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
        long cpuNanos = InteractiveSlots.getCpuNanos();
        if (cpuBaselineNanos < 0) {
            cpuBaselineNanos = cpuNanos;
        } else {
            caller.addProcessorNanos(cpuNanos - lastCpuNanos);
            provisionalNanos.merge(caller, cpuNanos - lastCpuNanos, Long::sum);
        }
        lastCpuNanos = cpuNanos;
        return cpuNanos - cpuBaselineNanos;
    }
}

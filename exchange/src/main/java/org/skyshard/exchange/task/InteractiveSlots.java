package org.skyshard.exchange.task;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.protocol.TaskTiming;

/**
 * A node's policy for interactive tasks. Users share the slots fairly. A task whose cost was underestimated gives up its
 * slot and its priority, and is later demoted to a scan, so it does not block even its own user's lookups. Thread-safe.
 */
final class InteractiveSlots implements AutoCloseable {
    static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);

    private static final long SLOT_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** Divided among the tasks without a slot that share a core. */
    private static final long DEMOTION_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);
    /** Above the time that a lookup spends loading classes in a new process. */
    private static final long MINIMUM_DEMOTION_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ScopedValue<Execution> CURRENT = ScopedValue.newInstance();

    /** The tasks that a thread has admitted under the lock of {@link #slots}. Waking their threads there would prolong and preempt its holder. */
    private static final ThreadLocal<Queue<InteractiveThreads.Work>> ADMITTED_WORK =
            ThreadLocal.withInitial(() -> new ArrayDeque<>(2));

    private final int coreCount;
    private final Duration queueTimeout;
    private final AdmissionQueue slots;
    private final AtomicInteger costlyTaskCount = new AtomicInteger();
    private final InteractiveThreads threads = new InteractiveThreads();

    InteractiveSlots(int coreCount, Duration queueTimeout) {
        this.coreCount = coreCount;
        this.queueTimeout = queueTimeout;
        // Most lookups wait for the disk.
        slots = new AdmissionQueue(() -> 4 * coreCount + 8, Integer.MAX_VALUE);
    }

    /**
     * Runs {@code work} on one of the priority class's threads, or {@code refusal} if it has waited for the queue timeout.
     * Returns an action that removes the task from the queue and runs {@code refusal}, unless the task has been admitted.
     */
    Runnable submitTask(String user, Runnable work, Consumer<SkyshardException> refusal) {
        long deadlineNanos = System.nanoTime() + queueTimeout.toNanos();
        AdmissionQueue.Ticket position = slots.enqueue(
                user,
                ticket -> ADMITTED_WORK.get().add(() -> {
                    boolean hasNormalPriority = false;
                    try {
                        if (System.nanoTime() - deadlineNanos > 0) {
                            refusal.accept(new SkyshardException(
                                    ErrorCode.RESOURCE_EXHAUSTED,
                                    "the cluster is overloaded: an interactive task was queued for over "
                                            + queueTimeout.toMillis() + " ms; send the query again later"));
                            hasNormalPriority = true;
                        } else {
                            Execution execution = new Execution(ticket);
                            execution.runWork(work);
                            hasNormalPriority = !execution.costly;
                        }
                        return hasNormalPriority;
                    } finally {
                        ticket.close();
                        submitAdmittedWork(hasNormalPriority);
                    }
                }));
        submitAdmittedWork(false);
        return () -> {
            if (!position.isAdmitted() && position.tryWithdraw()) {
                submitAdmittedWork(false);
                refusal.accept(new SkyshardException(ErrorCode.CANCELLED, "the task was cancelled in the queue"));
            }
        };
    }

    /** @param isThreadFree true if the calling thread has finished its task, and may run another */
    private void submitAdmittedWork(boolean isThreadFree) {
        Queue<InteractiveThreads.Work> admitted = ADMITTED_WORK.get();
        for (InteractiveThreads.Work work = admitted.poll(); work != null; work = admitted.poll()) {
            if (!isThreadFree || !InteractiveThreads.tryRunNext(work)) {
                threads.submitWork(work);
            }
        }
    }

    /** Accounts for the processor time of the calling thread's task, and returns true if it must be demoted. */
    static boolean hasOverrun() {
        return CURRENT.isBound() && CURRENT.get().hasOverrun();
    }

    /** Gives the slot of the calling thread's task to the next one. */
    static void releaseSlot() {
        getSlotRelease().run();
    }

    /** Returns an action that does the same from any thread. */
    static Runnable getSlotRelease() {
        return CURRENT.isBound() ? CURRENT.get()::releaseSlot : () -> {};
    }

    /** Describes the calling thread's task, whose request arrived at {@code arrivalNanos}. */
    static TaskTiming.Builder measureTask(long arrivalNanos) {
        Execution execution = CURRENT.get();
        return TaskTiming.newBuilder()
                .setElapsedNanos(System.nanoTime() - arrivalNanos)
                .setQueueNanos(execution.startNanos - arrivalNanos)
                .setProcessorNanos(getCpuNanos() - execution.startCpuNanos);
    }

    int getWaitingCount() {
        return slots.getWaitingCount();
    }

    @Override
    public void close() {
        threads.close();
    }

    static long getCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** One task on its thread. */
    private final class Execution {
        private final AdmissionQueue.Ticket ticket;
        private final long startNanos = System.nanoTime();
        private final long startCpuNanos = getCpuNanos();
        private boolean costly;

        Execution(AdmissionQueue.Ticket ticket) {
            this.ticket = ticket;
        }

        void runWork(Runnable work) {
            try {
                ScopedValue.where(CURRENT, this).run(work);
            } finally {
                costlyTaskCount.addAndGet(costly ? -1 : 0);
            }
        }

        void releaseSlot() {
            ticket.close();
            submitAdmittedWork(false);
        }

        boolean hasOverrun() {
            long cpuNanos = System.nanoTime() - startNanos < SLOT_CPU_NANOS ? 0 : getCpuNanos() - startCpuNanos;
            if (cpuNanos > SLOT_CPU_NANOS && !costly) {
                costly = true;
                costlyTaskCount.incrementAndGet();

                releaseSlot();
                ExecutionThreads.lowerPriority();
            }
            return cpuNanos > MINIMUM_DEMOTION_CPU_NANOS
                    && cpuNanos * Math.ceilDiv(costlyTaskCount.get(), coreCount) > DEMOTION_CPU_NANOS;
        }
    }
}

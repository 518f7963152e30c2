package org.skyshard.cluster.concurrent;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One thread that checks all short deadlines every 2 ms, and sleeps while there are none. A virtual thread's own timeout wakes the JDK's
 * timer thread when it is set and again when it is cancelled, which costs a lookup as much as its reply. Thread-safe.
 */
public final class CoarseTimer {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final Map<Thread, Long> DEADLINES_BY_THREAD = new ConcurrentHashMap<>();
    private static final List<BooleanSupplier> CHECKS =
            new CopyOnWriteArrayList<>(List.of(CoarseTimer::unparkOverdueThreads));

    /** False from the start of a tick until the next request. */
    private static volatile boolean requested;

    private static volatile boolean sleeping;

    private static final Thread THREAD = Thread.ofPlatform()
            .daemon()
            .name("coarse-timer")
            .start(() -> EssentialThreadError.runEssential(CoarseTimer::runTicks));

    private CoarseTimer() {}

    /** As {@link LockSupport#parkNanos}, but may return one tick after {@code deadlineNanos}. */
    public static void parkUntil(Object blocker, long deadlineNanos) {
        DEADLINES_BY_THREAD.put(Thread.currentThread(), deadlineNanos);
        requestTicks();
        LockSupport.park(blocker);
        DEADLINES_BY_THREAD.remove(Thread.currentThread());
    }

    /** Runs {@code check} at every tick. It must not block, and returns true if it needs another tick. */
    static void addCheck(BooleanSupplier check) {
        CHECKS.add(check);
    }

    /** Call this after a change that makes a check need ticks. */
    static void requestTicks() {
        if (!requested) {
            requested = true;
            if (sleeping) {
                LockSupport.unpark(THREAD);
            }
        }
    }

    private static void runTicks() {
        while (true) {
            requested = false;
            LockSupport.parkNanos(TICK_NANOS);
            boolean needsTick = false;
            try {
                for (BooleanSupplier check : CHECKS) {
                    needsTick |= check.getAsBoolean();
                }
            } catch (OutOfMemoryError _) {
                needsTick = true;
            }
            sleeping = !needsTick && !requested;
            if (sleeping && !requested) {
                LockSupport.park();
            }
            sleeping = false;
        }
    }

    private static boolean unparkOverdueThreads() {
        if (DEADLINES_BY_THREAD.isEmpty()) {
            return false;
        }
        long nanos = System.nanoTime();
        DEADLINES_BY_THREAD.forEach((thread, deadlineNanos) -> {
            if (nanos - deadlineNanos >= 0) {
                LockSupport.unpark(thread);
            }
        });
        return true;
    }
}

package org.skyshard.common;

import java.util.concurrent.ThreadLocalRandom;

/** Lets a long computation be cancelled, and share its carrier with other virtual threads. */
public final class Preemption {
    /** At most a few milliseconds of work. */
    public static final long DEFAULT_STEPS_PER_CHECK = 1 << 18;

    private static final int MEAN_CALLS_PER_YIELD = 4096;
    /** The work that is assumed between two calls of {@link #checkInterrupt}. */
    private static final int STEPS_PER_INTERRUPT_CHECK = 256;

    private static final ScopedValue<StepCounter> CURRENT = ScopedValue.newInstance();

    private static final class StepCounter {
        final Runnable cancellationCheck;
        final long stepsPerCheck;
        long stepCount;

        StepCounter(Runnable cancellationCheck, long stepsPerCheck) {
            this.cancellationCheck = cancellationCheck;
            this.stepsPerCheck = stepsPerCheck;
        }
    }

    private Preemption() {}

    /** Runs {@code work}, in which {@link #countSteps} calls {@code cancellationCheck} after every {@code stepsPerCheck} steps. */
    public static void runCancellable(Runnable cancellationCheck, long stepsPerCheck, Runnable work) {
        ScopedValue.where(CURRENT, new StepCounter(cancellationCheck, stepsPerCheck))
                .run(work);
    }

    /**
     * Accounts for work whose amount depends on the size of a value, and throws if the calling thread's task is cancelled. A step
     * is the processing of one byte, element or vertex. The caller must leave any state that it shares with other tasks valid.
     */
    public static void countSteps(long stepCount) {
        if (CURRENT.isBound()) {
            StepCounter counter = CURRENT.get();
            counter.stepCount += stepCount;
            if (counter.stepCount >= counter.stepsPerCheck) {
                counter.stepCount = 0;
                counter.cancellationCheck.run();
            }
        }
    }

    /** Throws CANCELLED if the thread is interrupted, which it stays. Also calls {@link #countSteps}. */
    @SuppressWarnings("ThreadPriorityCheck") // Yielding is the only way for a virtual thread to give up its carrier.
    public static void checkInterrupt() {
        Thread thread = Thread.currentThread();
        if (thread.isInterrupted()) {
            throw new SkyshardException(ErrorCode.CANCELLED, "interrupted");
        }
        countSteps(STEPS_PER_INTERRUPT_CHECK);
        if (thread.isVirtual() && ThreadLocalRandom.current().nextInt(MEAN_CALLS_PER_YIELD) == 0) {
            Thread.yield();
        }
    }
}

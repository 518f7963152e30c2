package org.skyshard.common;

import java.util.concurrent.ThreadLocalRandom;

/** Lets a long computation be cancelled, and share its carrier with other virtual threads. */
public final class Preemption {
    private static final int MEAN_CALLS_PER_YIELD = 4096;

    private Preemption() {}

    /** Throws CANCELLED if the thread is interrupted, which it stays. */
    @SuppressWarnings("ThreadPriorityCheck") // Yielding is the only way for a virtual thread to give up its carrier.
    public static void checkInterrupt() {
        Thread thread = Thread.currentThread();
        if (thread.isInterrupted()) {
            throw new SkyshardException(ErrorCode.CANCELLED, "interrupted");
        }
        if (thread.isVirtual() && ThreadLocalRandom.current().nextInt(MEAN_CALLS_PER_YIELD) == 0) {
            Thread.yield();
        }
    }
}

package org.skyshard.exchange;

import java.util.concurrent.TimeUnit;

/** The rule, shared by owners and workers, for moving chunks between workers. */
public final class Backlogs {
    /** A shorter backlog finishes before another worker could attach to it. */
    private static final long MINIMUM_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private Backlogs() {}

    /** Returns true if the difference is larger than the estimates' noise and the transfer's delay. */
    public static boolean justifiesTransfer(long backlogNanos, long successorBacklogNanos) {
        return backlogNanos - successorBacklogNanos > Math.max(MINIMUM_EXCESS_NANOS, successorBacklogNanos / 2);
    }
}

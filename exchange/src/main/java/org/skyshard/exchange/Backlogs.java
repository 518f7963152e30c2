package org.skyshard.exchange;

import java.util.concurrent.TimeUnit;

/** The rule, shared by owners and workers, for moving chunks between workers. */
public final class Backlogs {
    /** A shorter backlog finishes before another worker could attach to it. */
    private static final long TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long TRANSFER_NANOS_PER_ATTACHED_SCAN = TimeUnit.MILLISECONDS.toNanos(6);

    private static final long MINIMUM_LASTING_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final int LASTING_RATIO = 3;

    private Backlogs() {}

    /** Each transfer starts a task for every attached scan, so a worker that still has work takes chunks only from a much slower one. */
    public static boolean justifiesTransfer(long backlogNanos, long successorBacklogNanos, int attachedScanCount) {
        return successorBacklogNanos == 0
                ? backlogNanos > TRANSFER_NANOS + attachedScanCount * TRANSFER_NANOS_PER_ATTACHED_SCAN
                : isLasting(backlogNanos, successorBacklogNanos);
    }

    /** Returns true if the difference is too large to be noise, so that later scans should follow the transfer. */
    public static boolean isLasting(long backlogNanos, long successorBacklogNanos) {
        return backlogNanos > MINIMUM_LASTING_EXCESS_NANOS + LASTING_RATIO * successorBacklogNanos;
    }
}

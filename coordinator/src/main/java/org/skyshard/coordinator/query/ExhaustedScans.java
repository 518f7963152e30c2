package org.skyshard.coordinator.query;

import java.util.TreeSet;

/**
 * Breaks the deadlock of scans that have together filled the disks with their output. The younger half of those that keep
 * finding no room discard their output and are suspended; two resume whenever an older one ends. Thread-safe.
 */
final class ExhaustedScans {
    /** The sequence numbers of the scans that have found no room and keep their output. */
    private final TreeSet<Long> activeScans = new TreeSet<>();

    private final TreeSet<Long> suspendedScans = new TreeSet<>();

    enum Action {
        /** No other scan competes, so this one may not fit at all. */
        RETRY_ALONE,
        RETRY,
        /** Discard the output, and call {@link #awaitResumption}. */
        SUSPEND
    }

    /** A scan's first failure never suspends it, since the shortage may be brief. */
    synchronized Action reportExhaustion(long sequence) {
        if (!activeScans.add(sequence) && 2 * activeScans.headSet(sequence).size() >= activeScans.size()) {
            activeScans.remove(sequence);
            suspendedScans.add(sequence);
            return Action.SUSPEND;
        }
        return activeScans.size() == 1 ? Action.RETRY_ALONE : Action.RETRY;
    }

    synchronized void awaitResumption(long sequence) throws InterruptedException {
        while (suspendedScans.contains(sequence)) {
            wait();
        }
    }

    synchronized void removeScan(long sequence) {
        suspendedScans.remove(sequence);
        if (activeScans.remove(sequence)) {
            for (int count = 0; count < 2 && !suspendedScans.isEmpty(); count++) {
                activeScans.add(suspendedScans.removeFirst());
            }
            notifyAll();
        }
    }
}

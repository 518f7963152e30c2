package org.skyshard.worker.prefilter;

/**
 * The costs and savings of one prefilter in all tasks of a scan on this worker. It permits only as many chunks as an initial
 * allowance and the savings so far can pay for, which bounds the loss if the prefilter rejects too few rows. Costs are relative to
 * reading a whole chunk. Thread-safe.
 */
public final class PrefilterAccount {
    /** The allowance is this part of the scan's cost in the shared pass, and less the more scans share that. It pays for at least one trial. */
    private static final double ALLOWANCE_RATIO = 1.0 / 32;

    /** One chunk is too few, since a condition that follows the sky may accept all rows of it. */
    private static final int UNSELECTIVE_TRIAL_COUNT = 2;
    /** A condition that accepts few rows may still have one in each page of some chunks. */
    private static final int SELECTIVE_TRIAL_COUNT = 8;

    private int runCount;
    private double totalCost;
    private double totalSaving;
    private boolean selective;
    private boolean abandoned;

    /** Returns what a scan's trials of one prefilter may cost. */
    public static double computeAllowance(double passCost, double byteShare) {
        return ALLOWANCE_RATIO * passCost * byteShare;
    }

    /**
     * Returns how many chunks may be in the prefilter at once.
     *
     * @param affordableTrialCount the trials that the allowance pays for
     */
    public synchronized long countAffordableChunks(double affordableTrialCount) {
        double trialCount = Math.min(affordableTrialCount, selective ? SELECTIVE_TRIAL_COUNT : UNSELECTIVE_TRIAL_COUNT);
        return runCount == 0
                ? Math.max(1, (long) trialCount)
                : (long) (trialCount + totalSaving * runCount / totalCost - runCount);
    }

    /** @param isSelective whether the prefilter accepted only a small part of the chunk's rows */
    public synchronized void recordRun(double cost, double saving, boolean isSelective) {
        runCount++;
        totalCost += cost;
        totalSaving += saving;
        selective |= isSelective;
    }

    /** Excludes the prefilter from the scan's later tasks. */
    public synchronized void abandonPrefilter() {
        abandoned = true;
    }

    synchronized boolean isAbandoned() {
        return abandoned;
    }
}

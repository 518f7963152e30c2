package org.skyshard.worker.prefilter;

import com.google.common.collect.Comparators;

/**
 * The costs and savings of one prefilter in all tasks of a scan on this worker. It permits only as many chunks as an initial
 * allowance and the savings so far can pay for, which bounds the loss if the prefilter rejects too few rows. Costs are relative to
 * reading a whole chunk. Thread-safe.
 */
public final class PrefilterAccount {
    /** What a prefilter achieved in one chunk, the least first. */
    public enum Outcome {
        UNSELECTIVE,
        /** It accepted a small part of the rows, but those are in most pages. */
        SELECTIVE,
        /** It at least halved the cost of reading the chunk. */
        NARROWED
    }

    /** The allowance is this part of the scan's cost in the shared pass, and less the more scans share that. It pays for at least one trial. */
    private static final double ALLOWANCE_RATIO = 1.0 / 32;

    /** One chunk is too few, since a condition that follows the sky may accept all rows of it. */
    private static final int UNSELECTIVE_TRIAL_COUNT = 2;
    /** A condition that accepts few rows may still have one in each page of some chunks. */
    private static final int SELECTIVE_TRIAL_COUNT = 8;

    /** Once some chunk has been narrowed, the loss may reach this many trials, whatever the allowance. */
    private static final int PROMISING_TRIAL_COUNT = 4;

    private int runCount;
    private double totalCost;
    private double totalSaving;
    private Outcome bestOutcome = Outcome.UNSELECTIVE;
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
        boolean selective = bestOutcome != Outcome.UNSELECTIVE;
        double trialCount = Math.min(affordableTrialCount, selective ? SELECTIVE_TRIAL_COUNT : UNSELECTIVE_TRIAL_COUNT);
        if (bestOutcome == Outcome.NARROWED) {
            trialCount = Math.max(trialCount, PROMISING_TRIAL_COUNT);
        }
        return runCount == 0
                ? Math.max(1, (long) trialCount)
                : (long) (trialCount + totalSaving * runCount / totalCost - runCount);
    }

    public synchronized void recordRun(double cost, double saving, Outcome outcome) {
        runCount++;
        totalCost += cost;
        totalSaving += saving;
        bestOutcome = Comparators.max(bestOutcome, outcome);
    }

    /** Excludes the prefilter from the scan's later tasks. */
    public synchronized void abandonPrefilter() {
        abandoned = true;
    }

    synchronized boolean isAbandoned() {
        return abandoned;
    }
}

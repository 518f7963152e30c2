package org.skyshard.worker.convoy;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.prefilter.Prefilter;

/**
 * The chunks that wait for one prefilter of a task. It starts only as many as an initial allowance and the prefilter's savings
 * so far can pay for, which bounds the loss if it rejects too few rows. Costs are relative to reading a whole chunk. Guarded by
 * the scheduler's lock.
 */
final class PrefilterQueue {
    /** The allowance is this part of the task's share of the whole pass, and less the more scans share that. It pays for at least one trial. */
    private static final double ALLOWANCE_RATIO = 1.0 / 32;

    private static final int MAXIMUM_TRIAL_COUNT = 8;
    /** Opening a chunk for one task takes the processor about as long as reading this. */
    private static final int MINIMUM_TRIAL_BYTES = 64 << 10;

    final Prefilter prefilter;
    final MeanCost cost;
    final RoaringBitmap waitingChunks = new RoaringBitmap();
    final RoaringBitmap startedChunks = new RoaringBitmap();

    /** Neighboring chunks are alike, so the trials are a sample. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final double minimumTrialCost;
    private double netSaving;
    private boolean exhausted;

    PrefilterQueue(Prefilter prefilter, double chunkBytes) {
        this.prefilter = prefilter;
        minimumTrialCost = MINIMUM_TRIAL_BYTES / chunkBytes;
        cost = new MeanCost(prefilter.estimatedCost(), chunkBytes);
    }

    /** Returns what a task's trials of one prefilter may cost. See {@link #startChunks} for the parameters. */
    static double computeAllowance(double passCost, double byteShare) {
        return ALLOWANCE_RATIO * passCost * byteShare;
    }

    /** Returns true once no further chunk is to start. */
    boolean isExhausted() {
        return exhausted;
    }

    /**
     * Starts and returns the waiting chunks that are affordable.
     *
     * @param passCost the task's share of a shared pass over all its chunks
     * @param byteShare the task's share of its columns' bytes in that pass
     * @param tryClaim returns false for a chunk that no longer needs a prefilter
     */
    RoaringBitmap startChunks(double passCost, double byteShare, IntPredicate tryClaim) {
        double trialCount = Math.min(
                MAXIMUM_TRIAL_COUNT,
                computeAllowance(passCost, byteShare) / Math.max(minimumTrialCost, cost.getMean()));
        double affordableCount =
                Math.max(cost.hasSamples() ? 0 : 1, Math.floor(trialCount + netSaving / cost.getMean()));
        exhausted |= affordableCount < 1 && startedChunks.isEmpty();
        RoaringBitmap chunks = new RoaringBitmap();
        while (!exhausted && !waitingChunks.isEmpty() && startedChunks.getCardinality() < affordableCount) {
            int chunk = waitingChunks.select(random.nextInt(waitingChunks.getCardinality()));
            waitingChunks.remove(chunk);
            if (tryClaim.test(chunk)) {
                startedChunks.add(chunk);
                chunks.add(chunk);
            }
        }
        return chunks;
    }

    void recordOutcome(double filterCost, double saving) {
        cost.addSample(filterCost);
        netSaving += saving - filterCost;
    }
}

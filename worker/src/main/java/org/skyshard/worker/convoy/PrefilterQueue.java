package org.skyshard.worker.convoy;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.prefilter.Prefilter;
import org.skyshard.worker.prefilter.PrefilterAccount;

/** The chunks that wait for one prefilter of a task. Costs are relative to reading a whole chunk. Guarded by the scheduler's lock. */
final class PrefilterQueue {
    /** Opening a chunk for one task takes the processor about as long as reading this. */
    private static final int MINIMUM_TRIAL_BYTES = 64 << 10;

    final Prefilter prefilter;
    final MeanCost cost;
    final RoaringBitmap waitingChunks = new RoaringBitmap();
    final RoaringBitmap startedChunks = new RoaringBitmap();

    /** Neighboring chunks are alike, so the trials are a sample. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final double minimumTrialCost;
    private boolean exhausted;

    PrefilterQueue(Prefilter prefilter, double chunkBytes) {
        this.prefilter = prefilter;
        minimumTrialCost = MINIMUM_TRIAL_BYTES / chunkBytes;
        cost = new MeanCost(prefilter.estimatedCost(), chunkBytes);
    }

    /** Returns true once no further chunk is to start. */
    boolean isExhausted() {
        return exhausted;
    }

    /**
     * Starts and returns the waiting chunks that are affordable.
     *
     * @param allowance see {@link PrefilterAccount#computeAllowance}
     * @param tryClaim returns false for a chunk that no longer needs a prefilter
     */
    RoaringBitmap startChunks(double allowance, IntPredicate tryClaim) {
        long affordableCount =
                prefilter.account().countAffordableChunks(allowance / Math.max(minimumTrialCost, cost.getMean()));
        if (affordableCount < 1 && startedChunks.isEmpty()) {
            exhausted = true;
            prefilter.account().abandonPrefilter();
        }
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

    void recordOutcome(double filterCost, double saving, PrefilterAccount.Outcome outcome) {
        cost.addSample(filterCost);
        prefilter.account().recordRun(filterCost, saving, outcome);
    }
}

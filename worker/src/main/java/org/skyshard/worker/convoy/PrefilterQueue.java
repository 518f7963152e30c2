package org.skyshard.worker.convoy;

import java.util.SplittableRandom;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.worker.prefilter.Prefilter;

/**
 * The chunks that wait for one prefilter of a task. It starts only as many as an initial allowance and the prefilter's savings
 * so far can pay for, which bounds the loss if it rejects too few rows. Costs are relative to reading a whole chunk. Guarded by
 * the scheduler's lock.
 */
final class PrefilterQueue {
    /** The allowance is this part of the task's share of the whole pass, but at least one trial. */
    private static final double ALLOWANCE_RATIO = 1.0 / 32;

    private static final int MAXIMUM_TRIAL_COUNT = 8;

    final Prefilter prefilter;
    final MeanCost cost;
    final RoaringBitmap waitingChunks = new RoaringBitmap();
    final RoaringBitmap startedChunks = new RoaringBitmap();

    /** Neighboring chunks are alike, so the trials are a sample. */
    private final SplittableRandom random = new SplittableRandom(0);

    private double netSaving;
    private boolean exhausted;

    PrefilterQueue(Prefilter prefilter, double chunkBytes) {
        this.prefilter = prefilter;
        cost = new MeanCost(prefilter.estimatedCost(), chunkBytes);
    }

    /** Returns true once no further chunk is to start. */
    boolean isExhausted() {
        return exhausted;
    }

    /**
     * Starts and returns the waiting chunks that are affordable.
     *
     * @param passCost the task's share of a shared pass over all its chunks
     */
    RoaringBitmap startChunks(double passCost) {
        double balance = netSaving + Math.min(MAXIMUM_TRIAL_COUNT * cost.getMean(), ALLOWANCE_RATIO * passCost);
        double affordableCount = Math.max(cost.hasSamples() ? 0 : 1, Math.floor(balance / cost.getMean()));
        exhausted |= affordableCount < 1 && startedChunks.isEmpty();
        RoaringBitmap chunks = new RoaringBitmap();
        while (!exhausted && !waitingChunks.isEmpty() && startedChunks.getCardinality() < affordableCount) {
            int chunk = waitingChunks.select(random.nextInt(waitingChunks.getCardinality()));
            waitingChunks.remove(chunk);
            startedChunks.add(chunk);
            chunks.add(chunk);
        }
        return chunks;
    }

    void recordOutcome(double filterCost, double saving) {
        cost.addSample(filterCost);
        netSaving += saving - filterCost;
    }
}

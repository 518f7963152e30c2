package org.skyshard.worker.convoy;

import org.skyshard.storage.scan.ColumnCost;

/** The mean cost of a task's unshared chunk reads of one kind, relative to reading a whole chunk. Guarded by the scheduler's lock. */
final class MeanCost implements ColumnCost {
    private final double chunkBytes;
    private double mean;
    private int sampleCount;

    /** @param estimate holds until the first sample */
    MeanCost(double estimate, double chunkBytes) {
        this.chunkBytes = chunkBytes;
        mean = estimate;
    }

    void addSample(double cost) {
        mean += (cost - mean) / ++sampleCount;
    }

    double getMean() {
        return mean;
    }

    @Override
    public double getBytesPerChunk() {
        return mean * chunkBytes;
    }

    @Override
    public double getMissRate() {
        return 1;
    }
}

package org.skyshard.executor.aggregate.periodogram;

/** Upper bounds of {@link LightCurve#computePower} at a block of frequencies, by the slots of {@link PowerBounds#getFrequencyIndex}. */
interface BlockBounds {
    /** The block starts at index {@code firstIndex} of the frequency grid. */
    void computeBlock(double minimumFrequency, int firstIndex);

    double getBound(int slot);

    /** Returns the first slot from {@code start} on whose bound is at least {@code power}, or BLOCK_LENGTH. */
    int findSlot(int start, double power);
}

package org.skyshard.ingest.generator;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * SplitMix64 sequences that are addressed by a key, such as an object's ordinal. The variates use only StrictMath and
 * basic arithmetic, so they have the same bits on every processor. For one thread.
 */
final class KeyedRandom {
    /** The independent uses of one seed. */
    enum Purpose {
        SPLITS,
        POSITIONS,
        IDS,
        OBJECTS,
        DETECTION_COUNTS,
        SOURCES,
        DETECTIONS,
        ORPHANS,
        VISITS,
        VARIANTS,
        EPOCHS,
        VARIABILITY
    }

    private static final long INCREMENT = 0x9E3779B97F4A7C15L;
    private static final int QUANTILE_BITS = 12;
    private static final int QUANTILE_COUNT = 1 << QUANTILE_BITS;
    /** The upper half of the normal distribution, in intervals of equal probability; the last is the tail. */
    private static final double[] NORMAL_QUANTILES = computeNormalQuantiles();

    private final long salt;
    private long state;

    KeyedRandom(long seed, Purpose purpose) {
        salt = mixBits(mixBits(seed) + purpose.ordinal());
    }

    static long mixBits(long value) {
        return HashCommon.murmurHash3(value + INCREMENT);
    }

    /** Restarts at the beginning of the key's sequence. */
    KeyedRandom seek(long key) {
        state = mixBits(salt ^ mixBits(key));
        return this;
    }

    long nextLong() {
        state += INCREMENT;
        return HashCommon.murmurHash3(state);
    }

    /** Returns a value in [0, 1). */
    double nextUniform() {
        return (nextLong() >>> 11) * 0x1p-53;
    }

    int nextInt(int bound) {
        return (int) Math.unsignedMultiplyHigh(nextLong(), bound);
    }

    boolean nextBoolean(double probability) {
        return nextUniform() < probability;
    }

    double nextExponential(double mean) {
        return -mean * StrictMath.log(1 - nextUniform());
    }

    double nextLaplace(double scale) {
        return nextExponential(nextBoolean(0.5) ? scale : -scale);
    }

    double nextNormal(double mean, double deviation) {
        long bits = nextLong();
        int interval = (int) bits & (QUANTILE_COUNT - 1);
        double lower = NORMAL_QUANTILES[interval];
        double magnitude = interval == QUANTILE_COUNT - 1
                ? nextNormalTail(lower)
                : lower + (NORMAL_QUANTILES[interval + 1] - lower) * (bits << 1 >>> QUANTILE_BITS + 1) * 0x1p-51;
        return mean + deviation * Math.copySign(magnitude, (double) bits);
    }

    double nextLogNormal(double logMean, double logDeviation) {
        return StrictMath.exp(nextNormal(logMean, logDeviation));
    }

    /** Returns 0, or with the given probability a mask of 8 bits. */
    int nextFlags(double probability) {
        return nextBoolean(probability) ? 1 + nextInt(255) : 0;
    }

    /** Marsaglia's rejection method for a normal variate above {@code lower}. */
    private double nextNormalTail(double lower) {
        double excess;
        do {
            excess = nextExponential(1 / lower);
        } while (nextExponential(2) < excess * excess);
        return lower + excess;
    }

    /** Integrates dx/dp = 1 / density with the midpoint rule. */
    private static double[] computeNormalQuantiles() {
        int stepsPerInterval = 8;
        double step = Math.sqrt(Math.PI / 2) / (QUANTILE_COUNT * stepsPerInterval);
        double[] quantiles = new double[QUANTILE_COUNT];
        double x = 0;
        for (int index = 1; index <= (QUANTILE_COUNT - 1) * stepsPerInterval; index++) {
            double middle = x + step / 2 * StrictMath.exp(x * x / 2);
            x += step * StrictMath.exp(middle * middle / 2);
            quantiles[(index + stepsPerInterval - 1) / stepsPerInterval] = x;
        }
        return quantiles;
    }
}

package org.skyshard.benchmark;

import java.util.random.RandomGenerator;

/** Zipf's law with exponent 1. */
final class Zipf {
    private Zipf() {}

    /** Draws index k of {@code [0, count)} with a probability nearly proportional to 1 / (k + 1). */
    static int drawIndex(int count, RandomGenerator random) {
        return Math.min((int) Math.pow(count + 1.0, random.nextDouble()), count) - 1;
    }
}

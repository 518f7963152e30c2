package org.skyshard.common.sky;

import java.util.Arrays;

/**
 * Computes {@link Sphere#getDistance} for arrays, with the same bits and several times faster. Each step is a method of
 * its own, because the compiler vectorizes only small loops. For one thread.
 */
public final class DistanceKernel {
    private static final int BLOCK_LENGTH = 1024;

    /** A distance whose haversine is certainly small. */
    private static final double NEARBY_DEGREES = 5.7;

    /** A distance whose haversine is certainly not small. */
    private static final double DISTANT_DEGREES = 5.8;

    private static final int MINIMUM_DISTANT_COUNT = 32;

    // The listed distant pairs, and their intermediate values.
    private final int[] indexes;
    private final double[] decSines;
    private final double[] raSines;
    private final double[] antipodeDecSines;
    private final double[] antipodeRaSines;
    private final double[] weights;
    private final double[] scratch;
    private int count;

    private DistanceKernel(int capacity) {
        indexes = new int[capacity];
        decSines = new double[capacity];
        raSines = new double[capacity];
        antipodeDecSines = new double[capacity];
        antipodeRaSines = new double[capacity];
        weights = new double[capacity];
        scratch = new double[capacity];
    }

    /** Stores the distances of the first {@code count} elements. It overwrites {@code cosineProducts}. */
    public static void computeDistances(
            double[] ra1,
            double[] dec1,
            double[] ra2,
            double[] dec2,
            int count,
            double[] cosineProducts,
            double[] results) {
        DegreeMath.computeCosinesWithinQuadrant(dec1, count, results);
        DegreeMath.computeCosinesWithinQuadrant(dec2, count, cosineProducts);
        multiplyValues(results, count, cosineProducts);
        computeRaTerms(ra1, ra2, cosineProducts, count, results);
        addDecTerms(dec1, dec2, count, results);
        invertSmallHaversines(results, count);
        DistanceKernel distant = null;
        for (int i = 0, scalarCount = 0; i < count; i++) {
            boolean isOnSphere = Math.abs(dec1[i]) <= 90 && Math.abs(dec2[i]) <= 90;
            double raDifference = ra2[i] - ra1[i];
            if (results[i] < NEARBY_DEGREES
                    && isOnSphere
                    && Math.abs(dec2[i] - dec1[i]) < 90
                    && Math.abs(raDifference) < 90) {
                continue;
            }
            if (!(isOnSphere && Math.abs(raDifference) <= 720) || scalarCount++ < MINIMUM_DISTANT_COUNT) {
                results[i] = Sphere.getDistance(ra1[i], dec1[i], ra2[i], dec2[i]);
                continue;
            }
            distant = distant != null ? distant : new DistanceKernel(Math.min(BLOCK_LENGTH, count - i));
            distant.addPair(i, raDifference, dec1[i], dec2[i], cosineProducts[i]);
            if (distant.count == BLOCK_LENGTH) {
                distant.flushPairs(results);
            }
        }
        if (distant != null) {
            distant.flushPairs(results);
        }
    }

    private void addPair(int index, double raDifference, double dec1, double dec2, double cosineProduct) {
        indexes[count] = index;
        decSines[count] = (dec2 - dec1) * 0.5;
        antipodeDecSines[count] = (dec2 + dec1) * 0.5;
        raSines[count] = raDifference * 0.5;
        weights[count++] = cosineProduct;
    }

    private void flushPairs(double[] results) {
        System.arraycopy(raSines, 0, antipodeRaSines, 0, count);
        DegreeMath.computeUnsignedSines(decSines, 0, count, scratch);
        DegreeMath.computeUnsignedSines(raSines, 0, count, scratch);
        DegreeMath.computeUnsignedSines(antipodeDecSines, 0, count, scratch);
        DegreeMath.computeUnsignedSines(antipodeRaSines, 1, count, scratch);
        double[] haversines = sumSquares(decSines, weights, raSines, count);
        double[] antipodeFlags = raSines;
        selectHaversines(
                haversines, sumSquares(antipodeDecSines, weights, antipodeRaSines, count), count, antipodeFlags);
        double[] halved = weights;
        halveAngles(haversines, count, halved);
        Arrays.fill(scratch, 0, count, 0);
        for (int power = Sphere.ARCSINE_SERIES.length - 4; power >= 0; power -= 4) {
            addFourTerms(halved, power, count, scratch);
        }
        invertHalvedHaversines(halved, count, scratch);
        for (int i = 0; i < count; i++) {
            double angle = scratch[i] > DISTANT_DEGREES ? scratch[i] : Sphere.invertHaversine(haversines[i]);
            results[indexes[i]] = 180 * antipodeFlags[i] + (1 - 2 * antipodeFlags[i]) * angle;
        }
        count = 0;
    }

    private static void multiplyValues(double[] factors, int count, double[] products) {
        for (int i = 0; i < count; i++) {
            products[i] *= factors[i];
        }
    }

    private static void computeRaTerms(double[] ra1, double[] ra2, double[] cosineProducts, int count, double[] terms) {
        for (int i = 0; i < count; i++) {
            double sine = DegreeMath.sinWithinOctant((ra2[i] - ra1[i]) * 0.5);
            terms[i] = cosineProducts[i] * (sine * sine);
        }
    }

    private static void addDecTerms(double[] dec1, double[] dec2, int count, double[] terms) {
        for (int i = 0; i < count; i++) {
            double sine = DegreeMath.sinWithinOctant((dec2[i] - dec1[i]) * 0.5);
            terms[i] += sine * sine;
        }
    }

    private static void invertSmallHaversines(double[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = Sphere.invertSmallHaversine(values[i]);
        }
    }

    /** Overwrites and returns {@code first}. */
    private static double[] sumSquares(double[] first, double[] weights, double[] second, int count) {
        for (int i = 0; i < count; i++) {
            first[i] = Sphere.sumSquares(first[i], weights[i], second[i]);
        }
        return first;
    }

    /** Replaces each haversine above 0.5 by the antipode's, and sets its flag to 1. */
    private static void selectHaversines(double[] haversines, double[] antipodeHaversines, int count, double[] flags) {
        for (int i = 0; i < count; i++) {
            flags[i] = Math.rint(haversines[i]);
        }
        for (int i = 0; i < count; i++) {
            haversines[i] = flags[i] * antipodeHaversines[i] + (1 - flags[i]) * haversines[i];
        }
    }

    private static void halveAngles(double[] haversines, int count, double[] halved) {
        for (int i = 0; i < count; i++) {
            halved[i] = Sphere.halveAngle(haversines[i]);
        }
    }

    /** Four steps of Horner's rule, down to the coefficient at {@code power}. */
    private static void addFourTerms(double[] arguments, int power, int count, double[] series) {
        double first = Sphere.ARCSINE_SERIES[power + 3];
        double second = Sphere.ARCSINE_SERIES[power + 2];
        double third = Sphere.ARCSINE_SERIES[power + 1];
        double fourth = Sphere.ARCSINE_SERIES[power];
        for (int i = 0; i < count; i++) {
            double argument = arguments[i];
            series[i] = (((series[i] * argument + first) * argument + second) * argument + third) * argument + fourth;
        }
    }

    private static void invertHalvedHaversines(double[] halved, int count, double[] series) {
        for (int i = 0; i < count; i++) {
            series[i] = Sphere.invertHalvedHaversine(halved[i], series[i]);
        }
    }
}

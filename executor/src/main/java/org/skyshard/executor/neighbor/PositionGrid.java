package org.skyshard.executor.neighbor;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Sphere;

/**
 * Positions in declination zones, each divided in ra into roughly square cells. A cell's bucket is its zone's hash plus
 * its index in the zone, so the memory depends only on the row count, and the cells of one ra range are one contiguous
 * run of entries. Immutable.
 */
public final class PositionGrid {
    /** Keeps zone and cell indexes within an int. */
    static final double MINIMUM_CELL_DEGREES = 1e-6;
    /** Up to this offset in ra and dec, the planar estimate's relative error is below 2e-5. */
    private static final double MAXIMUM_PLANAR_DEGREES = 0.25;

    private static final int NODES_PER_DEGREE = 8;
    private static final int POLE_NODE = 90 * NODES_PER_DEGREE;
    private static final int POLAR_DEGREES = 88;
    /** Element i is the cosine of {@code i / NODES_PER_DEGREE} degrees, and so the sine of its complement. */
    private static final double[] COSINES = IntStream.rangeClosed(0, POLE_NODE)
            .mapToDouble(node -> Math.abs(DegreeMath.cos((double) node / NODES_PER_DEGREE)))
            .toArray();

    private static final double[] SECANTS =
            Arrays.stream(COSINES).map(cosine -> 1 / cosine).toArray();

    private final double[] rowRa;
    private final double[] rowDec;
    private final double cellDegrees;
    private final double cellsPerDegree;
    private final int bucketCount;
    private final int hashShift;
    private final int[] bucketStarts;
    private final double[] entryRa;
    private final double[] entryDec;
    /** The zone in the high half, and the row in the low half. */
    private final long[] entryKeys;

    private final double crowding;

    /** Indexes the listed rows, whose positions {@link NeighborIndex#isRegular} accepts. */
    PositionGrid(double[] ra, double[] dec, int[] rows, double cellDegrees) {
        rowRa = ra;
        rowDec = dec;
        this.cellDegrees = cellDegrees;
        cellsPerDegree = 1 / cellDegrees;
        bucketCount = Integer.highestOneBit(Math.max(rows.length, 1)) * 2;
        hashShift = Integer.numberOfLeadingZeros(bucketCount - 1);
        bucketStarts = new int[bucketCount + 2];
        entryRa = new double[rows.length + GridSearch.PADDING];
        entryDec = new double[entryRa.length];
        entryKeys = new long[entryRa.length];
        int[] buckets = new int[rows.length];
        crowding = 2.0 * countBuckets(rows, buckets) / Math.max(1, rows.length);
        fillEntries(rows, buckets);
    }

    public double getCellDegrees() {
        return cellDegrees;
    }

    /** Returns the mean number of other entries in an entry's bucket. */
    public double getCrowding() {
        return crowding;
    }

    /** Appends each row that may be within the radius of a regular position, once. */
    void addCandidates(double positionRa, double dec, double radius, GridSearch search) {
        double ra = normalizeRa(positionRa);
        double decHalfWidth = radius + Sphere.TOLERANCE;
        double extremeDec = Math.abs(dec) + decHalfWidth;
        double raHalfWidth = extremeDec < POLAR_DEGREES
                ? decHalfWidth * SECANTS[(int) (extremeDec * NODES_PER_DEGREE) + 1]
                : Sphere.getRaHalfWidth(dec, radius) + Sphere.TOLERANCE;
        search.dec = dec;
        search.rejectionLimit = Candidates.getRejectionLimit(radius);
        if (raHalfWidth <= MAXIMUM_PLANAR_DEGREES) {
            setWeights(dec, search);
            addWrappedRange(ra, raHalfWidth, decHalfWidth, search);
            return;
        }
        search.weight = 0;
        search.weightSlope = 0;
        int start = search.candidates.count;
        if (raHalfWidth > 179) {
            addRange(180, 180, decHalfWidth, search);
        } else {
            addWrappedRange(ra, raHalfWidth, decHalfWidth, search);
        }
        replaceEstimates(ra, start, search);
    }

    /** Sets {@code buckets}, leaves each bucket's start one element late, and returns the pairs that share a bucket. */
    private long countBuckets(int[] rows, int[] buckets) {
        long pairCount = 0;
        for (int index = 0; index < rows.length; index++) {
            int zone = getZone(rowDec[rows[index]]);
            buckets[index] = getBucket(zone, (int) (normalizeRa(rowRa[rows[index]]) * getRaScale(zone)));
            pairCount += bucketStarts[buckets[index] + 2]++;
        }
        for (int bucket = 1, total = 0; bucket < bucketStarts.length; bucket++) {
            total += bucketStarts[bucket];
            bucketStarts[bucket] = total;
        }
        return pairCount;
    }

    private void fillEntries(int[] rows, int[] buckets) {
        for (int index = 0; index < rows.length; index++) {
            int entry = bucketStarts[buckets[index] + 1]++;
            int row = rows[index];
            entryRa[entry] = normalizeRa(rowRa[row]);
            entryDec[entry] = rowDec[row];
            entryKeys[entry] = (long) getZone(rowDec[row]) << 32 | row;
        }
    }

    /** Expands about the nearest node. The pole is one, so the cosine's relative error is below 1e-6 there too. */
    private static void setWeights(double dec, GridSearch search) {
        int node = (int) (Math.abs(dec) * NODES_PER_DEGREE + 0.5);
        double offset = (Math.abs(dec) - node * (1.0 / NODES_PER_DEGREE)) * DegreeMath.RADIANS_PER_DEGREE;
        double scale = 1 - 0.5 * offset * offset;
        double cosine = COSINES[node] * scale - COSINES[POLE_NODE - node] * offset;
        double sine = COSINES[POLE_NODE - node] * scale + COSINES[node] * offset;
        search.weight = cosine * cosine;
        search.weightSlope = Math.copySign(cosine * sine * DegreeMath.RADIANS_PER_DEGREE, dec);
    }

    private void addWrappedRange(double ra, double raHalfWidth, double decHalfWidth, GridSearch search) {
        addRange(ra, raHalfWidth, decHalfWidth, search);
        if (ra <= raHalfWidth || ra + raHalfWidth >= 360) {
            addRange(ra < 180 ? ra + 360 : ra - 360, raHalfWidth, decHalfWidth, search);
        }
    }

    private void addRange(double ra, double raHalfWidth, double decHalfWidth, GridSearch search) {
        double minimumRa = ra > raHalfWidth ? ra - raHalfWidth : 0;
        double maximumRa = ra + raHalfWidth < 360 ? ra + raHalfWidth : 360;
        search.ra = ra;
        search.minimumRa = minimumRa;
        search.maximumRa = maximumRa;
        int lastZone = getZone(search.dec + decHalfWidth);
        for (int zone = Math.max(0, getZone(search.dec - decHalfWidth)); zone <= lastZone; zone++) {
            double raScale = getRaScale(zone);
            int firstCell = (int) (minimumRa * raScale);
            int bucket = getBucket(zone, firstCell);
            int endBucket = bucket + Math.min(bucketCount, (int) (maximumRa * raScale) - firstCell + 1);
            search.testEntries(
                    entryRa,
                    entryDec,
                    entryKeys,
                    bucketStarts[bucket],
                    bucketStarts[Math.min(endBucket, bucketCount)],
                    zone);
            if (endBucket > bucketCount) {
                search.testEntries(entryRa, entryDec, entryKeys, 0, bucketStarts[endBucket - bucketCount], zone);
            }
        }
    }

    /** Computes the distances of the candidates from {@code start} on, and drops those that are too far. */
    private void replaceEstimates(double ra, int start, GridSearch search) {
        long[] values = search.candidates.values;
        int count = start;
        for (int index = start; index < search.candidates.count; index++) {
            int row = (int) values[index];
            double distance = Sphere.getDistance(ra, search.dec, rowRa[row], rowDec[row]);
            values[count] = Candidates.pack(distance * distance, row);
            count += values[count] < search.rejectionLimit ? 1 : 0;
        }
        search.candidates.count = count;
    }

    private int getZone(double dec) {
        return (int) ((dec + 90) * cellsPerDegree);
    }

    /** Returns the zone's cells for each degree of ra. */
    private double getRaScale(int zone) {
        int node = (int) (Math.abs((zone + 0.5) * cellDegrees - 90) * NODES_PER_DEGREE);
        return cellsPerDegree * COSINES[Math.min(node, POLE_NODE - 1)];
    }

    private int getBucket(int zone, int cell) {
        return ((zone * 0x9E3779B1 >>> hashShift) + cell) & (bucketCount - 1);
    }

    /** Returns a value in [0, 360) that is never -0.0. */
    private static double normalizeRa(double ra) {
        return (ra >= 0 && ra < 360 ? ra : DegreeMath.normalizeLongitude(ra)) + 0.0;
    }
}

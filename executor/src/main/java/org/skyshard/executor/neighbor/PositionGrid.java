package org.skyshard.executor.neighbor;

import java.util.stream.IntStream;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Sphere;

/**
 * Positions in declination zones, each divided in ra into roughly square cells. A cell's bucket is its zone's hash plus
 * its index in the zone, so the memory depends only on the row count, and the cells of one ra range are one contiguous
 * run of entries. Immutable.
 */
final class PositionGrid {
    /** Keeps zone and cell indexes within an int. */
    static final double MINIMUM_CELL_DEGREES = 1e-6;
    /** Up to this offset in ra and dec, the planar estimate's relative error is below 2e-5. */
    private static final double MAXIMUM_PLANAR_DEGREES = 0.25;

    private static final int BANDS_PER_DEGREE = 8;
    private static final int POLAR_DEGREES = 88;
    /** The cosine at the poleward edge of each band of absolute declination, or at least that of half a band. */
    private static final double[] BAND_COSINES = IntStream.rangeClosed(1, 90 * BANDS_PER_DEGREE)
            .mapToDouble(edge -> DegreeMath.cos(Math.min(edge, 90 * BANDS_PER_DEGREE - 0.5) / BANDS_PER_DEGREE))
            .toArray();

    private final double cellDegrees;
    private final double cellsPerDegree;
    private final int bucketCount;
    private final int hashShift;
    private final int[] bucketStarts;
    private final double[] entryRa;
    private final double[] entryDec;
    private final int[] entryZones;
    private final int[] entryRows;
    private final double crowding;

    /** Indexes the listed rows, whose positions {@link NeighborIndex#isRegular} accepts. */
    PositionGrid(double[] ra, double[] dec, int[] rows, double cellDegrees) {
        this.cellDegrees = cellDegrees;
        cellsPerDegree = 1 / cellDegrees;
        bucketCount = Integer.highestOneBit(Math.max(rows.length, 1)) * 2;
        hashShift = Integer.numberOfLeadingZeros(bucketCount - 1);
        bucketStarts = new int[bucketCount + 2];
        int[] buckets = new int[rows.length];
        long sharedBucketCount = 0;
        for (int index = 0; index < rows.length; index++) {
            int zone = getZone(dec[rows[index]]);
            buckets[index] = getBucket(zone, (int) (normalizeRa(ra[rows[index]]) * getRaScale(zone)));
            sharedBucketCount += bucketStarts[buckets[index] + 2]++;
        }
        crowding = 2.0 * sharedBucketCount / Math.max(1, rows.length);
        for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        entryRa = new double[rows.length];
        entryDec = new double[rows.length];
        entryZones = new int[rows.length];
        entryRows = new int[rows.length];
        for (int index = 0; index < rows.length; index++) {
            int entry = bucketStarts[buckets[index] + 1]++;
            int row = rows[index];
            entryRa[entry] = normalizeRa(ra[row]);
            entryDec[entry] = dec[row];
            entryZones[entry] = getZone(dec[row]);
            entryRows[entry] = row;
        }
    }

    double getCellDegrees() {
        return cellDegrees;
    }

    /** Returns the mean number of other entries in an entry's bucket. */
    double getCrowding() {
        return crowding;
    }

    /** Appends each row that may be within the radius of a regular position, once. */
    void addCandidates(double positionRa, double dec, double radius, Candidates output) {
        double ra = normalizeRa(positionRa);
        double decHalfWidth = radius + Sphere.TOLERANCE;
        double extremeDec = Math.abs(dec) + decHalfWidth;
        double raHalfWidth = extremeDec < POLAR_DEGREES
                ? decHalfWidth / BAND_COSINES[(int) (extremeDec * BANDS_PER_DEGREE)]
                : Sphere.getRaHalfWidth(dec, radius) + Sphere.TOLERANCE;
        int start = output.count;
        if (raHalfWidth > 179) {
            addBox(0, 360, dec, decHalfWidth, output);
        } else {
            addBox(Math.max(0, ra - raHalfWidth), Math.min(360, ra + raHalfWidth), dec, decHalfWidth, output);
            if (ra - raHalfWidth <= 0) {
                addBox(ra - raHalfWidth + 360, 360, dec, decHalfWidth, output);
            } else if (ra + raHalfWidth >= 360) {
                addBox(0, ra + raHalfWidth - 360, dec, decHalfWidth, output);
            }
        }
        if (output.count > start) {
            estimateDistances(ra, dec, radius, raHalfWidth <= MAXIMUM_PLANAR_DEGREES, start, output);
        }
    }

    /** Appends entry indexes, not rows. */
    private void addBox(double minimumRa, double maximumRa, double dec, double decHalfWidth, Candidates output) {
        double minimumDec = Math.max(-90, dec - decHalfWidth);
        double maximumDec = Math.min(90, dec + decHalfWidth);
        int lastZone = getZone(maximumDec);
        for (int zone = getZone(minimumDec); zone <= lastZone; zone++) {
            double raScale = getRaScale(zone);
            int firstCell = (int) (minimumRa * raScale);
            int remainingCount = Math.min(bucketCount, (int) (maximumRa * raScale) - firstCell + 1);
            // The second iteration, if any, continues at bucket 0.
            for (int bucket = getBucket(zone, firstCell); remainingCount > 0; bucket = 0) {
                int endBucket = Math.min(bucketCount, bucket + remainingCount);
                remainingCount -= endBucket - bucket;
                int end = bucketStarts[endBucket];
                output.reserve(end - bucketStarts[bucket]);
                int[] entries = output.rows;
                int count = output.count;
                for (int entry = bucketStarts[bucket]; entry < end; entry++) {
                    // The sign bit of any term rejects the entry, without a branch.
                    long signs = Double.doubleToRawLongBits(entryRa[entry] - minimumRa)
                            | Double.doubleToRawLongBits(maximumRa - entryRa[entry])
                            | Double.doubleToRawLongBits(decHalfWidth - Math.abs(entryDec[entry] - dec))
                            | -(long) (entryZones[entry] ^ zone);
                    entries[count] = entry;
                    count += (int) (~signs >>> 63);
                }
                output.count = count;
            }
        }
    }

    /** Replaces the entries from {@code start} on by the rows, and estimates, of those not certainly too far. */
    private void estimateDistances(double ra, double dec, double radius, boolean planar, int start, Candidates output) {
        int[] rows = output.rows;
        int end = output.count;
        // On a sparse sky, a row's only candidate in a self-join is usually itself, and needs no trigonometry.
        boolean needsWeight = planar && (end > start + 1 || entryRa[rows[start]] != ra);
        double cosine = needsWeight ? DegreeMath.cos(dec) : 0;
        // cos(dec) * cos(dec + offset) = weight - weightSlope * offset, to first order.
        double weight = cosine * cosine;
        double weightSlope = needsWeight ? cosine * DegreeMath.sin(dec) * DegreeMath.RADIANS_PER_DEGREE : 0;
        double rejectionLimit = Candidates.getRejectionLimit(radius);
        int count = start;
        for (int index = start; index < end; index++) {
            int entry = rows[index];
            double squaredDistance;
            if (planar) {
                double raOffset = Math.abs(entryRa[entry] - ra);
                raOffset = raOffset > 180 ? 360 - raOffset : raOffset;
                double decOffset = entryDec[entry] - dec;
                squaredDistance = decOffset * decOffset + raOffset * raOffset * (weight - weightSlope * decOffset);
            } else {
                double distance = Sphere.getDistance(ra, dec, entryRa[entry], entryDec[entry]);
                squaredDistance = distance * distance;
            }
            rows[count] = entryRows[entry];
            output.squaredDistances[count] = squaredDistance;
            count += (int) (Double.doubleToRawLongBits(squaredDistance - rejectionLimit) >>> 63);
        }
        output.count = count;
    }

    private int getZone(double dec) {
        return (int) ((dec + 90) * cellsPerDegree);
    }

    /** Returns the zone's cells for each degree of ra. */
    private double getRaScale(int zone) {
        int band = (int) (Math.abs((zone + 0.5) * cellDegrees - 90) * BANDS_PER_DEGREE);
        return cellsPerDegree * BAND_COSINES[Math.min(band, BAND_COSINES.length - 1)];
    }

    private int getBucket(int zone, int cell) {
        return ((zone * 0x9E3779B1 >>> hashShift) + cell) & (bucketCount - 1);
    }

    /** Returns a value in [0, 360) that is never -0.0. */
    private static double normalizeRa(double ra) {
        return (ra >= 0 && ra < 360 ? ra : DegreeMath.normalizeLongitude(ra)) + 0.0;
    }
}

package org.skyshard.ingest.generator;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.ingest.proto.DenseRegion;

/** The number of objects in each HEALPix cell of {@link #ORDER}: an isotropic part, a galactic disk and a bulge. */
final class SkyDensity {
    static final int ORDER = 7;

    private static final int CELL_COUNT = (int) Healpix.getCellCount(ORDER);
    private static final double SKY_SQUARE_DEGREES = 4 * 180 * 180 / Math.PI;
    private static final double PRODUCTION_OBJECT_COUNT = 40e9;
    /** The fraction of all objects in each cell. */
    private static final double[] CELL_FRACTIONS = computeCellFractions();

    private SkyDensity() {}

    /** Returns, for each cell and for the end, how many of the {@code objectCount} objects are in earlier cells. */
    static long[] computeCumulativeCounts(long objectCount, DenseRegion region) {
        double[] denseCounts = computeDenseCounts(region);
        double denseTotal = 0;
        double sparseFraction = 0;
        for (int cell = 0; cell < CELL_COUNT; cell++) {
            denseTotal += denseCounts[cell];
            sparseFraction += denseCounts[cell] > 0 ? 0 : CELL_FRACTIONS[cell];
        }
        if (denseTotal > objectCount) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the dense region needs " + (long) Math.ceil(denseTotal) + " objects, but only " + objectCount
                            + " are available; raise the object count or shrink the region");
        }
        long[] cumulativeCounts = new long[CELL_COUNT + 1];
        double total = 0;
        for (int cell = 0; cell < CELL_COUNT; cell++) {
            total += denseCounts[cell] > 0
                    ? denseCounts[cell]
                    : (objectCount - denseTotal) * CELL_FRACTIONS[cell] / sparseFraction;
            cumulativeCounts[cell + 1] = Math.min(objectCount, Math.round(total));
        }
        cumulativeCounts[CELL_COUNT] = objectCount;
        return cumulativeCounts;
    }

    /** The region is the cells whose centers are in the cone, and the cell of the cone's center. */
    private static double[] computeDenseCounts(DenseRegion region) {
        double[] counts = new double[CELL_COUNT];
        if (region.getRadius() == 0) {
            return counts;
        }
        long centerCell = Healpix.getIndex(ORDER, region.getRa(), region.getDec());
        for (int cell = 0; cell < CELL_COUNT; cell++) {
            if (cell == centerCell
                    || Healpix.getCenter(ORDER, cell).getDistance(region.getRa(), region.getDec())
                            <= region.getRadius()) {
                counts[cell] = region.getObjectsPerSquareDegree() > 0
                        ? region.getObjectsPerSquareDegree() * SKY_SQUARE_DEGREES / CELL_COUNT
                        : PRODUCTION_OBJECT_COUNT * CELL_FRACTIONS[cell];
            }
        }
        return counts;
    }

    private static double[] computeCellFractions() {
        double[] fractions = new double[CELL_COUNT];
        double total = 0;
        for (int cell = 0; cell < CELL_COUNT; cell++) {
            SkyPosition center = Healpix.getCenter(ORDER, cell);
            double latitude = SkyFrame.GALACTIC.getLatitude(SkyFrame.ICRS, center.ra(), center.dec());
            double longitude =
                    Math.IEEEremainder(SkyFrame.GALACTIC.getLongitude(SkyFrame.ICRS, center.ra(), center.dec()), 360);
            double disk = StrictMath.exp(-Math.abs(latitude) / 5) / (360 * 2 * 5);
            double bulge =
                    StrictMath.exp(-(longitude * longitude / 49 + latitude * latitude / 9) / 2) / (2 * Math.PI * 7 * 3);
            fractions[cell] = 0.59 / SKY_SQUARE_DEGREES + 0.355 * disk + 0.055 * bulge;
            total += fractions[cell];
        }
        for (int cell = 0; cell < CELL_COUNT; cell++) {
            fractions[cell] /= total;
        }
        return fractions;
    }
}

package org.skyshard.executor.api;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.plan.ChunkRouting;

/** Finds the chunks of one release in which rows can have a match. */
public interface ChunkRouter {
    /** Receives a pair of a row's index and a chunk ID, possibly more than once. */
    interface RouteConsumer {
        void addRoute(int row, int chunk);
    }

    /** Reports, on the calling thread, every chunk in which each row may have a match. May block on the network. */
    void routeRows(ChunkRouting routing, Batch rows, RouteConsumer routes);

    /**
     * Returns a cone with a regular center that contains every position whose DISTANCE from the row is within the radius,
     * or null if that distance is NULL. DISTANCE accepts any finite coordinates, and its rounding error grows with them.
     */
    static @Nullable Cone createCone(ChunkRouting.Circle circle, Batch rows, int row) {
        double ra = ((DoubleColumn) rows.getColumn(circle.getRa())).values()[row];
        double dec = ((DoubleColumn) rows.getColumn(circle.getDec())).values()[row];
        if (!Double.isFinite(ra) || !Double.isFinite(dec)) {
            return null;
        }
        double radius = Math.min(180, circle.getRadius() + Sphere.TOLERANCE + 4 * (Math.ulp(ra) + Math.ulp(dec)));
        double latitude = Math.abs(dec) <= 180 ? dec : Math.IEEEremainder(dec, 360);
        double longitude = DegreeMath.normalizeLongitude(ra);
        return Math.abs(latitude) <= 90
                ? new Cone(longitude, latitude, radius)
                : new Cone(
                        DegreeMath.normalizeLongitude(longitude + 180),
                        Math.copySign(180, latitude) - latitude,
                        radius);
    }
}

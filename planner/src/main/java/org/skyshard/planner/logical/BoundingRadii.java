package org.skyshard.planner.logical;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.geometry.Shape;
import org.skyshard.common.geometry.ShapeReader;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;

/** Finds the size of the largest geometry of a column. */
final class BoundingRadii {
    /** Covers rounding errors, and the elliptic terms of a conversion from FK4. */
    private static final double RADIUS_SLACK = 1.0001;

    /** Below this stored radius, a polygon's bounding circle is smaller than a hemisphere. */
    private static final double MAXIMUM_STORED_RADIUS = 44;

    private static final Cache<BytesColumn, Double> MAXIMA =
            Caffeine.newBuilder().weakKeys().build();

    private BoundingRadii() {}

    /** Returns an upper bound on the magnitude of {@code BOUNDING_RADIUS(text)}, which may be infinite. */
    static double findMaximum(Relation relation, Scalar text) {
        if (text instanceof Call call && call.function() == Function.NORMALIZE_GEOMETRY) {
            return findColumnMaximum(ColumnOrigin.find(relation, call.getArgument(0)));
        }
        if (text instanceof Call call
                && call.function() == Function.CASE
                && call.arguments().size() == 3
                && call.getArgument(2).equals(Constant.createNull(call.type()))) {
            return findMaximum(relation, call.getArgument(1));
        }
        // Outside NORMALIZE_GEOMETRY, a concatenation only names the frame.
        return text instanceof Call call
                        && call.function() == Function.CONCAT
                        && call.getArgument(0) instanceof Constant(var _, String prefix)
                        && Character.isLetter(prefix.charAt(0))
                ? findMaximum(relation, call.getArgument(1))
                : findColumnMaximum(ColumnOrigin.find(relation, text));
    }

    private static double findColumnMaximum(@Nullable ColumnOrigin origin) {
        if (origin == null) {
            return Double.POSITIVE_INFINITY;
        }
        double maximum = origin.getTable().kind() == TableKind.ATTACHED ? 0 : Double.POSITIVE_INFINITY;
        for (Batch batch : origin.scan().batches()) {
            maximum = Math.max(
                    maximum,
                    MAXIMA.asMap()
                            .computeIfAbsent(
                                    (BytesColumn) batch.getColumn(origin.index()),
                                    texts -> computeMaximum(texts, batch.rowCount())));
        }
        for (BoundsColumns bounds : BoundsColumns.findAll(origin.getTable())) {
            double storedRadius =
                    origin.getTable().statistics().get(bounds.radius()).maximum();
            if (bounds.geometry() == origin.index() && storedRadius < MAXIMUM_STORED_RADIUS) {
                // The bounding circle's center is anywhere in the stored circle.
                maximum = 2 * storedRadius;
            }
        }
        return maximum * RADIUS_SLACK + 2 * Sphere.TOLERANCE;
    }

    private static double computeMaximum(BytesColumn texts, int rowCount) {
        ShapeReader reader = new ShapeReader();
        double maximum = 0;
        try {
            for (int row = 0; row < rowCount; row++) {
                Shape shape = reader.getShape(texts, row);
                maximum = Math.max(
                        maximum,
                        shape == null ? 0 : Math.abs(shape.getBoundingCone().radius()));
            }
        } catch (SkyshardException _) {
            // The query reports invalid text only if that row reaches the function.
            return Double.POSITIVE_INFINITY;
        }
        return maximum;
    }
}

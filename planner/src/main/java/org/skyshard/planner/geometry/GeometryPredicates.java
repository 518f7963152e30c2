package org.skyshard.planner.geometry;

import static org.skyshard.planner.geometry.Geometry.isAtMost;
import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Builds CONTAINS and INTERSECTS of two geometries in one frame, which is ICRS if either is text. */
public final class GeometryPredicates {
    private static final int MAXIMUM_ENCLOSED_VERTICES = 16;
    private static final Constant HALF_TURN = Constant.of(180.0);

    private GeometryPredicates() {}

    public static Scalar testWithin(Geometry inner, Geometry outer) {
        return inner.shape() == GeometryType.POINT
                ? testIntersects(inner, outer)
                : addCircleTest(inner, outer, compareWithin(inner, outer));
    }

    public static Scalar testIntersects(Geometry first, Geometry second) {
        return first.shape().compareTo(second.shape()) > 0
                ? testIntersects(/* first= */ second, /* second= */ first)
                : addCircleTest(first, second, compareIntersects(first, second));
    }

    /** Precedes {@code test} by the implied one of the enclosing circles, by which a scan prunes and a join searches neighbors. */
    private static Scalar addCircleTest(Geometry first, Geometry second, Scalar test) {
        if (!needsCircle(first) && !needsCircle(second)) {
            return test;
        }
        // A MOC or union can be scattered over the sky.
        Geometry firstBound = first.isText() && first.isConstant() ? first : findEnclosingCircle(first);
        Geometry secondBound = second.isText() && second.isConstant() ? second : findEnclosingCircle(second);
        return firstBound == null || secondBound == null
                ? test
                : Scalars.conjoin(testIntersects(firstBound, secondBound), test);
    }

    private static boolean needsCircle(Geometry geometry) {
        return geometry.enclosingCircle() != null || (!isCircular(geometry) && !geometry.isConstant());
    }

    private static boolean isCircular(Geometry geometry) {
        return geometry.shape() == GeometryType.POINT || geometry.shape() == GeometryType.CIRCLE;
    }

    /** Returns a point or circle that is NULL if the geometry is. */
    private static @Nullable Geometry findEnclosingCircle(Geometry geometry) {
        if (geometry.enclosingCircle() != null) {
            return geometry.enclosingCircle();
        }
        if (geometry.shape() == GeometryType.POINT) {
            return geometry;
        }
        if (geometry.shape() == GeometryType.CIRCLE) {
            return createCircle(geometry, apply(Function.ABS, geometry.getRadius()));
        }
        if (geometry.isText() || geometry.isConstant()) {
            return Geometry.fromText(GeometryType.CIRCLE, geometry.system(), geometry.formatText());
        }
        List<Scalar> vertices = geometry.components();
        if (vertices.size() > 2 * MAXIMUM_ENCLOSED_VERTICES) {
            return null;
        }
        // Every vertex is within half of the perimeter of the first. A circle smaller than a hemisphere is convex, so
        // it also holds the interior.
        Scalar perimeter = Constant.of(1e-9);
        for (int index = 0; index < vertices.size(); index += 2) {
            int next = (index + 2) % vertices.size();
            perimeter = apply(
                    Function.ADD,
                    perimeter,
                    new Call(
                            Function.DISTANCE,
                            ValueType.DOUBLE,
                            Relations.concatenate(
                                    vertices.subList(index, index + 2), vertices.subList(next, next + 2))));
        }
        Scalar radius = Scalars.createCase(
                isAtMost(Constant.of(170.0), perimeter),
                HALF_TURN,
                apply(Function.MULTIPLY, perimeter, Constant.of(0.501)));

        return createCircle(geometry, radius);
    }

    /** The center is the first position of {@code geometry}. */
    private static Geometry createCircle(Geometry geometry, Scalar radius) {
        return new Geometry(
                GeometryType.CIRCLE, geometry.system(), Relations.concatenate(geometry.getCenter(), List.of(radius)));
    }

    private static Scalar compareWithin(Geometry inner, Geometry outer) {
        if (inner.isText() || outer.isText()) {
            return compareRegions(Function.REGION_WITHIN_REGION, inner, outer);
        }
        if (inner.shape() == GeometryType.CIRCLE && outer.shape() == GeometryType.POLYGON) {
            return Scalars.conjoin(
                    Scalars.disjoin(
                            testContainsPosition(outer, inner.getCenter()),
                            Scalars.negate(testKnown(inner.getRadius()))),
                    isAtMost(inner.getRadius(), computeEdgeDistance(outer, inner.getCenter())));
        }
        if (inner.shape() == GeometryType.CIRCLE) {
            Scalar reach = apply(Function.ADD, inner.computeDistance(outer), inner.getRadius());
            return Scalars.disjoin(
                    isAtMost(reach, outer.getRadius()),
                    Scalars.conjoin(isAtMost(HALF_TURN, outer.getRadius()), testKnown(reach)));
        }
        if (outer.shape() == GeometryType.POLYGON) {
            return comparePolygons(Function.POLYGON_WITHIN_POLYGON, inner, outer);
        }
        // A polygon is within a circle if it avoids the circle's complement, which is a circle around the antipode.
        List<Scalar> antipode = List.of(
                apply(Function.ADD, outer.components().get(0), HALF_TURN),
                apply(Function.NEGATE, outer.components().get(1)));
        return Scalars.conjoin(
                Scalars.disjoin(
                        isAtMost(HALF_TURN, outer.getRadius()), Scalars.negate(testContainsPosition(inner, antipode))),
                isAtMost(apply(Function.SUBTRACT, HALF_TURN, outer.getRadius()), computeEdgeDistance(inner, antipode)));
    }

    /** The shape of {@code first} does not follow that of {@code second} in {@link GeometryType}. */
    private static Scalar compareIntersects(Geometry first, Geometry second) {
        if (isCircular(second)) {
            return isAtMost(
                    first.computeDistance(second),
                    first.shape() == GeometryType.POINT
                            ? second.getRadius()
                            : apply(Function.ADD, first.getRadius(), second.getRadius()));
        }
        if (first.shape() == GeometryType.POINT) {
            return testContainsPosition(second, first.getCenter());
        }
        if (first.isText() || second.isText()) {
            return compareRegions(Function.REGIONS_INTERSECT, first, second);
        }
        return first.shape() == GeometryType.CIRCLE
                ? Scalars.disjoin(
                        Scalars.conjoin(testContainsPosition(second, first.getCenter()), testKnown(first.getRadius())),
                        isAtMost(computeEdgeDistance(second, first.getCenter()), first.getRadius()))
                : comparePolygons(Function.POLYGONS_INTERSECT, first, second);
    }

    /** Returns a condition that is NULL if {@code number} is, and otherwise TRUE. */
    private static Scalar testKnown(Scalar number) {
        return isAtMost(Constant.of(0.0), apply(Function.ABS, number));
    }

    private static Scalar testContainsPosition(Geometry region, List<Scalar> position) {
        return new Call(
                region.isText() ? Function.REGION_CONTAINS : Function.POLYGON_CONTAINS,
                ValueType.BOOLEAN,
                Relations.concatenate(position, region.components()));
    }

    private static Scalar computeEdgeDistance(Geometry polygon, List<Scalar> position) {
        return new Call(
                Function.POLYGON_EDGE_DISTANCE,
                ValueType.DOUBLE,
                Relations.concatenate(position, polygon.components()));
    }

    private static Scalar comparePolygons(Function function, Geometry first, Geometry second) {
        List<Scalar> arguments = Relations.concatenate(first.components(), second.components());
        arguments.addFirst(Constant.of(first.components().size() / 2L));
        return new Call(function, ValueType.BOOLEAN, arguments);
    }

    private static Scalar compareRegions(Function function, Geometry first, Geometry second) {
        List<Scalar> arguments = new ArrayList<>();
        for (Geometry operand : List.of(first, second)) {
            arguments.addAll(
                    isCircular(operand)
                            ? createCircle(operand, operand.getRadius()).components()
                            : List.of(operand.formatText()));
        }
        return new Call(function, ValueType.BOOLEAN, arguments);
    }
}

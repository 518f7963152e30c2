package org.skyshard.planner.binding;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.DaliRanges;
import org.skyshard.planner.typing.PolygonCentroid;

/**
 * An ADQL geometry as DOUBLE expressions in degrees. Plans have no geometry type: each function of geometries becomes
 * an expression over the components.
 *
 * @param components longitude and latitude; for a circle, then the radius; for a polygon, repeated for each vertex
 * @param enclosingCircle a circle around a polygon that varies by row, which lets a join on it use a neighbor search
 */
public record Geometry(
        GeometryType shape,
        CoordinateSystem system,
        List<Scalar> components,
        @Nullable Geometry enclosingCircle) {
    private static final int MAXIMUM_ENCLOSED_VERTICES = 16;
    private static final Constant ZERO = Constant.of(0.0);
    private static final Constant HALF_TURN = Constant.of(180.0);
    private static final Constant FULL_TURN = Constant.of(360.0);

    Geometry(GeometryType shape, CoordinateSystem system, List<Scalar> components) {
        this(shape, system, components, null);
    }

    /** Returns the polygon whose great-circle sides cross the box's arms at right angles at their ends. */
    static Geometry createBox(CoordinateSystem system, Scalar ra, Scalar dec, Scalar width, Scalar height) {
        List<Scalar> vertices = new ArrayList<>();
        for (double[] corner : new double[][] {{-0.5, -0.5}, {-0.5, 0.5}, {0.5, 0.5}, {0.5, -0.5}}) {
            Scalar east = apply(
                    Function.TAN, apply(Function.RADIANS, apply(Function.MULTIPLY, width, Constant.of(corner[0]))));
            Scalar north = apply(
                    Function.TAN, apply(Function.RADIANS, apply(Function.MULTIPLY, height, Constant.of(corner[1]))));
            vertices.addAll(computePosition(ra, dec, Constant.of(1.0), east, north));
        }
        if (Scalars.getColumns(ra).isEmpty() && Scalars.getColumns(dec).isEmpty()) {
            return new Geometry(GeometryType.POLYGON, system, vertices);
        }
        // Half of the sum of the sides reaches every corner; the excess covers rounding.
        Scalar sides = apply(Function.ADD, apply(Function.ABS, width), apply(Function.ABS, height));
        Scalar radius = apply(Function.MULTIPLY, sides, Constant.of(0.501));
        return new Geometry(
                GeometryType.POLYGON,
                system,
                vertices,
                new Geometry(GeometryType.CIRCLE, system, List.of(ra, dec, radius)));
    }

    /** Returns the direction of the vector that has the given components in the local basis at {@code ra} and {@code dec}. */
    static List<Scalar> computePosition(Scalar ra, Scalar dec, Scalar radial, Scalar east, Scalar north) {
        Scalar sine = apply(Function.SIN, apply(Function.RADIANS, dec));
        Scalar cosine = apply(Function.COS, apply(Function.RADIANS, dec));
        // The x axis is on the equator at ra, and the y axis points east.
        Scalar x = apply(
                Function.SUBTRACT, apply(Function.MULTIPLY, radial, cosine), apply(Function.MULTIPLY, north, sine));
        Scalar z = apply(Function.ADD, apply(Function.MULTIPLY, radial, sine), apply(Function.MULTIPLY, north, cosine));
        Scalar offset = apply(Function.DEGREES, apply(Function.ATAN2, east, x));
        Scalar projected = apply(
                Function.SQRT,
                apply(Function.ADD, apply(Function.MULTIPLY, x, x), apply(Function.MULTIPLY, east, east)));
        return List.of(
                apply(Function.MOD, apply(Function.ADD, apply(Function.ADD, ra, offset), FULL_TURN), FULL_TURN),
                apply(Function.DEGREES, apply(Function.ATAN2, z, projected)));
    }

    static Geometry createPolygon(CoordinateSystem system, List<Scalar> vertices) {
        if (vertices.size() > 2 * MAXIMUM_ENCLOSED_VERTICES
                || vertices.stream().allMatch(value -> Scalars.getColumns(value).isEmpty())) {
            return new Geometry(GeometryType.POLYGON, system, vertices);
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
        return new Geometry(
                GeometryType.POLYGON,
                system,
                vertices,
                new Geometry(GeometryType.CIRCLE, system, List.of(vertices.get(0), vertices.get(1), radius)));
    }

    boolean hasLayoutOf(Geometry other) {
        return shape == other.shape && components.size() == other.components.size();
    }

    Geometry computeCentroid() {
        return new Geometry(
                GeometryType.POINT,
                system,
                shape == GeometryType.POLYGON ? PolygonCentroid.computePosition(components) : getCenter());
    }

    /** Returns the same coordinates, interpreted in {@code newSystem}. */
    Geometry withSystem(CoordinateSystem newSystem) {
        return new Geometry(
                shape, newSystem, components, enclosingCircle == null ? null : enclosingCircle.withSystem(newSystem));
    }

    /** Returns the same region of the sky, with coordinates in {@code target}. */
    Geometry convertTo(SkyFrame target) {
        List<Scalar> converted = new ArrayList<>();
        for (int index = 0; index + 1 < components.size(); index += 2) {
            converted.addAll(
                    FrameConversion.convertPosition(components.subList(index, index + 2), system.frame(), target));
        }
        if (shape == GeometryType.CIRCLE) {
            converted.add(getRadius());
        }
        return new Geometry(
                shape,
                new CoordinateSystem(target, system.origin()),
                converted,
                enclosingCircle == null ? null : enclosingCircle.convertTo(target));
    }

    Geometry mapComponents(UnaryOperator<Scalar> transform) {
        return new Geometry(shape, system, components.stream().map(transform).toList());
    }

    /** Returns the DALI text form: the components, separated by spaces. */
    Scalar formatText() {
        return formatText(DaliRanges.normalizeComponents(components));
    }

    Scalar computeArea() {
        if (shape == GeometryType.POLYGON) {
            return new Call(Function.POLYGON_AREA, ValueType.DOUBLE, components);
        }
        Scalar radius = Scalars.createCase(
                isAtMost(HALF_TURN, getRadius()), HALF_TURN, isAtMost(getRadius(), ZERO), ZERO, getRadius());
        Scalar sine = apply(Function.SIN, apply(Function.RADIANS, apply(Function.MULTIPLY, radius, Constant.of(0.5))));
        return Scalars.createCase(
                Scalars.createPredicate(Function.IS_NULL, apply(Function.ADD, components.get(0), components.get(1))),
                Constant.createNull(ValueType.DOUBLE),
                apply(Function.MULTIPLY, apply(Function.MULTIPLY, sine, sine), Constant.of(360 * 360 / Math.PI)));
    }

    /** Returns the distance between the centers of two points or circles. */
    Scalar computeDistance(Geometry other) {
        return new Call(Function.DISTANCE, ValueType.DOUBLE, Relations.concatenate(getCenter(), other.getCenter()));
    }

    Scalar testWithin(Geometry outer) {
        if (shape == GeometryType.POINT) {
            return testIntersects(outer);
        }
        if (shape == GeometryType.CIRCLE && outer.shape == GeometryType.POLYGON) {
            return Scalars.conjoin(
                    outer.testContainsPosition(getCenter()),
                    isAtMost(getRadius(), outer.computeEdgeDistance(getCenter())));
        }
        if (shape == GeometryType.CIRCLE) {
            Scalar reach = apply(Function.ADD, computeDistance(outer), getRadius());
            return Scalars.disjoin(isAtMost(reach, outer.getRadius()), isAtMost(HALF_TURN, outer.getRadius()));
        }
        if (outer.shape == GeometryType.POLYGON) {
            return testPolygons(Function.POLYGON_WITHIN_POLYGON, outer);
        }
        // A polygon is within a circle if it avoids the circle's complement, which is a circle around the antipode.
        List<Scalar> antipode = List.of(
                apply(Function.ADD, outer.components.get(0), HALF_TURN),
                apply(Function.NEGATE, outer.components.get(1)));
        return Scalars.conjoin(
                Scalars.disjoin(isAtMost(HALF_TURN, outer.getRadius()), Scalars.negate(testContainsPosition(antipode))),
                isAtMost(apply(Function.SUBTRACT, HALF_TURN, outer.getRadius()), computeEdgeDistance(antipode)));
    }

    Scalar testIntersects(Geometry other) {
        if (shape.compareTo(other.shape) > 0) {
            return other.testIntersects(this);
        }
        if (other.shape != GeometryType.POLYGON) {
            return isAtMost(
                    computeDistance(other),
                    shape == GeometryType.POINT
                            ? other.getRadius()
                            : apply(Function.ADD, getRadius(), other.getRadius()));
        }
        return switch (shape) {
            case POINT ->
                other.enclosingCircle == null
                        ? other.testContainsPosition(getCenter())
                        : Scalars.conjoin(
                                testIntersects(other.enclosingCircle), other.testContainsPosition(getCenter()));
            case CIRCLE ->
                Scalars.disjoin(
                        other.testContainsPosition(getCenter()),
                        isAtMost(other.computeEdgeDistance(getCenter()), getRadius()));
            case POLYGON -> testPolygons(Function.POLYGONS_INTERSECT, other);
        };
    }

    List<Scalar> getCenter() {
        return components.subList(0, 2);
    }

    private Scalar getRadius() {
        return shape == GeometryType.CIRCLE ? components.get(2) : ZERO;
    }

    private Scalar testContainsPosition(List<Scalar> position) {
        return new Call(Function.POLYGON_CONTAINS, ValueType.BOOLEAN, Relations.concatenate(position, components));
    }

    private Scalar computeEdgeDistance(List<Scalar> position) {
        return new Call(Function.POLYGON_EDGE_DISTANCE, ValueType.DOUBLE, Relations.concatenate(position, components));
    }

    private Scalar testPolygons(Function function, Geometry other) {
        List<Scalar> arguments = Relations.concatenate(components, other.components);
        arguments.addFirst(Constant.of(components.size() / 2L));
        return new Call(function, ValueType.BOOLEAN, arguments);
    }

    static Scalar isAtMost(Scalar value, Scalar bound) {
        return Scalars.createPredicate(Function.LESS_OR_EQUAL, value, bound);
    }

    /** Concatenates as a balanced tree, so that a polygon's text stays within the expression depth limit. */
    private static Scalar formatText(List<Scalar> numbers) {
        if (numbers.size() == 1) {
            return Scalars.cast(numbers.getFirst(), ValueType.VARCHAR);
        }
        int middle = numbers.size() / 2;
        Scalar prefix = apply(Function.CONCAT, formatText(numbers.subList(0, middle)), Constant.of(" "));
        return apply(Function.CONCAT, prefix, formatText(numbers.subList(middle, numbers.size())));
    }
}

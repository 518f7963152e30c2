package org.skyshard.planner.geometry;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.DisplacedPosition;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.DaliRanges;
import org.skyshard.planner.typing.PolygonCentroid;

/**
 * An ADQL geometry as expressions. Plans have no geometry type: each function of geometries becomes
 * an expression over the components.
 *
 * @param components longitude and latitude in degrees; for a circle, then the radius; for a polygon, repeated for each vertex. If
 *     their number is unknown, the only component is the VARCHAR value.
 * @param enclosingCircle a circle around the geometry that is better than the one that {@link GeometryPredicates} derives from the components
 */
public record Geometry(
        GeometryType shape,
        CoordinateSystem system,
        List<Scalar> components,
        @Nullable Geometry enclosingCircle) {
    private static final Constant ZERO = Constant.of(0.0);
    private static final Constant HALF_TURN = Constant.of(180.0);

    public Geometry(GeometryType shape, CoordinateSystem system, List<Scalar> components) {
        this(shape, system, components, null);
    }

    /** Returns the polygon whose great-circle sides cross the box's arms at right angles at their ends. */
    public static Geometry createBox(CoordinateSystem system, Scalar ra, Scalar dec, Scalar width, Scalar height) {
        List<Scalar> vertices = new ArrayList<>();
        for (double[] corner : new double[][] {{-0.5, -0.5}, {-0.5, 0.5}, {0.5, 0.5}, {0.5, -0.5}}) {
            Scalar east = apply(
                    Function.TAN, apply(Function.RADIANS, apply(Function.MULTIPLY, width, Constant.of(corner[0]))));
            Scalar north = apply(
                    Function.TAN, apply(Function.RADIANS, apply(Function.MULTIPLY, height, Constant.of(corner[1]))));
            vertices.addAll(new DisplacedPosition(ra, dec, Constant.of(1.0), east, north).computeCoordinates());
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

    /** Returns the geometry whose value is {@code text}, which has been validated as a {@code shape}. */
    public static Geometry fromText(GeometryType shape, CoordinateSystem system, Scalar text) {
        List<Scalar> circle = Stream.of(Function.BOUNDING_RA, Function.BOUNDING_DEC, Function.BOUNDING_RADIUS)
                .<Scalar>map(function -> Call.of(function, ValueType.DOUBLE, text))
                .toList();
        return new Geometry(
                shape,
                system,
                switch (shape) {
                    case POINT -> circle.subList(0, 2);
                    case CIRCLE -> circle;
                    case POLYGON, REGION, MOC -> List.of(text);
                });
    }

    /** Returns true if the only component is the text. */
    public boolean isText() {
        return components.size() == 1;
    }

    boolean isConstant() {
        return components.stream().allMatch(value -> Scalars.getColumns(value).isEmpty());
    }

    public Geometry withEnclosingCircle(@Nullable Geometry circle) {
        return new Geometry(shape, system, components, circle);
    }

    public boolean hasLayoutOf(Geometry other) {
        return shape == other.shape && components.size() == other.components.size();
    }

    /** Rejects a comparison of the texts of two geometries in different frames. An operand that is no geometry is null. */
    public static void checkComparable(@Nullable Geometry first, @Nullable Geometry second) {
        if (first != null && second != null && !first.isNullText() && !second.isNullText()) {
            first.system.checkComparable(second.system);
        }
    }

    /** Returns true for a conversion of the constant NULL, such as {@code CAST(NULL AS POINT)}, which has no frame. */
    private boolean isNullText() {
        Scalar text = components.getFirst();
        Call longitude = Scalars.matchCall(text, Function.BOUNDING_RA);
        Call conversion =
                Scalars.matchCall(longitude == null ? text : longitude.getArgument(0), Function.NORMALIZE_GEOMETRY);
        return conversion != null && conversion.getArgument(0) instanceof Constant constant && constant.isNull();
    }

    public Geometry computeCentroid() {
        if (isText()) {
            return new Geometry(
                            GeometryType.POINT,
                            new CoordinateSystem(SkyFrame.ICRS, system.origin()),
                            List.of(applyToText(Function.CENTROID_RA), applyToText(Function.CENTROID_DEC)))
                    .convertTo(system.frame());
        }
        return new Geometry(
                GeometryType.POINT,
                system,
                shape == GeometryType.POLYGON ? PolygonCentroid.computePosition(components) : getCenter());
    }

    /** Returns the same coordinates, interpreted in {@code newSystem}. */
    public Geometry withSystem(CoordinateSystem newSystem) {
        return new Geometry(
                shape,
                newSystem,
                components,
                enclosingCircle == null || newSystem.frame().equals(system.frame())
                        ? enclosingCircle
                        : enclosingCircle.withSystem(newSystem));
    }

    /** Returns the same region of the sky, with coordinates in {@code target}. Text converts only to ICRS, and is then valid only as a function's argument. */
    public Geometry convertTo(SkyFrame target) {
        List<Scalar> converted = new ArrayList<>();
        for (int index = 0; index + 1 < components.size(); index += 2) {
            converted.addAll(
                    FrameConversion.convertPosition(components.subList(index, index + 2), system.frame(), target));
        }
        if (shape == GeometryType.CIRCLE) {
            converted.add(getRadius());
        } else if (isText()) {
            converted.add(
                    system.frame().equals(target)
                            ? formatText()
                            : apply(Function.CONCAT, Constant.of(system.frame() + " "), formatText()));
        }
        return new Geometry(
                shape,
                new CoordinateSystem(target, system.origin()),
                converted,
                enclosingCircle == null ? null : enclosingCircle.convertTo(target));
    }

    public Geometry mapComponents(UnaryOperator<Scalar> transform) {
        return new Geometry(
                shape,
                system,
                components.stream().map(transform).toList(),
                enclosingCircle == null ? null : enclosingCircle.mapComponents(transform));
    }

    /** Returns the VARCHAR value: the components, separated by spaces. */
    public Scalar formatText() {
        return isText() ? components.getFirst() : formatText(DaliRanges.normalizeComponents(components));
    }

    public Scalar computeArea() {
        if (isText()) {
            return applyToText(Function.REGION_AREA);
        }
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
    public Scalar computeDistance(Geometry other) {
        return new Call(Function.DISTANCE, ValueType.DOUBLE, Relations.concatenate(getCenter(), other.getCenter()));
    }

    public List<Scalar> getCenter() {
        return components.subList(0, 2);
    }

    private Scalar applyToText(Function function) {
        return Call.of(function, ValueType.DOUBLE, convertTo(SkyFrame.ICRS).formatText());
    }

    Scalar getRadius() {
        return shape == GeometryType.CIRCLE ? components.get(2) : ZERO;
    }

    public static Scalar isAtMost(Scalar value, Scalar bound) {
        return Scalars.createPredicate(Function.LESS_OR_EQUAL, value, bound);
    }

    /** Concatenates as a balanced tree, so that a polygon's text stays within the expression depth limit. */
    private static Scalar formatText(List<Scalar> numbers) {
        if (numbers.size() == 1) {
            return Call.of(Function.FORMAT_GEOMETRY_NUMBER, ValueType.VARCHAR, numbers.getFirst());
        }
        int middle = numbers.size() / 2;
        Scalar prefix = apply(Function.CONCAT, formatText(numbers.subList(0, middle)), Constant.of(" "));
        return apply(Function.CONCAT, prefix, formatText(numbers.subList(middle, numbers.size())));
    }
}

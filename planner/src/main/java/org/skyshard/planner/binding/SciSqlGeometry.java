package org.skyshard.planner.binding;

import static org.skyshard.planner.function.DomainChecks.restrictDomain;
import static org.skyshard.planner.geometry.Geometry.isAtMost;
import static org.skyshard.planner.scalar.Scalars.apply;
import static org.skyshard.planner.scalar.Scalars.conjoin;
import static org.skyshard.planner.scalar.Scalars.createPredicate;
import static org.skyshard.planner.scalar.Scalars.disjoin;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.geometry.GeometryPredicates;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.InvalidCallException;

/**
 * Expands sciSQL's spherical functions of DOUBLE arguments. A region test gives 0 if an argument is NULL, and otherwise NULL if one is
 * outside its domain.
 */
final class SciSqlGeometry {
    static final String SEPARATION = "SCISQL_ANGSEP";
    static final String ELLIPSE_TEST = "SCISQL_S2PTINELLIPSE";

    private static final Constant ZERO = Constant.of(0.0);
    private static final Constant FULL_TURN = Constant.of(360.0);
    private static final Constant MAXIMUM_AXIS_ARCSECONDS = Constant.of(36_000.0);
    private static final Constant RADIANS_PER_ARCSECOND = Constant.of(Math.PI / 180 / 3600);
    /** An ellipse extends to the arcsine of its semi-major axis, which exceeds an axis of 10 degrees by 0.52%. */
    private static final Constant ENCLOSING_DEGREES_PER_ARCSECOND = Constant.of(1.01 / 3600);

    private SciSqlGeometry() {}

    /** Returns true if all arguments of a call of {@code name} are angles. */
    static boolean takesAngles(String name, int argumentCount) {
        return name.startsWith("SCISQL_S2PTIN") || (name.equals(SEPARATION) && argumentCount == 4);
    }

    /** Returns how many of the leading arguments of a function that {@link #takesAngles} are coordinates. */
    static int countCoordinates(String name, int argumentCount) {
        return name.equals(ELLIPSE_TEST) || name.equals("SCISQL_S2PTINCIRCLE") ? 4 : argumentCount;
    }

    /** Takes two positions or two Cartesian vectors. */
    static Scalar computeSeparation(List<Scalar> arguments) {
        if (arguments.size() == 4) {
            return restrictDomain(computeDistance(arguments), testPositions(arguments));
        }
        if (arguments.size() != 6) {
            throw new InvalidCallException(SEPARATION + " takes 4 or 6 arguments, not " + arguments.size());
        }
        Scalar dotProduct = ZERO;
        Scalar squaredCrossProduct = ZERO;
        for (int axis = 0; axis < 3; axis++) {
            int next = (axis + 1) % 3;
            Scalar component = apply(
                    Function.SUBTRACT,
                    createProduct(arguments.get(axis), arguments.get(3 + next)),
                    createProduct(arguments.get(next), arguments.get(3 + axis)));
            squaredCrossProduct = apply(Function.ADD, squaredCrossProduct, createProduct(component, component));
            dotProduct = apply(Function.ADD, dotProduct, createProduct(arguments.get(axis), arguments.get(3 + axis)));
        }
        return restrictDomain(
                apply(Function.DEGREES, apply(Function.ATAN2, apply(Function.SQRT, squaredCrossProduct), dotProduct)),
                arguments.stream().map(SciSqlGeometry::isFinite).toArray(Scalar[]::new));
    }

    /** Takes a position, the center and the radius. */
    static Scalar testCircle(List<Scalar> arguments) {
        Scalar radius = arguments.get(4);
        return createResult(
                arguments,
                isAtMost(computeDistance(arguments), radius),
                testPositions(arguments.subList(0, 4)),
                isAtMost(ZERO, radius),
                isAtMost(radius, Constant.of(180.0)));
    }

    /** Takes a position, the minimum coordinates and the maximum coordinates. The longitude range may wrap at 360. */
    static Scalar testBox(List<Scalar> arguments) {
        Scalar minimum = arguments.get(2);
        Scalar maximum = arguments.get(4);
        Scalar longitude = apply(Function.WRAP_LONGITUDE, arguments.getFirst());
        Scalar start = apply(Function.WRAP_LONGITUDE, minimum);
        Scalar end = apply(Function.WRAP_LONGITUDE, maximum);
        Scalar isInLongitudeRange = disjoin(
                isAtMost(FULL_TURN, apply(Function.SUBTRACT, maximum, minimum)),
                conjoin(isAtMost(start, end), isAtMost(start, longitude), isAtMost(longitude, end)),
                conjoin(
                        createPredicate(Function.GREATER, start, end),
                        disjoin(isAtMost(start, longitude), isAtMost(longitude, end))));
        return createResult(
                arguments,
                conjoin(
                        isAtMost(arguments.get(3), arguments.get(1)),
                        isAtMost(arguments.get(1), arguments.get(5)),
                        isInLongitudeRange),
                testPositions(arguments),
                disjoin(isAtMost(minimum, maximum), conjoin(isAtMost(ZERO, maximum), isAtMost(minimum, FULL_TURN))));
    }

    /**
     * Takes a position, the center, both semi-axes in arcseconds, and the position angle. The ellipse is in the orthographic projection
     * of the center's hemisphere.
     */
    static Scalar testEllipse(List<Scalar> arguments) {
        Scalar majorAxis = arguments.get(4);
        Scalar minorAxis = arguments.get(5);
        Scalar offset = apply(Function.RADIANS, apply(Function.SUBTRACT, arguments.get(0), arguments.get(2)));
        Scalar latitude = apply(Function.RADIANS, arguments.get(1));
        Scalar cosine = apply(Function.COS, latitude);
        Scalar east = createProduct(cosine, apply(Function.SIN, offset));
        Scalar north = projectVector(
                apply(Function.SIN, latitude),
                createProduct(cosine, apply(Function.COS, offset)),
                apply(Function.NEGATE, arguments.get(3)));
        Scalar x = apply(
                Function.DIVIDE,
                projectVector(north, east, arguments.get(6)),
                createProduct(majorAxis, RADIANS_PER_ARCSECOND));
        Scalar y = apply(
                Function.DIVIDE,
                projectVector(east, north, apply(Function.NEGATE, arguments.get(6))),
                createProduct(minorAxis, RADIANS_PER_ARCSECOND));
        return createResult(
                arguments,
                conjoin(
                        isAtMost(computeDistance(arguments), createProduct(majorAxis, ENCLOSING_DEGREES_PER_ARCSECOND)),
                        createPredicate(Function.GREATER, minorAxis, ZERO),
                        isAtMost(apply(Function.ADD, createProduct(x, x), createProduct(y, y)), Constant.of(1.0))),
                testPositions(arguments.subList(0, 4)),
                isFinite(arguments.get(6)),
                isAtMost(ZERO, minorAxis),
                isAtMost(minorAxis, majorAxis),
                isAtMost(majorAxis, MAXIMUM_AXIS_ARCSECONDS));
    }

    /** Takes a position and the vertices. */
    static Scalar testPolygon(List<Scalar> arguments) {
        if (arguments.size() % 2 != 0) {
            throw new InvalidCallException(
                    "SCISQL_S2PTINCPOLY takes pairs of coordinates, not " + arguments.size() + " numbers");
        }
        Geometry point = new Geometry(GeometryType.POINT, CoordinateSystem.DEFAULT, arguments.subList(0, 2));
        Geometry polygon =
                new Geometry(GeometryType.POLYGON, CoordinateSystem.DEFAULT, arguments.subList(2, arguments.size()));
        return createResult(arguments, GeometryPredicates.testWithin(point, polygon), testPositions(arguments));
    }

    private static Scalar createResult(List<Scalar> arguments, Scalar isInside, Scalar... domain) {
        List<Scalar> conjuncts = new ArrayList<>();
        arguments.forEach(argument -> conjuncts.add(createPredicate(Function.IS_NOT_NULL, argument)));
        conjuncts.add(restrictDomain(isInside, domain));
        return Call.of(Function.CAST, ValueType.INTEGER, conjoin(conjuncts));
    }

    /** Returns the condition that each pair of {@code coordinates} is a finite longitude and a latitude in [-90, 90]. */
    private static Scalar testPositions(List<Scalar> coordinates) {
        List<Scalar> conjuncts = new ArrayList<>();
        for (int index = 0; index < coordinates.size(); index += 2) {
            conjuncts.add(isFinite(coordinates.get(index)));
            conjuncts.add(isAtMost(apply(Function.ABS, coordinates.get(index + 1)), Constant.of(90.0)));
        }
        return conjoin(conjuncts);
    }

    /** Returns the component of the vector (x, y) in the direction that is {@code degrees} from the x axis toward the y axis. */
    private static Scalar projectVector(Scalar x, Scalar y, Scalar degrees) {
        Scalar radians = apply(Function.RADIANS, degrees);
        return apply(
                Function.ADD,
                createProduct(x, apply(Function.COS, radians)),
                createProduct(y, apply(Function.SIN, radians)));
    }

    private static Scalar computeDistance(List<Scalar> arguments) {
        return new Call(Function.DISTANCE, ValueType.DOUBLE, arguments.subList(0, 4));
    }

    private static Scalar isFinite(Scalar value) {
        return createPredicate(Function.LESS, apply(Function.ABS, value), Constant.of(Double.POSITIVE_INFINITY));
    }

    private static Scalar createProduct(Scalar left, Scalar right) {
        return apply(Function.MULTIPLY, left, right);
    }
}

package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.CoordinateNames;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.AngleScale;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.Coordinates;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.ValueOrigin;

/** Binds a longitude and a latitude as a point in degrees, in the system that their attributes give. */
final class PositionBinder {
    /** A bound coordinate. {@code source} has its name and attribute, if it has any. */
    record Operand(Scalar value, @Nullable Field source) {
        String getName() {
            return source == null ? "" : source.getName();
        }

        /** Returns true for a parallax, and for a quantity that is no angle. */
        boolean isDiagramAxis() {
            return source != null
                    && (AngleUnit.isOtherQuantity(source.schema().unit())
                            || source.getOrigin().scale().hasParallax());
        }
    }

    private final ExpressionBinder expressions;

    PositionBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    static boolean isConversion(String functionName) {
        return functionName.startsWith("GALACTIC_") || functionName.startsWith("ECLIPTIC_");
    }

    /** Binds the arguments of a scalar function, of which the last two may be a position. */
    List<Scalar> bindArguments(String name, List<SqlNode> nodes) {
        if (name.equals(SciSqlGeometry.SEPARATION)) {
            expressions.getQueries().recordDistance();
        }
        if (SciSqlGeometry.takesAngles(name, nodes.size())) {
            return bindAngles(name, nodes);
        }
        if (isConversion(name) && nodes.size() == 2) {
            Geometry point = bindPosition(name, nodes);
            point.system().checkConversion(SkyFrame.ICRS);
            return point.convertTo(SkyFrame.ICRS).components();
        }
        return name.equals("IVO_HEALPIX_INDEX") && nodes.size() == 3
                ? Relations.concatenate(
                        List.of(expressions.bind(nodes.getFirst())),
                        GeometryBinder.getIndexedPosition(name, bindPosition(name, nodes.subList(1, 3))))
                : expressions.bindAll(nodes);
    }

    /** sciSQL converts neither frames nor units. Its angles are in degrees, except for the semi-axes of an ellipse. */
    private List<Scalar> bindAngles(String name, List<SqlNode> nodes) {
        List<Scalar> angles = expressions.bindAll(nodes);
        AngleChecker checker = new AngleChecker(expressions);
        int positionCount = SciSqlGeometry.countCoordinates(name, nodes.size());
        Set<FrameName> frames = new LinkedHashSet<>();
        for (int index = 0; index < nodes.size(); index++) {
            SqlNode node = nodes.get(index);
            checker.checkAngle(node);
            if (name.equals(SciSqlGeometry.ELLIPSE_TEST) && (index == 4 || index == 5)) {
                checkArcseconds(name, node);
            } else if (index == positionCount) {
                checker.checkRadius(node);
            } else {
                checker.checkDegrees(node);
            }
            if (index < positionCount) {
                Coordinate coordinate = findCoordinate(expressions.findSource(node, angles.get(index)), null);
                if (coordinate.hasFrame() && coordinate.unit() != AngleUnit.DEGREE) {
                    throw SqlErrors.create(
                            node,
                            "this coordinate must be in degrees; convert it with IN_UNIT(column, 'deg')"
                                    + " or by multiplying it by its unit in degrees");
                }
                if (coordinate.isCertain()) {
                    frames.add(coordinate.frame());
                }
            }
        }
        if (frames.size() > 1) {
            throw new InvalidCallException(name + " does not convert between the coordinate systems " + frames
                    + " of its arguments; use DISTANCE or CONTAINS");
        }
        return angles;
    }

    private void checkArcseconds(String name, SqlNode semiAxis) {
        String unit = new UnitBinder(expressions).deriveUnit(semiAxis);
        if (AngleUnit.isSpecified(unit)
                && !Set.of(AngleUnit.ARCSECOND, AngleUnit.UNKNOWN).contains(AngleUnit.parse(unit))) {
            throw SqlErrors.create(
                    semiAxis,
                    "this semi-axis has the unit " + unit + ", but " + name
                            + " takes arcseconds; write IN_UNIT(column, 'deg') * 3600");
        }
    }

    /** Returns the point of the first two {@code nodes}. */
    Geometry bindPosition(String name, List<SqlNode> nodes) {
        return createPoint(name, bindOperand(nodes.get(0)), bindOperand(nodes.get(1)), CoordinateSystem.DEFAULT);
    }

    Operand bindOperand(SqlNode node) {
        Scalar value = expressions.bind(node);
        String problem = value.type() == ValueType.VARCHAR && value instanceof Column
                ? expressions.getQueries().getTables().describeFirstText(value)
                : null;
        if (problem != null) {
            throw SqlErrors.create(node, "a geometry needs a number, but " + problem + "; correct the file");
        }
        new AngleChecker(expressions).checkAngle(node);
        Field source = expressions.findSource(node, value);
        ValueOrigin origin = new OriginBinder(expressions).deriveOrigin(node);
        Coordinate coordinate = findCoordinate(source, null);
        // Other values can be the axes of a diagram, such as a size or a proper motion.
        boolean isPosition = coordinate.hasFrame() || origin.scale().unit().isRadian();
        if (isPosition
                && coordinate.unit() == AngleUnit.DEGREE
                && origin.scale().isUnconvertedAngle()) {
            throw AngleChecker.createUnitError(node, origin.scale());
        }
        if (origin.columns().isEmpty()) {
            return new Operand(value, source);
        }
        Field field = Objects.requireNonNullElseGet(source, () -> Field.create("", new Column(value.type())))
                .withOrigin(origin);
        String unit =
                isPosition || !field.schema().unit().isEmpty() ? "" : new UnitBinder(expressions).deriveUnit(node);
        return new Operand(
                value,
                AngleUnit.isOtherQuantity(unit)
                        ? field.withAnnotations(unit, field.schema().ucd(), "")
                        : field);
    }

    /** {@code declared} is the system that the call of {@code name} gives. */
    Geometry createPoint(String name, Operand longitude, Operand latitude, CoordinateSystem declared) {
        String description = longitude.getName().isEmpty() || latitude.getName().isEmpty()
                ? "the coordinates of a position"
                : "the columns " + longitude.getName() + " and " + latitude.getName();
        Coordinate first = findCoordinate(longitude.source(), latitude.source());
        Coordinate second = findCoordinate(latitude.source(), longitude.source());
        if (!first.hasFrame() && !second.hasFrame()) {
            first = inferCoordinate(longitude.source(), latitude.source()).withUnit(first.unit());
            second = inferCoordinate(latitude.source(), longitude.source()).withUnit(second.unit());
        }
        List<Scalar> position = List.of(
                convertToDegrees(name, longitude, selectUnit(name, longitude, first, latitude, second)),
                convertToDegrees(name, latitude, selectUnit(name, latitude, second, longitude, first)));
        if (!declared.isExplicit()) {
            boolean hasConstant = position.stream()
                    .anyMatch(value -> Scalars.getColumns(value).isEmpty());
            return new Geometry(
                    GeometryType.POINT,
                    CoordinateSystem.fromCoordinates(first, second, hasConstant, description),
                    position);
        }
        FrameName label = declared.frame().getName();
        SkyFrame frame =
                first.isDeclared() && second.isDeclared() && first.frame().equals(second.frame())
                        ? SkyFrame.findFrame(first.frame())
                        : null;
        if (frame == null || (label.isAlignedWithIcrs() && first.frame().isAlignedWithIcrs())) {
            return new Geometry(GeometryType.POINT, declared, position);
        }
        if (!label.system().equals(first.frame().system())
                || label.equinox() != first.frame().equinox()) {
            throw new InvalidCallException(name + " declares the coordinate system " + label + " for "
                    + description.replaceFirst(" ", " " + frame + " ") + "; declare " + frame
                    + " or no system, and functions convert between the systems");
        }
        return new Geometry(GeometryType.POINT, new CoordinateSystem(frame, declared.origin()), position);
    }

    /** Returns the unit from which {@code operand} is converted. The axes of a diagram, such as a proper motion and a parallax, are not converted. */
    private static AngleUnit selectUnit(
            String name, Operand operand, Coordinate coordinate, Operand other, Coordinate otherCoordinate) {
        AngleUnit unit = coordinate.unit();
        if (coordinate.hasFrame() || unit == AngleUnit.DEGREE || unit == AngleUnit.UNKNOWN) {
            return unit;
        }
        if (operand.isDiagramAxis() || (!otherCoordinate.hasFrame() && other.isDiagramAxis())) {
            return AngleUnit.DEGREE;
        }
        Field otherField = other.source();
        if (unit.getDegrees() < 1
                && !otherCoordinate.hasFrame()
                && otherCoordinate.unit() == AngleUnit.DEGREE
                && otherField != null
                && !AngleUnit.isSpecified(otherField.schema().unit())
                && !otherField.getOrigin().scale().hasAngle()) {
            throw new InvalidCallException(name + " cannot tell a position from a point of a diagram: "
                    + (operand.getName().isEmpty() ? "one coordinate" : operand.getName()) + " is in "
                    + unit.name().toLowerCase(Locale.ROOT) + "s, and the other has no unit; for a position, write"
                    + " IN_UNIT(column, 'deg'), and for a diagram, compare the columns with numbers");
        }
        return unit;
    }

    /**
     * Replaces the source columns of a table's position in a point or circle by its stored ICRS columns, on which a condition can
     * prune and join. Other clauses may follow a grouping, which removes those columns.
     */
    Geometry useStoredPosition(Geometry geometry) {
        Scope scope = expressions.getScope();
        if (geometry.shape() == GeometryType.POLYGON
                || geometry.isText()
                || (scope.clause != Clause.WHERE && scope.clause != Clause.JOIN)) {
            return geometry;
        }
        List<Scalar> stored = expressions.getQueries().getTables().findStoredPosition(geometry);
        if (stored == null || scope.fields.stream().noneMatch(field -> field.column() == stored.getFirst())) {
            return geometry;
        }
        List<Scalar> components = new ArrayList<>(stored);
        components.addAll(geometry.components().subList(2, geometry.components().size()));
        return new Geometry(
                geometry.shape(),
                new CoordinateSystem(SkyFrame.ICRS, geometry.system().origin()),
                components);
    }

    static Scalar convertToDegrees(String name, Operand operand, AngleUnit unit) {
        Scalar value = Coercions.toDouble(name, operand.value());
        if (unit == AngleUnit.UNKNOWN) {
            String text =
                    operand.source() == null ? "" : operand.source().schema().unit();
            // IN_UNIT refuses a unit that a reader could not confirm, such as h?.
            String correction = text.isEmpty() || AngleScale.fromUnit(text).hasAngle()
                    ? "convert each column first, with IN_UNIT(column, 'deg') or by multiplying it by its unit in degrees"
                    : "multiply it by its unit in degrees, as in column * 15 for hours";
            throw new InvalidCallException(name + " cannot convert "
                    + (operand.getName().isEmpty() ? "a coordinate" : "the coordinate " + operand.getName())
                    + " to degrees: "
                    + (text.isEmpty() ? "it is computed from values in other units" : "it has the unit " + text)
                    + "; " + correction);
        }
        return switch (unit) {
            case DEGREE -> value;
            case RADIAN -> Scalars.apply(Function.DEGREES, value);
            default -> Scalars.apply(Function.MULTIPLY, value, Constant.of(unit.getDegrees()));
        };
    }

    /** Returns what names such as {@code coord_ra, coord_dec} suggest among the columns that two coordinates are computed from. */
    private static Coordinate inferCoordinate(@Nullable Field field, @Nullable Field other) {
        if (field == null || other == null) {
            return Coordinate.NONE;
        }
        List<Coordinate> candidates = new ArrayList<>();
        for (ColumnSchema column : field.getOrigin().columns()) {
            for (ColumnSchema otherColumn : other.getOrigin().columns()) {
                // The attributes of the fields already have what the names mean outside a position.
                if (!CoordinateNames.resolveCoordinate(column, List.of(otherColumn))
                        .hasFrame()) {
                    candidates.add(CoordinateNames.resolvePairedCoordinate(column, otherColumn));
                }
            }
        }
        return Coordinates.combineOperands(candidates);
    }

    /** The two coordinates of a position form a pair of names even if they are from different tables. */
    private Coordinate findCoordinate(@Nullable Field field, @Nullable Field other) {
        if (field == null) {
            return Coordinate.NONE;
        }
        Field paired = other == null
                ? field
                : field.withCoordinate(CoordinateNames.resolvePairedCoordinate(field.schema(), other.schema()));
        return FieldAnnotations.findCoordinate(paired, expressions.getScope().getVisibleFields());
    }
}

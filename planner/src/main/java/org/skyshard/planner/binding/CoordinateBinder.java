package org.skyshard.planner.binding;

import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.GeometryColumns;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.Coordinates;
import org.skyshard.planner.typing.ValueOrigin;

/** Derives the coordinate attribute of a bound expression from those of the columns that it reads. */
final class CoordinateBinder {
    /** The relative error up to which a factor, such as 57.3, converts a unit to degrees. */
    private static final double FACTOR_TOLERANCE = 1e-3;

    private final ExpressionBinder expressions;

    CoordinateBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    /** Returns a field with the attribute of {@code value}, which is the bound {@code node}; null if it is no coordinate. */
    @Nullable
    Field deriveField(SqlNode node, Scalar value) {
        ValueType type = Types.isArray(value.type()) ? Types.getElementType(value.type()) : value.type();
        if (type == ValueType.VARCHAR) {
            Coordinate text = deriveTextCoordinate(node);
            return text.equals(Coordinate.NONE)
                    ? null
                    : Field.create("", new Column(value.type())).withCoordinate(text);
        }
        Coordinate coordinate = Types.isNumeric(type) ? deriveCoordinate(node) : Coordinate.NONE;
        return coordinate.equals(Coordinate.NONE)
                ? null
                : Field.create("", new Column(value.type())).withComputedCoordinate(coordinate);
    }

    /** Returns the frame and unit of the geometries and numbers whose text the bound {@code node} is computed from. */
    Coordinate deriveTextCoordinate(SqlNode node) {
        Scope scope = expressions.getScope();
        if (node instanceof SqlIdentifier identifier) {
            Coordinate aliased = expressions.mapAlias(identifier, this::deriveTextCoordinate);
            Field field = expressions.findField(identifier);
            return aliased != null ? aliased : field == null ? Coordinate.NONE : field.getTextCoordinate();
        }
        if (node.isA(SqlKind.QUERY)) {
            Field field = scope.scalarSubqueries.get(node);
            return field == null ? Coordinate.NONE : field.getTextCoordinate();
        }
        CoordinateSystem system = scope.geometrySystems.get(node);
        if (system != null) {
            return system.toTextCoordinate();
        }
        // The function of a window or a FILTER has no value of its own.
        Scalar value = scope.boundCalls.get(node);
        if (!(node instanceof SqlCall call)
                || (value != null && value.type() != ValueType.VARCHAR && value.type() != ValueType.VARCHAR_ARRAY)
                || ExpressionBinder.getFunctionName(call).equals("COORDSYS")) {
            return Coordinate.NONE;
        }
        List<SqlNode> alternatives = ValueOperands.findOperands(scope, call);
        return scope.bindInOperands(call, () -> {
            if (call.getKind() == SqlKind.CAST || isConcatenation(call)) {
                return deriveConcatenationCoordinate(call);
            }
            List<Coordinate> coordinates = (alternatives.isEmpty() ? call.getOperandList() : alternatives)
                    .stream()
                            .filter(operand -> operand != null && !SqlUtil.isNullLiteral(operand, true))
                            .map(this::deriveTextCoordinate)
                            .toList();
            return alternatives.isEmpty() ? Coordinates.mergeAlternatives(coordinates) : mergeTexts(coordinates);
        });
    }

    /** Numbers keep their frame and unit as text. A frame that the text names overrides theirs, as in a constructor. */
    private Coordinate deriveConcatenationCoordinate(SqlCall call) {
        List<Coordinate> parts = new ArrayList<>();
        boolean namesFrame = false;
        Deque<SqlNode> pending = new ArrayDeque<>(
                call.getKind() == SqlKind.CAST ? List.of(call.<SqlNode>operand(0)) : call.getOperandList());
        while (!pending.isEmpty()) {
            SqlNode node = pending.pop();
            if (isConcatenation(node)) {
                pending.addAll(((SqlCall) node).getOperandList());
            } else if (node instanceof SqlCharStringLiteral) {
                namesFrame |= expressions.bind(node) instanceof Constant(var _, String text) && containsFrameName(text);
            } else {
                parts.add(isText(node) ? deriveTextCoordinate(node) : deriveNumberText(node));
            }
        }
        Coordinate merged = Coordinates.mergeAlternatives(parts);
        return namesFrame ? Coordinate.NONE.withUnit(merged.unit()) : merged;
    }

    private Coordinate deriveNumberText(SqlNode node) {
        Coordinate coordinate = deriveCoordinate(node).withAxis(Axis.UNKNOWN);
        return new OriginBinder(expressions).deriveOrigin(node).scale().isUnconvertedAngle()
                ? coordinate.withUnit(AngleUnit.UNKNOWN)
                : coordinate;
    }

    private boolean isText(SqlNode node) {
        Scope scope = expressions.getScope();
        Field field = scope.scalarSubqueries.get(node);
        if (node instanceof SqlIdentifier identifier) {
            Boolean isAliasedText = expressions.mapAlias(identifier, this::isText);
            if (isAliasedText != null) {
                return isAliasedText;
            }
            field = expressions.findField(identifier);
        }
        Scalar value = field != null ? field.column() : scope.boundCalls.get(node);
        return value == null || value.type() == ValueType.VARCHAR || value.type() == ValueType.VARCHAR_ARRAY;
    }

    private boolean isConcatenation(SqlNode node) {
        Scalar value = expressions.getScope().boundCalls.get(node);
        return node instanceof SqlCall call
                && (value == null || value.type() == ValueType.VARCHAR)
                && (call.getOperator().getName().equals("||")
                        || ExpressionBinder.getFunctionName(call).equals("CONCAT"));
    }

    private static boolean containsFrameName(String text) {
        return Splitter.onPattern("[\\s(]+")
                .splitToStream(text)
                .anyMatch(word -> SkyFrame.findFrame(FrameName.create(word, "", "")) != null);
    }

    /** Returns the attribute of a text that is one of {@code alternatives}. Text without a frame is ICRS, and adopts no other. */
    static Coordinate mergeTexts(List<Coordinate> alternatives) {
        return Coordinates.mergeAlternatives(
                alternatives.stream().noneMatch(Coordinate::hasFrame)
                        ? alternatives
                        : alternatives.stream()
                                .map(text -> text.hasFrame()
                                        ? text
                                        : GeometryColumns.ICRS
                                                .toTextCoordinate()
                                                .withUnit(text.unit()))
                                .toList());
    }

    Coordinate deriveCoordinate(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            Coordinate aliased = expressions.mapAlias(identifier, this::deriveCoordinate);
            return aliased != null ? aliased : findCoordinate(expressions.findField(identifier));
        }
        if (node.isA(SqlKind.QUERY)) {
            return findCoordinate(new OperatorBinder(expressions).bindScalarSubquery(node));
        }
        return node instanceof SqlCall call
                ? expressions.getScope().bindInOperands(call, () -> deriveCallCoordinate(call))
                : Coordinate.NONE;
    }

    private Coordinate deriveCallCoordinate(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        if (PositionBinder.isConversion(name)) {
            return new Coordinate(
                    name.startsWith("GALACTIC_") ? FrameName.GALACTIC : FrameName.ECLIPTIC,
                    name.endsWith("_LONGITUDE") || name.endsWith("_L") ? Axis.LONGITUDE : Axis.LATITUDE,
                    AngleUnit.DEGREE,
                    Evidence.DECLARED);
        }
        ValueOrigin.Element element = ValueOperands.findFieldElement(expressions, call);
        if (element != null) {
            return element.coordinate();
        }
        List<SqlNode> alternatives = ValueOperands.findOperands(expressions.getScope(), call);
        if (!alternatives.isEmpty()) {
            List<Coordinate> coordinates = deriveCoordinates(alternatives);
            // An array can hold both coordinates of a position.
            if (ValueOperands.isArrayConstructor(call)
                    && coordinates.stream().map(Coordinate::axis).distinct().count() > 1) {
                coordinates.replaceAll(coordinate -> coordinate.withAxis(Axis.UNKNOWN));
            }
            return Coordinates.mergeAlternatives(coordinates);
        }
        if (call.getKind() == SqlKind.TIMES || call.getKind() == SqlKind.DIVIDE) {
            return deriveProductCoordinate(call);
        }
        return switch (name) {
            case "COORD1", "COORD2" ->
                new GeometryBinder(expressions)
                        .findPointSystem(call)
                        .toCoordinate(name.equals("COORD1") ? Axis.LONGITUDE : Axis.LATITUDE);
            case "DEGREES" -> deriveCoordinate(call.operand(0)).withUnit(AngleUnit.DEGREE);
            case "RADIANS" -> deriveCoordinate(call.operand(0)).withUnit(AngleUnit.RADIAN);
            case "IN_UNIT" ->
                deriveCoordinate(call.operand(0))
                        .withUnit(AngleUnit.parse(new UnitBinder(expressions).getTargetUnit(call)));
            // These can restore a coordinate, as in a circular mean. ACOS usually gives a distance.
            case "SIN",
                    "COS",
                    "TAN",
                    "ASIN",
                    "ATAN",
                    "ATAN2",
                    "SQRT",
                    "POWER",
                    "POW",
                    "EXP",
                    "LN",
                    "LOG",
                    "LOG10",
                    "LOG2" ->
                Coordinates.markUncertain(Coordinates.combineOperands(deriveCoordinates(call.getOperandList())))
                        .withUnit(AngleUnit.DEGREE);
            default -> deriveArithmeticCoordinate(call);
        };
    }

    /** A conversion to another frame needs both coordinates, so arithmetic on only one stays in its frame. */
    private Coordinate deriveArithmeticCoordinate(SqlCall call) {
        List<Coordinate> operands = deriveCoordinates(ValueOperands.findArithmeticOperands(call));
        Coordinate result = Coordinates.combineOperands(operands);
        // In delta + b, either term could be the position, and the other its offset.
        return result.isCertain() || operands.stream().allMatch(Coordinate::hasFrame)
                ? result
                : Coordinates.markUncertain(result);
    }

    /** A product is in degrees, unless it scales a coordinate of another unit by anything but that unit's size in degrees. */
    private Coordinate deriveProductCoordinate(SqlCall call) {
        List<SqlNode> factors = new ArrayList<>();
        double scale = collectFactors(call, factors);
        Coordinate product = Coordinates.combineOperands(deriveCoordinates(factors));
        AngleUnit unit = product.unit();
        if (scale == 1 && unit != AngleUnit.UNKNOWN) {
            return product;
        }
        boolean isDegrees = !product.hasFrame()
                || unit == AngleUnit.DEGREE
                || (unit == AngleUnit.UNKNOWN
                        && (!product.isCertain() || factors.stream().anyMatch(this::isColumnWithUnknownUnit)))
                || Math.abs(scale / unit.getDegrees() - 1) < FACTOR_TOLERANCE;
        return product.withUnit(isDegrees ? AngleUnit.DEGREE : AngleUnit.UNKNOWN);
    }

    /** Only the user can convert such a column. In contrast, a computed coordinate has lost its unit through an earlier factor. */
    private boolean isColumnWithUnknownUnit(SqlNode node) {
        Field field = node instanceof SqlIdentifier identifier ? expressions.findField(identifier) : null;
        return field != null && AngleUnit.parse(field.schema().unit()) == AngleUnit.UNKNOWN;
    }

    /**
     * Adds the factors of a product's numerator to {@code factors}, and returns the magnitude by which the product scales the first
     * that is no constant; NaN if that varies by row.
     */
    private double collectFactors(SqlNode node, List<SqlNode> factors) {
        if (node instanceof SqlCall call && call.getKind() == SqlKind.TIMES) {
            return collectFactors(call.operand(0), factors) * collectFactors(call.operand(1), factors);
        }
        if (node instanceof SqlCall call && call.getKind() == SqlKind.DIVIDE) {
            return collectFactors(call.operand(0), factors) / computeMagnitude(call.operand(1));
        }
        boolean isFirstVariable = expressions.findConstant(node) == null
                && factors.stream().allMatch(factor -> expressions.findConstant(factor) != null);
        factors.add(node);
        return isFirstVariable ? 1 : computeMagnitude(node);
    }

    private double computeMagnitude(SqlNode node) {
        Scalar constant = expressions.findConstant(node);
        return constant == null ? Double.NaN : Math.abs(Constant.getNumber(Simplifier.simplify(constant)));
    }

    /** Omits plain constants, which have the frame and unit of the other nodes. */
    private List<Coordinate> deriveCoordinates(List<SqlNode> nodes) {
        List<Coordinate> coordinates = new ArrayList<>();
        for (SqlNode node : nodes) {
            Coordinate coordinate = deriveCoordinate(node);
            if (!coordinate.equals(Coordinate.NONE)
                    || !(node instanceof SqlLiteral || expressions.findConstant(node) != null)) {
                coordinates.add(coordinate);
            }
        }
        return coordinates;
    }

    private Coordinate findCoordinate(@Nullable Field field) {
        return field == null
                ? Coordinate.NONE
                : FieldAnnotations.findCoordinate(field, expressions.getScope().getVisibleFields());
    }
}

package org.skyshard.planner.binding;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.AngleFacts;
import org.skyshard.planner.typing.AngleScale;
import org.skyshard.planner.typing.ArrayDescriptions;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.DecimalScale;
import org.skyshard.planner.typing.ValueOrigin;

/**
 * A column as a query's text sees it.
 *
 * @param qualifier the table alias, or the schema and table name; empty if there is none
 * @param schema the name and annotations
 * @param geometry the components, if the column is the text form of a geometry
 * @param qualifiedOnly true for a column that USING or NATURAL merged with another
 */
public record Field(
        List<String> qualifier,
        ColumnSchema schema,
        Column column,
        @Nullable Geometry geometry,
        boolean qualifiedOnly,
        AngleFacts angleFacts,
        DecimalScale decimalScale) {
    private static final Pattern PARALLAX = Pattern.compile("(?i)parallax|plx|varpi|^(pi|para?x?)\\b");
    private static final Pattern UNCERTAINTY = Pattern.compile("(?i)err|sig|unc|std|^e_?p");

    static Field create(String name, Column column) {
        return new Field(
                List.of(),
                new ColumnSchema(name, getDataType(column)),
                column,
                null,
                false,
                AngleFacts.NONE,
                DecimalScale.APPROXIMATE);
    }

    static DataType getDataType(Scalar value) {
        return PlanTypes.toDataType(Types.toPlanType(value.type()));
    }

    Field withAnnotations(String unit, String ucd, String description) {
        return withSchema(schema.withAnnotations(unit, ucd, description));
    }

    Field withCoordinate(Coordinate coordinate) {
        return withSchema(schema.withCoordinate(coordinate));
    }

    /** Also replaces the UCD by that of {@code coordinate}. */
    Field withComputedCoordinate(Coordinate coordinate) {
        return withCoordinate(coordinate).withAnnotations(schema.unit(), coordinate.formatUcd(), schema.description());
    }

    Field withAngleFacts(AngleFacts newFacts) {
        return new Field(qualifier, schema, column, geometry, qualifiedOnly, newFacts, decimalScale);
    }

    Field withDecimalScale(DecimalScale newScale) {
        return new Field(qualifier, schema, column, geometry, qualifiedOnly, angleFacts, newScale);
    }

    DecimalScale getDecimalScale() {
        return decimalScale.restrictTo(column.type());
    }

    /** Returns the origin of a reference to this field. */
    ValueOrigin getOrigin() {
        ValueOrigin origin = angleFacts.origin();
        boolean usesUnit = origin.columns().isEmpty() && origin.scale().equals(AngleScale.NONE);
        ValueOrigin merged =
                origin.mergeWith(new ValueOrigin(usesUnit ? getDeclaredScale() : AngleScale.NONE, List.of(schema)));
        return (merged.scale().hasOtherUnit() && isParallax()
                        ? merged.withScale(merged.scale().markParallax())
                        : merged)
                .withElements(
                        origin.elements().isEmpty() && Types.isArray(column.type())
                                ? ArrayDescriptions.parseElements(schema.description())
                                : origin.elements());
    }

    private AngleScale getDeclaredScale() {
        if (schema.unit().isEmpty()) {
            return AngleScale.fromDescription(schema.description());
        }
        Coordinate coordinate = schema.getCoordinate();
        if (coordinate.hasFrame() && coordinate.unit() == AngleUnit.HOUR) {
            return AngleScale.fromUnit("hourangle");
        }
        // A table's position columns are in degrees, whatever their annotations say.
        AngleScale scale = AngleScale.fromUnit(schema.unit());
        return scale.hasOtherUnit()
                        && schema.coordinate() != null
                        && coordinate.isDeclared()
                        && coordinate.unit() == AngleUnit.DEGREE
                ? AngleScale.fromUnit("deg")
                : scale;
    }

    private boolean isParallax() {
        String annotations = schema.name() + " " + schema.ucd();
        return (PARALLAX.matcher(annotations).find()
                        || schema.description().toLowerCase(Locale.ROOT).startsWith("parallax"))
                && !UNCERTAINTY.matcher(annotations).find();
    }

    Field withOrigin(ValueOrigin origin) {
        return withAngleFacts(angleFacts.withOrigin(origin));
    }

    /** Returns the attribute of this field as the text of a geometry. */
    Coordinate getTextCoordinate() {
        if (geometry != null) {
            return geometry.system().toTextCoordinate();
        }
        Coordinate coordinate = schema.getCoordinate();
        boolean isText = column.type() == ValueType.VARCHAR || column.type() == ValueType.VARCHAR_ARRAY;
        return isText
                        && (coordinate.hasFrame() || schema.coordinate() != null)
                        && coordinate.axis() == Coordinate.Axis.UNKNOWN
                ? coordinate
                : Coordinate.NONE;
    }

    private Field withSchema(ColumnSchema newSchema) {
        return new Field(qualifier, newSchema, column, geometry, qualifiedOnly, angleFacts, decimalScale);
    }

    public String getName() {
        return schema.name();
    }

    public ColumnSchema toResultColumn() {
        if (geometry != null) {
            CoordinateSystem system = geometry.system();
            // A CASE of several systems converts its components, but not its text.
            return schema.withGeometryType(geometry.shape())
                    .withCoordinate(
                            system.origin() == CoordinateSystem.Origin.MIXED
                                    ? system.toTextCoordinate()
                                    : system.toCoordinate(Coordinate.Axis.UNKNOWN))
                    .withFrameInUcd();
        }
        Coordinate coordinate = schema.coordinate();
        // A stored or uploaded result keeps the unit of a computed coordinate, and the scale of any other angle.
        String unit = schema.unit().isEmpty() ? getCoordinateUnit() : schema.unit();
        String description = schema.description().isEmpty() ? describeOrigin(unit) : schema.description();
        return schema.withAnnotations(unit, getResultUcd(), description)
                .withGeometryType(null)
                .withCoordinate(coordinate == null ? null : coordinate.limitEvidence(Coordinate.Evidence.DECLARED))
                .withFrameInUcd();
    }

    private String describeOrigin(String unit) {
        ValueOrigin origin = angleFacts.origin();
        String elements = Types.isArray(column.type()) ? ArrayDescriptions.formatElements(origin.elements()) : "";
        return elements.isEmpty() && unit.isEmpty() ? origin.scale().formatDescription() : elements;
    }

    /** A file declares only certain frames, and its reader takes {@code pos.eq} for ICRS. Any other such frame must be marked as unknown. */
    private String getResultUcd() {
        Coordinate coordinate = schema.getCoordinate();
        return schema.ucd().equals("pos.eq")
                        && !coordinate.isCertain()
                        && !coordinate.frame().isAlignedWithIcrs()
                ? coordinate
                        .withFrame(Coordinate.MIXED_FRAME, Coordinate.Evidence.INFERRED)
                        .formatUcd()
                : schema.ucd();
    }

    /** Returns the unit from which a position converts this numeric field; empty for degrees. */
    private String getCoordinateUnit() {
        Coordinate coordinate = schema.getCoordinate();
        ValueType type = Types.isArray(column.type()) ? Types.getElementType(column.type()) : column.type();
        return !coordinate.hasFrame() || !Types.isNumeric(type)
                ? ""
                : switch (coordinate.unit()) {
                    case RADIAN -> "rad";
                    case HOUR -> "15deg";
                    case ARCMINUTE -> "arcmin";
                    case ARCSECOND -> "arcsec";
                    case MILLIARCSECOND -> "mas";
                    case DEGREE, UNKNOWN -> "";
                };
    }

    public Field withName(String name) {
        return withSchema(schema.withName(name));
    }

    Field withQualifier(List<String> newQualifier) {
        return new Field(newQualifier, schema, column, geometry, qualifiedOnly, angleFacts, decimalScale);
    }

    Field withColumn(Column newColumn, @Nullable Geometry newGeometry) {
        ColumnSchema retyped = schema.withType(getDataType(newColumn));
        return new Field(qualifier, retyped, newColumn, newGeometry, qualifiedOnly, angleFacts, decimalScale);
    }

    /** Returns true if a reference with these leading name parts can denote this field. */
    boolean matchesQualifier(List<String> parts) {
        if (parts.isEmpty() || parts.size() > qualifier.size()) {
            return parts.isEmpty() && !qualifiedOnly;
        }
        for (int index = 0; index < parts.size(); index++) {
            if (!parts.get(index).equalsIgnoreCase(qualifier.get(qualifier.size() - parts.size() + index))) {
                return false;
            }
        }
        return true;
    }
}

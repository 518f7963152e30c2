package org.skyshard.planner.binding;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.plan.PlanTypes;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.AngleFacts;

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
        AngleFacts angleFacts) {
    static Field create(String name, Column column) {
        return new Field(List.of(), new ColumnSchema(name, getDataType(column)), column, null, false, AngleFacts.NONE);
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
        return new Field(qualifier, schema, column, geometry, qualifiedOnly, newFacts);
    }

    private Field withSchema(ColumnSchema newSchema) {
        return new Field(qualifier, newSchema, column, geometry, qualifiedOnly, angleFacts);
    }

    public String getName() {
        return schema.name();
    }

    public ColumnSchema toResultColumn() {
        if (geometry != null) {
            return schema.withGeometryType(geometry.shape())
                    .withCoordinate(geometry.system().toCoordinate(Coordinate.Axis.UNKNOWN));
        }
        Coordinate coordinate = schema.coordinate();
        return schema.withGeometryType(null)
                .withCoordinate(coordinate == null ? null : coordinate.limitEvidence(Coordinate.Evidence.DECLARED));
    }

    public Field withName(String name) {
        return withSchema(schema.withName(name));
    }

    Field withQualifier(List<String> newQualifier) {
        return new Field(newQualifier, schema, column, geometry, qualifiedOnly, angleFacts);
    }

    Field withColumn(Column newColumn, @Nullable Geometry newGeometry) {
        ColumnSchema retyped = schema.withType(getDataType(newColumn));
        return new Field(qualifier, retyped, newColumn, newGeometry, qualifiedOnly, angleFacts);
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

package org.skyshard.planner.binding;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.plan.PlanTypes;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/**
 * A column as a query's text sees it.
 *
 * @param qualifier the table alias, or the schema and table name; empty if there is none
 * @param schema the name and annotations
 * @param geometry the components, if the column is the text form of a geometry
 * @param qualifiedOnly true for a column that USING or NATURAL merged with another
 * @param position what is known about the column as a coordinate, besides its UCD and name
 */
public record Field(
        List<String> qualifier,
        ColumnSchema schema,
        Column column,
        @Nullable Geometry geometry,
        boolean qualifiedOnly,
        Position position) {
    public enum Position {
        OTHER,
        /** The ra column that a table's manifest names, which is ICRS. */
        STORED_RA,
        STORED_DEC
    }

    static Field create(String name, Column column) {
        return new Field(List.of(), new ColumnSchema(name, getDataType(column)), column, null, false, Position.OTHER);
    }

    static DataType getDataType(Scalar value) {
        return PlanTypes.toDataType(Types.toPlanType(value.type()));
    }

    boolean storedPosition() {
        return position == Position.STORED_RA || position == Position.STORED_DEC;
    }

    Field withAnnotations(String unit, String ucd, String description, Position newPosition) {
        ColumnSchema annotated =
                new ColumnSchema(schema.name(), schema.type(), unit, ucd, description, schema.uploaded());
        return new Field(qualifier, annotated, column, geometry, qualifiedOnly, newPosition);
    }

    public String getName() {
        return schema.name();
    }

    public ColumnSchema toResultColumn() {
        return schema.withGeometryType(geometry == null ? null : geometry.shape());
    }

    public Field withName(String name) {
        ColumnSchema renamed = new ColumnSchema(
                name, schema.type(), schema.unit(), schema.ucd(), schema.description(), schema.uploaded());
        return new Field(qualifier, renamed, column, geometry, qualifiedOnly, position);
    }

    Field withQualifier(List<String> newQualifier) {
        return new Field(newQualifier, schema, column, geometry, qualifiedOnly, position);
    }

    Field withColumn(Column newColumn, @Nullable Geometry newGeometry) {
        ColumnSchema retyped = new ColumnSchema(
                schema.name(),
                getDataType(newColumn),
                schema.unit(),
                schema.ucd(),
                schema.description(),
                schema.uploaded());
        return new Field(qualifier, retyped, newColumn, newGeometry, qualifiedOnly, position);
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

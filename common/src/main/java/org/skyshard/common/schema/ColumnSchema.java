package org.skyshard.common.schema;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/**
 * A column of a table or result. Absent annotations are empty strings.
 *
 * @param uploaded true if it comes from an upload, and so need not have the datatype that TAP_SCHEMA publishes for text
 * @param geometryType the shape, if this result column is the text form of a geometry
 */
public record ColumnSchema(
        String name,
        DataType type,
        String unit,
        String ucd,
        String description,
        boolean uploaded,
        @Nullable GeometryType geometryType) {
    public ColumnSchema(String name, DataType type, String unit, String ucd, String description, boolean uploaded) {
        this(name, type, unit, ucd, description, uploaded, null);
    }

    public ColumnSchema(String name, DataType type, String unit, String ucd, String description) {
        this(name, type, unit, ucd, description, false);
    }

    public ColumnSchema(String name, DataType type) {
        this(name, type, "", "", "");
    }

    public ColumnSchema markUploaded() {
        return new ColumnSchema(name, type, unit, ucd, description, true);
    }

    public ColumnSchema withGeometryType(@Nullable GeometryType newType) {
        return new ColumnSchema(name, type, unit, ucd, description, uploaded, newType);
    }
}

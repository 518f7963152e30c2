package org.skyshard.common.schema;

import org.skyshard.common.DataType;

/**
 * A column of a table or result. Absent annotations are empty strings.
 *
 * @param uploaded true if it comes from an upload, and so need not have the datatype that TAP_SCHEMA publishes for text
 */
public record ColumnSchema(String name, DataType type, String unit, String ucd, String description, boolean uploaded) {
    public ColumnSchema(String name, DataType type, String unit, String ucd, String description) {
        this(name, type, unit, ucd, description, false);
    }

    public ColumnSchema(String name, DataType type) {
        this(name, type, "", "", "");
    }

    public ColumnSchema markUploaded() {
        return new ColumnSchema(name, type, unit, ucd, description, true);
    }
}

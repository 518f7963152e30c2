package org.skyshard.common.schema;

import org.skyshard.common.DataType;

/** A column of a table or result. Absent annotations are empty strings. */
public record ColumnSchema(String name, DataType type, String unit, String ucd, String description) {
    public ColumnSchema(String name, DataType type) {
        this(name, type, "", "", "");
    }
}

package org.skyshard.coordinator.tapschema;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;

/** The VOTable attributes of a SQL type. */
public record VoTableType(
        String datatype,
        @Nullable String arraysize,
        @Nullable String xtype) {
    /** Text is unicodeChar because char is limited to ASCII. */
    public static VoTableType fromDataType(DataType type) {
        return switch (type) {
            case BOOLEAN -> new VoTableType("boolean", null, null);
            case SMALLINT -> new VoTableType("short", null, null);
            case INTEGER -> new VoTableType("int", null, null);
            case BIGINT, DECIMAL -> new VoTableType("long", null, null);
            case REAL -> new VoTableType("float", null, null);
            case DOUBLE -> new VoTableType("double", null, null);
            case VARCHAR, VARCHAR_ARRAY, TIMESTAMP_ARRAY, DECIMAL_ARRAY -> new VoTableType("unicodeChar", "*", null);
            case BINARY -> new VoTableType("char", "*", null);
            case TIMESTAMP -> new VoTableType("char", "*", "timestamp");
            default -> new VoTableType(fromDataType(type.getElementType()).datatype, "*", null);
        };
    }

    /** Returns the column's unit in VOTable, VOSI and TAP_SCHEMA, where a point, circle or polygon is an array of degrees. */
    public static String getUnit(ColumnSchema column) {
        return column.geometryType() != null && column.geometryType().isNumeric() ? "deg" : column.unit();
    }

    /** {@code outputType} is that of the column's values in the document. */
    public static VoTableType fromColumn(ColumnSchema column, DataType outputType) {
        GeometryType type = column.geometryType();
        if (type == null) {
            return fromDataType(outputType);
        }
        return switch (type) {
            case POINT -> new VoTableType("double", "2", type.getXtype());
            case CIRCLE -> new VoTableType("double", "3", type.getXtype());
            case POLYGON -> new VoTableType("double", "*", type.getXtype());
            case REGION, MOC -> new VoTableType(fromDataType(outputType).datatype(), "*", type.getXtype());
        };
    }
}

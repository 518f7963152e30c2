package org.skyshard.storage.parquet;

import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;

/** The Parquet types of the SQL types. Every column is OPTIONAL. */
final class ParquetTypes {
    private static final int DECIMAL_PRECISION = 38;

    private ParquetTypes() {}

    static Type getPhysicalType(DataType type) {
        return switch (type) {
            case BOOLEAN -> Type.BOOLEAN;
            case SMALLINT, INTEGER -> Type.INT32;
            case BIGINT, TIMESTAMP -> Type.INT64;
            case REAL -> Type.FLOAT;
            case DOUBLE -> Type.DOUBLE;
            case DECIMAL -> Type.FIXED_LEN_BYTE_ARRAY;
            case VARCHAR, BINARY -> Type.BYTE_ARRAY;
        };
    }

    /** Returns the bytes of a PLAIN value; nominal for BOOLEAN, VARCHAR and BINARY. */
    static int getWidth(DataType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT, INTEGER, REAL -> 4;
            case BIGINT, TIMESTAMP, DOUBLE, VARCHAR, BINARY -> 8;
            case DECIMAL -> 16;
        };
    }

    static SchemaElement toSchemaElement(ColumnSchema column) {
        SchemaElement element = new SchemaElement(column.name())
                .setType(getPhysicalType(column.type()))
                .setRepetition_type(FieldRepetitionType.OPTIONAL);
        return switch (column.type()) {
            case BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, BINARY -> element;
            case SMALLINT ->
                element.setConverted_type(ConvertedType.INT_16)
                        .setLogicalType(LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)));
            case VARCHAR ->
                element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
            case TIMESTAMP ->
                element.setLogicalType(
                        LogicalType.TIMESTAMP(new TimestampType(false, TimeUnit.MICROS(new MicroSeconds()))));
            case DECIMAL ->
                element.setType_length(getWidth(DataType.DECIMAL))
                        .setConverted_type(ConvertedType.DECIMAL)
                        .setScale(0)
                        .setPrecision(DECIMAL_PRECISION)
                        .setLogicalType(LogicalType.DECIMAL(new DecimalType(0, DECIMAL_PRECISION)));
        };
    }
}

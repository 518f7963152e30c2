package org.skyshard.storage.parquet;

import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.ListType;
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
            default -> getPhysicalType(type.getElementType());
        };
    }

    /** Returns the bytes of a PLAIN value; nominal for BOOLEAN, VARCHAR, BINARY and arrays. */
    static int getWidth(DataType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT, INTEGER, REAL -> 4;
            case DECIMAL -> 16;
            default -> 8;
        };
    }

    static List<String> getPath(ColumnSchema column) {
        return column.type().isArray() ? List.of(column.name(), "list", "element") : List.of(column.name());
    }

    /** An array is a LIST of three levels. */
    static List<SchemaElement> toSchemaElements(ColumnSchema column) {
        SchemaElement leaf = createLeaf(getPath(column).getLast(), column.type().getElementType());
        return column.type().isArray() ? wrapInList(column.name(), List.of(leaf)) : List.of(leaf);
    }

    static List<SchemaElement> wrapInList(String name, List<SchemaElement> element) {
        List<SchemaElement> groups = List.of(
                new SchemaElement(name)
                        .setRepetition_type(FieldRepetitionType.OPTIONAL)
                        .setNum_children(1)
                        .setConverted_type(ConvertedType.LIST)
                        .setLogicalType(LogicalType.LIST(new ListType())),
                new SchemaElement("list")
                        .setRepetition_type(FieldRepetitionType.REPEATED)
                        .setNum_children(1));
        return Stream.concat(groups.stream(), element.stream()).toList();
    }

    private static SchemaElement createLeaf(String name, DataType type) {
        SchemaElement element =
                new SchemaElement(name).setType(getPhysicalType(type)).setRepetition_type(FieldRepetitionType.OPTIONAL);
        return switch (type) {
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
            default -> element;
        };
    }
}

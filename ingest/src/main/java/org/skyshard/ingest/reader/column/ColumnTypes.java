package org.skyshard.ingest.reader.column;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;

/** Relations between the types that files give to one column. */
public final class ColumnTypes {
    private static final List<DataType> INTEGER_TYPES =
            List.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT, DataType.DECIMAL);

    private ColumnTypes() {}

    public static List<DataType> getTypes(List<ColumnSchema> columns) {
        return columns.stream().map(ColumnSchema::type).toList();
    }

    /** Returns the narrowest type for values of both types: VARCHAR unless they are equal, both numeric or both arrays of numbers. */
    public static DataType widen(DataType left, DataType right) {
        if (left == right) {
            return left;
        }
        if (left.isArray() && right.isArray()) {
            DataType elementType = widen(left.getElementType(), right.getElementType());
            return isNumeric(elementType) ? elementType.getArrayType() : DataType.VARCHAR;
        }
        if (INTEGER_TYPES.contains(left) && INTEGER_TYPES.contains(right)) {
            return INTEGER_TYPES.get(Math.max(INTEGER_TYPES.indexOf(left), INTEGER_TYPES.indexOf(right)));
        }
        return isNumeric(left) && isNumeric(right) ? DataType.DOUBLE : DataType.VARCHAR;
    }

    public static boolean isInteger(DataType type) {
        return INTEGER_TYPES.contains(type);
    }

    public static boolean isNumeric(DataType type) {
        return INTEGER_TYPES.contains(type) || type == DataType.REAL || type == DataType.DOUBLE;
    }
}

package org.skyshard.plan;

import java.util.List;
import org.skyshard.common.DataType;

/** Converts between the plan's types and the engine's. */
public final class PlanTypes {
    /** The version of the plan format. A node rejects any other. */
    public static final int FORMAT_VERSION = 3;

    private static final DataType[] DATA_TYPES = DataType.values();

    private PlanTypes() {}

    public static DataType toDataType(ValueType type) {
        return DATA_TYPES[type.getNumber()];
    }

    public static ValueType toValueType(DataType type) {
        return ValueType.forNumber(type.ordinal());
    }

    public static List<DataType> getOutputTypes(PlanNode node) {
        DataType[] types = new DataType[node.getOutputTypesCount()];
        for (int index = 0; index < types.length; index++) {
            types[index] = DATA_TYPES[node.getOutputTypesValue(index)];
        }
        return List.of(types);
    }
}

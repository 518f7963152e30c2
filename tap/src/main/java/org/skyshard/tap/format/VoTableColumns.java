package org.skyshard.tap.format;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.OutputColumn;

/**
 * What a VOTable's header derives from the result's values.
 *
 * @param integerArrays the element width and NULL value of each array of integers, by column index
 */
record VoTableColumns(List<DataType> types, Map<Integer, OutputColumn> integerArrays) {
    /** {@code knownColumns} is empty, or from {@link #describeColumns}. */
    static VoTableColumns resolveColumns(QueryResult result, List<OutputColumn> knownColumns) {
        List<DataType> types =
                knownColumns.isEmpty() ? OutputTypes.resolveVoTableTypes(result) : OutputTypes.parseTypes(knownColumns);
        Map<Integer, FitsColumn> arrays = new HashMap<>();
        for (int index = 0; index < types.size(); index++) {
            if (FitsColumn.isIntegerArray(types.get(index))) {
                arrays.put(index, new FitsColumn(result.getColumns().get(index).name(), types.get(index)));
            }
        }
        if (knownColumns.isEmpty() && !arrays.isEmpty()) {
            OutputTypes.forEachBatch(
                    result,
                    batch -> arrays.forEach(
                            (index, column) -> column.addValues(batch.getColumn(index), batch.rowCount())));
        }
        Map<Integer, OutputColumn> described = new HashMap<>();
        arrays.forEach((index, column) ->
                described.put(index, knownColumns.isEmpty() ? column.describeColumn() : knownColumns.get(index)));
        return new VoTableColumns(types, described);
    }

    List<OutputColumn> describeColumns() {
        return IntStream.range(0, types.size()).mapToObj(this::describeColumn).toList();
    }

    OutputColumn describeColumn(int index) {
        OutputColumn measured = integerArrays.get(index);
        if (measured != null) {
            return measured;
        }
        DataType type = types.get(index);
        return OutputColumn.newBuilder()
                .setType(type.name())
                .setElementWidth(type.isArray() ? BinaryValues.getWidth(type.getElementType()) : 0)
                .build();
    }

    /** Returns the FIELD's type, which is wider than an integer array's if that has no unused value for NULL. */
    DataType getFieldType(int index) {
        OutputColumn array = integerArrays.get(index);
        return switch (array == null ? 0 : array.getElementWidth()) {
            case Integer.BYTES -> DataType.INTEGER_ARRAY;
            case Long.BYTES -> DataType.BIGINT_ARRAY;
            default -> types.get(index);
        };
    }

    /** Adds the element VALUES if the column is an array with NULL integers. */
    void addNullValue(int index, XmlText xml) {
        OutputColumn array = integerArrays.get(index);
        if (array != null && array.hasNullValue()) {
            xml.addElement("VALUES", "", "null", Long.toString(array.getNullValue()));
        }
    }
}

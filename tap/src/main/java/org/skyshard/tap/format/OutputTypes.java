package org.skyshard.tap.format;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.OutputColumn;

/** Converts the SQL types that VOTable and FITS lack, DECIMAL and TIMESTAMP, without losing a digit. */
final class OutputTypes {
    private OutputTypes() {}

    /** Returns the column types, with DECIMAL as BIGINT if all its values fit, and otherwise as VARCHAR. */
    static List<DataType> resolveDecimals(QueryResult result) {
        List<DataType> types = new ArrayList<>(result.getColumns().size());
        for (ColumnSchema column : result.getColumns()) {
            types.add(column.type());
        }
        if (types.contains(DataType.DECIMAL)) {
            types.replaceAll(type -> type == DataType.DECIMAL ? DataType.BIGINT : type);
            forEachBatch(result, batch -> {
                for (int index = 0; index < types.size(); index++) {
                    if (batch.getColumn(index) instanceof DecimalColumn column && !fitsLong(column, batch.rowCount())) {
                        types.set(index, DataType.VARCHAR);
                    }
                }
            });
        }
        return types;
    }

    /**
     * As {@link #resolveDecimals}, with BINARY, which is written as VOTable's {@code char}, for uploaded text that is all
     * ASCII. A client then gets back the datatype that it sent.
     */
    static List<DataType> resolveVoTableTypes(QueryResult result) {
        List<DataType> types = resolveDecimals(result);
        for (int index = 0; index < types.size(); index++) {
            ColumnSchema column = result.getColumns().get(index);
            if (column.uploaded() && column.type() == DataType.VARCHAR) {
                types.set(index, DataType.BINARY);
            }
        }
        if (types.contains(DataType.BINARY)) {
            forEachBatch(result, batch -> {
                for (int index = 0; index < types.size(); index++) {
                    if (types.get(index) == DataType.BINARY
                            && !isAscii((BytesColumn) batch.getColumn(index), batch.rowCount())) {
                        types.set(index, DataType.VARCHAR);
                    }
                }
            });
        }
        return types;
    }

    static List<DataType> parseTypes(List<OutputColumn> columns) {
        return columns.stream()
                .map(column -> DataType.valueOf(column.getType()))
                .toList();
    }

    /** Reads the whole result once, for a header that depends on the values. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void forEachBatch(QueryResult result, Consumer<Batch> consumer) {
        try (BatchSource rows = result.openRows()) {
            for (Batch batch; (batch = rows.readBatch()) != null; ) {
                consumer.accept(batch);
                // Virtual threads are not preempted, and rows that were read ahead never block.
                Thread.yield();
            }
        }
    }

    /** Returns a DECIMAL vector as its output type, a TIMESTAMP vector or arrays without a binary form as text, and any other unchanged. */
    static ColumnVector convertVector(ColumnVector vector, DataType outputType, int rowCount) {
        if (vector instanceof DecimalColumn column && outputType == DataType.BIGINT) {
            return new LongColumn(column.low(), column.nulls());
        }
        if (outputType.isArray() && !BinaryValues.isBinaryArray(outputType)) {
            return ArrayText.formatArrays(vector, outputType, rowCount);
        }
        if (vector instanceof BytesColumn || (outputType != DataType.VARCHAR && outputType != DataType.TIMESTAMP)) {
            return vector;
        }
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        for (int row = 0; row < rowCount; row++) {
            Object value = vector.getObject(row);
            builder.appendObject(
                    value instanceof Long micros
                            ? ValueText.formatTimestamp(micros)
                            : value == null ? null : value.toString());
        }
        return builder.build();
    }

    private static boolean fitsLong(DecimalColumn column, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (!column.isNull(row) && column.high()[row] != column.low()[row] >> 63) {
                return false;
            }
        }
        return true;
    }

    private static boolean isAscii(BytesColumn column, int rowCount) {
        BytesDictionary dictionary = column.dictionary();
        for (int row = 0; row < rowCount; row++) {
            if (!column.isNull(row)) {
                int code = column.codes()[row];
                for (int index = dictionary.offsets()[code]; index < dictionary.offsets()[code + 1]; index++) {
                    if (dictionary.data()[index] < 0) {
                        return false;
                    }
                }
            }
        }
        return true;
    }
}

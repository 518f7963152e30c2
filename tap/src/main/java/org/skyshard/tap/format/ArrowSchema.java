package org.skyshard.tap.format;

import com.google.flatbuffers.FlatBufferBuilder;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.ResultStatus;

/** Builds the Schema message of an Arrow stream. */
final class ArrowSchema {
    private static final int DECIMAL_PRECISION = 38;

    private final FlatBufferBuilder builder;

    private record TypeTable(byte kind, int offset) {}

    ArrowSchema(FlatBufferBuilder builder) {
        this.builder = builder;
    }

    /** Returns the schema's offset in the builder. */
    int addSchema(QueryResult result) {
        int[] fields = result.getColumns().stream().mapToInt(this::addField).toArray();
        int metadata = addMetadata(
                "skyshard.release",
                result.getRelease(),
                "skyshard.query_status",
                ResultStatus.formatStatus(result),
                "skyshard.completed_fraction",
                ResultStatus.formatCompletedFraction(result));
        return Schema.createSchema(builder, Endianness.Little, builder.createVectorOfTables(fields), metadata, 0);
    }

    private int addField(ColumnSchema column) {
        int[] children = column.type().isArray()
                ? new int[] {addField(new ColumnSchema("item", column.type().getElementType()))}
                : new int[0];
        TypeTable type = addType(column.type());
        return Field.createField(
                builder,
                builder.createString(column.name()),
                true,
                type.kind(),
                type.offset(),
                0,
                builder.createVectorOfTables(children),
                addMetadata("unit", column.unit(), "ucd", column.ucd(), "description", column.description()));
    }

    private TypeTable addType(DataType type) {
        return switch (type) {
            case BOOLEAN -> addEmptyTable(Type.Bool);
            case SMALLINT, INTEGER, BIGINT ->
                new TypeTable(Type.Int, Int.createInt(builder, Byte.SIZE * BinaryValues.getWidth(type), true));
            case REAL, DOUBLE ->
                new TypeTable(
                        Type.FloatingPoint,
                        FloatingPoint.createFloatingPoint(
                                builder, type == DataType.REAL ? Precision.SINGLE : Precision.DOUBLE));
            case TIMESTAMP ->
                new TypeTable(Type.Timestamp, Timestamp.createTimestamp(builder, TimeUnit.MICROSECOND, 0));
            case DECIMAL ->
                new TypeTable(Type.Decimal, Decimal.createDecimal(builder, DECIMAL_PRECISION, 0, 2 * Long.SIZE));
            default -> addEmptyTable(type.isArray() ? Type.List : Type.Utf8);
        };
    }

    private TypeTable addEmptyTable(byte kind) {
        builder.startTable(0);
        return new TypeTable(kind, builder.endTable());
    }

    /** Omits the keys whose values are empty. */
    private int addMetadata(String... keysAndValues) {
        return builder.createVectorOfTables(IntStream.range(0, keysAndValues.length / 2)
                .filter(pair -> !keysAndValues[2 * pair + 1].isEmpty())
                .map(pair -> KeyValue.createKeyValue(
                        builder,
                        builder.createString(keysAndValues[2 * pair]),
                        builder.createString(keysAndValues[2 * pair + 1])))
                .toArray());
    }
}

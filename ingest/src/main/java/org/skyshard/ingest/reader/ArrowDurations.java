package org.skyshard.ingest.reader;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;

/**
 * Arrow's writers store a duration as a plain INT64, and its resolution only in their schema. That is a FlatBuffers message, whose field
 * numbers are those of Arrow's Message.fbs and Schema.fbs.
 */
final class ArrowDurations {
    private static final int CONTINUATION_MARKER = -1;
    private static final int MESSAGE_HEADER = 2;
    private static final int SCHEMA_FIELDS = 1;
    private static final int FIELD_NAME = 0;
    private static final int FIELD_TYPE_CODE = 2;
    private static final int FIELD_TYPE = 3;
    private static final int FIELD_CHILDREN = 5;
    private static final int DURATION_UNIT = 0;
    private static final int STRUCT_TYPE_CODE = 13;
    private static final int DURATION_TYPE_CODE = 18;
    private static final List<String> UNITS = List.of("s", "ms", "us", "ns");
    private static final String DEFAULT_UNIT = "ms";
    private static final int MAXIMUM_DEPTH = 16;

    private final ByteBuffer message;
    private final List<ColumnSchema> columns = new ArrayList<>();

    /** A valid message has an offset for each field. Offsets that are shared could otherwise take exponential time. */
    private int remainingFieldCount;

    private ArrowDurations(ByteBuffer message) {
        this.message = message.order(ByteOrder.LITTLE_ENDIAN);
        remainingFieldCount = message.limit() / Integer.BYTES;
    }

    /** Returns the duration columns with their units, or an empty list if {@code base64} is invalid. */
    static List<ColumnSchema> parseColumns(String base64) {
        try {
            ArrowDurations parser =
                    new ArrowDurations(ByteBuffer.wrap(Base64.getDecoder().decode(base64)));
            int root = parser.followOffset((parser.message.getInt(0) == CONTINUATION_MARKER ? 2 : 1) * Integer.BYTES);
            int schema = parser.followOffset(parser.findField(root, MESSAGE_HEADER));
            parser.addFields(parser.followOffset(parser.findField(schema, SCHEMA_FIELDS)), "", 0);
            return parser.columns;
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return List.of();
        }
    }

    private void addFields(int vector, String prefix, int depth) {
        for (int index = 1; index <= message.getInt(vector) && remainingFieldCount-- > 0; index++) {
            int field = followOffset(vector + index * Integer.BYTES);
            int typeCode = message.get(findField(field, FIELD_TYPE_CODE));
            if (typeCode == DURATION_TYPE_CODE) {
                int unit = findField(followOffset(findField(field, FIELD_TYPE)), DURATION_UNIT);
                columns.add(new ColumnSchema(
                        prefix + readName(field),
                        DataType.BIGINT,
                        unit < 0 ? DEFAULT_UNIT : UNITS.get(message.getShort(unit)),
                        "",
                        ""));
            } else if (typeCode == STRUCT_TYPE_CODE && depth < MAXIMUM_DEPTH) {
                addFields(followOffset(findField(field, FIELD_CHILDREN)), prefix + readName(field) + ".", depth + 1);
            }
        }
    }

    private String readName(int field) {
        int name = followOffset(findField(field, FIELD_NAME));
        return StandardCharsets.UTF_8
                .decode(message.slice(name + Integer.BYTES, message.getInt(name)))
                .toString();
    }

    /** Returns the position of a table's field, or -1 if it has its default value. */
    private int findField(int table, int number) {
        int vtable = table - message.getInt(table);
        int entry = (2 + number) * Short.BYTES;
        int offset = entry < message.getChar(vtable) ? message.getChar(vtable + entry) : 0;
        return offset == 0 ? -1 : table + offset;
    }

    private int followOffset(int position) {
        return position + message.getInt(position);
    }
}

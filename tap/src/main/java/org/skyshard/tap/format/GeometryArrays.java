package org.skyshard.tap.format;

import java.nio.ByteBuffer;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.vector.BytesColumn;

/** Converts the text form of geometries to DALI's arrays of doubles, in the BINARY2 layout. */
final class GeometryArrays {
    private GeometryArrays() {}

    /** A polygon starts with its element count. A NULL point or circle keeps its fixed size, and is filled with NaN. */
    static byte[] encodeValue(BytesColumn texts, int row, GeometryType type) {
        String[] numbers = texts.isNull(row)
                ? new String[0]
                : texts.dictionary().getString(texts.codes()[row]).split(" ");
        ByteBuffer value = switch (type) {
            case POINT -> ByteBuffer.allocate(2 * Double.BYTES);
            case CIRCLE -> ByteBuffer.allocate(3 * Double.BYTES);
            case POLYGON ->
                ByteBuffer.allocate(Integer.BYTES + numbers.length * Double.BYTES)
                        .putInt(numbers.length);
            case REGION, MOC -> throw new IllegalArgumentException("the type " + type + " is no array");
        };
        for (String number : numbers) {
            value.putDouble(Double.parseDouble(number.replace("inf", "Infinity")));
        }
        while (value.hasRemaining()) {
            value.putDouble(Double.NaN);
        }
        return value.array();
    }
}

package org.skyshard.ingest.reader.page;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Converts the values of a page to the encoding PLAIN, one at a time. It takes neither Booleans nor dictionary indexes. */
final class PlainTranscoder {
    private static final int INT96_BYTES = 12;
    private static final int WINDOW_BYTES = 32 << 10;

    private final ColumnSchema column;
    private final Encoding encoding;
    private final ByteBuffer values;
    private final @Nullable DeltaReader prefixLengths;

    /** The values of DELTA_BINARY_PACKED, or the lengths of byte arrays without their prefixes. */
    private final @Nullable DeltaReader integers;

    private final ByteBuffer integerBytes = ByteBuffer.allocate(Long.BYTES).order(LITTLE_ENDIAN);

    /** Starts with the previous value. */
    private byte[] value = new byte[1024];

    /** For BYTE_STREAM_SPLIT, a range of each stream that includes {@link #valueIndex}. */
    private byte[] window = new byte[0];

    private int valueIndex;

    PlainTranscoder(ColumnSchema column, Encoding encoding, ByteBuffer page) {
        this.column = column;
        this.encoding = encoding;
        values = page.slice().order(LITTLE_ENDIAN);
        // A page of NULLs may lack even the header of its deltas.
        boolean isEmpty = !values.hasRemaining();
        prefixLengths = encoding == Encoding.DELTA_BYTE_ARRAY && !isEmpty ? DeltaReader.takeSequence(values) : null;
        integers = isEmpty
                ? null
                : switch (encoding) {
                    case DELTA_BINARY_PACKED -> new DeltaReader(values);
                    case DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY -> DeltaReader.takeSequence(values);
                    default -> null;
                };
    }

    /** Consumes the length of the next value's shared prefix, which {@link #copyValue} also does. */
    int readPrefixLength() {
        return prefixLengths == null ? 0 : (int) prefixLengths.readValue();
    }

    void copyValue(ByteArrayOutputStream output) {
        switch (encoding) {
            case DELTA_BINARY_PACKED ->
                writeInteger(Objects.requireNonNull(integers).readValue(), getValueBytes(), output);
            case DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY -> {
                int prefixLength = readPrefixLength();
                int suffixLength = (int) Objects.requireNonNull(integers).readValue();
                if (column.type() == PhysicalType.BYTE_ARRAY) {
                    writeInteger(prefixLength + suffixLength, Integer.BYTES, output);
                }
                copyBytes(prefixLength, suffixLength, output);
            }
            case BYTE_STREAM_SPLIT -> copySplitValue(output);
            default -> copyBytes(0, getValueBytes(), output);
        }
    }

    /** Reads the streams in windows: single bytes of a mapped page were very slow in some JVMs (journal/test-time.md). */
    private void copySplitValue(ByteArrayOutputStream output) {
        int valueBytes = getValueBytes();
        int valueCount = values.limit() / valueBytes;
        int windowLength = Math.clamp(WINDOW_BYTES / valueBytes, 1, Math.max(1, valueCount));
        int windowIndex = Objects.checkIndex(valueIndex, valueCount) % windowLength;
        if (valueIndex == 0) {
            window = new byte[windowLength * valueBytes];
            value = new byte[valueBytes];
        }
        for (int stream = 0; stream < valueBytes; stream++) {
            if (windowIndex == 0) {
                int byteCount = Math.min(windowLength, valueCount - valueIndex);
                values.get(stream * valueCount + valueIndex, window, stream * windowLength, byteCount);
            }
            value[stream] = window[stream * windowLength + windowIndex];
        }
        output.write(value, 0, valueBytes);
        valueIndex++;
    }

    private int getValueBytes() {
        return switch (column.type()) {
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case INT96 -> INT96_BYTES;
            case FIXED_LEN_BYTE_ARRAY -> column.typeLength();
            case BYTE_ARRAY -> Integer.BYTES + values.getInt(values.position());
            case BOOLEAN -> throw new IllegalStateException("Booleans are read as codes");
        };
    }

    private void writeInteger(long integer, int byteCount, ByteArrayOutputStream output) {
        output.write(integerBytes.putLong(0, integer).array(), 0, byteCount);
    }

    /** Writes {@code prefixLength} bytes of the previous value, and the next {@code suffixLength} bytes of the page. */
    private void copyBytes(int prefixLength, int suffixLength, ByteArrayOutputStream output) {
        Objects.checkFromIndexSize(values.position(), suffixLength, values.limit());
        if (Objects.checkIndex(prefixLength, value.length + 1) + suffixLength > value.length) {
            value = Arrays.copyOf(value, prefixLength + suffixLength);
        }
        values.get(value, prefixLength, suffixLength);
        output.write(value, 0, prefixLength + suffixLength);
    }
}

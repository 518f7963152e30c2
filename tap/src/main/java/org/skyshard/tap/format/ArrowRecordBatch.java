package org.skyshard.tap.format;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;

/** Encodes rows in Arrow's columnar layout. A NULL's value is zero, so equal rows give equal bytes. Reusable, by one thread at a time. */
final class ArrowRecordBatch {
    private record Node(int length, int nullCount) {}

    private record Extent(int offset, int length) {}

    private final OutputBuffer body = new OutputBuffer();
    private final List<Node> nodes = new ArrayList<>();
    private final List<Extent> buffers = new ArrayList<>();
    private int rowCount;

    void encodeBatch(Batch batch, List<DataType> types) {
        body.clear();
        nodes.clear();
        buffers.clear();
        rowCount = batch.rowCount();
        for (int column = 0; column < types.size(); column++) {
            encodeVector(batch.getColumn(column), types.get(column), rowCount);
        }
    }

    int getRowCount() {
        return rowCount;
    }

    OutputBuffer getBody() {
        return body;
    }

    /** Returns the offset of the RecordBatch message in the builder. */
    int addHeader(FlatBufferBuilder builder) {
        RecordBatch.startNodesVector(builder, nodes.size());
        nodes.reversed().forEach(node -> FieldNode.createFieldNode(builder, node.length(), node.nullCount()));
        int nodeVector = builder.endVector();
        RecordBatch.startBuffersVector(builder, buffers.size());
        buffers.reversed().forEach(buffer -> Buffer.createBuffer(builder, buffer.offset(), buffer.length()));
        return RecordBatch.createRecordBatch(builder, rowCount, nodeVector, builder.endVector(), 0, 0);
    }

    private void encodeVector(ColumnVector vector, DataType type, int count) {
        BitSet nulls = findNulls(vector, count);
        nodes.add(new Node(count, nulls.cardinality()));
        byte[] nullBytes = Arrays.copyOf(nulls.toByteArray(), nulls.isEmpty() ? 0 : Math.ceilDiv(count, Byte.SIZE));
        ByteBuffer validity = addBuffer(nullBytes.length);
        for (byte flags : nullBytes) {
            validity.put((byte) ~flags);
        }
        if (type.isArray()) {
            encodeArrays(vector, type, count);
        } else if (vector instanceof BytesColumn strings) {
            encodeStrings(strings, count);
        } else if (vector instanceof BooleanColumn booleans) {
            BitSet values = BitSet.valueOf(booleans.values()).get(0, count);
            values.andNot(nulls);
            int length = Math.ceilDiv(count, Byte.SIZE);
            addBuffer(length).put(Arrays.copyOf(values.toByteArray(), length));
        } else {
            int width = type == DataType.DECIMAL
                    ? 2 * Long.BYTES
                    : type == DataType.TIMESTAMP ? Long.BYTES : BinaryValues.getWidth(type);
            ByteBuffer values = addBuffer(Math.multiplyExact(count, width));
            putNumbers(vector, width, count, values);
            byte[] zero = new byte[width];
            nulls.stream().forEach(row -> values.put(row * width, zero));
        }
    }

    private static BitSet findNulls(ColumnVector vector, int count) {
        long[] nulls = Bitmaps.allocate(count);
        for (int row = 0; row < count; row++) {
            nulls[row >>> 6] |= (BinaryValues.isNull(vector, row) ? 1L : 0L) << row;
        }
        return BitSet.valueOf(nulls);
    }

    private static void putNumbers(ColumnVector vector, int width, int count, ByteBuffer target) {
        switch (vector) {
            case FloatColumn column -> target.asFloatBuffer().put(column.values(), 0, count);
            case DoubleColumn column -> target.asDoubleBuffer().put(column.values(), 0, count);
            case LongColumn column -> target.asLongBuffer().put(column.values(), 0, count);
            case IntColumn column
            when width == Integer.BYTES -> target.asIntBuffer().put(column.values(), 0, count);
            case IntColumn column ->
                IntStream.range(0, count).forEach(row -> target.putShort((short) column.values()[row]));
            case DecimalColumn column ->
                IntStream.range(0, count)
                        .forEach(row -> target.putLong(column.low()[row]).putLong(column.high()[row]));
            default -> throw new IllegalArgumentException("not a numeric vector: " + vector.getClass());
        }
    }

    private void encodeStrings(BytesColumn strings, int count) {
        BytesDictionary dictionary = strings.dictionary();
        int[] codes = strings.codes();
        ByteBuffer data =
                addBuffer(addOffsets(count, row -> strings.isNull(row) ? 0 : dictionary.getLength(codes[row])));
        for (int row = 0; row < count; row++) {
            if (!strings.isNull(row)) {
                data.put(dictionary.data(), dictionary.offsets()[codes[row]], dictionary.getLength(codes[row]));
            }
        }
    }

    private void encodeArrays(ColumnVector arrays, DataType type, int count) {
        ArrayView array = new ArrayView(type);
        ColumnBuilder elements = ColumnBuilder.create(type.getElementType());
        elements.reserve((int) (Vectors.getByteSize(arrays, 0) / ArrayView.getStride(type.getElementType())));
        int elementCount = addOffsets(count, row -> {
            array.selectRow(arrays, row);
            array.copyElements(0, array.getElementCount(), elements);
            return array.getElementCount();
        });
        encodeVector(elements.getVector(), type.getElementType(), elementCount);
    }

    /** Adds a buffer of offsets, and returns the last one. */
    private int addOffsets(int count, IntUnaryOperator getLength) {
        ByteBuffer offsets = addBuffer((count + 1) * Integer.BYTES).putInt(0);
        int offset = 0;
        for (int row = 0; row < count; row++) {
            offset = Math.addExact(offset, getLength.applyAsInt(row));
            offsets.putInt(offset);
        }
        return offset;
    }

    /** Returns a view that the caller fills before it adds another buffer. */
    private ByteBuffer addBuffer(int length) {
        int offset = body.extendBy(length);
        body.write(new byte[Math.floorMod(-length, Long.BYTES)]);
        buffers.add(new Extent(offset, length));
        return ByteBuffer.wrap(body.getArray(), offset, length).slice().order(ByteOrder.LITTLE_ENDIAN);
    }
}

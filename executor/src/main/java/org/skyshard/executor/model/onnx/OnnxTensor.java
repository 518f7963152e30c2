package org.skyshard.executor.model.onnx;

import com.google.common.math.LongMath;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * A constant tensor, in row-major order.
 *
 * @param strings for the type STRING, whose values are indexes into this list
 */
public record OnnxTensor(ElementType type, List<Integer> shape, IntToDoubleFunction values, List<String> strings) {
    private static final int MAXIMUM_RANK = 8;

    public static OnnxTensor createVector(ElementType type, int size, IntToDoubleFunction values) {
        return new OnnxTensor(type, List.of(size), values, List.of());
    }

    public static OnnxTensor createScalar(double value) {
        return new OnnxTensor(ElementType.DOUBLE, List.of(), _ -> value, List.of());
    }

    static OnnxTensor createStrings(List<String> strings) {
        return new OnnxTensor(ElementType.STRING, List.of(strings.size()), index -> index, strings);
    }

    /** Reads a TensorProto. */
    static OnnxTensor readTensor(ProtoMessage message) {
        if (message.getInteger(14) != 0) {
            throw new InvalidModelException(
                    "the tensor " + message.getString(8) + " is stored in another file; export the model as one file,"
                            + " with external_data=False in PyTorch");
        }
        long typeCode = message.getInteger(2);
        ElementType type = ElementType.decodeType(typeCode);
        List<Integer> shape = new ArrayList<>();
        message.readNumbers(1, WireFormat.WIRETYPE_VARINT, size -> {
            if (size < 0 || size > Integer.MAX_VALUE || shape.size() == MAXIMUM_RANK) {
                throw ProtoMessage.createDamageError();
            }
            shape.add((int) size);
        });
        ProtoMessage raw = message.getMessage(9);
        OnnxTensor elements = raw.length() > 0 && type != ElementType.STRING
                ? viewBytes(raw, type, typeCode)
                : switch (type) {
                    case FLOAT -> readFloats(message, 4);
                    case DOUBLE -> readWords(message, 10, type);
                    case INTEGER -> readWords(message, typeCode == 7 ? 7 : 5, type);
                    case STRING -> createStrings(message.listStrings(6));
                };
        if (shape.stream().mapToLong(size -> size).reduce(1, LongMath::saturatedMultiply) != elements.getSize()) {
            throw new InvalidModelException("the tensor " + message.getString(8) + " has the shape " + shape + ", but "
                    + elements.getSize() + " values");
        }
        return elements.withShape(shape);
    }

    private static OnnxTensor viewBytes(ProtoMessage raw, ElementType type, long typeCode) {
        ByteBuffer bytes =
                ByteBuffer.wrap(raw.data(), raw.offset(), raw.length()).slice().order(ByteOrder.LITTLE_ENDIAN);
        return switch ((int) typeCode) {
            case 1 -> createVector(type, raw.length() / 4, index -> bytes.getFloat(4 * index));
            case 6 -> createVector(type, raw.length() / 4, index -> bytes.getInt(4 * index));
            case 7 -> createVector(type, raw.length() / 8, index -> convertInteger(bytes.getLong(8 * index)));
            case 11 -> createVector(type, raw.length() / 8, index -> bytes.getDouble(8 * index));
            default -> createVector(type, raw.length(), bytes::get);
        };
    }

    static OnnxTensor readFloats(ProtoMessage message, int number) {
        int count = message.countNumbers(number, WireFormat.WIRETYPE_FIXED32);
        message.reserveBytes().accept(4L * count);
        FloatBuffer values = FloatBuffer.allocate(count);
        message.readNumbers(number, WireFormat.WIRETYPE_FIXED32, bits -> values.put(Float.intBitsToFloat((int) bits)));
        return createVector(ElementType.FLOAT, count, values::get);
    }

    /** Reads a field of doubles or integers. */
    static OnnxTensor readWords(ProtoMessage message, int number, ElementType type) {
        int wireType = type == ElementType.DOUBLE ? WireFormat.WIRETYPE_FIXED64 : WireFormat.WIRETYPE_VARINT;
        int count = message.countNumbers(number, wireType);
        message.reserveBytes().accept(8L * count);
        DoubleBuffer values = DoubleBuffer.allocate(count);
        message.readNumbers(
                number,
                wireType,
                bits -> values.put(type == ElementType.DOUBLE ? Double.longBitsToDouble(bits) : convertInteger(bits)));
        return createVector(type, count, values::get);
    }

    /** The extreme values only mean "to the end" of a slice. */
    private static double convertInteger(long value) {
        if (Math.abs(value) > 1L << 53 && Math.abs(value) != Long.MAX_VALUE) {
            throw new InvalidModelException("the integer " + value + " is above the limit of 2^53");
        }
        return (double) value;
    }

    public int getSize() {
        return shape.stream().reduce(1, Math::multiplyExact);
    }

    public double getValue(int index) {
        return values.applyAsDouble(index);
    }

    public OnnxTensor withShape(List<Integer> newShape) {
        return new OnnxTensor(type, newShape, values, strings);
    }

    public OnnxTensor transposeMatrix() {
        if (shape.size() != 2) {
            throw new InvalidModelException("expected a matrix, but the shape is " + shape);
        }
        int rowCount = shape.getFirst();
        int columnCount = shape.getLast();
        return new OnnxTensor(
                type, shape.reversed(), index -> getValue(index % rowCount * columnCount + index / rowCount), strings);
    }
}

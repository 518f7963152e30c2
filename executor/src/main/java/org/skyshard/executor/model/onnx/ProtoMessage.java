package org.skyshard.executor.model.onnx;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.skyshard.common.Preemption;

/**
 * A protobuf message whose fields are decoded on demand. Generated classes would need 150 bytes for each node of a forest, before
 * any limit could refuse it.
 *
 * @param reserveBytes is called before each allocation whose size the file determines, and throws to refuse it
 */
record ProtoMessage(byte[] data, int offset, int length, LongConsumer reserveBytes) {
    private static final int MAXIMUM_LIST_SIZE = 100_000;
    private static final int OBJECT_BYTES = 96;

    @FunctionalInterface
    interface FieldReader {
        /** Reads one value, and returns false to skip all further ones. */
        boolean readValue(CodedInputStream input, int wireType) throws IOException;
    }

    void readField(int number, FieldReader reader) {
        CodedInputStream input = CodedInputStream.newInstance(data, offset, length);
        Preemption.checkInterrupt();
        try {
            for (int tag; (tag = input.readTag()) != 0; ) {
                if (WireFormat.getTagFieldNumber(tag) != number) {
                    input.skipField(tag);
                } else if (!reader.readValue(input, WireFormat.getTagWireType(tag))) {
                    return;
                }
            }
        } catch (IOException _) {
            throw createDamageError();
        }
    }

    /** Returns the values of a field of messages, strings or bytes. */
    List<ProtoMessage> listMessages(int number) {
        return listMessages(number, MAXIMUM_LIST_SIZE + 1);
    }

    private List<ProtoMessage> listMessages(int number, int limit) {
        List<ProtoMessage> messages = new ArrayList<>();
        readField(number, (input, wireType) -> {
            reserveBytes.accept(OBJECT_BYTES);
            messages.add(readMessage(input, wireType));
            return messages.size() < limit;
        });
        if (messages.size() > MAXIMUM_LIST_SIZE) {
            throw new InvalidModelException(
                    "a list has more than " + MAXIMUM_LIST_SIZE + " operators, tensors or strings");
        }
        return messages;
    }

    ProtoMessage readMessage(CodedInputStream input, int wireType) throws IOException {
        if (wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            throw createDamageError();
        }
        int byteCount = input.readRawVarint32();
        int start = offset + input.getTotalBytesRead();
        input.skipRawBytes(byteCount);
        return new ProtoMessage(data, start, byteCount, reserveBytes);
    }

    /** Returns an empty message if the field is absent. */
    ProtoMessage getMessage(int number) {
        List<ProtoMessage> messages = listMessages(number, 1);
        return messages.isEmpty() ? new ProtoMessage(data, 0, 0, reserveBytes) : messages.getFirst();
    }

    String getString(int number) {
        return getMessage(number).decodeText();
    }

    List<String> listStrings(int number) {
        return listMessages(number).stream().map(ProtoMessage::decodeText).toList();
    }

    String decodeText() {
        reserveBytes.accept(2L * length);
        return new String(data, offset, length, StandardCharsets.UTF_8);
    }

    long getInteger(int number) {
        long[] value = {0};
        readNumbers(number, WireFormat.WIRETYPE_VARINT, bits -> value[0] = bits);
        return value[0];
    }

    int countNumbers(int number, int elementType) {
        int[] count = {0};
        readNumbers(number, elementType, _ -> count[0]++);
        return count[0];
    }

    /** Passes on the bits of each value of a numeric field, packed or not. */
    void readNumbers(int number, int elementType, LongConsumer consumer) {
        readField(number, (input, wireType) -> {
            if (wireType == elementType) {
                consumer.accept(readBits(input, elementType));
            } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int previousLimit = input.pushLimit(input.readRawVarint32());
                while (!input.isAtEnd()) {
                    consumer.accept(readBits(input, elementType));
                }
                input.popLimit(previousLimit);
            } else {
                throw createDamageError();
            }
            return true;
        });
    }

    private static long readBits(CodedInputStream input, int wireType) throws IOException {
        return switch (wireType) {
            case WireFormat.WIRETYPE_FIXED32 -> input.readFixed32();
            case WireFormat.WIRETYPE_FIXED64 -> input.readFixed64();
            default -> input.readInt64();
        };
    }

    static InvalidModelException createDamageError() {
        return new InvalidModelException("the file is truncated, damaged or not in the ONNX format");
    }
}

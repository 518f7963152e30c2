package org.skyshard.executor.model;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes the ONNX file of a graph whose input is named x, and whose output is y. */
final class OnnxWriter {
    private final List<Object> graphFields = new ArrayList<>();

    OnnxWriter(int inputCount, boolean isDouble) {
        byte[] shape = encodeMessage(1, new byte[0], 1, encodeMessage(1, inputCount));
        graphFields.addAll(List.of(
                11, encodeMessage(1, "x", 2, encodeMessage(1, encodeMessage(1, isDouble ? 11 : 1, 2, shape)))));
        graphFields.addAll(List.of(12, encodeMessage(1, "y")));
    }

    /** The value of an attribute is an integer, or a list of integers, floats or strings. */
    OnnxWriter addNode(String operator, List<String> inputs, String output, Map<String, Object> attributes) {
        List<Object> fields = new ArrayList<>(List.of(4, operator, 1, inputs, 2, output));
        new TreeMap<>(attributes).forEach((name, value) -> {
            int number = !(value instanceof List<?> list)
                    ? 3
                    : list.getFirst() instanceof Float ? 7 : list.getFirst() instanceof String ? 9 : 8;
            fields.addAll(List.of(5, encodeMessage(1, name, number, value)));
        });
        graphFields.addAll(List.of(1, encodeMessage(fields.toArray())));
        return this;
    }

    OnnxWriter addConstant(String name, List<Integer> shape, List<Float> values) {
        graphFields.addAll(List.of(5, encodeMessage(8, name, 1, shape, 2, 1, 4, values)));
        return this;
    }

    OnnxWriter addExternalConstant(String name) {
        graphFields.addAll(List.of(
                5, encodeMessage(8, name, 1, 1, 2, 1, 14, 1, 13, encodeMessage(1, "location", 2, "weights.bin"))));
        return this;
    }

    byte[] encodeFile() {
        return encodeMessage(1, 8, 7, encodeMessage(graphFields.toArray()), 8, encodeMessage(2, 17));
    }

    /** {@code fields} alternates between field numbers and values. */
    private static byte[] encodeMessage(Object... fields) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (int index = 0; index < fields.length; index += 2) {
                int number = (Integer) fields[index];
                for (Object value : fields[index + 1] instanceof List<?> list ? list : List.of(fields[index + 1])) {
                    switch (value) {
                        case Integer integer -> output.writeInt64(number, integer);
                        case Float real -> output.writeFloat(number, real);
                        case String text -> output.writeString(number, text);
                        default -> output.writeByteArray(number, (byte[]) value);
                    }
                }
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}

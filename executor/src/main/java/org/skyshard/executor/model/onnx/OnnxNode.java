package org.skyshard.executor.model.onnx;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One operator of a graph. An absent list attribute is empty. */
public final class OnnxNode {
    private final ProtoMessage message;
    private final Map<String, ProtoMessage> attributes = new HashMap<>();

    OnnxNode(ProtoMessage message) {
        this.message = message;
        message.listMessages(5).forEach(attribute -> attributes.put(attribute.getString(1), attribute));
    }

    /** Returns the operator's name, which is qualified by its domain unless that is one of ONNX's own. */
    public String getOperator() {
        String domain = message.getString(7);
        return (Set.of("", "ai.onnx", "ai.onnx.ml").contains(domain) ? "" : domain + ".") + message.getString(4);
    }

    /** An omitted input has an empty name. */
    public List<String> listInputs() {
        return message.listStrings(1);
    }

    public List<String> listOutputs() {
        return message.listStrings(2);
    }

    public boolean hasAttribute(String name) {
        return attributes.containsKey(name);
    }

    public int getInteger(String name, int defaultValue) {
        return hasAttribute(name) ? Ints.saturatedCast(getAttribute(name).getInteger(3)) : defaultValue;
    }

    public double getFloat(String name, double defaultValue) {
        OnnxTensor values = OnnxTensor.readFloats(getAttribute(name), 2);
        return values.getSize() > 0 ? values.getValue(0) : hasAttribute(name) ? 0 : defaultValue;
    }

    public String getString(String name, String defaultValue) {
        return hasAttribute(name) ? getAttribute(name).getString(4) : defaultValue;
    }

    public OnnxTensor getTensor(String name) {
        return OnnxTensor.readTensor(getAttribute(name).getMessage(5));
    }

    /** Also reads the form {@code NAME_as_tensor}, which can hold doubles. */
    public OnnxTensor getFloats(String name) {
        return hasAttribute(name + "_as_tensor")
                ? getTensor(name + "_as_tensor")
                : OnnxTensor.readFloats(getAttribute(name), 7);
    }

    public OnnxTensor getLongs(String name) {
        return OnnxTensor.readWords(getAttribute(name), 8, ElementType.INTEGER);
    }

    public OnnxTensor getStrings(String name) {
        return OnnxTensor.createStrings(getAttribute(name).listStrings(9));
    }

    /** As {@link #getLongs} in half of the memory, for the long lists of indexes that trees have. */
    public int[] getIndexes(String name) {
        ProtoMessage attribute = getAttribute(name);
        int count = attribute.countNumbers(8, WireFormat.WIRETYPE_VARINT);
        message.reserveBytes().accept(4L * count);
        IntBuffer values = IntBuffer.allocate(count);
        attribute.readNumbers(8, WireFormat.WIRETYPE_VARINT, value -> values.put(Ints.saturatedCast(value)));
        return values.array();
    }

    /** Returns the index in {@code keywords} of each of a list of {@code count} strings. */
    public byte[] getKeywords(String name, int count, List<String> keywords) {
        ProtoMessage attribute = getAttribute(name);
        List<byte[]> encoded = keywords.stream()
                .map(keyword -> keyword.getBytes(StandardCharsets.UTF_8))
                .toList();
        message.reserveBytes().accept(count);
        ByteBuffer indexes = ByteBuffer.allocate(count);
        attribute.readField(9, (input, wireType) -> {
            ProtoMessage text = attribute.readMessage(input, wireType);
            int index = Iterables.indexOf(
                    encoded,
                    keyword -> Arrays.equals(
                            keyword, 0, keyword.length, text.data(), text.offset(), text.offset() + text.length()));
            if (index < 0) {
                throw new InvalidModelException(name + " has the unknown value " + text.decodeText());
            }
            return indexes.put((byte) index).hasRemaining();
        });
        if (indexes.hasRemaining()) {
            throw new InvalidModelException(name + " has " + indexes.position() + " values, expected " + count);
        }
        return indexes.array();
    }

    private ProtoMessage getAttribute(String name) {
        return attributes.getOrDefault(name, new ProtoMessage(message.data(), 0, 0, message.reserveBytes()));
    }
}

package org.skyshard.executor.model.onnx;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The graph of an ONNX file with one input. Field numbers in this package are those of onnx.proto.
 *
 * @param inputShape has 0 for a size that is not fixed
 * @param nodes each after those that compute its inputs
 */
public record OnnxGraph(
        String inputName,
        ElementType inputType,
        List<Integer> inputShape,
        Map<String, OnnxTensor> constants,
        List<OnnxNode> nodes,
        List<String> outputNames) {
    /** @param reserveBytes is called before each allocation whose size the file determines, also by the nodes' methods */
    public static OnnxGraph readGraph(byte[] file, LongConsumer reserveBytes) {
        ProtoMessage model = new ProtoMessage(file, 0, file.length, reserveBytes);
        ProtoMessage graph = model.getMessage(7);
        // The operator sets follow the graph, so their absence shows a truncation.
        if (model.getInteger(1) == 0
                || graph.length() == 0
                || model.listMessages(8).isEmpty()) {
            throw ProtoMessage.createDamageError();
        }
        Map<String, OnnxTensor> constants = new HashMap<>();
        graph.listMessages(5).forEach(tensor -> constants.put(tensor.getString(8), OnnxTensor.readTensor(tensor)));
        List<ProtoMessage> inputs = graph.listMessages(11).stream()
                .filter(input -> !constants.containsKey(input.getString(1)))
                .toList();
        if (inputs.size() != 1) {
            throw new InvalidModelException(
                    "the model has " + inputs.size() + " inputs, expected one: a row of numbers");
        }
        ProtoMessage tensorType = inputs.getFirst().getMessage(2).getMessage(1);
        return new OnnxGraph(
                inputs.getFirst().getString(1),
                ElementType.decodeType(tensorType.getInteger(1)),
                tensorType.getMessage(2).listMessages(1).stream()
                        .map(size -> Ints.saturatedCast(size.getInteger(1)))
                        .toList(),
                constants,
                graph.listMessages(1).stream().map(OnnxNode::new).toList(),
                graph.listMessages(12).stream()
                        .map(output -> output.getString(1))
                        .toList());
    }
}

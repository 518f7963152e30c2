package org.skyshard.executor.model;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.nio.BufferOverflowException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.model.kernel.Elementwise;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.InvalidModelException;
import org.skyshard.executor.model.onnx.OnnxGraph;
import org.skyshard.executor.model.onnx.OnnxNode;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** Translates an ONNX graph into a {@link Model}, and refuses any whose rows are not independent of each other. */
final class ModelCompiler {
    private static final int MAXIMUM_INPUT_COUNT = 4096;
    private static final int MAXIMUM_OUTPUT_COUNT = 1024;
    private static final int MAXIMUM_MESSAGE_LENGTH = 300;

    private final OnnxGraph onnx;
    private final GraphBuilder graph;
    private final Map<String, Object> valuesByName;
    private final Multiset<String> readCounts = HashMultiset.create();
    private final Deque<OnnxNode> pending;

    private ModelCompiler(byte[] file, ModelMemory memory) {
        memory.addTemporaryBytes(file.length);
        onnx = OnnxGraph.readGraph(file, memory::addTemporaryBytes);
        graph = new GraphBuilder(memory);
        valuesByName = new HashMap<>(onnx.constants());
        pending = new ArrayDeque<>(onnx.nodes());
        onnx.nodes().forEach(node -> readCounts.addAll(node.listInputs()));
        readCounts.addAll(onnx.outputNames());
    }

    static Model compileModel(byte[] file, LongConsumer reservation) {
        try {
            return new ModelCompiler(file, new ModelMemory(reservation))
                    .translateGraph(Hashing.sha256().hashBytes(file).toString());
        } catch (InvalidModelException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "invalid model: " + Ascii.truncate(String.valueOf(e.getMessage()), MAXIMUM_MESSAGE_LENGTH, "..."));
        }
    }

    private Model translateGraph(String hash) {
        List<Integer> shape = onnx.inputShape();
        GraphBuilder.checkModel(
                !shape.isEmpty()
                        && shape.size() <= 2
                        && shape.getLast() > 0
                        && shape.getLast() <= MAXIMUM_INPUT_COUNT
                        && onnx.inputType() != ElementType.STRING,
                "the input must be a row of 1 to " + MAXIMUM_INPUT_COUNT + " numbers, but is " + onnx.inputType()
                        + " of the shape " + shape);
        Tensor input = graph.createTensor(onnx.inputType(), shape.getLast(), Tensor.Shape.MATRIX);
        valuesByName.put(onnx.inputName(), input);
        while (!pending.isEmpty()) {
            OnnxNode node = pending.pop();
            try {
                translateNode(node);
            } catch (InvalidModelException e) {
                throw new InvalidModelException("operator " + node.getOperator() + ": " + e.getMessage());
            } catch (IndexOutOfBoundsException
                    | IllegalArgumentException
                    | NoSuchElementException
                    | ArithmeticException
                    | BufferOverflowException _) {
                throw new InvalidModelException(
                        "operator " + node.getOperator() + ": the sizes of its inputs and attributes do not match");
            }
        }
        List<Tensor> outputs = new ArrayList<>();
        for (String name : onnx.outputNames()) {
            if (!(valuesByName.get(name) instanceof Tensor output)) {
                throw new InvalidModelException("the output " + name + " does not depend on the input");
            }
            outputs.add(output);
        }
        GraphBuilder.checkModel(!outputs.isEmpty(), "the model has no output");
        Tensor first = outputs.getFirst();
        if (outputs.size() > 1 && (first.type() == ElementType.INTEGER || first.type() == ElementType.STRING)) {
            outputs.removeFirst();
        }
        outputs.replaceAll(output -> graph.convertType(output, ElementType.FLOAT));
        Tensor scores = graph.concatenateTensors(outputs);
        GraphBuilder.checkModel(
                scores.width() <= MAXIMUM_OUTPUT_COUNT, "the model has more than " + MAXIMUM_OUTPUT_COUNT + " outputs");
        return new Model(hash, graph, input, first, scores);
    }

    private void translateNode(OnnxNode node) {
        String name = node.getOperator();
        Operands operands = resolveOperands(node);
        if (name.equals("MatMul") || name.equals("Gemm")) {
            translateDenseLayer(operands);
            return;
        }
        Object result = ConstantOperators.evaluateOperator(name, operands);
        result = result != null ? result : new MathOperators(operands).translateOperator(name);
        List<?> results = result != null ? List.of(result) : ShapeOperators.translateOperator(name, operands);
        results = results.isEmpty() ? new EstimatorOperators(operands).translateOperator(name) : results;
        GraphBuilder.checkModel(!results.isEmpty(), "it is not supported");
        List<String> names = node.listOutputs();
        for (int index = 0; index < Math.min(names.size(), results.size()); index++) {
            valuesByName.put(names.get(index), results.get(index));
        }
    }

    private Operands resolveOperands(OnnxNode node) {
        List<@Nullable Object> values = new ArrayList<>();
        for (String name : node.listInputs()) {
            GraphBuilder.checkModel(
                    name.isEmpty() || valuesByName.containsKey(name), "no earlier operator computes its input " + name);
            values.add(name.isEmpty() ? null : valuesByName.get(name));
        }
        return new Operands(graph, node, values, onnx.inputShape().size() - 1);
    }

    /** Includes a following Add of a bias, and a Relu, which saves their passes over the outputs. */
    private void translateDenseLayer(Operands operands) {
        OnnxNode node = operands.node();
        GraphBuilder.checkModel(node.getInteger("transA", 0) == 0, "transA would combine different rows");
        OnnxTensor weights = operands.getConstant(1);
        boolean isVector = weights.shape().size() == 1;
        OnnxTensor matrix = isVector
                ? weights.withShape(List.of(weights.getSize(), 1))
                : node.getInteger("transB", 0) == 0 ? weights : weights.transposeMatrix();
        boolean hasBias = operands.isConstant(2);
        OnnxTensor bias =
                hasBias ? scaleConstant(operands.getConstant(2), node.getFloat("beta", 1)) : OnnxTensor.createScalar(0);
        boolean addsTensor = operands.hasInput(2) && !hasBias;
        String name = node.listOutputs().getFirst();
        if (!operands.hasInput(2) && isReadOnlyByNext(name, "Add")) {
            List<String> terms = new ArrayList<>(pending.getFirst().listInputs());
            terms.remove(name);
            if (terms.size() == 1
                    && valuesByName.get(terms.getFirst()) instanceof OnnxTensor constant
                    && !isVector
                    && constant.getSize() == matrix.shape().getLast()) {
                bias = constant;
                name = pending.pop().listOutputs().getFirst();
            }
        }
        boolean isRectified = !addsTensor && isReadOnlyByNext(name, "Relu");
        name = isRectified ? pending.pop().listOutputs().getFirst() : name;
        Tensor result = graph.multiplyMatrix(
                operands.getTensor(0), scaleConstant(matrix, node.getFloat("alpha", 1)), bias, isRectified);
        if (addsTensor) {
            result = graph.applyFunction(
                    Elementwise.ADD,
                    result,
                    graph.applyFunction(Elementwise.MULTIPLY, operands.getTensor(2), node.getFloat("beta", 1)));
        }
        valuesByName.put(name, isVector ? result.withShape(Tensor.Shape.VECTOR) : result);
    }

    private boolean isReadOnlyByNext(String name, String operator) {
        return readCounts.count(name) == 1
                && !pending.isEmpty()
                && pending.getFirst().getOperator().equals(operator)
                && pending.getFirst().listInputs().contains(name);
    }

    private static OnnxTensor scaleConstant(OnnxTensor constant, double factor) {
        return new OnnxTensor(constant.type(), constant.shape(), index -> factor * constant.getValue(index), List.of());
    }
}

package org.skyshard.executor.model;

import static org.skyshard.executor.model.kernel.Elementwise.ADD;
import static org.skyshard.executor.model.kernel.Elementwise.DIVIDE;
import static org.skyshard.executor.model.kernel.Elementwise.MAXIMUM;
import static org.skyshard.executor.model.kernel.Elementwise.MINIMUM;
import static org.skyshard.executor.model.kernel.Elementwise.MULTIPLY;
import static org.skyshard.executor.model.kernel.Elementwise.SUBTRACT;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.model.kernel.Elementwise;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.InvalidModelException;
import org.skyshard.executor.model.onnx.OnnxNode;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** Translates ONNX's arithmetic, activations, reductions and normalizations. */
final class MathOperators {
    private static final Map<String, Elementwise> UNARY_FUNCTIONS = Map.of(
            "Sigmoid",
            Elementwise.SIGMOID,
            "Tanh",
            Elementwise.TANH,
            "Erf",
            Elementwise.ERF,
            "Softplus",
            Elementwise.SOFTPLUS,
            "Sqrt",
            Elementwise.SQRT,
            "Exp",
            Elementwise.EXP,
            "Log",
            Elementwise.LOG,
            "Abs",
            Elementwise.ABS,
            "IsNaN",
            Elementwise.IS_NAN);
    private static final Map<String, Elementwise> BINARY_FUNCTIONS = Map.of(
            "Add",
            ADD,
            "Sum",
            ADD,
            "Sub",
            SUBTRACT,
            "Mul",
            MULTIPLY,
            "Div",
            DIVIDE,
            "Max",
            MAXIMUM,
            "Min",
            MINIMUM,
            "PRelu",
            Elementwise.LEAKY_RELU,
            "Equal",
            Elementwise.EQUAL,
            "Greater",
            Elementwise.GREATER);

    private final Operands operands;
    private final GraphBuilder graph;
    private final OnnxNode node;

    MathOperators(Operands operands) {
        this.operands = operands;
        graph = operands.graph();
        node = operands.node();
    }

    /** Returns null for an operator of another kind. */
    @Nullable
    Tensor translateOperator(String name) {
        if (UNARY_FUNCTIONS.containsKey(name)) {
            return graph.applyFunction(UNARY_FUNCTIONS.get(name), getInput());
        } else if (BINARY_FUNCTIONS.containsKey(name)) {
            return combineInputs(BINARY_FUNCTIONS.get(name));
        }
        return switch (name) {
            case "Mean" ->
                graph.applyFunction(
                        DIVIDE, combineInputs(ADD), operands.values().size());
            case "Less" ->
                graph.applyFunction(
                        Elementwise.GREATER,
                        operands.expandInput(1, operands.findTensor(0)),
                        operands.expandInput(0, operands.findTensor(0)));
            case "Pow" ->
                operands.isConstant(1)
                                && operands.getConstant(1).getSize() == 1
                                && operands.getConstant(1).getValue(0) == 2
                        ? computeSquare(getInput())
                        : combineInputs(Elementwise.POWER);
            case "Not" -> graph.applyFunction(Elementwise.EQUAL, getInput(), 0);
            case "Neg" -> graph.applyFunction(MULTIPLY, getInput(), -1);
            case "Reciprocal" ->
                graph.applyFunction(DIVIDE, graph.addConstant(OnnxTensor.createScalar(1), getInput()), getInput());
            case "Where" -> {
                Tensor partner = operands.findTensor(operands.isConstant(1) && operands.isConstant(2) ? 0 : 1);
                yield graph.selectValues(
                        operands.getTensor(0), operands.expandInput(1, partner), operands.expandInput(2, partner));
            }
            case "Clip" ->
                clipValues(
                        getInput(),
                        getBound(1, "min", Double.NEGATIVE_INFINITY),
                        getBound(2, "max", Double.POSITIVE_INFINITY));
            case "Relu" -> graph.applyFunction(MAXIMUM, getInput(), 0);
            case "LeakyRelu" -> graph.applyFunction(Elementwise.LEAKY_RELU, getInput(), node.getFloat("alpha", 0.01));
            case "Elu" -> computeElu(node.getFloat("alpha", 1));
            case "Selu" ->
                graph.applyFunction(
                        MULTIPLY, computeElu(node.getFloat("alpha", 1.6732632)), node.getFloat("gamma", 1.050701));
            case "Gelu" -> computeGelu();
            case "Mish" ->
                graph.applyFunction(
                        MULTIPLY,
                        getInput(),
                        graph.applyFunction(Elementwise.TANH, graph.applyFunction(Elementwise.SOFTPLUS, getInput())));
            case "HardSigmoid" -> computeHardSigmoid(node.getFloat("alpha", 0.2), node.getFloat("beta", 0.5));
            case "HardSwish" -> graph.applyFunction(MULTIPLY, getInput(), computeHardSigmoid(1.0 / 6, 0.5));
            case "Softmax" -> graph.applySoftmax(operands.getMatrix(-1));
            case "LogSoftmax" -> {
                Tensor shifted =
                        graph.applyFunction(SUBTRACT, getInput(), graph.findMaximum(operands.getMatrix(-1), false));
                yield graph.applyFunction(
                        SUBTRACT,
                        shifted,
                        graph.applyFunction(
                                Elementwise.LOG, graph.sumColumns(graph.applyFunction(Elementwise.DECAY, shifted))));
            }
            case "ArgMax", "ArgMin" -> {
                GraphBuilder.checkModel(
                        node.getInteger("select_last_index", 0) == 0, "select_last_index is not supported");
                Tensor input = operands.getMatrix(0);
                yield applyKeepDims(graph.findMaximum(
                        name.equals("ArgMax") ? input : graph.applyFunction(MULTIPLY, input, -1), true));
            }
            case "ReduceSum", "ReduceProd", "ReduceMean", "ReduceMax", "ReduceSumSquare", "ReduceL1", "ReduceL2" ->
                applyKeepDims(reduceColumns(
                        graph, name.substring("Reduce".length()), operands.getMatrix(operands.getIntegers(1, "axes"))));
            case "BatchNormalization" -> normalizeBatch();
            case "LayerNormalization" -> normalizeLayer();
            default -> null;
        };
    }

    /** @param kind the name of a Reduce operator without that word */
    static Tensor reduceColumns(GraphBuilder graph, String kind, Tensor input) {
        return switch (kind) {
            case "Sum" -> graph.sumColumns(input);
            case "Mean" -> graph.applyFunction(DIVIDE, graph.sumColumns(input), input.width());
            case "Prod" ->
                GraphBuilder.listColumns(input).stream()
                        .map(column -> graph.gatherColumns(List.of(column)))
                        .reduce((first, second) -> graph.applyFunction(MULTIPLY, first, second))
                        .orElseThrow();
            case "Max" -> graph.findMaximum(input, false);
            case "SumSquare" -> graph.sumColumns(graph.applyFunction(MULTIPLY, input, input));
            case "L1" -> graph.sumColumns(graph.applyFunction(Elementwise.ABS, input));
            case "L2" -> graph.applyFunction(Elementwise.SQRT, reduceColumns(graph, "SumSquare", input));
            default -> throw new InvalidModelException("the norm " + kind + " is not supported");
        };
    }

    private Tensor getInput() {
        return operands.getTensor(0);
    }

    private Tensor combineInputs(Elementwise function) {
        Tensor partner = operands.findTensor(0);
        Tensor result = operands.expandInput(0, partner);
        for (int index = 1; index < operands.values().size(); index++) {
            result = graph.applyFunction(function, result, operands.expandInput(index, partner));
        }
        return function == DIVIDE && result.type() == ElementType.INTEGER
                ? graph.applyFunction(Elementwise.TRUNCATE, result)
                : result;
    }

    private Tensor computeSquare(Tensor input) {
        return graph.applyFunction(MULTIPLY, input, input);
    }

    private double getBound(int index, String attribute, double defaultValue) {
        return operands.hasInput(index)
                ? operands.getConstant(index).getValue(0)
                : node.getFloat(attribute, defaultValue);
    }

    private Tensor clipValues(Tensor input, double minimum, double maximum) {
        return graph.applyFunction(MINIMUM, graph.applyFunction(MAXIMUM, input, minimum), maximum);
    }

    private Tensor applyLine(Tensor input, double slope, double intercept) {
        return graph.applyFunction(ADD, graph.applyFunction(MULTIPLY, input, slope), intercept);
    }

    private Tensor computeHardSigmoid(double slope, double intercept) {
        return clipValues(applyLine(getInput(), slope, intercept), 0, 1);
    }

    private Tensor computeElu(double alpha) {
        Tensor decay = graph.applyFunction(Elementwise.DECAY, graph.applyFunction(MINIMUM, getInput(), 0));
        return graph.applyFunction(ADD, graph.applyFunction(MAXIMUM, getInput(), 0), applyLine(decay, alpha, -alpha));
    }

    private Tensor computeGelu() {
        Tensor input = getInput();
        double scale = Math.sqrt(2 / Math.PI);
        Tensor step = node.getString("approximate", "none").equals("tanh")
                ? graph.applyFunction(
                        Elementwise.TANH,
                        graph.applyFunction(MULTIPLY, input, applyLine(computeSquare(input), 0.044715 * scale, scale)))
                : graph.applyFunction(Elementwise.ERF, graph.applyFunction(MULTIPLY, input, Math.sqrt(0.5)));
        return graph.applyFunction(MULTIPLY, input, applyLine(step, 0.5, 0.5));
    }

    private Tensor applyKeepDims(Tensor reduced) {
        return node.getInteger("keepdims", 1) == 0 ? reduced.withShape(Tensor.Shape.VECTOR) : reduced;
    }

    private Tensor normalizeBatch() {
        GraphBuilder.checkModel(
                node.getInteger("training_mode", 0) == 0,
                "the model is in training mode; call eval() before exporting it");
        OnnxTensor scales = operands.getConstant(1);
        OnnxTensor variances = operands.getConstant(4);
        double epsilon = node.getFloat("epsilon", 1e-5);
        OnnxTensor factors = OnnxTensor.createVector(
                scales.type(),
                scales.getSize(),
                index -> scales.getValue(index) / Math.sqrt(variances.getValue(index) + epsilon));
        Tensor centered = graph.applyFunction(SUBTRACT, getInput(), operands.getConstant(3));
        return graph.applyFunction(ADD, graph.applyFunction(MULTIPLY, centered, factors), operands.getConstant(2));
    }

    private Tensor normalizeLayer() {
        Tensor centered =
                graph.applyFunction(SUBTRACT, getInput(), reduceColumns(graph, "Mean", operands.getMatrix(-1)));
        Tensor variance = graph.applyFunction(
                ADD, reduceColumns(graph, "Mean", computeSquare(centered)), node.getFloat("epsilon", 1e-5));
        Tensor scaled = graph.applyFunction(
                MULTIPLY,
                graph.applyFunction(DIVIDE, centered, graph.applyFunction(Elementwise.SQRT, variance)),
                operands.getConstant(1));
        return operands.hasInput(2) ? graph.applyFunction(ADD, scaled, operands.getConstant(2)) : scaled;
    }
}

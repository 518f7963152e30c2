package org.skyshard.executor.model;

import java.util.List;
import org.skyshard.executor.model.kernel.Elementwise;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.InvalidModelException;
import org.skyshard.executor.model.onnx.OnnxNode;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** Translates the estimators and preprocessors of the domain ai.onnx.ml. Where the specification is silent, it follows ONNX Runtime. */
final class EstimatorOperators {
    private final Operands operands;
    private final GraphBuilder graph;
    private final OnnxNode node;

    EstimatorOperators(Operands operands) {
        this.operands = operands;
        graph = operands.graph();
        node = operands.node();
    }

    /** Returns the outputs; none for an operator of another kind. */
    List<Tensor> translateOperator(String name) {
        return switch (name) {
            case "Scaler" -> {
                Tensor input = getInput().isFloat() ? getInput() : graph.convertType(getInput(), ElementType.DOUBLE);
                Tensor centered = graph.applyFunction(Elementwise.SUBTRACT, input, node.getFloats("offset"));
                yield List.of(graph.convertType(
                        graph.applyFunction(Elementwise.MULTIPLY, centered, node.getFloats("scale")),
                        ElementType.FLOAT));
            }
            case "Normalizer" -> {
                Tensor input = graph.convertType(getInput(), ElementType.FLOAT);
                Tensor norm = MathOperators.reduceColumns(
                        graph, node.getString("norm", "MAX").replace("MAX", "Max"), input);
                yield List.of(graph.applyFunction(Elementwise.DIVIDE_UNLESS_ZERO, input, norm));
            }
            case "Imputer" -> {
                double missing = node.getFloat("replaced_value_float", 0);
                Tensor isMissing = graph.applyFunction(
                        Double.isNaN(missing) ? Elementwise.IS_NAN : Elementwise.EQUAL, getInput(), missing);
                yield List.of(graph.selectValues(
                        isMissing, graph.addConstant(node.getFloats("imputed_value_floats"), getInput()), getInput()));
            }
            case "Binarizer" ->
                List.of(graph.applyFunction(Elementwise.GREATER, getInput(), node.getFloat("threshold", 0)));
            case "LinearRegressor" -> List.of(transformScores(computeLinearScores()));
            case "LinearClassifier" -> classifyScores(computeLinearScores(), readClasses("classlabels_ints"), false);
            case "TreeEnsembleRegressor" -> List.of(transformScores(regressByTrees()));
            case "TreeEnsembleClassifier" -> classifyByTrees();
            default -> List.of();
        };
    }

    private Tensor getInput() {
        return GraphBuilder.requireMatrix(operands.getTensor(0));
    }

    private OnnxTensor readClasses(String integerAttribute) {
        OnnxTensor strings = node.getStrings("classlabels_strings");
        return strings.getSize() > 0 ? strings : node.getLongs(integerAttribute);
    }

    private Tensor computeLinearScores() {
        Tensor input = graph.convertType(getInput(), ElementType.FLOAT);
        OnnxTensor coefficients = node.getFloats("coefficients");
        OnnxTensor intercepts = node.getFloats("intercepts");
        GraphBuilder.checkModel(
                coefficients.getSize() % input.width() == 0,
                "the coefficients do not match a row of " + input.width() + " values");
        return graph.multiplyMatrix(
                input,
                coefficients
                        .withShape(List.of(coefficients.getSize() / input.width(), input.width()))
                        .transposeMatrix(),
                intercepts.getSize() == 0 ? OnnxTensor.createScalar(0) : intercepts,
                false);
    }

    private Tensor regressByTrees() {
        TreeCompiler trees = new TreeCompiler(graph, node, getInput(), "target");
        Tensor sums = trees.addEnsemble(node.getInteger("n_targets", 1));
        String function = node.getString("aggregate_function", "SUM");
        return addBaseValues(
                switch (function) {
                    case "SUM" -> sums;
                    case "AVERAGE" -> graph.applyFunction(Elementwise.DIVIDE, sums, trees.getTreeCount());
                    default -> throw new InvalidModelException("aggregate_function " + function + " is not supported");
                });
    }

    private List<Tensor> classifyByTrees() {
        TreeCompiler trees = new TreeCompiler(graph, node, getInput(), "class");
        OnnxTensor classes = readClasses("classlabels_int64s");
        Tensor sums = trees.addEnsemble(classes.getSize() == 2 && trees.hasOneTarget() ? 1 : classes.getSize());
        return classifyScores(
                addBaseValues(sums),
                classes,
                !trees.hasNegativeWeight()
                        && node.getString("post_transform", "NONE").equals("NONE"));
    }

    private Tensor addBaseValues(Tensor sums) {
        OnnxTensor base = node.getFloats("base_values");
        if (base.getSize() == 0) {
            return sums;
        }
        return graph.applyFunction(
                Elementwise.ADD,
                sums,
                sums.width() == 1 ? OnnxTensor.createScalar(base.getValue(base.getSize() - 1)) : base);
    }

    /** Returns the label and the classes' scores. A single score is that of the second of two classes: a probability, or else a margin. */
    private List<Tensor> classifyScores(Tensor rawScores, OnnxTensor classes, boolean isProbability) {
        Tensor scores = rawScores;
        if (scores.width() == 1 && classes.getSize() == 2) {
            Tensor total = graph.addConstant(OnnxTensor.createScalar(isProbability ? 1 : 0), scores);
            scores =
                    graph.concatenateTensors(List.of(graph.applyFunction(Elementwise.SUBTRACT, total, scores), scores));
        }
        GraphBuilder.checkModel(
                scores.width() == classes.getSize(),
                "the model has " + classes.getSize() + " classes, but " + scores.width() + " scores");
        return List.of(
                graph.lookUpValues(classes, graph.findMaximum(scores, true)).withShape(Tensor.Shape.VECTOR),
                transformScores(scores));
    }

    private Tensor transformScores(Tensor scores) {
        String transform = node.getString("post_transform", "NONE");
        return switch (transform) {
            case "NONE" -> scores;
            case "LOGISTIC" -> graph.applyFunction(Elementwise.SIGMOID, scores);
            case "SOFTMAX" -> graph.applySoftmax(scores);
            default -> throw new InvalidModelException("post_transform " + transform + " is not supported");
        };
    }
}

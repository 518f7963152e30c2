package org.skyshard.executor.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.OnnxNode;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** Evaluates the operators whose inputs are all constants or shapes, as in PyTorch's {@code x.view(x.size(0), -1)}. */
final class ConstantOperators {
    /** The number of rows in a shape. As a size it reads as 0, which means "unchanged" to Reshape. */
    private static final double ROW_COUNT = Double.NaN;

    private static final int MAXIMUM_LIST_SIZE = 8;

    private ConstantOperators() {}

    /** Returns a {@link Tensor} or an {@link OnnxTensor}; null for an operator of another kind, and for inputs that depend on the row. */
    static @Nullable Object evaluateOperator(String name, Operands operands) {
        OnnxNode node = operands.node();
        if (name.equals("Constant")) {
            return readConstant(node);
        } else if (name.equals("Shape")) {
            Tensor input = operands.getTensor(0);
            GraphBuilder.checkModel(
                    input.shape() != Tensor.Shape.OTHER && operands.columnAxis() == 1,
                    "the input must have one or two axes");
            double[] sizes = input.shape() == Tensor.Shape.MATRIX
                    ? new double[] {ROW_COUNT, input.width()}
                    : new double[] {ROW_COUNT};
            int start = Math.floorMod(node.getInteger("start", 0), sizes.length);
            int end = Math.min(node.getInteger("end", sizes.length), sizes.length);
            return createList(Arrays.stream(sizes, start, end < 0 ? end + sizes.length : end));
        } else if (!IntStream.range(0, operands.values().size()).allMatch(operands::isConstant)) {
            return null;
        }
        return switch (name) {
            case "Identity" -> operands.getConstant(0);
            case "Cast" -> convertConstant(operands.getConstant(0), ElementType.decodeType(node.getInteger("to", 0)));
            case "Transpose" ->
                operands.getIntegers(1, "perm").equals(List.of(0, 1))
                        ? operands.getConstant(0)
                        : operands.getConstant(0).transposeMatrix();
            case "Squeeze", "Unsqueeze", "Reshape" -> {
                GraphBuilder.checkModel(operands.getConstant(0).getSize() == 1, "a constant input must have one value");
                yield operands.getConstant(0).withShape(name.equals("Squeeze") ? List.of() : List.of(1));
            }
            case "Gather" -> {
                double[] values = streamList(operands.getConstant(0)).toArray();
                yield createList(streamList(operands.getConstant(1))
                        .map(index -> values[Math.floorMod((int) index, values.length)]));
            }
            case "Concat" ->
                createList(IntStream.range(0, operands.values().size())
                        .mapToObj(operands::getConstant)
                        .flatMapToDouble(ConstantOperators::streamList));
            case "ConstantOfShape" -> fillRows(operands);
            default -> null;
        };
    }

    private static OnnxTensor readConstant(OnnxNode node) {
        if (node.hasAttribute("value_float") || node.hasAttribute("value_int")) {
            return OnnxTensor.createScalar(node.getFloat("value_float", node.getInteger("value_int", 0)));
        }
        return node.hasAttribute("value_floats")
                ? node.getFloats("value_floats")
                : node.hasAttribute("value_ints") ? node.getLongs("value_ints") : node.getTensor("value");
    }

    private static OnnxTensor convertConstant(OnnxTensor constant, ElementType type) {
        GraphBuilder.checkModel(
                type == constant.type() || type == ElementType.FLOAT || type == ElementType.DOUBLE,
                "a constant can be converted only to floating point");
        return type == constant.type()
                ? constant
                : new OnnxTensor(type, constant.shape(), constant.values(), List.of());
    }

    private static DoubleStream streamList(OnnxTensor list) {
        GraphBuilder.checkModel(
                list.shape().size() <= 1 && list.getSize() <= MAXIMUM_LIST_SIZE, "a constant input must be a shape");
        return IntStream.range(0, list.getSize()).mapToDouble(list::getValue);
    }

    private static OnnxTensor createList(DoubleStream stream) {
        double[] values = stream.toArray();
        return OnnxTensor.createVector(ElementType.INTEGER, values.length, index -> values[index]);
    }

    private static Tensor fillRows(Operands operands) {
        double[] shape = streamList(operands.getConstant(0)).toArray();
        GraphBuilder.checkModel(shape.length <= 2 && Double.isNaN(shape[0]), "the first axis must be that of the rows");
        OnnxTensor value = operands.node().hasAttribute("value")
                ? operands.node().getTensor("value")
                : OnnxTensor.createVector(ElementType.FLOAT, 1, _ -> 0);
        GraphBuilder.checkModel(value.type() != ElementType.STRING, "the value must be a number");
        return operands.graph()
                .addConstant(
                        value,
                        value.type(),
                        shape.length == 1 ? 1 : (int) shape[1],
                        shape.length == 1 ? Tensor.Shape.VECTOR : Tensor.Shape.MATRIX);
    }
}

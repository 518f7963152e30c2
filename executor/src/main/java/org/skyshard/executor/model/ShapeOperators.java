package org.skyshard.executor.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.executor.model.kernel.Elementwise;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.OnnxNode;

/** Translates the ONNX operators that select, reorder or convert values. */
final class ShapeOperators {
    private ShapeOperators() {}

    /** Returns the outputs; none for an operator of another kind. */
    static List<Tensor> translateOperator(String name, Operands operands) {
        GraphBuilder graph = operands.graph();
        OnnxNode node = operands.node();
        return switch (name) {

            // The keys of a ZipMap are the classes, in the order of its values.
            case "Identity", "ZipMap" -> List.of(operands.getTensor(0));
            case "Dropout" -> {
                GraphBuilder.checkModel(
                        !operands.hasInput(2) || operands.getConstant(2).getValue(0) == 0,
                        "the model is in training mode; call eval() before exporting it");
                yield List.of(operands.getTensor(0));
            }
            case "Cast" -> List.of(convertInput(graph, operands.getTensor(0), node.getInteger("to", 0)));

            case "Reshape" -> List.of(reshapeTensor(operands.getTensor(0), operands.getIntegers(1, "shape")));
            case "Flatten" ->
                List.of(operands.getTensor(0)
                        .withShape(node.getInteger("axis", 1) == 1 ? Tensor.Shape.MATRIX : Tensor.Shape.OTHER));
            case "Squeeze", "Unsqueeze" -> {
                Tensor input = operands.getTensor(0);
                List<Integer> axes = operands.getIntegers(1, "axes");
                boolean isLastAxis =
                        input.width() == 1 && (axes.isEmpty() || axes.equals(List.of(1)) || axes.equals(List.of(-1)));
                boolean isRemoved = name.equals("Squeeze");
                yield List.of(input.withShape(
                        isLastAxis && input.shape() == (isRemoved ? Tensor.Shape.MATRIX : Tensor.Shape.VECTOR)
                                ? (isRemoved ? Tensor.Shape.VECTOR : Tensor.Shape.MATRIX)
                                : axes.isEmpty() ? input.shape() : Tensor.Shape.OTHER));
            }
            case "Concat" -> {
                operands.getMatrix(1);
                yield List.of(graph.concatenateTensors(
                        IntStream.range(0, operands.values().size())
                                .mapToObj(index -> GraphBuilder.requireMatrix(operands.getTensor(index)))
                                .toList()));
            }
            case "ArrayFeatureExtractor" ->
                List.of(
                        operands.isConstant(0)
                                ? graph.lookUpValues(operands.getConstant(0), operands.getTensor(1))
                                        .withShape(Tensor.Shape.OTHER)
                                : selectColumns(graph, operands.getMatrix(List.of(-1)), operands.getIntegers(1, "")));
            case "Gather" -> {
                if (operands.isConstant(0)) {
                    GraphBuilder.checkModel(
                            operands.getConstant(0).shape().size() == 1, "only a list can be indexed by a row's value");
                    yield List.of(graph.lookUpValues(operands.getConstant(0), operands.getTensor(1)));
                }
                Tensor columns = selectColumns(graph, operands.getMatrix(0), operands.getIntegers(1, ""));
                int rank = operands.getConstant(1).shape().size();
                yield List.of(columns.withShape(
                        rank == 0 ? Tensor.Shape.VECTOR : rank == 1 ? Tensor.Shape.MATRIX : Tensor.Shape.OTHER));
            }
            case "Slice" -> {
                Tensor input = operands.getMatrix(operands.getIntegers(3, "axes"));
                GraphBuilder.checkModel(
                        operands.getIntegers(4, "steps").stream().allMatch(step -> step == 1),
                        "a step other than 1 is not supported");
                yield List.of(sliceColumns(
                        graph,
                        input,
                        operands.getIntegers(1, "starts").getFirst(),
                        operands.getIntegers(2, "ends").getFirst()));
            }
            case "Split" -> splitColumns(operands);
            default -> List.of();
        };
    }

    private static Tensor convertInput(GraphBuilder graph, Tensor input, int typeCode) {
        return graph.convertType(
                typeCode == ElementType.BOOL_CODE
                        ? graph.applyFunction(Elementwise.EQUAL, graph.applyFunction(Elementwise.EQUAL, input, 0), 0)
                        : input,
                ElementType.decodeType(typeCode));
    }

    /** The order of the elements never changes, so only the shape in which later operators see a row does. */
    private static Tensor reshapeTensor(Tensor input, List<Integer> shape) {
        boolean isMatrix = shape.size() == 2
                && (shape.getLast() == input.width() || (shape.getLast() <= 0 && shape.getFirst() >= 0));
        return input.withShape(
                isMatrix
                        ? Tensor.Shape.MATRIX
                        : shape.size() == 1 && input.width() == 1 ? Tensor.Shape.VECTOR : Tensor.Shape.OTHER);
    }

    private static Tensor selectColumns(GraphBuilder graph, Tensor input, List<Integer> columns) {
        GraphBuilder.checkModel(
                columns.stream().allMatch(column -> column >= -input.width() && column < input.width()),
                "an index is outside the row");
        return graph.gatherColumns(columns.stream()
                .map(column -> new GraphBuilder.Source(input, Math.floorMod(column, input.width())))
                .toList());
    }

    private static Tensor sliceColumns(GraphBuilder graph, Tensor input, long start, long end) {
        int first = Math.clamp(start < 0 ? start + input.width() : start, 0, input.width());
        return graph.gatherColumns(GraphBuilder.listColumns(input)
                .subList(first, Math.clamp(end < 0 ? end + input.width() : end, first, input.width())));
    }

    private static List<Tensor> splitColumns(Operands operands) {
        Tensor input = operands.getMatrix(0);
        List<Integer> widths = operands.getIntegers(1, "split");
        int count = operands.node().listOutputs().size();
        List<Tensor> parts = new ArrayList<>();
        for (int start = 0; parts.size() < count; start += parts.getLast().width()) {
            long width = widths.isEmpty() ? Math.ceilDiv(input.width(), count) : widths.get(parts.size());
            parts.add(sliceColumns(operands.graph(), input, start, start + width));
        }
        return parts;
    }
}

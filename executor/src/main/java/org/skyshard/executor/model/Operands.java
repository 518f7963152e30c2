package org.skyshard.executor.model;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.onnx.InvalidModelException;
import org.skyshard.executor.model.onnx.OnnxNode;
import org.skyshard.executor.model.onnx.OnnxTensor;

/**
 * One operator's attributes and inputs.
 *
 * @param values each is a {@link Tensor}, an {@link OnnxTensor} for a constant, or null if it is omitted
 * @param columnAxis the axis of the columns: 1, or 0 in a model for a single row
 */
record Operands(GraphBuilder graph, OnnxNode node, List<@Nullable Object> values, int columnAxis) {
    boolean hasInput(int index) {
        return index < values.size() && values.get(index) != null;
    }

    boolean isConstant(int index) {
        return hasInput(index) && values.get(index) instanceof OnnxTensor;
    }

    Tensor getTensor(int index) {
        if (hasInput(index) && values.get(index) instanceof Tensor tensor) {
            return tensor;
        }
        throw new InvalidModelException("input " + (index + 1) + " must depend on the row");
    }

    OnnxTensor getConstant(int index) {
        if (hasInput(index) && values.get(index) instanceof OnnxTensor constant) {
            return constant;
        }
        throw new InvalidModelException("input " + (index + 1) + " must be a constant");
    }

    /** Returns an input as a tensor; a constant gets the type and shape of {@code partner}. */
    Tensor expandInput(int index, Tensor partner) {
        return isConstant(index) ? graph.addConstant(getConstant(index), partner) : getTensor(index);
    }

    /** Returns the first input from {@code firstIndex} on that depends on the row. */
    Tensor findTensor(int firstIndex) {
        return getTensor(IntStream.range(firstIndex, values.size())
                .filter(index -> !isConstant(index))
                .findFirst()
                .orElse(firstIndex));
    }

    /** Returns a list that newer operator sets take as an input, and older ones as an attribute. */
    List<Integer> getIntegers(int index, String attribute) {
        OnnxTensor list = hasInput(index) ? getConstant(index) : node.getLongs(attribute);
        graph.memory.addTemporaryBytes(24L * list.getSize());
        return IntStream.range(0, list.getSize())
                .mapToObj(position -> (int) list.getValue(position))
                .toList();
    }

    /** Returns the first input, after checking that {@code axes} is only that of its columns. */
    Tensor getMatrix(List<Integer> axes) {
        GraphBuilder.checkModel(
                axes.equals(List.of(-1)) || axes.equals(List.of(columnAxis)),
                "the axes " + axes + " would combine different rows");
        return GraphBuilder.requireMatrix(getTensor(0));
    }

    Tensor getMatrix(int defaultAxis) {
        return getMatrix(List.of(node.getInteger("axis", defaultAxis)));
    }
}

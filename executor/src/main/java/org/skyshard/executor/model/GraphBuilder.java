package org.skyshard.executor.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.executor.model.kernel.DenseLayer;
import org.skyshard.executor.model.kernel.Elementwise;
import org.skyshard.executor.model.kernel.Step;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.kernel.TreeEnsemble;
import org.skyshard.executor.model.kernel.Workspace;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.InvalidModelException;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** Collects the tensors and steps of a model, from the few operations into which all ONNX operators are translated. */
final class GraphBuilder {
    /** Bounds a thread's workspace to 16 MB for the smallest block. */
    private static final int MAXIMUM_COLUMN_COUNT = 1 << 16;

    private static final int MAXIMUM_WORKSPACE_BYTES = 2 << 20;
    private static final int STEP_BYTES = 256;

    /** A column of a tensor. */
    record Source(Tensor tensor, int column) {}

    final ModelMemory memory;
    final List<Tensor> tensors = new ArrayList<>();

    /** Run once for each workspace. */
    final List<Step> constantSteps = new ArrayList<>();

    final List<Step> steps = new ArrayList<>();
    double nanosPerRow;

    /** In units of a float. */
    private int columnCount;

    private int blockRowCount = Workspace.MINIMUM_STRIDE;

    GraphBuilder(ModelMemory memory) {
        this.memory = memory;
    }

    static void checkModel(boolean condition, String message) {
        if (!condition) {
            throw new InvalidModelException(message);
        }
    }

    static Tensor requireMatrix(Tensor tensor) {
        checkModel(tensor.shape() == Tensor.Shape.MATRIX, "the input must have the shape [rows, columns]");
        return tensor;
    }

    int getMinimumStride() {
        return Math.min(blockRowCount, TreeEnsemble.MINIMUM_STRIDE);
    }

    int getMaximumStride() {
        return Math.clamp(
                Integer.highestOneBit(MAXIMUM_WORKSPACE_BYTES / Float.BYTES / columnCount),
                getMinimumStride(),
                blockRowCount);
    }

    void reserveColumns(long count) {
        checkModel(
                columnCount + count <= MAXIMUM_COLUMN_COUNT,
                "the model computes more than " + MAXIMUM_COLUMN_COUNT + " values for each row");
        columnCount += (int) count;
    }

    Tensor createTensor(ElementType type, int width, Tensor.Shape shape) {
        return createTensor(type, width, shape, List.of());
    }

    private Tensor createTensor(ElementType type, int width, Tensor.Shape shape, List<String> strings) {
        checkModel(width > 0, "a tensor is empty");
        reserveColumns(type == ElementType.FLOAT ? width : 2L * width);
        memory.addRetainedBytes(STEP_BYTES + 8L * width);
        tensors.add(new Tensor(tensors.size(), type, width, shape, strings));
        return tensors.getLast();
    }

    void addStep(Step step, int width) {
        steps.add(step);
        nanosPerRow += 0.1 * width;
    }

    void addCost(double nanos, int preferredRowCount) {
        nanosPerRow += nanos;
        blockRowCount = Math.max(blockRowCount, preferredRowCount);
    }

    /** Returns {@code constant} in every row, with the type and shape of {@code partner}. */
    Tensor addConstant(OnnxTensor constant, Tensor partner) {
        return addConstant(constant, partner.type(), partner.width(), partner.shape());
    }

    /** A constant with one value is repeated {@code width} times. */
    Tensor addConstant(OnnxTensor constant, ElementType type, int width, Tensor.Shape shape) {
        int size = constant.getSize();
        checkModel(
                size == 1 || (shape == Tensor.Shape.MATRIX && constant.shape().getLast() == size),
                "a constant of the shape " + constant.shape() + " does not match the rows");
        checkModel(type != ElementType.STRING, "the input must be numeric");
        Tensor result = createTensor(type, size == 1 ? width : size, shape);
        double[] values = IntStream.range(0, result.width())
                .mapToDouble(column -> constant.getValue(column % size))
                .toArray();
        constantSteps.add(workspace -> {
            for (int column = 0; column < values.length; column++) {
                workspace.fillColumn(result, column, values[column]);
            }
        });
        return result;
    }

    Tensor applyFunction(Elementwise function, Tensor operand) {
        return applyFunction(function, operand, operand);
    }

    Tensor applyFunction(Elementwise function, Tensor first, double second) {
        return applyFunction(function, first, OnnxTensor.createScalar(second));
    }

    Tensor applyFunction(Elementwise function, Tensor first, OnnxTensor second) {
        return applyFunction(function, first, addConstant(second, first));
    }

    Tensor applyFunction(Elementwise function, Tensor first, Tensor second) {
        checkModel(first.type() != ElementType.STRING, "the input must be numeric");
        Tensor left = broadcastTensor(first, second);
        Tensor right = broadcastTensor(second, first);
        Tensor result = createTensor(left.type(), left.width(), left.shape());
        addStep(function.createStep(left, right, result), result.width());
        return result;
    }

    Tensor convertType(Tensor input, ElementType type) {
        if (input.type() == type) {
            return input;
        }
        checkModel(input.type() != ElementType.STRING && type != ElementType.STRING, "strings cannot be converted");
        Tensor result = createTensor(type, input.width(), input.shape());
        addStep(
                (type == ElementType.INTEGER ? Elementwise.TRUNCATE : Elementwise.IDENTITY)
                        .createStep(input, input, result),
                input.width());
        return result;
    }

    /** Returns {@code first} where {@code condition} is not 0, and otherwise {@code second}. */
    Tensor selectValues(Tensor condition, Tensor first, Tensor second) {
        Tensor left = broadcastTensor(broadcastTensor(first, second), condition);
        Tensor right = broadcastTensor(second, left);
        Tensor flags = broadcastTensor(condition, left);
        Tensor result = createTensor(left.type(), left.width(), left.shape());
        addStep(
                workspace -> {
                    for (int index = 0; index < result.width() * workspace.stride; index++) {
                        workspace.setValue(
                                result,
                                index,
                                workspace.getValue(workspace.getValue(flags, index) != 0 ? left : right, index));
                    }
                },
                result.width());
        return result;
    }

    private Tensor broadcastTensor(Tensor tensor, Tensor partner) {
        checkModel(
                tensor.shape() == partner.shape()
                        && (tensor.width() == partner.width() || tensor.width() == 1 || partner.width() == 1),
                "the shapes of the inputs do not match row by row");
        return tensor.width() >= partner.width()
                ? tensor
                : gatherColumns(Collections.nCopies(partner.width(), new Source(tensor, 0)));
    }

    static List<Source> listColumns(Tensor tensor) {
        return IntStream.range(0, tensor.width())
                .mapToObj(column -> new Source(tensor, column))
                .toList();
    }

    Tensor concatenateTensors(List<Tensor> parts) {
        checkModel(parts.stream().mapToLong(Tensor::width).sum() <= MAXIMUM_COLUMN_COUNT, "the result is too wide");
        return parts.size() == 1
                ? parts.getFirst()
                : gatherColumns(parts.stream()
                        .flatMap(part -> listColumns(part).stream())
                        .toList());
    }

    Tensor gatherColumns(List<Source> sources) {
        checkModel(!sources.isEmpty(), "a tensor is empty");
        ElementType type = sources.getFirst().tensor().type();
        checkModel(
                type != ElementType.STRING
                        && sources.stream().allMatch(source -> source.tensor().type() == type),
                "the inputs must have one numeric type");
        Tensor result = createTensor(type, sources.size(), Tensor.Shape.MATRIX);
        addStep(
                workspace -> {
                    for (int column = 0; column < sources.size(); column++) {
                        workspace.copyColumn(
                                sources.get(column).tensor(),
                                sources.get(column).column(),
                                result,
                                column);
                    }
                },
                result.width());
        return result;
    }

    /** Returns each row's sum, as a product with a column of ones. */
    Tensor sumColumns(Tensor input) {
        return multiplyMatrix(
                input,
                OnnxTensor.createScalar(1).withShape(List.of(input.width(), 1)),
                OnnxTensor.createScalar(0),
                false);
    }

    /** Returns each row's first greatest value, or its column if {@code returnsColumn}. */
    Tensor findMaximum(Tensor input, boolean returnsColumn) {
        Tensor result = createTensor(
                returnsColumn ? ElementType.INTEGER : input.type(),
                1,
                requireMatrix(input).shape());
        addStep(
                workspace -> {
                    for (int row = 0; row < workspace.rowCount; row++) {
                        int bestColumn = 0;
                        double best = workspace.getValue(input, row);
                        for (int column = 1; column < input.width(); column++) {
                            double value = workspace.getValue(input, column * workspace.stride + row);
                            bestColumn = value > best ? column : bestColumn;
                            best = Math.max(best, value);
                        }
                        workspace.setValue(result, row, returnsColumn && !Double.isNaN(best) ? bestColumn : best);
                    }
                },
                10 * input.width());
        return result;
    }

    /** Returns the elements of {@code table} at {@code indexes}, and NaN for an index outside it. */
    Tensor lookUpValues(OnnxTensor table, Tensor indexes) {
        checkModel(indexes.width() == 1, "only one index for each row is supported");
        memory.addRetainedBytes(8L * table.getSize()
                + table.strings().stream()
                        .mapToLong(text -> 64 + 6L * text.length())
                        .sum());
        double[] values =
                IntStream.range(0, table.getSize()).mapToDouble(table::getValue).toArray();
        Tensor result = createTensor(table.type(), 1, indexes.shape(), table.strings());
        addStep(
                workspace -> {
                    for (int row = 0; row < workspace.rowCount; row++) {
                        double index = workspace.getValue(indexes, row);
                        workspace.setValue(
                                result, row, index >= 0 && index < values.length ? values[(int) index] : Double.NaN);
                    }
                },
                10);
        return result;
    }

    /** @param bias has one value, or one for each column of {@code matrix} */
    Tensor multiplyMatrix(Tensor input, OnnxTensor matrix, OnnxTensor bias, boolean isRectified) {
        checkModel(
                matrix.shape().size() == 2
                        && matrix.shape().getFirst() == requireMatrix(input).width()
                        && input.type() != ElementType.STRING,
                "a row of " + input.width() + " values does not match weights of the shape " + matrix.shape());
        Tensor result = createTensor(input.type(), matrix.shape().getLast(), Tensor.Shape.MATRIX);
        int biasCount = bias.getSize();
        checkModel(
                biasCount == 1 || (biasCount == result.width() && bias.shape().getLast() == biasCount),
                "the bias does not match the weights");
        memory.addRetainedBytes((input.isFloat() ? 4L : 8L) * (input.width() + 1) * (result.width() + 5));
        OnnxTensor biases =
                OnnxTensor.createVector(bias.type(), result.width(), column -> bias.getValue(column % biasCount));
        addStep(DenseLayer.createStep(input, matrix, biases, isRectified, result), result.width());
        nanosPerRow += 0.015 * input.width() * result.width();
        return result;
    }

    Tensor applySoftmax(Tensor input) {
        Tensor weights =
                applyFunction(Elementwise.DECAY, applyFunction(Elementwise.SUBTRACT, input, findMaximum(input, false)));
        return applyFunction(Elementwise.DIVIDE, weights, sumColumns(weights));
    }
}

package org.skyshard.executor.model;

import com.google.common.base.Preconditions;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.model.kernel.Step;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.kernel.Workspace;

/** A compiled ONNX model. It is only data for the project's own loops, so it can neither read a file nor run code. Immutable. */
public final class Model {
    private final ModelSignature signature;
    private final long retainedBytes;
    private final List<Tensor> tensors;
    private final List<Step> constantSteps;
    private final List<Step> steps;
    private final int minimumStride;
    private final int maximumStride;
    private final Tensor input;
    private final Tensor firstOutput;
    private final Tensor scores;
    private final BytesDictionary labels;

    Model(String hash, GraphBuilder graph, Tensor input, Tensor firstOutput, Tensor scores) {
        this.input = input;
        this.firstOutput = firstOutput;
        this.scores = scores;
        retainedBytes = graph.memory.getRetainedBytes();
        tensors = List.copyOf(graph.tensors);
        constantSteps = List.copyOf(graph.constantSteps);
        steps = List.copyOf(graph.steps);
        minimumStride = graph.getMinimumStride();
        maximumStride = graph.getMaximumStride();
        DataType resultType = switch (firstOutput.type()) {
            case FLOAT, DOUBLE -> DataType.DOUBLE;
            case INTEGER -> DataType.BIGINT;
            case STRING -> DataType.VARCHAR;
        };
        signature = new ModelSignature(hash, input.width(), scores.width(), resultType, Math.round(graph.nanosPerRow));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        int[] offsets = new int[firstOutput.strings().size() + 1];
        for (int index = 1; index < offsets.length; index++) {
            text.writeBytes(firstOutput.strings().get(index - 1).getBytes(StandardCharsets.UTF_8));
            offsets[index] = text.size();
        }
        labels = new BytesDictionary(text.toByteArray(), offsets, offsets.length - 1);
    }

    /**
     * Throws INVALID_INPUT for a damaged file or an unsupported operator.
     *
     * @param reservation receives the total memory that is needed from then on, with that of {@code file}, and throws to refuse it
     */
    public static Model compileFile(byte[] file, LongConsumer reservation) {
        return ModelCompiler.compileModel(file, reservation);
    }

    public ModelSignature getSignature() {
        return signature;
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns the first output or the label of each row. Each of {@code features} is REAL or DOUBLE. */
    public ColumnVector predictValues(ColumnVector[] features, int rowCount, VectorBuffer output) {
        double[] values = output.getDoubles(rowCount);
        runBlocks(features, rowCount, (workspace, firstRow) -> {
            for (int row = 0; row < workspace.rowCount; row++) {
                values[firstRow + row] = workspace.getValue(firstOutput, row);
            }
        });
        if (signature.resultType() == DataType.DOUBLE) {
            return new DoubleColumn(values);
        } else if (signature.resultType() == DataType.VARCHAR) {
            int[] codes = output.getInts(rowCount);
            for (int row = 0; row < rowCount; row++) {
                codes[row] = Double.isNaN(values[row]) ? BytesColumn.NULL_CODE : (int) values[row];
            }
            return new BytesColumn(codes, labels);
        }
        long[] numbers = output.getLongs(rowCount);
        long[] nulls = null;
        for (int row = 0; row < rowCount; row++) {
            numbers[row] = (long) values[row];
            if (Double.isNaN(values[row])) {
                nulls = nulls == null ? Bitmaps.allocate(rowCount) : nulls;
                Bitmaps.set(nulls, row);
            }
        }
        return new LongColumn(numbers, nulls);
    }

    /** Returns all outputs or the class probabilities of each row, as {@code REAL[]}. */
    public ColumnVector predictArrays(ColumnVector[] features, int rowCount, VectorBuffer output) {
        ArrayEncoder arrays = new ArrayEncoder(DataType.REAL_ARRAY);
        runBlocks(features, rowCount, (workspace, _) -> {
            float[] values = workspace.getFloats(scores);
            for (int row = 0; row < workspace.rowCount; row++) {
                for (int index = row; index < values.length; index += workspace.stride) {
                    arrays.appendDouble(values[index]);
                }
                arrays.finishArray();
            }
        });
        return arrays.getVector(output.getInts(rowCount));
    }

    private void runBlocks(ColumnVector[] features, int rowCount, ObjIntConsumer<Workspace> consumer) {
        Preconditions.checkArgument(
                features.length == input.width(), "expected %s features, but got %s", input.width(), features.length);
        Workspace workspace =
                new Workspace(tensors, Math.clamp(Long.highestOneBit(2L * rowCount - 1), minimumStride, maximumStride));
        constantSteps.forEach(step -> step.computeBlock(workspace));
        for (int firstRow = 0; firstRow < rowCount; firstRow += workspace.stride) {
            workspace.rowCount = Math.min(workspace.stride, rowCount - firstRow);
            for (int feature = 0; feature < features.length; feature++) {
                copyFeature(features[feature], firstRow, workspace, feature * workspace.stride);
            }
            for (Step step : steps) {
                step.computeBlock(workspace);
            }
            Preemption.countSteps(workspace.rowCount * (1 + signature.nanosPerRow()));
            consumer.accept(workspace, firstRow);
        }
    }

    private void copyFeature(ColumnVector feature, int firstRow, Workspace workspace, int start) {
        if (feature instanceof FloatColumn(float[] values) && input.isFloat()) {
            System.arraycopy(values, firstRow, workspace.getFloats(input), start, workspace.rowCount);
        } else if (feature instanceof DoubleColumn(double[] values) && input.isFloat()) {
            float[] floats = workspace.getFloats(input);
            for (int row = 0; row < workspace.rowCount; row++) {
                floats[start + row] = (float) values[firstRow + row];
            }
        } else {
            for (int row = 0; row < workspace.rowCount; row++) {
                workspace.getDoubles(input)[start + row] = feature instanceof FloatColumn(float[] values)
                        ? values[firstRow + row]
                        : ((DoubleColumn) feature).values()[firstRow + row];
            }
        }
    }
}

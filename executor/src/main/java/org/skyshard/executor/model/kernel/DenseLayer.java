package org.skyshard.executor.model.kernel;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.Preemption;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** A product with a constant matrix, plus a bias. Each output adds its terms in the order of the inputs. */
public final class DenseLayer implements Step {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

    /** With two vectors of rows, the sums of a tile of outputs fit the registers of AVX2. */
    private static final int TILE_WIDTH = 6;

    /** A panel has these rows of all inputs. Its constant stride lets the compiler move the range checks out of the loop. */
    private static final int PANEL_ROW_COUNT = 2 * FLOATS.length();

    private final Tensor input;
    private final Tensor output;
    private final boolean isRectified;

    /** For each tile of outputs, their biases, and then their weights for each input. */
    private final float[][] tiles;

    private DenseLayer(Tensor input, OnnxTensor matrix, OnnxTensor bias, boolean isRectified, Tensor output) {
        this.input = input;
        this.output = output;
        this.isRectified = isRectified;
        tiles = new float[Math.ceilDiv(output.width(), TILE_WIDTH)][(input.width() + 1) * TILE_WIDTH];
        for (int column = 0; column < output.width(); column++) {
            Preemption.checkInterrupt();
            float[] tile = tiles[column / TILE_WIDTH];
            tile[column % TILE_WIDTH] = (float) bias.getValue(column);
            for (int row = 0; row < input.width(); row++) {
                tile[(row + 1) * TILE_WIDTH + column % TILE_WIDTH] =
                        (float) matrix.getValue(row * output.width() + column);
            }
        }
    }

    /**
     * @param matrix has a row for each input
     * @param isRectified whether a negative output becomes 0
     */
    public static Step createStep(
            Tensor input, OnnxTensor matrix, OnnxTensor bias, boolean isRectified, Tensor output) {
        if (input.isFloat()) {
            return new DenseLayer(input, matrix, bias, isRectified, output);
        }
        double[] weights = IntStream.range(0, matrix.getSize())
                .mapToDouble(matrix::getValue)
                .toArray();
        double[] biases =
                IntStream.range(0, output.width()).mapToDouble(bias::getValue).toArray();
        return workspace -> multiplyDoubles(
                workspace.getDoubles(input),
                weights,
                biases,
                isRectified,
                workspace.getDoubles(output),
                workspace.stride);
    }

    private static void multiplyDoubles(
            double[] inputs, double[] weights, double[] biases, boolean isRectified, double[] outputs, int stride) {
        VectorSpecies<Double> species = DoubleVector.SPECIES_PREFERRED;
        for (int column = 0; column < biases.length; column++) {
            Preemption.countSteps(inputs.length / 8);
            for (int row = 0; row < stride; row += 2 * species.length()) {
                DoubleVector low = DoubleVector.broadcast(species, biases[column]);
                DoubleVector high = low;
                for (int index = row, weight = column;
                        index < inputs.length;
                        index += stride, weight += biases.length) {
                    DoubleVector factor = DoubleVector.broadcast(species, weights[weight]);
                    low = DoubleVector.fromArray(species, inputs, index).fma(factor, low);
                    high = DoubleVector.fromArray(species, inputs, index + species.length())
                            .fma(factor, high);
                }
                low.intoArray(outputs, column * stride + row);
                high.intoArray(outputs, column * stride + row + species.length());
            }
        }
        for (int index = 0; isRectified && index < outputs.length; index++) {
            outputs[index] = Math.max(outputs[index], 0);
        }
    }

    @Override
    public void computeBlock(Workspace workspace) {
        float[] inputs = workspace.getFloats(input);
        float[] outputs = workspace.getFloats(output);
        int stride = workspace.stride;
        float[] panel = stride == PANEL_ROW_COUNT
                ? inputs
                : workspace.getScratch(this, float[].class, () -> new float[input.width() * PANEL_ROW_COUNT]);
        for (int row = 0; row < workspace.rowCount; row += PANEL_ROW_COUNT) {
            Preemption.countSteps((long) input.width() * tiles.length);
            for (int column = 0; panel != inputs && column < input.width(); column++) {
                System.arraycopy(inputs, column * stride + row, panel, column * PANEL_ROW_COUNT, PANEL_ROW_COUNT);
            }
            for (int tile = 0; tile < tiles.length; tile++) {
                computeTile(tiles[tile], panel, stride, outputs, tile * TILE_WIDTH * stride + row);
            }
        }
        for (int index = 0; isRectified && index < outputs.length; index += FLOATS.length()) {
            FloatVector sum = FloatVector.fromArray(FLOATS, outputs, index);
            sum.blend(0, sum.lt(0)).intoArray(outputs, index);
        }
    }

    private static void computeTile(float[] tile, float[] panel, int stride, float[] outputs, int outputIndex) {
        FloatVector firstLow = FloatVector.broadcast(FLOATS, tile[0]);
        FloatVector firstHigh = firstLow;
        FloatVector secondLow = FloatVector.broadcast(FLOATS, tile[1]);
        FloatVector secondHigh = secondLow;
        FloatVector thirdLow = FloatVector.broadcast(FLOATS, tile[2]);
        FloatVector thirdHigh = thirdLow;
        FloatVector fourthLow = FloatVector.broadcast(FLOATS, tile[3]);
        FloatVector fourthHigh = fourthLow;
        FloatVector fifthLow = FloatVector.broadcast(FLOATS, tile[4]);
        FloatVector fifthHigh = fifthLow;
        FloatVector sixthLow = FloatVector.broadcast(FLOATS, tile[5]);
        FloatVector sixthHigh = sixthLow;
        for (int column = 0; column < panel.length / PANEL_ROW_COUNT; column++) {
            int weight = (column + 1) * TILE_WIDTH;
            FloatVector low = FloatVector.fromArray(FLOATS, panel, column * PANEL_ROW_COUNT);
            FloatVector high = FloatVector.fromArray(FLOATS, panel, column * PANEL_ROW_COUNT + FLOATS.length());
            FloatVector factor = FloatVector.broadcast(FLOATS, tile[weight]);
            firstLow = low.fma(factor, firstLow);
            firstHigh = high.fma(factor, firstHigh);
            factor = FloatVector.broadcast(FLOATS, tile[weight + 1]);
            secondLow = low.fma(factor, secondLow);
            secondHigh = high.fma(factor, secondHigh);
            factor = FloatVector.broadcast(FLOATS, tile[weight + 2]);
            thirdLow = low.fma(factor, thirdLow);
            thirdHigh = high.fma(factor, thirdHigh);
            factor = FloatVector.broadcast(FLOATS, tile[weight + 3]);
            fourthLow = low.fma(factor, fourthLow);
            fourthHigh = high.fma(factor, fourthHigh);
            factor = FloatVector.broadcast(FLOATS, tile[weight + 4]);
            fifthLow = low.fma(factor, fifthLow);
            fifthHigh = high.fma(factor, fifthHigh);
            factor = FloatVector.broadcast(FLOATS, tile[weight + 5]);
            sixthLow = low.fma(factor, sixthLow);
            sixthHigh = high.fma(factor, sixthHigh);
        }
        firstLow.intoArray(outputs, outputIndex);
        firstHigh.intoArray(outputs, outputIndex + FLOATS.length());
        if (outputIndex + stride < outputs.length) {
            secondLow.intoArray(outputs, outputIndex + stride);
            secondHigh.intoArray(outputs, outputIndex + stride + FLOATS.length());
        }
        if (outputIndex + 2 * stride < outputs.length) {
            thirdLow.intoArray(outputs, outputIndex + 2 * stride);
            thirdHigh.intoArray(outputs, outputIndex + 2 * stride + FLOATS.length());
        }
        if (outputIndex + 3 * stride < outputs.length) {
            fourthLow.intoArray(outputs, outputIndex + 3 * stride);
            fourthHigh.intoArray(outputs, outputIndex + 3 * stride + FLOATS.length());
        }
        if (outputIndex + 4 * stride < outputs.length) {
            fifthLow.intoArray(outputs, outputIndex + 4 * stride);
            fifthHigh.intoArray(outputs, outputIndex + 4 * stride + FLOATS.length());
        }
        if (outputIndex + 5 * stride < outputs.length) {
            sixthLow.intoArray(outputs, outputIndex + 5 * stride);
            sixthHigh.intoArray(outputs, outputIndex + 5 * stride + FLOATS.length());
        }
    }
}

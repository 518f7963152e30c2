package org.skyshard.executor.model.kernel;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/** The tensors of one block of rows. Column c of row r is at {@code c * stride + r}, in a float array or else a double array. For one thread. */
public final class Workspace {
    /** A stride is a power of two, and at least this, so that no loop has a partial vector. A layer of 256 inputs then fits the first-level cache. */
    public static final int MINIMUM_STRIDE = 32;

    public final int stride;

    /** Steps may compute the rows from here to the stride, whose values are arbitrary. */
    public int rowCount;

    private final Object[] arrays;
    private final IdentityHashMap<Object, Object> scratchByStep = new IdentityHashMap<>(2);

    public Workspace(List<Tensor> tensors, int stride) {
        this.stride = stride;
        arrays = tensors.stream()
                .map(tensor ->
                        tensor.isFloat() ? new float[tensor.width() * stride] : new double[tensor.width() * stride])
                .toArray();
    }

    public float[] getFloats(Tensor tensor) {
        return (float[]) arrays[tensor.index()];
    }

    public double[] getDoubles(Tensor tensor) {
        return (double[]) arrays[tensor.index()];
    }

    public double getValue(Tensor tensor, int index) {
        return tensor.isFloat() ? getFloats(tensor)[index] : getDoubles(tensor)[index];
    }

    public void setValue(Tensor tensor, int index, double value) {
        if (tensor.isFloat()) {
            getFloats(tensor)[index] = (float) value;
        } else {
            getDoubles(tensor)[index] = value;
        }
    }

    /** The tensors have the same type. */
    public void copyColumn(Tensor source, int sourceColumn, Tensor target, int targetColumn) {
        System.arraycopy(
                arrays[source.index()], sourceColumn * stride, arrays[target.index()], targetColumn * stride, stride);
    }

    public void fillColumn(Tensor tensor, int column, double value) {
        if (tensor.isFloat()) {
            Arrays.fill(getFloats(tensor), column * stride, (column + 1) * stride, (float) value);
        } else {
            Arrays.fill(getDoubles(tensor), column * stride, (column + 1) * stride, value);
        }
    }

    <T> T getScratch(Object step, Class<T> type, Supplier<T> factory) {
        return type.cast(scratchByStep.computeIfAbsent(step, _ -> factory.get()));
    }
}

package org.skyshard.executor.kernel.numeric;

/** The generated loop of an {@link ArithmeticProgram}. */
public interface ArithmeticLoop {
    /** Each input is a {@code float[]} or a {@code double[]}, as the program's loads require. */
    void computeRows(Object[] inputs, double[] constants, int rowCount, double[] results);
}

package org.skyshard.executor.loop;

/** The generated code of a {@link VectorProgram}. Stateless. */
public interface VectorLoop {
    /**
     * Executes the program once for each of the {@link VectorBlocks}, of which there is at least one.
     *
     * @param inputs float[], double[] or int[] columns, which extend to the end of the bitmap word of the last row
     * @param lanes receives the lanes of each accumulator, in the order of their instructions
     * @param buffers receive the compressed rows from {@code position} on, and up to one further vector
     */
    void executeBlocks(
            long[] blocks,
            int blockCount,
            double[] parameters,
            Object[] inputs,
            double[] lanes,
            long[][] buffers,
            int position);
}

package org.skyshard.executor.model.kernel;

/** Computes one tensor for a block of rows. Immutable. */
@FunctionalInterface
public interface Step {
    void computeBlock(Workspace workspace);
}

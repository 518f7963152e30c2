package org.skyshard.executor.operator;

/** A push-based operator, constructed with its downstream operator. Each call but close propagates downstream. */
public interface Operator extends AutoCloseable {
    /** Consumes the selected rows. The batch and its arrays are valid only during the call. */
    void consume(RowBatch batch);

    /** Ends a unit or slice: blocking operators emit their rows and reset, and folding operators keep their state. */
    void finishUnit();

    /** Makes folding operators emit their state and reset. Called between units. */
    void flush();

    /** Returns true if further input of this unit cannot change the output. */
    default boolean isSatisfied() {
        return false;
    }

    /** Returns true if the operator's time grows with a batch's unselected rows, so that removing them first pays. */
    default boolean prefersCompactBatches() {
        return false;
    }

    /** Returns true if the operator has a high cost for each batch and reads most of its columns, so that joining small batches pays. */
    default boolean prefersLargeBatches() {
        return false;
    }

    /** Releases this operator's memory and spill files. */
    @Override
    default void close() {}
}

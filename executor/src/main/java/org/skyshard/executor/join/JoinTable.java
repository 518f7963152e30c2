package org.skyshard.executor.join;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;

/** The right rows of a join, indexed in memory. Thread-safe. */
public interface JoinTable {
    ColumnVector getColumn(int index);

    /** Returns a finder for one thread. */
    PairFinder createFinder();

    /** Finds the pairs that satisfy a join's keys or radius; the residual condition is the emitter's. */
    interface PairFinder {
        /** Adds the pairs of the selected left rows, in ascending order of the left row. */
        void findPairs(RowBatch left, PairEmitter emitter);

        /** Returns the same pairs, in arrays of the lease, or null unless long runs of left rows match at most one right row each. */
        default RunJoinBatch.@Nullable Matches findRunMatches(RowBatch left, ArrayLease lease) {
            return null;
        }
    }
}

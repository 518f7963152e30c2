package org.skyshard.executor.aggregate.state;

/** Counts, moments or extrema of floating-point arguments, as the target of results that were computed elsewhere. */
public interface NumericStates {
    /** Adds a row without NULLs. A state with one argument has it as both. */
    void addRow(int group, double first, double second);

    /** Adds {@code counts[i]} rows to {@code groups[i]}. The caller adds their values to {@link #getExactSums}. */
    void addCounts(int[] groups, long[] counts, int count);

    /** Returns the sums of an argument or, from the argument count on, of the products (0, 0), (0, 1) and (1, 1). */
    default ExactSums getExactSums(int sumIndex) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " has no sum " + sumIndex);
    }
}

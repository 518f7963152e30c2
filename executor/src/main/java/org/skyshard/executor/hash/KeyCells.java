package org.skyshard.executor.hash;

/**
 * An index below {@code cellCount} for each selected row of a batch. Rows with the same index have the same keys, in all batches whose
 * domains are equal.
 */
public record KeyCells(int[] cells, int cellCount, Object domain) {}

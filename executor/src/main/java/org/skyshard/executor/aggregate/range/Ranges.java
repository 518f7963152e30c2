package org.skyshard.executor.aggregate.range;

/**
 * A range of positions for each position: {@code [starts[i], ends[i])}, which is empty unless the start is less than
 * the end. Neither array decreases.
 */
public record Ranges(int[] starts, int[] ends) {}

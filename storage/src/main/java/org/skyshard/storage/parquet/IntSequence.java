package org.skyshard.storage.parquet;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** A read-only view of integers that need not be in the heap, such as the child offsets of a large chunk. */
public record IntSequence(int size, IntUnaryOperator getter) {
    public static final IntSequence EMPTY = wrapArray(new int[0]);

    public static IntSequence wrapArray(int[] values) {
        return new IntSequence(values.length, index -> values[index]);
    }

    public int getValue(int index) {
        return getter.applyAsInt(index);
    }

    public int[] copyRange(int startIndex, int endIndex) {
        int[] values = new int[endIndex - startIndex];
        Arrays.setAll(values, index -> getValue(startIndex + index));
        return values;
    }
}

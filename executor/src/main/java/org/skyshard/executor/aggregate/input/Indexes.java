package org.skyshard.executor.aggregate.input;

import java.util.Arrays;
import org.skyshard.executor.operator.RowSelection;

/** Arrays of row or group indexes. */
public final class Indexes {

    private Indexes() {}

    /** See {@link RowSelection#getIdentity}. */
    public static int[] getIdentity(int count) {
        return RowSelection.getIdentity(count);
    }

    /** Returns true for the shared array of {@link #getIdentity}. */
    public static boolean isIdentity(int[] indexes) {
        return indexes == getIdentity(0);
    }

    /** Writes {@code values[indexes[i]]} for each i below {@code count}, where the indexes are ascending and distinct. */
    public static void gatherAscending(long[] values, int[] indexes, int count, long[] output) {
        if (count > 0 && indexes[count - 1] - indexes[0] == count - 1) {
            System.arraycopy(values, indexes[0], output, 0, count);
            return;
        }
        for (int i = 0; i < count; i++) {
            output[i] = values[indexes[i]];
        }
    }

    /** Returns {@code first, first + 1, ...}, with {@code count} elements. */
    public static int[] createSequence(int first, int count) {
        int[] indexes = new int[count];
        // Unlike a loop that adds its own index, this one is vectorized.
        int[] identity = getIdentity(count);
        for (int i = 0; i < count; i++) {
            indexes[i] = first + identity[i];
        }
        return indexes;
    }

    /** Returns {@code length} elements: i at index {@code indexes[i]}, for each i below {@code count}, and -1 elsewhere. */
    public static int[] invertPermutation(int[] indexes, int count, int length) {
        int[] inverse = new int[length];
        Arrays.fill(inverse, -1);
        for (int i = 0; i < count; i++) {
            inverse[indexes[i]] = i;
        }
        return inverse;
    }

    /** Returns {@code values[indexes[i]]} for each i below {@code count}. */
    public static int[] gatherElements(int[] values, int[] indexes, int count) {
        return gatherElements(values, indexes, count, new int[count]);
    }

    /** As the other overload, into the start of {@code gathered}. */
    public static int[] gatherElements(int[] values, int[] indexes, int count, int[] gathered) {
        for (int i = 0; i < count; i++) {
            gathered[i] = values[indexes[i]];
        }
        return gathered;
    }

    /** Returns the first index in [start, end) whose element exceeds {@code limit}, or {@code end}. */
    public static int findFirstGreater(int[] values, int start, int end, int limit) {
        int index = start;
        while (index < end && values[index] <= limit) {
            index++;
        }
        return index;
    }
}

package org.skyshard.executor.fused;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;

/** Results of a {@link Summary} under one layout and dictionary. Several of them may belong to the same group. */
final class PartialResults {
    final SummaryLayout layout;
    final int wordCount;

    /** The dictionary that {@link #cells} index, if the keys have a coded input. */
    final @Nullable ColumnVector entries;

    int count;

    /** A row of the parent's batch that has the result's parent keys. */
    int[] parents = {};

    /** The result's run keys, as a group of {@link KeyedRuns}. */
    int[] runGroups = {};

    int[] cells = {};
    long[] words = {};

    PartialResults(SummaryLayout layout, @Nullable ColumnVector entries) {
        this.layout = layout;
        this.entries = entries;
        wordCount = layout.words.size();
    }

    void reserveResults(int additionalCount) {
        if (count + additionalCount > parents.length) {
            int capacity = Math.max(count + additionalCount, Math.max(64, 2 * count));
            parents = Arrays.copyOf(parents, capacity);
            runGroups = Arrays.copyOf(runGroups, capacity);
            cells = Arrays.copyOf(cells, capacity);
            words = Arrays.copyOf(words, capacity * wordCount);
        }
    }

    void appendResult(int parent, int runGroup, int cell, long[] values) {
        reserveResults(1);
        parents[count] = parent;
        runGroups[count] = runGroup;
        cells[count] = cell;
        for (int word = 0; word < wordCount; word++) {
            words[count * wordCount + word] = values[word];
        }
        count++;
    }

    /** Fills {@code output} with one word of the results {@code rows}. */
    void gatherWords(int word, int[] rows, long[] output) {
        for (int index = 0; index < output.length; index++) {
            output[index] = words[rows[index] * wordCount + word];
        }
    }
}

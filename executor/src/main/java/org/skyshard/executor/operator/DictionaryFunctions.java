package org.skyshard.executor.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;

/** Columns of a batch that are functions of one dictionary-encoded column, and cannot fail. */
public record DictionaryFunctions(DictionaryCodes codes, Evaluator evaluator) {
    /** Evaluates the columns outside the batch. */
    @FunctionalInterface
    public interface Evaluator {
        /** Returns the columns' values for the first {@code entryCount} values of {@code entries}. */
        List<ColumnVector> evaluateEntries(ColumnVector entries, int entryCount);
    }

    /** A {@link RowBatch} that has the expressions of its columns. */
    public interface Source {
        /** Returns null unless the dictionary codes of one input column determine all of {@code columnIndexes}, which is not empty.
         * Without {@code requestsCodes}, only a column whose codes are decoded anyway counts. */
        @Nullable
        DictionaryFunctions findDictionaryFunctions(List<Integer> columnIndexes, boolean requestsCodes);
    }
}

package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.BufferPool;

/**
 * The values of an expression of one numeric column, which cannot fail, at each entry of the column's current dictionary.
 * A row then needs one lookup in a small table, whatever the expression costs and however large its replicated tables
 * are. A node shares the results with its copies.
 */
public final class DictionaryResults {
    private final KernelNode expression;
    private @Nullable ColumnVector entries;
    private @Nullable ColumnVector results;
    private long requestedRowCount;
    private long reservedBytes;

    DictionaryResults(KernelNode expression) {
        this.expression = expression;
    }

    /** Returns null until as many rows were requested as the dictionary has entries, which bounds the wasted work, and if the graph's memory limit is reached. */
    @Nullable
    ColumnVector findResults(DictionaryCodes codes, int rowCount) {
        if (codes.entries() != entries) {
            entries = codes.entries();
            results = null;
            requestedRowCount = 0;
        }
        requestedRowCount += rowCount;
        if (results == null && requestedRowCount >= codes.entryCount() && tryReserveMemory(codes.entryCount())) {
            results = expression.computeFromLeaves(
                    node -> node instanceof InputNode ? codes.entries() : null, codes.entryCount());
        }
        return results;
    }

    void clearResults() {
        entries = null;
        results = null;
        reservedBytes = 0;
    }

    private boolean tryReserveMemory(int entryCount) {
        long bytes = (expression.type == DataType.DECIMAL ? 2L : 1L) * Long.BYTES * BufferPool.getCapacity(entryCount);
        if (bytes > reservedBytes && expression.graph.tryReserveDictionaryBytes(bytes - reservedBytes)) {
            reservedBytes = bytes;
        }
        return bytes <= reservedBytes;
    }
}

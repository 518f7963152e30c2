package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.BufferPool;

/**
 * The values of an expression of one numeric column, which cannot fail, at each entry of the column's current dictionary.
 * A row then needs one lookup in a small table, whatever the expression costs and however large its replicated tables
 * are. A node shares the results with its copies.
 */
public final class DictionaryResults {
    /** Whether looking a row up by its code is faster than computing it. A lookup by masks always is. */
    final boolean benefitsFromCodes;

    private final KernelNode expression;
    private @Nullable ColumnVector entries;
    private @Nullable ColumnVector results;
    private long requestedRowCount;
    private long reservedBytes;

    DictionaryResults(KernelNode expression, boolean benefitsFromCodes) {
        this.benefitsFromCodes = benefitsFromCodes;
        this.expression = expression;
    }

    /** Returns null until as many rows were requested as the dictionary has entries, which bounds the wasted work, and if the graph's memory limit is reached. */
    @Nullable
    ColumnVector findResults(ColumnVector currentEntries, int entryCount, int rowCount) {
        if (currentEntries != entries) {
            entries = currentEntries;
            results = null;
            requestedRowCount = 0;
        }
        requestedRowCount += rowCount;
        if (results == null && requestedRowCount >= entryCount && tryReserveMemory(entryCount)) {
            results =
                    expression.computeFromLeaves(node -> findLeafValues(node, currentEntries, entryCount), entryCount);
        }
        return results;
    }

    /** A subexpression of several expressions, such as the row of a visit, is computed for the entries once. */
    private @Nullable ColumnVector findLeafValues(Node node, ColumnVector currentEntries, int entryCount) {
        if (node != expression
                && node.referenceCount > 1
                && node instanceof KernelNode kernel
                && kernel.dictionaryResults != null) {
            return kernel.dictionaryResults.findResults(currentEntries, entryCount, entryCount);
        }
        return node instanceof InputNode ? currentEntries : null;
    }

    void clearResults() {
        entries = null;
        results = null;
        reservedBytes = 0;
    }

    private boolean tryReserveMemory(int entryCount) {
        long entryBits = switch (expression.type) {
            case BOOLEAN -> 2;
            case DECIMAL -> 2 * Long.SIZE;
            default -> Long.SIZE;
        };
        long bytes = Math.ceilDiv(entryBits * BufferPool.getCapacity(entryCount), Byte.SIZE);
        if (bytes > reservedBytes && expression.graph.tryReserveDictionaryBytes(bytes - reservedBytes)) {
            reservedBytes = bytes;
        }
        return bytes <= reservedBytes;
    }
}

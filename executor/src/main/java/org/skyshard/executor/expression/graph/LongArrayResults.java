package org.skyshard.executor.expression.graph;

import java.util.LinkedHashMap;
import java.util.Map;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;

/**
 * Bounds the long arrays that the nodes of one graph retain. A batch is never split within a row, so each of any number of calls
 * could keep megabytes. The oldest results are discarded, and computed again on request. For one thread.
 */
final class LongArrayResults {
    private static final int MINIMUM_MEAN_ARRAY_BYTES = 16 << 10;
    private static final long MAXIMUM_RETAINED_BYTES = 16 << 20;

    /** Between batches, when each thread has a graph for each projection, and no reservation covers them. */
    private static final long MAXIMUM_IDLE_BYTES = 4 << 20;

    private final LinkedHashMap<Node, Integer> byteCounts = new LinkedHashMap<>();
    private long retainedBytes;

    /** Call it before the node computes, so that it is not discarded meanwhile. */
    void removeResult(Node node) {
        Integer byteCount = byteCounts.remove(node);
        retainedBytes -= byteCount == null ? 0 : byteCount;
    }

    void addResult(Node node, ColumnVector result) {
        BytesDictionary arrays = ((BytesColumn) result).dictionary();
        int byteCount = arrays.data().length;
        if (byteCount <= (long) MINIMUM_MEAN_ARRAY_BYTES * arrays.size()) {
            return;
        }
        discardResults(MAXIMUM_RETAINED_BYTES - byteCount);
        byteCounts.put(node, byteCount);
        retainedBytes += byteCount;
    }

    void finishBatch() {
        discardResults(MAXIMUM_IDLE_BYTES);
    }

    private void discardResults(long maximumBytes) {
        while (!byteCounts.isEmpty() && retainedBytes > maximumBytes) {
            Map.Entry<Node, Integer> oldest = byteCounts.pollFirstEntry();
            retainedBytes -= oldest.getValue();
            oldest.getKey().discardResult();
        }
    }
}

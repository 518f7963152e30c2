package org.skyshard.executor.output;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.SpillFile;

/**
 * A task's routed rows by chunk, mostly in a file. Each slice builds its join table from the rows of its own chunk, so a task holds
 * none while it waits for its pass. Thread-safe once it is returned.
 */
public final class RoutedRowStore implements AutoCloseable {
    private static final long MAXIMUM_RESIDENT_BYTES = 256 << 10;
    /** With more rows in a chunk, building a table for each slice would cost more than probing it. */
    private static final int MAXIMUM_CHUNK_ROW_COUNT = 16_384;

    private final ListMultimap<Integer, Supplier<Batch>> batchesByChunk = ArrayListMultimap.create();
    private final MemoryReservation memory;
    private final SpillFile file;
    private long byteCount;

    private RoutedRowStore(ExecutionContext context) {
        memory = new MemoryReservation(context.getMemory());
        file = new SpillFile(context);
    }

    /**
     * Reads a stage's CHUNK output, which has {@code columnCount} columns. Returns null if a chunk has too many rows, or if version 0.5.0
     * wrote the rows, without their chunks.
     */
    public static @Nullable RoutedRowStore readInput(ExecutionContext context, int stageId, int columnCount) {
        RoutedRowStore store = new RoutedRowStore(context);
        boolean isComplete = false;
        try (BatchSource input = context.openInput(stageId, 0)) {
            isComplete = store.addCopies((RoutedRowSource) input, columnCount);
            return isComplete ? store : null;
        } finally {
            if (!isComplete) {
                store.close();
            }
        }
    }

    public BatchSource openChunk(int chunkId) {
        Iterator<Supplier<Batch>> batches = batchesByChunk.get(chunkId).iterator();
        return () -> batches.hasNext() ? batches.next().get() : null;
    }

    @Override
    public void close() {
        memory.close();
        file.close();
    }

    private boolean addCopies(RoutedRowSource input, int columnCount) {
        Multiset<Integer> rowCounts = HashMultiset.create();
        for (Batch copies; (copies = input.readCopies()) != null; ) {
            if (copies.columns().size() != columnCount + 2) {
                return false;
            }
            if (copies.rowCount() > 0) {
                // A batch belongs to one partition.
                int chunkId = ((IntColumn) copies.getColumn(columnCount)).values()[0];
                if (rowCounts.add(chunkId, copies.rowCount()) + copies.rowCount() > MAXIMUM_CHUNK_ROW_COUNT) {
                    return false;
                }
                addBatch(chunkId, new Batch(copies.rowCount(), copies.columns().subList(0, columnCount)));
            }
        }
        file.finishWriting();
        return true;
    }

    private void addBatch(int chunkId, Batch rows) {
        byteCount += Batches.getByteSize(rows);
        if (byteCount <= MAXIMUM_RESIDENT_BYTES) {
            memory.forceResize(byteCount);
            Batch copy = Batches.copy(rows);
            batchesByChunk.put(chunkId, () -> copy);
            return;
        }
        long offset = file.getByteCount();
        file.append(rows);
        batchesByChunk.put(chunkId, () -> {
            try (BatchSource reader = file.openReader(offset)) {
                return Objects.requireNonNull(reader.readBatch());
            }
        });
    }
}

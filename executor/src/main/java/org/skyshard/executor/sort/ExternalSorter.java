package org.skyshard.executor.sort;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.plan.SortKey;

/** Sorts any number of rows in bounded memory, for one thread. Ties keep the order of the input. */
public final class ExternalSorter implements AutoCloseable {
    /** Operators reserve the growth of their buffers in advance for rows with more columns. */
    private static final int MAXIMUM_NARROW_COLUMN_COUNT = 256;

    /** Likewise for larger buffers, with any number of columns. */
    private static final long MAXIMUM_SMALL_BUFFER_BYTES = 16 << 20;

    private static final long MAXIMUM_RUN_BYTES = 256 << 20;
    private static final int MAXIMUM_MERGE_WIDTH = 128;
    /** A run's current batch, and its share of a merge block. */
    private static final long MERGE_BYTES_PER_RUN = 512 << 10;

    private static final int MINIMUM_TRUNCATED_ROW_COUNT = 64;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final long rowLimit;
    private final ExecutionContext context;
    private final MemoryReservation memory;
    private final @Nullable TopNFilter filter;
    private final @Nullable DetachedArrays detachedArrays;
    private final List<SpillFile> runs = new ArrayList<>();
    private long largestFrameBytes;
    private BatchBuilder buffer;
    private @Nullable BatchSource output;

    public ExternalSorter(List<DataType> types, List<SortKey> keys, ExecutionContext context) {
        this(types, keys, Long.MAX_VALUE, null, context);
    }

    /** The output starts with the first {@code rowLimit} rows, which is positive; later rows may be missing. */
    ExternalSorter(
            List<DataType> types,
            List<SortKey> keys,
            long rowLimit,
            @Nullable SharedTopNBound sharedBound,
            ExecutionContext context) {
        detachedArrays = DetachedArrays.createIfUseful(types, keys, context);
        this.types = detachedArrays == null ? types : detachedArrays.getSortedTypes();
        this.keys = keys;
        this.rowLimit = rowLimit;
        this.context = context;
        memory = new MemoryReservation(context.getMemory());
        filter = rowLimit == Long.MAX_VALUE || keys.isEmpty() ? null : new TopNFilter(keys, rowLimit, sharedBound);
        buffer = new BatchBuilder(this.types);
    }

    /** Returns true if a buffer of {@code bytes} with {@code columnCount} columns must reserve its growth in advance. */
    public static boolean requiresGrowthReservation(int columnCount, long bytes) {
        return columnCount > MAXIMUM_NARROW_COLUMN_COUNT || bytes > MAXIMUM_SMALL_BUFFER_BYTES;
    }

    /** Copies the selected rows. */
    public void add(RowBatch batch) {
        Selection rows = filter == null ? batch.getSelection() : filter.filterRows(batch);
        if (rows.getCount() == 0) {
            return;
        }
        if (detachedArrays == null) {
            RowCopier.appendSubset(batch, rows, buffer);
        } else {
            detachedArrays.appendSubset(batch, rows, buffer);
        }
        if (buffer.getRowCount() - rowLimit >= Math.max(rowLimit, MINIMUM_TRUNCATED_ROW_COUNT)) {
            truncateBuffer();
        }
        long bytes = buffer.getRetainedBytes() + (long) RowSorter.BYTES_PER_ROW * buffer.getRowCount();
        // All columns grow at once, before the reservation is checked.
        boolean reservesGrowth = filter == null && requiresGrowthReservation(types.size(), bytes);
        if (bytes > MAXIMUM_RUN_BYTES || !memory.tryResize(reservesGrowth ? 2 * bytes : bytes)) {
            spillBuffer();
        }
    }

    /** Ends the input and returns the sorted rows. The source is valid until {@link #reset}, which closes it. */
    public BatchSource finish() {
        BatchSource sorted = runs.isEmpty() ? new SortedBatchSource(buffer.build(), keys, rowLimit) : mergeRuns();
        output = detachedArrays == null ? sorted : detachedArrays.restoreRows(sorted);
        return output;
    }

    /** Returns the size of the arrays of the largest row that is too large to be sorted in memory, or 0. */
    long getWideRowBytes() {
        return detachedArrays == null ? 0 : detachedArrays.getLargestRowBytes();
    }

    private BatchSource mergeRuns() {
        spillBuffer();
        // A run's current batch exists as a frame and as vectors.
        long runBytes = Math.max(MERGE_BYTES_PER_RUN, 2 * largestFrameBytes);
        int width = Math.min(MAXIMUM_MERGE_WIDTH, runs.size());
        // This width is used even if its memory is refused.
        int minimumWidth = largestFrameBytes > DetachedArrays.MAXIMUM_ROW_BYTES ? 2 : 4;
        while (width > minimumWidth && !memory.tryResize(width * runBytes)) {
            width = Math.max(2, width / 2);
        }
        // A merged run replaces its inputs at their index, which keeps the runs in input order.
        for (int start = 0; runs.size() > width; start++) {
            int count = Math.min(width, runs.size() - width + 1);
            start = start + count > runs.size() ? 0 : start;
            List<SpillFile> inputs = List.copyOf(runs.subList(start, start + count));
            writeRun(new RunMerger(types, keys, inputs));
            inputs.forEach(SpillFile::close);
            runs.removeAll(inputs);
            runs.add(start, runs.removeLast());
        }
        return new RunMerger(types, keys, runs);
    }

    /** Discards all rows, and releases the memory and the spill files. */
    public void reset() {
        if (output != null) {
            output.close();
            output = null;
        }
        if (buffer.getRowCount() > 0) {
            buffer = new BatchBuilder(types);
        }
        if (filter != null) {
            filter.clearThreshold();
        }
        memory.close();
        runs.forEach(SpillFile::close);
        runs.clear();
        largestFrameBytes = 0;
        if (detachedArrays != null) {
            detachedArrays.close();
        }
    }

    @Override
    public void close() {
        reset();
    }

    private void truncateBuffer() {
        Batch rows = buffer.build();
        int[] order = RowSorter.sortRows(rows, keys);
        buffer.appendRows(rows, order, 0, (int) rowLimit);
        if (filter != null) {
            filter.setThreshold(rows, order[(int) rowLimit - 1]);
        }
    }

    private void spillBuffer() {
        writeRun(new SortedBatchSource(buffer.build(), keys, rowLimit));
        memory.close();
    }

    private void writeRun(BatchSource source) {
        SpillFile run = new SpillFile(context);
        runs.add(run);
        try (source) {
            for (Batch batch = source.readBatch();
                    batch != null && run.getRowCount() < rowLimit;
                    batch = source.readBatch()) {
                long offset = run.getByteCount();
                run.append(batch);
                largestFrameBytes = Math.max(largestFrameBytes, run.getByteCount() - offset);
            }
        }
        run.finishWriting();
    }
}

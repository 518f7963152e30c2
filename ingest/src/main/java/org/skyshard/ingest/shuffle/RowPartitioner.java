package org.skyshard.ingest.shuffle;

import com.google.common.io.Closer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.UnitResult;

/**
 * Groups any number of rows by partition in one buffer, keeping each partition's rows in order. For one thread.
 *
 * <p>A full buffer whose rows have few partitions goes straight to the output. Otherwise its blocks would be tiny, so it
 * and all later ones are spilled by <em>bucket</em>, a range of partitions, and each bucket is then grouped by itself.
 * Either level cuts a buffer into about the square root of the partition count.
 */
public final class RowPartitioner implements AutoCloseable {
    private static final int MINIMUM_BLOCK_BYTES = 32 << 10;

    /** Buckets share this many files. Each is deleted once it has been read, so few rows are on the disk twice. */
    private static final int SPILL_FILE_COUNT = 8;

    private interface RangeWriter {
        void writeRows(int key, Batch rows, int start, int end);
    }

    private final UnitFileWriter output;
    private final long bufferBytes;
    private final ExecutionContext context;
    private final int columnCount;
    private final int bucketWidth;
    private final BatchBuilder buffer;
    private final IntArrayList partitions = new IntArrayList();
    private final List<Path> spillPaths = new ArrayList<>();
    private final List<UnitFileWriter> spills = new ArrayList<>();
    private long bufferedBytes;

    /** The rows that the buffer is sized for at the first append; 0 afterwards. */
    private long expectedRowCount;

    public RowPartitioner(
            List<DataType> types,
            long expectedRowCount,
            long bufferBytes,
            UnitFileWriter output,
            ExecutionContext context) {
        this.output = output;
        this.expectedRowCount = expectedRowCount;
        this.bufferBytes = bufferBytes;
        this.context = context;
        columnCount = types.size();
        bucketWidth = (int) Math.ceil(Math.sqrt(output.getPartitionCount()));
        buffer = new BatchBuilder(types);
    }

    /** Copies each row i for the partition {@code rowPartitions[i]}. */
    public void addRows(Batch rows, int[] rowPartitions) {
        bufferRows(rows, rowPartitions, () -> {
            if (spills.isEmpty() && hasLargeBlocks()) {
                writeBuffer();
            } else {
                spillBuffer();
            }
        });
    }

    /** Writes the remaining rows to the output. */
    public void finish() throws IOException {
        if (!spills.isEmpty()) {
            spillBuffer();
        }
        for (int spill = 0; spill < spills.size(); spill++) {
            spills.get(spill).finish(UnitResult.getDefaultInstance());
            try (UnitFile file = spills.get(spill).openFile()) {
                for (int bucket = spill; bucket < bucketWidth; bucket += SPILL_FILE_COUNT) {
                    readBucket(file, bucket);
                    // A flush in the middle of the next bucket would cut each of its partitions in two.
                    if (bufferedBytes > bufferBytes / 2) {
                        writeBuffer();
                    }
                }
            }
            Files.delete(spillPaths.get(spill));
        }
        writeBuffer();
    }

    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            spills.forEach(spill -> closer.register(spill::close));
        }
    }

    private void readBucket(UnitFile file, int bucket) throws IOException {
        file.readPartition(
                bucket,
                rows -> bufferRows(rows, ((IntColumn) rows.getColumn(columnCount)).values(), this::writeBuffer));
    }

    private void bufferRows(Batch rows, int[] rowPartitions, Runnable flush) {
        long byteCount = Batches.getByteSize(rows) + 2L * Integer.BYTES * rows.rowCount();
        if (bufferedBytes > 0 && bufferedBytes + byteCount > bufferBytes) {
            flush.run();
        }
        if (expectedRowCount > 0 && rows.rowCount() > 0) {
            buffer.reserve((int) Math.min(expectedRowCount, bufferBytes * rows.rowCount() / byteCount));
            expectedRowCount = 0;
        }
        buffer.append(rows);
        partitions.addElements(partitions.size(), rowPartitions, 0, rows.rowCount());
        bufferedBytes += byteCount;
    }

    private boolean hasLargeBlocks() {
        BitSet usedPartitions = new BitSet();
        partitions.forEach(partition -> usedPartitions.set(partition));
        return usedPartitions.cardinality() <= Math.max(bucketWidth, bufferBytes / MINIMUM_BLOCK_BYTES);
    }

    private void writeBuffer() {
        flushBuffer(buffer.getBatch(), 1, output::writeRows);
    }

    private void spillBuffer() {
        while (spills.size() < SPILL_FILE_COUNT) {
            spillPaths.add(context.createSpillFile());
            spills.add(new UnitFileWriter(spillPaths.getLast(), bucketWidth));
        }
        List<ColumnVector> columns = new ArrayList<>(buffer.getBatch().columns());
        columns.add(new IntColumn(partitions.elements(), null));
        flushBuffer(
                new Batch(partitions.size(), columns),
                bucketWidth,
                (bucket, rows, start, end) ->
                        spills.get(bucket % SPILL_FILE_COUNT).writeRows(bucket, rows, start, end));
    }

    /**
     * A counting sort by {@code partition / keyWidth}. Rows are gathered a quarter of the buffer at a time: gathering each
     * block by itself would load every cache line once for each of its values.
     */
    private void flushBuffer(Batch rows, int keyWidth, RangeWriter writer) {
        context.checkCancelled();
        int[] rowPartitions = partitions.elements();
        int[] ends = new int[output.getPartitionCount() / keyWidth + 2];
        for (int row = 0; row < rows.rowCount(); row++) {
            ends[rowPartitions[row] / keyWidth + 1]++;
        }
        for (int key = 1; key < ends.length; key++) {
            ends[key] += ends[key - 1];
        }
        int[] order = new int[rows.rowCount()];
        for (int row = 0; row < order.length; row++) {
            order[ends[rowPartitions[row] / keyWidth]++] = row;
        }
        int windowRowCount = order.length / 4 + 1;
        for (int windowStart = 0, key = 0; windowStart < order.length; windowStart += windowRowCount) {
            Batch window =
                    Batches.gather(rows, order, windowStart, Math.min(windowRowCount, order.length - windowStart));
            for (int start = 0, end; start < window.rowCount(); start = end) {
                while (ends[key] <= windowStart + start) {
                    key++;
                }
                end = Math.min(ends[key] - windowStart, window.rowCount());
                writer.writeRows(key, window, start, end);
            }
        }
        buffer.clear();
        partitions.clear();
        bufferedBytes = 0;
    }
}

package org.skyshard.executor.spill;

import java.util.List;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.api.ExecutionContext;

/** One spill file for each partition. One thread appends; after {@link #finishWriting}, any threads may read. */
public final class PartitionedSpill implements AutoCloseable {
    private final List<SpillFile> files;
    private final PartitionBuffer buffer;
    private boolean finished;

    public PartitionedSpill(List<DataType> types, ExecutionContext context, int partitionCount) {
        files = Stream.generate(() -> new SpillFile(context))
                .limit(partitionCount)
                .toList();
        buffer = new PartitionBuffer(
                types,
                partitionCount,
                context.getMemory(),
                (partition, batch) -> files.get(partition).append(batch));
    }

    /** Adds row {@code rows[i]} to partition {@code partitions[i]}, for each i below {@code count}. */
    public void append(Batch batch, int[] rows, int[] partitions, int count) {
        buffer.append(batch, rows, partitions, count);
    }

    public int getPartitionCount() {
        return files.size();
    }

    /** Writes the buffered rows and releases the file descriptors. {@link #getFile} calls it too. */
    public void finishWriting() {
        if (!finished) {
            buffer.flush();
            files.forEach(SpillFile::finishWriting);
            finished = true;
        }
    }

    public SpillFile getFile(int partition) {
        finishWriting();
        return files.get(partition);
    }

    @Override
    public void close() {
        buffer.close();
        files.forEach(SpillFile::close);
    }
}

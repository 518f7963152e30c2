package org.skyshard.executor.spill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ExecutionContext;

/** Retains rows by partition: in memory while it is granted, and otherwise in one spill file for each. For one thread. */
public final class PartitionStore implements AutoCloseable {
    /** Keeps the buffers of all partitions near the size of the cache. */
    private static final int BATCH_ROW_COUNT = 960;

    private final PartitionBuffer buffer;
    private final MemoryReservation memory;
    private final List<List<Batch>> batches = new ArrayList<>();
    private final List<SpillFile> files = new ArrayList<>();
    private long retainedBytes;

    public PartitionStore(List<DataType> types, ExecutionContext context, int partitionCount) {
        buffer = new PartitionBuffer(types, partitionCount, BATCH_ROW_COUNT, context.getMemory(), this::retainBatch);
        memory = new MemoryReservation(context.getMemory());
        for (int partition = 0; partition < partitionCount; partition++) {
            batches.add(new ArrayList<>());
            files.add(new SpillFile(context));
        }
    }

    /** Adds row {@code rows[i]} to partition {@code partitions[i]}, for each i below {@code count}. */
    public void append(Batch batch, int[] rows, int[] partitions, int count) {
        buffer.append(batch, rows, partitions, count);
    }

    /** Removes the rows of one partition, and passes them to the consumer. */
    public void drainPartition(int partition, Consumer<Batch> consumer) {
        buffer.flush();
        for (Batch batch : batches.set(partition, new ArrayList<>())) {
            retainedBytes -= Batches.getByteSize(batch);
            memory.forceResize(retainedBytes);
            consumer.accept(batch);
        }
        try (SpillFile file = files.get(partition);
                BatchSource source = file.openReader()) {
            for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                consumer.accept(batch);
            }
        }
    }

    @Override
    public void close() {
        buffer.close();
        memory.close();
        files.forEach(SpillFile::close);
    }

    private void retainBatch(int partition, Batch batch) {
        Batch copy = Batches.copy(batch);
        batches.get(partition).add(copy);
        retainedBytes += Batches.getByteSize(copy);
        if (!memory.tryResize(retainedBytes)) {
            for (int index = 0; index < files.size(); index++) {
                batches.set(index, new ArrayList<>()).forEach(files.get(index)::append);
            }
            retainedBytes = 0;
            memory.close();
        }
    }
}

package org.skyshard.executor.join;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.hash.KeyHashes;
import org.skyshard.executor.spill.PartitionedSpill;

/** One input of a join on disk, partitioned by the hash of its keys. Without keys there is one partition. */
final class JoinSpill implements AutoCloseable {
    private static final int PARTITION_COUNT = 64;
    private static final int HASH_LEVEL = 1;

    private final List<Integer> keyColumns;
    private final PartitionedSpill files;

    JoinSpill(List<DataType> types, List<Integer> keyColumns, ExecutionContext context) {
        this.keyColumns = keyColumns;
        files = new PartitionedSpill(types, context, keyColumns.isEmpty() ? 1 : PARTITION_COUNT);
    }

    /** Adds the batch's rows {@code rows[0, count)}. */
    void append(Batch batch, int[] rows, int count) {
        long[] hashes = new long[count];
        KeyHashes.hashRows(keyColumns.stream().map(batch::getColumn).toList(), rows, count, hashes);
        int[] partitions = new int[count];
        Arrays.setAll(
                partitions, index -> KeyHashes.getPartition(hashes[index], HASH_LEVEL, files.getPartitionCount()));
        files.append(batch, rows, partitions, count);
    }

    PartitionedSpill getFiles() {
        return files;
    }

    @Override
    public void close() {
        files.close();
    }
}

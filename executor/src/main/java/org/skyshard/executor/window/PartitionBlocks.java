package org.skyshard.executor.window;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.aggregate.range.RowBlocks;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.spill.SpillFile;

/**
 * The rows of one window partition in a spill file, as blocks of equal size with random access. A position is a row's
 * index in the partition. All appends precede all reads.
 */
final class PartitionBlocks implements RowBlocks, AutoCloseable {

    private final List<DataType> types;
    private final int blockRowCount;
    private final SpillFile file;
    private final LongArrayList fileOffsets = new LongArrayList();
    private final BlockCache<Batch> cache = new BlockCache<>(this::readBlock);

    PartitionBlocks(List<DataType> types, int blockRowCount, ExecutionContext context) {
        this.types = types;
        this.blockRowCount = blockRowCount;
        this.file = new SpillFile(context);
    }

    /** Only the last block may be shorter than the others. */
    void appendBlock(Batch block) {
        if (block.rowCount() > 0) {
            fileOffsets.add(file.getByteCount());
            file.append(block);
        }
    }

    Batch getBlock(int index) {
        return cache.getValue(index);
    }

    Batch concatenateBlocks(IntStream indexes) {
        return Batches.concatenate(types, indexes.mapToObj(this::getBlock).toList());
    }

    @Override
    public LoadedRows loadBlocks(int... blocks) {
        Batch rows = blocks.length == 1 ? getBlock(blocks[0]) : concatenateBlocks(Arrays.stream(blocks));
        return new LoadedRows(
                new PlainRowBatch(rows), IntStream.range(0, rows.rowCount()).toArray());
    }

    /** Returns {@code columns} of the row at each of {@code positions}. It reads each block, and copies each row, only once. */
    Batch gatherRows(int[] positions, List<Integer> columns) {
        int[] sorted = Arrays.stream(positions).sorted().distinct().toArray();
        BatchBuilder rows = new BatchBuilder(columns.stream().map(types::get).toList());
        for (int position : sorted) {
            Batch block = getBlock(findBlock(position));
            for (int index = 0; index < columns.size(); index++) {
                rows.getColumn(index).appendRow(block.getColumn(columns.get(index)), position % blockRowCount);
            }
        }
        rows.commitRows(sorted.length);
        int[] indexes = Arrays.stream(positions)
                .map(position -> Arrays.binarySearch(sorted, position))
                .toArray();
        return Batches.gather(rows.build(), indexes, 0, indexes.length);
    }

    List<DataType> getTypes() {
        return types;
    }

    @Override
    public int getBlockCount() {
        return fileOffsets.size();
    }

    long getRowCount() {
        return file.getRowCount();
    }

    @Override
    public int getStart(int block) {
        return Math.toIntExact(Math.min(file.getRowCount(), (long) block * blockRowCount));
    }

    @Override
    public int findBlock(int position) {
        return position / blockRowCount;
    }

    @Override
    public void close() {
        file.close();
    }

    private Batch readBlock(int index) {
        try (BatchSource source = file.openReader(fileOffsets.getLong(index))) {
            return Objects.requireNonNull(source.readBatch());
        }
    }
}

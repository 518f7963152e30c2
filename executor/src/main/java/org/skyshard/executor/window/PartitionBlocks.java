package org.skyshard.executor.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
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
 * The rows of one window partition in a spill file, as blocks with random access. A position is a row's
 * index in the partition. All appends precede all reads.
 */
final class PartitionBlocks implements RowBlocks, AutoCloseable {

    private final List<DataType> types;
    private final SpillFile file;
    private final LongArrayList fileOffsets = new LongArrayList();
    private final BlockCache<Batch> cache = new BlockCache<>(this::readBlock);
    private final BlockCache<Batch> dividedCache = new BlockCache<>(this::sliceDividedBlock);
    /** The position of each appended block, and then the row count. */
    private final IntList storedStarts = IntArrayList.of(0);

    /** The same for the blocks that are read, which differ after {@link #divideBlocks}. */
    private IntList starts = storedStarts;

    private int maximumBlockRowCount;
    private int denseRowCount = Integer.MAX_VALUE;

    PartitionBlocks(List<DataType> types, ExecutionContext context) {
        this.types = types;
        this.file = new SpillFile(context);
    }

    void appendBlock(Batch block) {
        if (block.rowCount() > 0) {
            fileOffsets.add(file.getByteCount());
            file.append(block);
            storedStarts.add(Math.toIntExact(file.getRowCount()));
            maximumBlockRowCount = Math.max(maximumBlockRowCount, block.rowCount());
        }
    }

    /** Appends a block that has ended because of the bytes of its texts and arrays. */
    void appendDenseBlock(Batch block) {
        appendBlock(block);
        denseRowCount = Math.min(denseRowCount, block.rowCount());
    }

    /** Returns the number of the longest rows that fit in one block. */
    int getDenseRowCount() {
        return Math.min(denseRowCount, maximumBlockRowCount);
    }

    /** Renumbers the blocks so that none exceeds {@link #getDenseRowCount}. Every start of a block remains one. */
    void divideBlocks() {
        maximumBlockRowCount = getDenseRowCount();
        starts = new IntArrayList();
        for (int index = 0; index < fileOffsets.size(); index++) {
            for (long start = storedStarts.getInt(index);
                    start < storedStarts.getInt(index + 1);
                    start += maximumBlockRowCount) {
                starts.add((int) start);
            }
        }
        starts.add(storedStarts.getInt(fileOffsets.size()));
    }

    Batch getBlock(int index) {
        return starts.size() == storedStarts.size() ? cache.getValue(index) : dividedCache.getValue(index);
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
            int blockIndex = findBlock(position);
            Batch block = getBlock(blockIndex);
            for (int index = 0; index < columns.size(); index++) {
                rows.getColumn(index).appendRow(block.getColumn(columns.get(index)), position - getStart(blockIndex));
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
        return starts.size() - 1;
    }

    long getRowCount() {
        return file.getRowCount();
    }

    @Override
    public int getStart(int block) {
        return starts.getInt(block);
    }

    @Override
    public int findBlock(int position) {
        return findIndex(starts, position);
    }

    @Override
    public int getMaximumBlockRowCount() {
        return maximumBlockRowCount;
    }

    @Override
    public void close() {
        file.close();
    }

    private static int findIndex(IntList blockStarts, int position) {
        return MarkedRows.findFirst(blockStarts.size(), index -> blockStarts.getInt(index) > position) - 1;
    }

    private Batch sliceDividedBlock(int index) {
        int storedIndex = findIndex(storedStarts, getStart(index));
        return Batches.slice(
                cache.getValue(storedIndex),
                getStart(index) - storedStarts.getInt(storedIndex),
                getStart(index + 1) - getStart(index));
    }

    private Batch readBlock(int index) {
        try (BatchSource source = file.openReader(fileOffsets.getLong(index))) {
            return Objects.requireNonNull(source.readBatch());
        }
    }
}

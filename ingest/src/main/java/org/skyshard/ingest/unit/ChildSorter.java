package org.skyshard.ingest.unit;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFile;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.parquet.IntSequence;

/**
 * Orders a chunk's child rows by their parent's row, then by {@code orderColumns}, and then by input order. A large chunk is
 * spilled by range of parents, and each range is sorted by itself. For one thread.
 */
final class ChildSorter implements AutoCloseable {
    /** The collector copies the rows in memory during its pauses, which delay lookups (journal/load-latency.md). */
    private static final long MAXIMUM_PENDING_BYTES = 96 << 20;

    /** A range of a 3 GB chunk then has 12 MB. */
    private static final int MAXIMUM_RANGE_COUNT = 256;

    private final TableSchema table;
    private final int columnCount;
    private final int parentCount;
    private final int rangeWidth;
    private final long pendingLimitBytes;
    private final ExecutionContext context;
    private final Closer closer = Closer.create();

    /** These rows and the spilled ones have two more columns: the parent's row and the input unit. */
    private final Queue<Batch> pendingRows = new ArrayDeque<>();

    private long pendingBytes;
    private @Nullable Spill spill;
    private ChildRangeSorter rangeSorter;

    ChildSorter(TableSchema table, int parentCount, ExecutionContext context) {
        this.table = table;
        this.parentCount = parentCount;
        this.context = context;
        columnCount = table.columns().size();
        rangeWidth = Math.ceilDiv(parentCount, MAXIMUM_RANGE_COUNT);
        pendingLimitBytes = Math.min(MAXIMUM_PENDING_BYTES, context.getMemory().getLimitBytes() * 2 / 5);
        rangeSorter = new ChildRangeSorter(table, context);
        closer.register(() -> rangeSorter.close());
    }

    /** Retains the arguments. Each input unit's rows must be added in order. */
    void add(int unit, Batch rows, IntColumn parentRows) {
        int[] units = new int[rows.rowCount()];
        Arrays.fill(units, unit);
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.addAll(List.of(parentRows, new IntColumn(units, null)));
        Batch keyedRows = new Batch(rows.rowCount(), columns);
        pendingRows.add(keyedRows);
        pendingBytes += Batches.getByteSize(keyedRows);
        spillIfFull();
    }

    /** A range's sort copies the offsets of its parents. */
    private void spillIfFull() {
        if (pendingBytes + (long) Integer.BYTES * parentCount > pendingLimitBytes) {
            spill = spill == null ? new Spill() : spill;
            while (!pendingRows.isEmpty()) {
                spill.writeRows(pendingRows.remove());
            }
        }
    }

    /** {@code offsets} has each parent's first row in the result, and then the row count. */
    BatchSource finish(IntSequence offsets) {
        spillIfFull();
        if (spill != null) {
            return spill.openSortedRows(offsets);
        }
        while (!pendingRows.isEmpty()) {
            addToRange(pendingRows.remove());
        }
        return rangeSorter.finish(offsets, 0, parentCount);
    }

    @Override
    public void close() {
        try {
            closer.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addToRange(Batch rows) {
        rangeSorter.add(
                ((IntColumn) rows.getColumn(columnCount + 1)).values(),
                new Batch(rows.rowCount(), rows.columns().subList(0, columnCount)),
                (IntColumn) rows.getColumn(columnCount));
    }

    /** A file with one partition for each range of parents. */
    private final class Spill {
        private final Path path = context.createSpillFile();
        private final int rangeCount = Math.ceilDiv(parentCount, rangeWidth);
        private final UnitFileWriter writer = new UnitFileWriter(path, rangeCount);
        private final RowPartitioner partitioner;
        private BatchSource sortedRange = () -> null;
        private int nextRange;

        Spill() {
            List<DataType> types = new ArrayList<>(ColumnTypes.getTypes(table.columns()));
            types.addAll(List.of(DataType.INTEGER, DataType.INTEGER));
            partitioner = new RowPartitioner(types, Long.MAX_VALUE, pendingLimitBytes / 3, writer, context);
            closer.register(() -> Files.delete(path));
            closer.register(writer::close);
            closer.register(partitioner::close);
        }

        void writeRows(Batch rows) {
            int[] parentRows = ((IntColumn) rows.getColumn(columnCount)).values();
            int[] ranges = new int[rows.rowCount()];
            Arrays.setAll(ranges, row -> parentRows[row] / rangeWidth);
            partitioner.addRows(rows, ranges);
        }

        BatchSource openSortedRows(IntSequence offsets) {
            try {
                partitioner.finish();
                writer.finish(UnitResult.getDefaultInstance());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return () -> {
                Batch batch;
                while ((batch = sortedRange.readBatch()) == null && nextRange < rangeCount) {
                    sortedRange = sortRange(nextRange++, offsets);
                }
                return batch;
            };
        }

        private BatchSource sortRange(int range, IntSequence offsets) {
            rangeSorter.close();
            rangeSorter = new ChildRangeSorter(table, context);
            try (UnitFile file = writer.openFile()) {
                file.readPartition(range, ChildSorter.this::addToRange);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return rangeSorter.finish(offsets, range * rangeWidth, Math.min(parentCount, (range + 1) * rangeWidth));
        }
    }
}

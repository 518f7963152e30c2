package org.skyshard.ingest.unit;

import java.io.IOException;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.parquet.IntSequence;

/**
 * READ_KEYS for the base's rows of an extended partitioned table. Its output is that of {@link KeyReader}, for each parent and each
 * unknown parent. The source is negative: the complement of twice the bytes of the ID's child rows, plus 1 for a parent.
 */
final class BaseKeyReader {
    /** Unattached rows are sampled in groups of this fraction of a sample's bytes, which saves computing most of their indexes. */
    private static final int GROUPS_PER_SAMPLE = 8;

    private final LoadPhase phase;
    private final UnitRequest unit;
    private final BaseFiles files;
    private final PositionSampler sampler;
    private long unsampledBytes;

    /** Numbers the groups within a chunk. The sample decides the splits, so it must not depend on the units, which differ between attempts. */
    private long groupKey;

    BaseKeyReader(LoadPhase phase, UnitRequest unit, BaseFiles files) {
        this.phase = phase;
        this.unit = unit;
        this.files = files;
        sampler = new PositionSampler(phase);
    }

    /** Returns the bytes of the base's child rows of the ID with this source; 0 for a source in an input file. */
    static long getChildBytes(long source) {
        return source < 0 ? ~source >>> 1 : 0;
    }

    /** Returns the parents among rows of this class's output, and adds the unknown parents to {@code orphans}. */
    static Batch separateOrphans(Batch rows, List<Batch> orphans) {
        long[] sources = ((LongColumn) rows.getColumn(2)).values();
        int[] orphanRows = IntStream.range(0, rows.rowCount())
                .filter(row -> (~sources[row] & 1) == 0)
                .toArray();
        if (orphanRows.length == 0) {
            return rows;
        }
        orphans.add(Batches.copy(Batches.gather(rows, orphanRows, 0, orphanRows.length)));
        int[] parentRows = IntStream.range(0, rows.rowCount())
                .filter(row -> (~sources[row] & 1) != 0)
                .toArray();
        return Batches.gather(rows, parentRows, 0, parentRows.length);
    }

    UnitResult readKeys(UnitFileWriter output, ExecutionContext context) throws IOException {
        List<DataType> types =
                List.of(IdTable.getIdType(phase.getTable(unit.getTable())), DataType.BIGINT, DataType.BIGINT);
        try (RowPartitioner partitioner = phase.createPartitioner(types, 0, output, context)) {
            for (int chunk : unit.getStoredChunksList()) {
                readChunk(new BaseChunk(phase, files, unit.getTable(), chunk), partitioner);
                files.close();
            }
            partitioner.finish();
        }
        return sampler.createResult();
    }

    private void readChunk(BaseChunk chunk, RowPartitioner partitioner) {
        PrimitiveIterator.OfLong childBytes = sumChildBytes(chunk).iterator();
        chunk.readParents(
                (ids, indexes) -> writeKeys(ids, indexes, _ -> ~(2 * childBytes.nextLong() + 1), partitioner));
        unsampledBytes = 0;
        groupKey = chunk.getStartIndex();
        BaseChunk.UnknownParents unknown = chunk.readUnknownParents(this::sampleRow);
        writeKeys(
                unknown.ids().getVector(),
                unknown.indexes().toLongArray(),
                row -> ~(2 * unknown.byteCounts().getLong(row)),
                partitioner);
    }

    private LongStream sumChildBytes(BaseChunk chunk) {
        int parentCount = chunk.getPart(unit.getTable()).getRows().getRowCount();
        IntToLongFunction getBytes = _ -> 0;
        for (int child : phase.findChildren(unit.getTable())) {
            if (chunk.getPart(child).hasRows()) {
                IntSequence offsets =
                        files.openTable(chunk.getPart(child).getRows()).viewChildOffsets(parentCount);
                long rowBytes = phase.getContext().getTables(child).getRowBytes();
                IntToLongFunction getOtherBytes = getBytes;
                getBytes = row ->
                        getOtherBytes.applyAsLong(row) + rowBytes * (offsets.getValue(row + 1) - offsets.getValue(row));
            }
        }
        return IntStream.range(0, parentCount).mapToLong(getBytes);
    }

    private void sampleRow(long rowBytes, LongSupplier index) {
        unsampledBytes += rowBytes;
        if (unsampledBytes >= phase.getContext().getSampleBytes() / GROUPS_PER_SAMPLE) {
            sampler.add(groupKey++, index.getAsLong(), unsampledBytes);
            unsampledBytes = 0;
        }
    }

    private void writeKeys(ColumnVector ids, long[] indexes, IntToLongFunction getSource, RowPartitioner partitioner) {
        ColumnBuilder wideIds = ColumnBuilder.create(IdTable.getIdType(phase.getTable(unit.getTable())));
        wideIds.reserve(indexes.length);
        long[] cells = new long[indexes.length];
        long[] sources = new long[indexes.length];
        int[] partitions = new int[indexes.length];
        for (int row = 0; row < indexes.length; row++) {
            IdTable.appendId(ids, row, wideIds);
            cells[row] = KeyReader.getCell(indexes[row], ChunkPlanner.MAXIMUM_ORDER);
            sources[row] = getSource.applyAsLong(row);
            partitions[row] = phase.getIdPartition(ids, row);
        }
        partitioner.addRows(
                new Batch(
                        indexes.length,
                        List.of(wideIds.getVector(), new LongColumn(cells, null), new LongColumn(sources, null))),
                partitions);
    }
}

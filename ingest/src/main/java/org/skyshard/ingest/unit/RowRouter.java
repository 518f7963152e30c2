package org.skyshard.ingest.unit;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;

/** ROUTE_ROWS: reads a unit's whole rows and shuffles them by chunk, with copies for the overlap of nearby chunks. */
final class RowRouter {
    private final LoadPhase phase;
    private final UnitRequest unit;
    private final TableSchema table;
    private final ChunkMap chunks;
    private final ParentRuns runs;
    private final InputDigests digests;

    /** Empty unless the table extends the base. The summaries of its new files also count rows of the base, so they cannot give these. */
    private final long[] nullCounts;

    private int runChunk;

    RowRouter(LoadPhase phase, UnitRequest unit) {
        this.phase = phase;
        this.unit = unit;
        table = phase.getTable(unit.getTable());
        chunks = phase.getChunks();
        runs = new ParentRuns(table);
        digests = new InputDigests(unit);
        nullCounts =
                new long[phase.extendsBase(unit.getTable()) ? table.columns().size() : 0];
    }

    /** A chunk's own rows are in the partition that has its number. */
    static int getOverlapPartition(ChunkMap chunks, int chunk) {
        return chunks.getChunkCount() + chunk;
    }

    UnitResult routeRows(UnitFileWriter output, ExecutionContext context) throws IOException {
        try (RowPartitioner partitioner = phase.createPartitioner(
                BaseChunkColumn.listRoutedTypes(table, unit), InputSplits.countRows(unit), output, context)) {
            if (table.kind() == TableKind.PARTITIONED) {
                readRows(context, (_, rows) -> routeParents(rows, partitioner));
            } else {
                try (SpillAllocator allocator = new SpillAllocator(ParentChunks.HEAP_BYTES, context::createSpillFile)) {
                    ParentChunks parents = new ParentChunks(phase, unit, allocator);
                    readRows(
                            context,
                            (firstSource, rows) -> partitioner.addRows(
                                    unit.getStoredChunksCount() == 0
                                            ? rows
                                            : BaseChunkColumn.addColumn(rows, InputSplits.getSourceUnit(firstSource)),
                                    findChildChunks(firstSource, rows, parents)));
                }
            }
            partitioner.finish();
        }
        return UnitResult.newBuilder()
                .addAllNullCounts(Longs.asList(nullCounts))
                .addAllSplitDigests(digests.getSplitDigests())
                .build();
    }

    private void readRows(ExecutionContext context, InputReader.RowConsumer consumer) {
        InputReader.readRows(phase, unit, table, context, (firstSource, rows) -> {
            for (int column = 0; column < nullCounts.length; column++) {
                ColumnVector values = rows.getColumn(column);
                for (int row = 0; row < rows.rowCount(); row++) {
                    nullCounts[column] += values.isNull(row) ? 1 : 0;
                }
            }
            if (unit.getSplitsCount() > 0 && !unit.getSplits(0).hasResultRows()) {
                digests.addRows(table, rows);
            }
            consumer.acceptRows(firstSource, rows);
        });
    }

    private void routeParents(Batch rows, RowPartitioner partitioner) {
        long[] indexes = new long[rows.rowCount()];
        Arrays.setAll(indexes, phase.getParentIndexes(unit.getTable(), table, rows));
        int[] rowChunks = new int[rows.rowCount()];
        Arrays.setAll(rowChunks, row -> chunks.findChunk(indexes[row]));
        partitioner.addRows(rows, rowChunks);
        routeOverlap(phase, table, rows, row -> indexes[row], _ -> true, partitioner);
    }

    /** Copies each row to the overlap of those other chunks near it that {@code isTarget} accepts. */
    static void routeOverlap(
            LoadPhase phase,
            TableSchema table,
            Batch rows,
            IntToLongFunction indexes,
            IntPredicate isTarget,
            RowPartitioner partitioner) {
        if (!table.hasPosition()) {
            return;
        }
        Positions positions = Positions.getPositions(table, rows);
        ChunkMap chunks = phase.getChunks();
        double margin = phase.getContext().getOverlapDegrees();
        IntArrayList overlapRows = new IntArrayList();
        IntArrayList overlapPartitions = new IntArrayList();
        IntStream.range(0, rows.rowCount())
                .forEach(row -> chunks.visitOverlapChunks(
                        positions.getRa(row), positions.getDec(row), indexes.applyAsLong(row), margin, chunk -> {
                            if (isTarget.test(chunk)) {
                                overlapRows.add(row);
                                overlapPartitions.add(getOverlapPartition(chunks, chunk));
                            }
                        }));
        if (!overlapRows.isEmpty()) {
            partitioner.addRows(
                    Batches.gather(rows, overlapRows.elements(), 0, overlapRows.size()), overlapPartitions.elements());
        }
    }

    private int[] findChildChunks(long firstSource, Batch rows, ParentChunks parents) {
        ColumnVector ids = rows.getColumn(table.idColumn());
        Positions positions = Positions.getPositions(table, rows);
        int[] rowChunks = new int[rows.rowCount()];
        runs.visitRuns(firstSource, ids, rows.rowCount(), (start, end, isContinued) -> {
            if (runs.isUnattached(ids, start)) {
                runChunk = chunks.findChunk(positions.getUnattachedIndex(firstSource, start));
            } else if (!isContinued) {
                runChunk = parents.takeChunk(ids, start);
            }
            Arrays.fill(rowChunks, start, end, runChunk);
        });
        return rowChunks;
    }
}

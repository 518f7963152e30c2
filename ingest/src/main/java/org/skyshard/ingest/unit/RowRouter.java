package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;

/** ROUTE_ROWS: reads a unit's whole rows and shuffles them by chunk, with copies for the overlap of nearby chunks. */
final class RowRouter {
    private final LoadPhase phase;
    private final UnitRequest unit;
    private final TableSchema table;
    private final ChunkMap chunks;
    private final ParentRuns runs;
    private int runChunk;

    RowRouter(LoadPhase phase, UnitRequest unit) {
        this.phase = phase;
        this.unit = unit;
        table = phase.getTable(unit.getTable());
        chunks = phase.getChunks();
        runs = new ParentRuns(table);
    }

    /** A chunk's own rows are in the partition that has its number. */
    static int getOverlapPartition(ChunkMap chunks, int chunk) {
        return chunks.getChunkCount() + chunk;
    }

    UnitResult routeRows(UnitFileWriter output, ExecutionContext context) throws IOException {
        try (RowPartitioner partitioner = phase.createPartitioner(
                ColumnTypes.getTypes(table.columns()), InputSplits.countRows(unit), output, context)) {
            if (table.kind() == TableKind.PARTITIONED) {
                InputReader.readRows(phase, unit, table, context, (_, rows) -> routeParents(rows, partitioner));
            } else {
                try (Arena arena = Arena.ofConfined()) {
                    ParentChunks parents = new ParentChunks(phase, unit, context, arena);
                    InputReader.readRows(
                            phase,
                            unit,
                            table,
                            context,
                            (firstSource, rows) ->
                                    partitioner.addRows(rows, findChildChunks(firstSource, rows, parents)));
                }
            }
            partitioner.finish();
        }
        return UnitResult.getDefaultInstance();
    }

    private void routeParents(Batch rows, RowPartitioner partitioner) {
        Positions positions = Positions.getPositions(table, rows);
        IntToLongFunction indexes = phase.getParentIndexes(unit.getTable(), table, rows);
        double margin = table.hasPosition() ? phase.getContext().getOverlapDegrees() : 0;
        IntArrayList overlapRows = new IntArrayList();
        IntArrayList overlapPartitions = new IntArrayList();
        int[] rowChunks = new int[rows.rowCount()];
        Arrays.setAll(rowChunks, row -> {
            long index = indexes.applyAsLong(row);
            chunks.visitOverlapChunks(positions.getRa(row), positions.getDec(row), index, margin, chunk -> {
                overlapRows.add(row);
                overlapPartitions.add(getOverlapPartition(chunks, chunk));
            });
            return chunks.findChunk(index);
        });
        partitioner.addRows(rows, rowChunks);
        if (!overlapRows.isEmpty()) {
            partitioner.addRows(
                    Batches.gather(rows, overlapRows.elements(), 0, overlapRows.size()), overlapPartitions.elements());
        }
    }

    private int[] findChildChunks(long firstSource, Batch rows, ParentChunks parents) {
        ColumnVector ids = rows.getColumn(table.idColumn());
        Positions positions = Positions.getPositions(table, rows);
        int[] rowChunks = new int[rows.rowCount()];
        runs.visitRuns(ids, rows.rowCount(), (start, end, isContinued) -> {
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

package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.ingest.InputSplits;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowRoutes;
import org.skyshard.ingest.shuffle.UnitFileWriter;

/** ROUTE_ROWS: reads a split's whole rows and shuffles them by chunk, with copies for the overlap of nearby chunks. */
final class RowRouter {
    private final LoadPhase phase;
    private final InputSplit split;
    private final UnitFileWriter output;
    private final TableSchema table;
    private final ChunkMap chunks;

    RowRouter(LoadPhase phase, InputSplit split, UnitFileWriter output) {
        this.phase = phase;
        this.split = split;
        this.output = output;
        table = phase.getTable(split.getTable());
        chunks = phase.getChunks();
    }

    UnitResult routeRows(ExecutionContext context) {
        SegmentReader.readSegments(
                phase,
                split,
                table,
                context,
                table.kind() == TableKind.PARTITIONED ? this::routeParents : this::routeChildren);
        return UnitResult.getDefaultInstance();
    }

    private void routeParents(int segment, Batch rows) {
        Positions positions = Positions.getPositions(table, rows);
        RowRoutes routes = new RowRoutes(split.getTable());
        RowRoutes overlapRoutes = new RowRoutes(phase.getOverlapTable(split.getTable()));
        double margin = phase.getContext().getOverlapDegrees();
        IntStream.range(0, rows.rowCount()).forEach(row -> {
            long index = positions.getIndex(row);
            routes.add(row, chunks.findChunk(index));
            chunks.visitOverlapChunks(
                    positions.getRa(row), positions.getDec(row), index, margin, chunk -> overlapRoutes.add(row, chunk));
        });
        output.writeRows(segment, rows, routes);
        output.writeRows(segment, rows, overlapRoutes);
    }

    private void routeChildren(int segment, Batch rows) {
        IdTable parents = new IdTable();
        IntArrayList parentChunks = new IntArrayList();
        phase.getInput().readPartition(RowRoutes.getPartition(split.getTable(), segment), (_, block) -> {
            long[] indexes = ((LongColumn) block.getColumn(1)).values();
            for (int row = 0; row < block.rowCount(); row++) {
                parents.add(block.getColumn(0), row);
                parentChunks.add(chunks.findChunk(indexes[row]));
            }
        });
        ColumnVector ids = rows.getColumn(table.idColumn());
        Positions positions = Positions.getPositions(table, rows);
        RowRoutes routes = new RowRoutes(split.getTable());
        for (int row = 0; row < rows.rowCount(); row++) {
            int parent = parents.find(ids, row);
            if (parent == IdTable.ABSENT && !ids.isNull(row)) {
                throw InputSplits.getFile(split).createError("the file changed during the load");
            }
            routes.add(
                    row,
                    parent == IdTable.ABSENT
                            ? chunks.findChunk(positions.getUnattachedIndex(segment, row))
                            : parentChunks.getInt(parent));
        }
        output.writeRows(segment, rows, routes);
    }
}

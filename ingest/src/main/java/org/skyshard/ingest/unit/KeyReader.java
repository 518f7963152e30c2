package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;

/**
 * READ_KEYS: reads only a unit's IDs and positions, and shuffles rows of (ID, HEALPix cell, number) by ID. For a
 * partitioned table the number is the row's source. A child table has one row for each {@link ParentRuns run}, with the
 * cell of its first child and its length. The length is negative for the continuation of a run.
 */
final class KeyReader {
    /** A child's cell only places it if its parent is unknown, so 7 arcminutes are precise enough. */
    static final int CHILD_CELL_ORDER = 9;

    static final long NO_CHILD_CELL = Healpix.getCellCount(CHILD_CELL_ORDER);

    private final LoadPhase phase;
    private final UnitRequest unit;
    private final TableSchema keys;
    private final PositionSampler sampler;
    private final ParentRuns runs;

    KeyReader(LoadPhase phase, UnitRequest unit) {
        this.phase = phase;
        this.unit = unit;
        keys = phase.getTable(unit.getTable()).selectKeyColumns();
        sampler = new PositionSampler(phase);
        runs = new ParentRuns(phase.getTable(unit.getTable()));
    }

    UnitResult readKeys(UnitFileWriter output, ExecutionContext context) throws IOException {
        List<DataType> types = List.of(keys.columns().getFirst().type(), DataType.BIGINT, DataType.BIGINT);
        try (RowPartitioner partitioner =
                phase.createPartitioner(types, InputSplits.countRows(unit), output, context)) {
            InputReader.readRows(phase, unit, keys, context, (firstSource, rows) -> {
                Batch keyRows = keys.kind() == TableKind.PARTITIONED
                        ? createParentKeys(firstSource, rows)
                        : createChildKeys(firstSource, rows);
                int[] partitions = new int[keyRows.rowCount()];
                Arrays.setAll(partitions, row -> phase.getIdPartition(keyRows.getColumn(0), row));
                partitioner.addRows(keyRows, partitions);
            });
            partitioner.finish();
        }
        return sampler.createResult();
    }

    private Batch createParentKeys(long firstSource, Batch rows) {
        IntToLongFunction indexes = phase.getParentIndexes(unit.getTable(), keys, rows);
        long[] cells = new long[rows.rowCount()];
        Arrays.setAll(cells, row -> getCell(indexes.applyAsLong(row), ChunkPlanner.MAXIMUM_ORDER));
        long[] sources =
                LongStream.range(firstSource, firstSource + rows.rowCount()).toArray();
        return new Batch(
                rows.rowCount(),
                List.of(rows.getColumn(0), new LongColumn(cells, null), new LongColumn(sources, null)));
    }

    private Batch createChildKeys(long firstSource, Batch rows) {
        ColumnVector ids = rows.getColumn(0);
        Positions positions = Positions.getPositions(keys, rows);
        long rowBytes = phase.getContext().getTables(unit.getTable()).getRowBytes();
        IntArrayList starts = new IntArrayList(rows.rowCount());
        long[] cells = new long[rows.rowCount()];
        long[] lengths = new long[rows.rowCount()];
        runs.visitRuns(firstSource, ids, rows.rowCount(), (start, end, isContinued) -> {
            if (runs.isUnattached(ids, start)) {
                sampler.add(firstSource + start, positions.getUnattachedIndex(firstSource, start), rowBytes);
            } else {
                long index = isContinued ? Positions.NO_INDEX : positions.getIndex(start);
                cells[starts.size()] = Math.min(getCell(index, CHILD_CELL_ORDER), NO_CHILD_CELL);
                lengths[starts.size()] = isContinued ? start - end : end - start;
                starts.add(start);
            }
        });
        return new Batch(
                starts.size(),
                List.of(
                        Vectors.gather(ids, starts.elements(), starts.size()),
                        new LongColumn(cells, null),
                        new LongColumn(lengths, null)));
    }

    static long getCell(long index, int order) {
        return index >>> 2 * (Healpix.MAX_ORDER - order);
    }
}

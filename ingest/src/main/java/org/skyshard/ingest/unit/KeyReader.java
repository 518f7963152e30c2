package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowRoutes;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.IdKeys;

/**
 * READ_KEYS: reads only a split's IDs and positions, and shuffles them by ID. The columns of its blocks are the ID, the
 * HEALPix index and a number. For a partitioned table the number is the row within the segment. A child table has one
 * row for each distinct parent ID of a segment, with the index of the first child and the number of children.
 */
final class KeyReader {
    private final LoadPhase phase;
    private final InputSplit split;
    private final UnitFileWriter output;
    private final TableSchema keys;
    private final PositionSampler sampler;

    KeyReader(LoadPhase phase, InputSplit split, UnitFileWriter output) {
        this.phase = phase;
        this.split = split;
        this.output = output;
        keys = projectKeys(phase.getTable(split.getTable()));
        sampler = new PositionSampler(phase);
    }

    UnitResult readKeys(ExecutionContext context) {
        SegmentReader.readSegments(
                phase,
                split,
                keys,
                context,
                keys.kind() == TableKind.PARTITIONED ? this::writeParentKeys : this::writeChildKeys);
        return sampler.createResult();
    }

    private void writeParentKeys(int segment, Batch rows) {
        long[] indexes = new long[rows.rowCount()];
        Arrays.setAll(indexes, Positions.getPositions(keys, rows)::getIndex);
        writeKeys(
                segment,
                rows.rowCount(),
                rows.getColumn(0),
                indexes,
                IntStream.range(0, rows.rowCount()).toArray());
    }

    private void writeChildKeys(int segment, Batch rows) {
        ColumnVector ids = rows.getColumn(0);
        Positions positions = Positions.getPositions(keys, rows);
        double rowBytes = phase.getContext().getTables(split.getTable()).getRowBytes();
        IdTable parents = new IdTable();
        IntArrayList firstRows = new IntArrayList();
        int[] childCounts = new int[rows.rowCount()];
        for (int row = 0; row < rows.rowCount(); row++) {
            if (ids.isNull(row)) {
                sampler.add(
                        SegmentReader.getSource(segment, row), positions.getUnattachedIndex(segment, row), rowBytes);
            } else if (childCounts[parents.add(ids, row)]++ == 0) {
                firstRows.add(row);
            }
        }
        writeKeys(
                segment,
                firstRows.size(),
                Vectors.gather(ids, firstRows.elements(), firstRows.size()),
                firstRows.intStream().mapToLong(positions::getIndex).toArray(),
                childCounts);
    }

    private void writeKeys(int segment, int rowCount, ColumnVector ids, long[] indexes, int[] numbers) {
        RowRoutes routes = new RowRoutes(split.getTable());
        for (int row = 0; row < rowCount; row++) {
            routes.add(
                    row,
                    IdKeys.getShard(IdKeys.getKey(ids, row), phase.getContext().getIdPartitionCount()));
        }
        output.writeRows(
                segment,
                new Batch(rowCount, List.of(ids, new LongColumn(indexes, null), new IntColumn(numbers, null))),
                routes);
    }

    private static TableSchema projectKeys(TableSchema table) {
        List<ColumnSchema> columns = IntStream.of(table.idColumn(), table.raColumn(), table.decColumn())
                .filter(column -> column != TableSchema.NO_COLUMN)
                .mapToObj(table.columns()::get)
                .toList();
        boolean hasPosition = columns.size() > 1;
        return new TableSchema(
                table.name(),
                table.kind(),
                "",
                columns,
                0,
                hasPosition ? 1 : TableSchema.NO_COLUMN,
                hasPosition ? 2 : TableSchema.NO_COLUMN,
                table.parent(),
                0,
                List.of());
    }
}

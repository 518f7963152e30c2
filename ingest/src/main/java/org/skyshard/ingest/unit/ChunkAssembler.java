package org.skyshard.ingest.unit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.RowLocation;

/** WRITE_CHUNKS for loaded rows: sorts one partitioned table's rows of a chunk, and those of its children. */
final class ChunkAssembler {
    private final LoadPhase phase;
    private final int chunk;
    private final int table;
    private final ChunkWriter writer;
    private final ExecutionContext context;
    /** The number of a parent ID is its row. */
    private final IdTable parents = new IdTable();

    private int parentCount;
    private final IdTable unknownParents = new IdTable();
    private final UnitFileWriter output;
    private final List<IndexEntryWriter> parentIndexes;
    private int nextOrphanRow;

    ChunkAssembler(
            LoadPhase phase,
            int chunk,
            int table,
            ChunkWriter writer,
            UnitFileWriter output,
            ExecutionContext context) {
        this.output = output;

        this.phase = phase;
        this.chunk = chunk;
        this.table = table;
        this.writer = writer;
        this.context = context;
        parentIndexes = createIndexWriters(table);
    }

    /** Also writes the tables' index entries to the unit's output. */
    void writeTables() {
        TableSchema schema = phase.getTable(table);
        if (phase.isStored(table)) {
            phase.getStoredParents().readRows(phase, schema.name(), chunk, rows -> {
                writer.addStoredRows(schema.name(), rows);
                IntStream.range(0, rows.rowCount()).forEach(row -> parents.add(rows.getColumn(0), row));
            });
        } else {
            writeParents(schema);
        }
        for (int child : phase.findChildren(table)) {
            writeChildren(child);
        }
        parentIndexes.forEach(IndexEntryWriter::flushEntries);
    }

    private List<IndexEntryWriter> createIndexWriters(int indexedTable) {
        TableSchema schema = phase.getTable(indexedTable);
        return IntStream.range(0, schema.listIndexes().size())
                .mapToObj(index -> new IndexEntryWriter(
                        schema,
                        index,
                        chunk,
                        entries -> output.writeRows(phase.getIndexPartition(indexedTable, index), entries)))
                .toList();
    }

    private void writeParents(TableSchema schema) {
        try (StableSorter sorter = schema.hasPosition() ? sortByPosition(chunk) : sortById()) {
            writer.writeTable(schema.name(), sorter.finish(rows -> addParents(rows, schema.idColumn())));
        }
        try (StableSorter sorter = sortByPosition(RowRouter.getOverlapPartition(phase.getChunks(), chunk))) {
            writer.writeOverlap(schema.name(), sorter.finish(_ -> {}));
        }
    }

    /** CHECK_IDS has found the IDs distinct. Only children need them in memory. */
    private void addParents(Batch rows, int idColumn) {
        parentIndexes.forEach(index -> index.addRows(rows, row -> parentCount + row));
        parentCount += rows.rowCount();
        if (phase.findChildren(table).length > 0) {
            for (int row = 0; row < rows.rowCount(); row++) {
                parents.add(rows.getColumn(idColumn), row);
            }
        }
    }

    private StableSorter sortById() {
        TableSchema schema = phase.getTable(table);
        StableSorter sorter =
                new StableSorter(schema, schema.columns().get(schema.idColumn()).type(), context);
        phase.readTablePartition(
                Phase.ROUTE_ROWS,
                table,
                chunk,
                (unit, rows) -> sorter.add(unit, rows, rows.getColumn(schema.idColumn())));
        return sorter;
    }

    private StableSorter sortByPosition(int partition) {
        TableSchema schema = phase.getTable(table);
        StableSorter sorter = new StableSorter(schema, DataType.BIGINT, context);
        phase.readTablePartition(Phase.ROUTE_ROWS, table, partition, (unit, rows) -> {
            long[] indexes = new long[rows.rowCount()];
            Arrays.setAll(indexes, Positions.getPositions(schema, rows)::getIndex);
            sorter.add(unit, rows, new LongColumn(indexes, null));
        });
        return sorter;
    }

    private void writeChildren(int child) {
        TableSchema schema = phase.getTable(child);
        int[] offsets = new int[parents.getSize() + 1];
        List<IndexEntryWriter> indexes = createIndexWriters(child);
        IdTable sentinelIds = IdTable.collectSentinelIds(schema);
        try (ChildSorter children = new ChildSorter(schema, parents.getSize(), context);
                StableSorter orphans = new StableSorter(
                        schema, schema.columns().get(schema.idColumn()).type(), context)) {
            phase.readTablePartition(Phase.ROUTE_ROWS, child, chunk, (unit, rows) -> {
                ColumnVector ids = rows.getColumn(schema.idColumn());
                int[] parentRows = new int[rows.rowCount()];
                boolean hasOrphans = false;
                for (int row = 0; row < parentRows.length; row++) {
                    parentRows[row] = parents.find(ids, row);
                    if (parentRows[row] == IdTable.ABSENT) {
                        hasOrphans = true;
                    } else {
                        offsets[parentRows[row] + 1]++;
                    }
                }

                if (!hasOrphans) {
                    addChildren(children, indexes, unit, rows, parentRows);
                    return;
                }
                int[] childRows = IntStream.range(0, parentRows.length)
                        .filter(row -> parentRows[row] != IdTable.ABSENT)
                        .toArray();
                addChildren(
                        children,
                        indexes,
                        unit,
                        Batches.gather(rows, childRows, 0, childRows.length),
                        Arrays.stream(childRows).map(row -> parentRows[row]).toArray());
                int[] orphanRows = IntStream.range(0, parentRows.length)
                        .filter(row -> parentRows[row] == IdTable.ABSENT)
                        .toArray();
                Batch unattached = Batches.gather(rows, orphanRows, 0, orphanRows.length);
                orphans.add(unit, unattached, unattached.getColumn(schema.idColumn()));
                addUnknownParents(
                        ids,
                        Arrays.stream(orphanRows).filter(row -> !ids.isNull(row) && !sentinelIds.containsId(ids, row)));
            });

            for (int parent = 0; parent < parents.getSize(); parent++) {
                offsets[parent + 1] = Math.addExact(offsets[parent + 1], offsets[parent]);
            }
            nextOrphanRow = offsets[parents.getSize()];
            writer.writeChildren(
                    schema.name(),
                    offsets,
                    concatenate(children.finish(offsets), orphans.finish(rows -> indexOrphans(indexes, rows))));
        }
        indexes.forEach(IndexEntryWriter::flushEntries);
    }

    private void addUnknownParents(ColumnVector ids, IntStream rows) {
        rows.forEach(row -> {
            int size = unknownParents.getSize();
            if (unknownParents.add(ids, row) == size) {
                parentIndexes.getFirst().addEntry(IdKeys.getKey(ids, row), RowLocation.ORPHANS);
            }
        });
    }

    private static void addChildren(
            ChildSorter children, List<IndexEntryWriter> indexes, int unit, Batch rows, int[] parentRows) {
        indexes.forEach(index -> index.addRows(rows, row -> parentRows[row]));
        children.add(unit, rows, new IntColumn(parentRows, null));
    }

    private void indexOrphans(List<IndexEntryWriter> indexes, Batch rows) {
        indexes.forEach(index -> index.addRows(rows, row -> RowLocation.encodeOrphanBlock(nextOrphanRow + row)));
        nextOrphanRow += rows.rowCount();
    }

    private static BatchSource concatenate(BatchSource first, BatchSource second) {
        Deque<BatchSource> sources = new ArrayDeque<>(List.of(first, second));
        return () -> {
            for (; !sources.isEmpty(); sources.removeFirst()) {
                Batch batch = sources.getFirst().readBatch();
                if (batch != null) {
                    return batch;
                }
            }
            return null;
        };
    }
}

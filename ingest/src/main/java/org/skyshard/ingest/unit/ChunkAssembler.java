package org.skyshard.ingest.unit;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.io.SpillableArray;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.proto.TableExtension;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.RowLocation;

/** WRITE_CHUNKS for loaded rows: sorts one partitioned table's rows of a chunk, and those of its children. */
final class ChunkAssembler {
    private final LoadPhase phase;
    private final ChunkInput input;
    private final int table;
    private final int[] childTables;
    private final ChunkWriter writer;
    private final UnitResources context;
    /** The number of a parent ID is its row. */
    private final IdTable parents;

    private int parentCount;
    private final IdTable unknownParents;
    private final UnitFileWriter output;
    private final List<IndexEntryWriter> parentIndexes;
    private int nextOrphanRow;

    ChunkAssembler(ChunkInput input, int table, ChunkWriter writer, UnitFileWriter output, UnitResources context) {
        this.output = output;

        this.input = input;
        phase = input.phase();
        this.table = table;
        this.writer = writer;
        this.context = context;
        parents = new IdTable(context.getAllocator());
        unknownParents = new IdTable(context.getAllocator());
        childTables = input.selectWrittenTables(phase.findChildren(table));
        parentIndexes = createIndexWriters(table);
    }

    /** Also writes the tables' index entries to the unit's output. */
    void writeTables() {
        TableSchema schema = phase.getTable(table);
        if (phase.isStored(table)) {
            phase.getStoredParents().readRows(phase, schema.name(), input.chunk(), this::addStoredParents);
        } else {
            writeParents(schema);
        }
        for (int child : childTables) {
            writeChildren(child);
        }
        parentIndexes.forEach(IndexEntryWriter::flushEntries);
        parents.close();
        unknownParents.close();
    }

    private List<IndexEntryWriter> createIndexWriters(int indexedTable) {
        TableSchema schema = phase.getTable(indexedTable);
        return IntStream.range(0, schema.listIndexes().size())
                .mapToObj(index -> new IndexEntryWriter(
                        schema,
                        index,
                        input.getIndexChunkId(indexedTable),
                        entries -> output.writeRows(phase.getIndexPartition(indexedTable, index), entries)))
                .toList();
    }

    private void addStoredParents(Batch keys) {
        writer.addStoredRows(phase.getTable(table).name(), keys);
        IntStream.range(0, keys.rowCount()).forEach(row -> parents.add(keys.getColumn(0), row));
    }

    private void writeParents(TableSchema schema) {
        TableExtension extension = input.getExtension(table);
        parentCount = extension.getKeptRows().getRowCount();
        if (childTables.length > 0) {
            input.readKeptKeys(table, this::addStoredParents);
        }
        try (StableSorter sorter = createParentSorter()) {
            BatchSource unmovedRows = () -> null;
            if (extension.getKeepsIndexEntries()) {
                unmovedRows = input.openMergedRows(table, rows -> addParents(rows, schema.idColumn()));
            } else {
                input.readMergedRows(table, (unit, rows) -> sortParents(sorter, unit, rows));
            }
            input.readRoutedRows(table, (unit, rows) -> sortParents(sorter, unit, rows));
            BatchSource sortedRows = sorter.finish(rows -> {
                parentIndexes.forEach(index -> index.addRows(rows, row -> parentCount + row));
                addParents(rows, schema.idColumn());
            });
            writer.writeTable(
                    schema.name(),
                    BatchSource.concatenate(List.of(unmovedRows, sortedRows).iterator()));
        }
        try (StableSorter sorter = createParentSorter()) {
            input.readOverlapRows(table, (unit, rows) -> sortParents(sorter, unit, rows));
            writer.writeOverlap(schema.name(), sorter.finish(_ -> {}));
        }
    }

    /** CHECK_IDS has found the IDs distinct. Only children need them in memory. */
    private void addParents(Batch rows, int idColumn) {
        parentCount += rows.rowCount();
        if (childTables.length > 0) {
            for (int row = 0; row < rows.rowCount(); row++) {
                parents.add(rows.getColumn(idColumn), row);
            }
        }
    }

    private StableSorter createParentSorter() {
        TableSchema schema = phase.getTable(table);
        return new StableSorter(
                schema,
                schema.hasPosition()
                        ? DataType.BIGINT
                        : schema.columns().get(schema.idColumn()).type(),
                context);
    }

    private void sortParents(StableSorter sorter, int unit, Batch rows) {
        TableSchema schema = phase.getTable(table);
        if (schema.hasPosition()) {
            long[] indexes = new long[rows.rowCount()];
            Arrays.setAll(indexes, Positions.getPositions(schema, rows)::getIndex);
            sorter.add(unit, rows, new LongColumn(indexes, null));
        } else {
            sorter.add(unit, rows, rows.getColumn(schema.idColumn()));
        }
    }

    private void writeChildren(int child) {
        TableSchema schema = phase.getTable(child);

        List<IndexEntryWriter> indexes = createIndexWriters(child);
        boolean keepsIndexEntries = input.getExtension(child).getKeepsIndexEntries();
        IdTable sentinelIds = IdTable.collectSentinelIds(schema);
        try (SpillableArray offsets = new SpillableArray(context.getAllocator());
                ChildSorter children = new ChildSorter(schema, parents.getSize(), context);
                StableSorter orphans = new StableSorter(
                        schema, schema.columns().get(schema.idColumn()).type(), context)) {
            offsets.appendZeros(Integer.BYTES * (parents.getSize() + 1L));
            input.readRows(child, (unit, rows) -> {
                boolean isIndexed = keepsIndexEntries && unit == ChunkInput.MERGED_UNIT;
                List<IndexEntryWriter> rowIndexes = isIndexed ? List.of() : indexes;
                ColumnVector ids = rows.getColumn(schema.idColumn());
                int[] parentRows = new int[rows.rowCount()];
                boolean hasOrphans = false;
                for (int row = 0; row < parentRows.length; row++) {
                    parentRows[row] = parents.find(ids, row);
                    if (parentRows[row] == IdTable.ABSENT) {
                        hasOrphans = true;
                    } else {
                        offsets.setInt(parentRows[row] + 1L, offsets.getInt(parentRows[row] + 1L) + 1);
                    }
                }

                if (!hasOrphans) {
                    addChildren(children, rowIndexes, unit, rows, parentRows);
                    return;
                }
                int[] childRows = IntStream.range(0, parentRows.length)
                        .filter(row -> parentRows[row] != IdTable.ABSENT)
                        .toArray();
                addChildren(
                        children,
                        rowIndexes,
                        unit,
                        Batches.gather(rows, childRows, 0, childRows.length),
                        Arrays.stream(childRows).map(row -> parentRows[row]).toArray());
                int[] orphanRows = IntStream.range(0, parentRows.length)
                        .filter(row -> parentRows[row] == IdTable.ABSENT)
                        .toArray();
                Batch unattached = Batches.gather(rows, orphanRows, 0, orphanRows.length);
                orphans.add(unit, unattached, unattached.getColumn(schema.idColumn()));
                if (isIndexed) {
                    return;
                }
                if (keepsIndexEntries) {
                    indexes.forEach(index -> index.addRows(unattached, _ -> RowLocation.ORPHANS));
                }
                addUnknownParents(
                        ids,
                        Arrays.stream(orphanRows).filter(row -> !ids.isNull(row) && !sentinelIds.containsId(ids, row)));
            });

            for (int parent = 0; parent < parents.getSize(); parent++) {
                offsets.setInt(parent + 1L, Math.addExact(offsets.getInt(parent + 1L), offsets.getInt(parent)));
            }
            IntSequence childOffsets = new IntSequence(parents.getSize() + 1, offsets::getInt);
            nextOrphanRow = offsets.getInt(parents.getSize());
            BatchSource sortedOrphans =
                    orphans.finish(rows -> indexOrphans(keepsIndexEntries ? List.of() : indexes, rows));
            writer.writeChildren(
                    schema.name(),
                    childOffsets,
                    BatchSource.concatenate(List.of(children.finish(childOffsets), sortedOrphans)
                            .iterator()),
                    input.openKeptFiles(child));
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
}

package org.skyshard.storage.release;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.parquet.ParquetWriter.Layout;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;

/**
 * Writes the files of one chunk, as {@link ReleaseFiles} describes. A table without rows gets no file. Rows that are in
 * the wrong chunk, under the wrong parent or out of order cause IllegalArgumentException. For one thread.
 */
public final class ChunkWriter {
    private final Path root;
    private final String directory;
    private final List<TableSchema> tables;
    private final ChunkEntry chunk;
    private final Map<Integer, ChunkTableEntry.Builder> parts = new TreeMap<>();
    private final Map<String, ParentRows> parents = new HashMap<>();
    private final SpillAllocator allocator;

    /** Keeps the IDs and positions of parent rows in the heap. */
    public ChunkWriter(Path root, String directory, List<TableSchema> tables, int chunkId, int order, long cell) {
        this(root, directory, tables, chunkId, order, cell, SpillAllocator.createInHeap());
    }

    /** {@code tables} are all tables of the release, in the manifest's order. {@code allocator} holds the IDs and positions of parent rows. */
    public ChunkWriter(
            Path root,
            String directory,
            List<TableSchema> tables,
            int chunkId,
            int order,
            long cell,
            SpillAllocator allocator) {
        this.allocator = allocator;
        this.root = root;
        this.directory = directory;
        this.tables = List.copyOf(tables);
        chunk = ChunkEntry.newBuilder()
                .setId(chunkId)
                .setOrder(order)
                .setCell(cell)
                .build();
    }

    /** Returns the entry's files, with names relative to the root. */
    public static List<StoredFile> listFiles(String directory, ChunkEntry chunk) {
        return chunk.getTablesList().stream()
                .flatMap(part -> Stream.of(part.getRows(), part.getOverlap()))
                .flatMap(files -> FileParts.listFiles(files).stream())
                .map(file -> ReleaseFiles.toStoredFile(directory, file))
                .toList();
    }

    /** Writes a partitioned table's rows, which are in order-29 HEALPix order if they have a position. Call it before its children. */
    public void writeTable(String table, BatchSource rows) {
        FileEntry file = writeFile(
                table,
                "rows",
                ReleaseFiles.choosePartitionedLayout(getSchema(table).columns().size()),
                rows,
                ReleaseFiles.NO_OFFSETS,
                null,
                batch -> addStoredRows(
                        table,
                        new Batch(
                                batch.rowCount(),
                                Lists.transform(getSchema(table).listKeyColumns(), batch::getColumn))));
        if (file != null) {
            getPart(table).setRows(file);
        }
    }

    /** Takes the place of {@link #writeTable} for the next rows of a parent that is stored already. They have only {@link TableSchema#listKeyColumns}. */
    public void addStoredRows(String table, Batch rows) {
        getParents(table).addRows(rows);
    }

    public void writeOverlap(String table, BatchSource rows) {
        FileEntry file =
                writeFile(table, "overlap", ReleaseFiles.CHILD_LAYOUT, rows, ReleaseFiles.NO_OFFSETS, null, _ -> {});
        if (file != null) {
            getPart(table).setOverlap(file);
        }
    }

    /**
     * Writes a child table's rows: in parent order, then the orphans by parent ID with NULLs last. The rows of
     * one parent ID follow {@link TableSchema#orderColumns}.
     *
     * @param offsets parent row count + 1 offsets; the children of parent i are rows {@code [offsets[i], offsets[i + 1])}
     */
    public void writeChildren(String table, int[] offsets, BatchSource rows) {
        writeChildren(table, IntSequence.wrapArray(offsets), rows, null);
    }

    /** Writes a file that follows {@code olderFiles}. The offsets, and the counts and bounds of the result, are those of {@code rows} alone. */
    public void writeChildren(String table, IntSequence offsets, BatchSource rows, @Nullable ChunkTable olderFiles) {
        TableSchema schema = getSchema(table);
        ParentRows parentRows = getParents(schema.parent());
        checkArgument(
                offsets.size() == parentRows.getRowCount() + 1 && offsets.getValue(0) == 0,
                "table %s has %s child offsets for %s parent rows",
                table,
                offsets.size(),
                parentRows.getRowCount());
        ChildChecker checker = new ChildChecker(schema, parentRows, offsets);
        ChildOrderChecker orderChecker = new ChildOrderChecker(schema);
        ChildInterleaver interleaver = olderFiles == null ? null : new ChildInterleaver(schema, olderFiles, offsets);
        FileEntry file = writeFile(table, "rows", ReleaseFiles.CHILD_LAYOUT, rows, offsets, interleaver, batch -> {
            checker.addRows(batch);
            orderChecker.checkRows(batch);
            if (interleaver != null) {
                interleaver.addRows(batch);
            }
        });
        int orphanCount = checker.rowCount - offsets.getValue(offsets.size() - 1);
        checkArgument(orphanCount >= 0, "table %s has %s rows, fewer than its offsets", table, checker.rowCount);
        if (file != null) {
            getPart(table)
                    .setRows(file)
                    .setDisplacement(checker.displacement)
                    .setOrphanCount(orphanCount)
                    .setIsOrderVerified(!schema.orderColumns().isEmpty())
                    .setOrphanRadius(checker.orphanRadius);
        }
    }

    public ChunkEntry finish() {
        ChunkEntry.Builder entry = chunk.toBuilder();
        parts.values().forEach(entry::addTables);
        return entry.build();
    }

    private @Nullable FileEntry writeFile(
            String table,
            String kind,
            Layout layout,
            BatchSource rows,
            IntSequence offsets,
            @Nullable ChildInterleaver interleaver,
            Consumer<Batch> observer) {
        Batch first = rows.readBatch();
        while (first != null && first.rowCount() == 0) {
            first = rows.readBatch();
        }
        if (first == null) {
            return null;
        }
        BatchSource head = BatchSource.of(List.of(first));
        BatchSource observed = () -> {
            Batch batch = head.readBatch();
            batch = batch == null ? rows.readBatch() : batch;
            if (batch != null) {
                observer.accept(batch);
            }
            return batch;
        };
        String name = table + "/" + kind + "/" + chunk.getId() + ".parquet";
        return ReleaseFiles.writeFile(
                root, directory, name, getSchema(table).columns(), layout, observed, offsets, interleaver);
    }

    private TableSchema getSchema(String table) {
        return tables.get(ReleaseFiles.findTable(tables, table));
    }

    private ParentRows getParents(String table) {
        return parents.computeIfAbsent(
                table,
                _ -> new ParentRows(
                        getSchema(table).selectKeyColumns(),
                        chunk.getOrder(),
                        chunk.getCell(),
                        tables.stream().anyMatch(child -> child.parent().equals(table)),
                        allocator));
    }

    private ChunkTableEntry.Builder getPart(String table) {
        return parts.computeIfAbsent(
                ReleaseFiles.findTable(tables, table),
                index -> ChunkTableEntry.newBuilder().setTable(index));
    }

    /** Verifies the child offsets and measures the position bounds. */
    private static final class ChildChecker {
        private final TableSchema table;
        private final ParentRows parents;
        private final IntSequence offsets;
        private int parent;
        private int rowCount;
        private double displacement;
        private double orphanRadius = -1;

        ChildChecker(TableSchema table, ParentRows parents, IntSequence offsets) {
            this.table = table;
            this.parents = parents;
            this.offsets = offsets;
        }

        void addRows(Batch batch) {
            ColumnVector ids = batch.getColumn(table.idColumn());
            double[] ra = Coordinates.readCoordinate(batch, table.raColumn());
            double[] dec = Coordinates.readCoordinate(batch, table.decColumn());
            for (int row = 0; row < batch.rowCount(); row++, rowCount++) {
                while (parent < parents.getRowCount() && rowCount >= offsets.getValue(parent + 1)) {
                    parent++;
                }
                if (parent == parents.getRowCount()) {
                    orphanRadius = Math.max(orphanRadius, parents.getCenterDistance(ra[row], dec[row]));
                    continue;
                }
                if (ids.isNull(row) || IdKeys.getKey(ids, row) != parents.getKey(parent)) {
                    throw new IllegalArgumentException("row " + rowCount + " of table " + table.name()
                            + " has parent ID " + ids.getObject(row) + ", which is not that of parent row " + parent);
                }
                displacement = Math.max(displacement, parents.boundDistance(parent, ra[row], dec[row]));
            }
        }
    }
}

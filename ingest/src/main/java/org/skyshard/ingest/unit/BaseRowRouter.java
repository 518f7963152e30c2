package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.skyshard.common.io.SpillableArray;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.merge.ChunkParts;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;

/**
 * ROUTE_ROWS for the base's files of an extended table that cannot stay: all those of a chunk that is split, and a child table's
 * from the oldest with an orphan whose parent is among the new rows.
 */
final class BaseRowRouter {
    private final LoadPhase phase;
    private final UnitRequest unit;
    private final BaseFiles files;
    private final TableSchema table;
    private final ChunkMap chunks;

    /** The new parents of this unit's orphans, and their chunks. */
    private final IdTable adoptedIds = new IdTable();

    private final IntArrayList adoptedChunks = new IntArrayList();

    BaseRowRouter(LoadPhase phase, UnitRequest unit, BaseFiles files) {
        this.phase = phase;
        this.unit = unit;
        this.files = files;
        table = phase.getTable(unit.getTable());
        chunks = phase.getChunks();
    }

    UnitResult routeRows(UnitFileWriter output, UnitResources context) throws IOException {
        boolean isChild = table.kind() == TableKind.CHILD;
        int parent = isChild ? phase.findParent(unit.getTable()) : unit.getTable();
        if (isChild) {
            readAdoptions();
        }
        UnitResult.Builder result = UnitResult.newBuilder();
        try (RowPartitioner partitioner =
                phase.createPartitioner(BaseChunkColumn.listRoutedTypes(table, unit), 0, output, context)) {
            for (int baseChunk : unit.getStoredChunksList()) {
                BaseChunk chunk = new BaseChunk(phase, files, parent, baseChunk);
                if (!isChild) {
                    routeParents(chunk, partitioner);
                }
                try (IdTable parents = new IdTable(context.getAllocator());
                        SpillableArray indexes = new SpillableArray(context.getAllocator())) {
                    result.addUnroutedFileCounts(
                            isChild ? routeChildren(baseChunk, chunk, partitioner, parents, indexes) : 0);
                }
                files.close();
            }
            partitioner.finish();
        }
        return result.build();
    }

    private void readAdoptions() {
        Set<Integer> baseChunks = Set.copyOf(unit.getStoredChunksList());
        int firstUnit = phase.getFirstIdUnit(table.parent());
        int endUnit = firstUnit + phase.getContext().getIdPartitionCount();
        phase.getInput().readPartition(Phase.CHECK_IDS, firstUnit, endUnit, IdChecker.ADOPTION_PARTITION, (_, rows) -> {
            for (int row = 0; row < rows.rowCount(); row++) {
                if (baseChunks.contains(((IntColumn) rows.getColumn(2)).values()[row])
                        && adoptedIds.add(rows.getColumn(0), row) == adoptedChunks.size()) {
                    adoptedChunks.add(chunks.findChunk(((LongColumn) rows.getColumn(1)).values()[row]));
                }
            }
        });
    }

    /** The overlap of the chunks outside this one has these rows already. */
    private void routeParents(BaseChunk chunk, RowPartitioner partitioner) {
        ChunkTableEntry part = chunk.getPart(unit.getTable());
        Consumer<Batch> overlapRouter = rows -> RowRouter.routeOverlap(
                phase,
                table,
                rows,
                Positions.getPositions(table, rows)::getIndex,
                target -> chunk.containsIndex(chunks.getStart(target)),
                partitioner);
        files.readFiles(part.getOverlap(), table.columns().size(), overlapRouter);
        files.readFiles(
                part.getRows(),
                table.columns().size(),
                overlapRouter.andThen(rows -> partitioner.addRows(
                        rows,
                        Arrays.stream(chunk.locateParents(table, rows))
                                .mapToInt(chunks::findChunk)
                                .toArray())));
    }

    /** Returns the number of files that stay. {@code parents} and their {@code indexes} are empty at first. */
    private int routeChildren(
            int baseChunk, BaseChunk chunk, RowPartitioner partitioner, IdTable parents, SpillableArray indexes) {
        ChunkTableEntry part = chunk.getPart(unit.getTable());
        int firstChunk = chunks.findChunk(chunk.getStartIndex());
        boolean isSplit = chunk.containsIndex(chunks.getEnd(firstChunk));

        if (isSplit) {
            BiConsumer<ColumnVector, long[]> addParents = (ids, parentIndexes) -> {
                IntStream.range(0, parentIndexes.length).forEach(row -> parents.add(ids, row));
                Arrays.stream(parentIndexes).forEach(indexes::appendLong);
            };
            chunk.readParents(addParents);
            BaseChunk.UnknownParents unknown = chunk.readUnknownParents((_, _) -> {});
            addParents.accept(unknown.ids().getVector(), unknown.indexes().toLongArray());
        }
        int keptFileCount = isSplit ? 0 : countUnaffectedFiles(part);
        ParentRuns runs = new ParentRuns(table);
        FileEntry routedFiles = FileParts.selectFiles(
                part.getRows(),
                keptFileCount,
                FileParts.listFiles(part.getRows()).size());
        files.readFiles(routedFiles, table.columns().size(), rows -> {
            ColumnVector ids = rows.getColumn(table.idColumn());
            Positions positions = Positions.getPositions(table, rows);
            int[] rowChunks = new int[rows.rowCount()];
            runs.visitRuns(ids, rows.rowCount(), (start, end, _) -> {
                int adopted = adoptedIds.find(ids, start);
                int target = adopted != IdTable.ABSENT ? adoptedChunks.getInt(adopted) : firstChunk;
                if (isSplit && adopted == IdTable.ABSENT) {
                    target = chunks.findChunk(
                            runs.isUnattached(ids, start)
                                    ? chunk.confineIndex(positions.getIndex(start), start)
                                    : indexes.getLong(parents.find(ids, start)));
                }
                Arrays.fill(rowChunks, start, end, target);
            });
            partitioner.addRows(BaseChunkColumn.addColumn(rows, baseChunk), rowChunks);
        });
        return keptFileCount;
    }

    /** Returns the number of files before the first with an adopted orphan. */
    private int countUnaffectedFiles(ChunkTableEntry part) {
        List<FileEntry> entries = FileParts.listFiles(part.getRows());
        for (int index = 0; index < entries.size(); index++) {
            FileEntry file = entries.get(index);
            int orphanCount = ChunkParts.countOrphans(part, index + 1) - ChunkParts.countOrphans(part, index);
            AtomicBoolean isAffected = new AtomicBoolean();
            files.readColumns(
                    file,
                    List.of(table.idColumn()),
                    file.getRowCount() - orphanCount,
                    rows -> isAffected.set(isAffected.get()
                            || IntStream.range(0, rows.rowCount())
                                    .anyMatch(row -> adoptedIds.containsId(rows.getColumn(0), row))));
            if (isAffected.get()) {
                return index;
            }
        }
        return entries.size();
    }
}

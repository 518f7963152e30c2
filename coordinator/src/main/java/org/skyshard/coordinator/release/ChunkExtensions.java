package org.skyshard.coordinator.release;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Ints;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.TableExtension;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.storage.merge.ChunkParts;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.TableEntry;
import org.skyshard.storage.release.IndexChunks;

/**
 * Decides which of the base's files each chunk keeps, and which it merges with its new rows. A <em>family</em> is a partitioned table
 * with its children. One that is <em>rebuilt</em> in a chunk is sorted and indexed anew there, as by a first load. For one thread.
 */
final class ChunkExtensions {
    /** Returns the default instance for a table that does not extend the base. */
    interface BaseParts {
        ChunkTableEntry getPart(int baseChunk, int table);
    }

    private final List<TableSchema> tables;
    private final ChunkMap baseChunks;
    private final ChunkMap chunks;
    private final BaseParts baseParts;

    /** By table and partition of ROUTE_ROWS. */
    private final long[][] routedRowCounts;

    /** By table and base chunk, if ROUTE_ROWS has read that chunk. */
    private final Table<Integer, Integer, Integer> unroutedFileCounts = HashBasedTable.create();

    /** By chunk and table, for the tables that WRITE_CHUNKS writes. */
    private final Table<Integer, Integer, TableExtension> extensions = TreeBasedTable.create();

    ChunkExtensions(List<TableSchema> tables, ChunkMap baseChunks, ChunkMap chunks, BaseParts baseParts) {
        this.tables = tables;
        this.baseChunks = baseChunks;
        this.chunks = chunks;
        this.baseParts = baseParts;
        routedRowCounts = new long[tables.size()][2 * chunks.getChunkCount()];
    }

    int findBaseChunk(int chunk) {
        return baseChunks.findChunk(chunks.getStart(chunk));
    }

    boolean isSplit(int baseChunk) {
        return chunks.getOrder(chunks.findChunk(baseChunks.getStart(baseChunk))) != baseChunks.getOrder(baseChunk);
    }

    /** Records a unit of ROUTE_ROWS. */
    void addRoutes(UnitRequest unit, UnitResult result) {
        result.getPartitionRowCountsMap()
                .forEach((partition, rowCount) -> routedRowCounts[unit.getTable()][partition] += rowCount);
        for (int index = 0; index < result.getUnroutedFileCountsCount(); index++) {
            unroutedFileCounts.put(unit.getTable(), unit.getStoredChunks(index), result.getUnroutedFileCounts(index));
        }
    }

    /** Call it after the last {@link #addRoutes}. */
    void planChunks(IntPredicate isExtended) {
        Collection<List<Integer>> families = IntStream.range(0, tables.size())
                .filter(table -> tables.get(table).kind() != TableKind.REPLICATED)
                .boxed()
                .collect(Collectors.groupingBy(table -> tables.get(table).getSliceTable()))
                .values();
        for (int chunk = 0; chunk < chunks.getChunkCount(); chunk++) {
            for (List<Integer> family : families) {
                planFamily(chunk, family, isExtended);
            }
        }
    }

    /** A family is rebuilt if no file of its largest table stays, since the others then add little. */
    private void planFamily(int chunk, List<Integer> family, IntPredicate isExtended) {
        if (!isSplit(findBaseChunk(chunk))
                && family.stream()
                        .allMatch(table -> routedRowCounts[table][chunk] + getOverlapRowCount(chunk, table) == 0)) {
            return;
        }
        Map<Integer, FileDivision> divisions = Maps.toMap(
                family,
                table -> FileDivision.divideFiles(
                        getUnroutedPart(chunk, table).getRows(),
                        routedRowCounts[table][chunk],
                        chunks.getStart(chunk)));
        boolean isRebuilt = Collections.max(divisions.values(), Comparator.comparingLong(FileDivision::getBaseBytes))
                        .kept()
                        .getRowCount()
                == 0;
        divisions.forEach((table, division) -> {
            FileDivision rows = isRebuilt ? division.mergeAllFiles() : division;
            FileDivision overlap = FileDivision.divideFiles(
                    getUnroutedPart(chunk, table).getOverlap(),
                    getOverlapRowCount(chunk, table),
                    chunks.getStart(chunk));
            if (isRebuilt || rows.hasNewFile() || tables.get(table).kind() == TableKind.PARTITIONED) {
                extensions.put(
                        chunk,
                        table,
                        TableExtension.newBuilder()
                                .setTable(table)
                                .setKeptRows(rows.kept())
                                .setMergedRows(rows.merged())
                                .setMergedOverlap((isRebuilt ? overlap.mergeAllFiles() : overlap).merged())
                                .setKeepsIndexEntries(!isRebuilt && isExtended.test(table))
                                .build());
            }
        });
    }

    /** See {@code TableEntry.index_chunk_ids}. Returns no IDs if all equal their chunks. */
    List<Integer> listIndexChunkIds(int table, TableEntry base) {
        int lastId = base.getIndexChunkIdsList().stream().reduce(baseChunks.getChunkCount() - 1, Math::max);
        int[] ids = new int[chunks.getChunkCount()];
        for (int chunk = 0; chunk < ids.length; chunk++) {
            TableExtension extension = extensions.get(chunk, table);
            if (extension == null || extension.getKeepsIndexEntries()) {
                ids[chunk] = IndexChunks.getIndexChunkId(base, findBaseChunk(chunk));
            } else {
                lastId = Math.incrementExact(lastId);
                ids[chunk] = lastId;
            }
        }
        return lastId < baseChunks.getChunkCount() ? List.of() : Ints.asList(ids);
    }

    /** Returns the chunk's unit of WRITE_CHUNKS, which has no extensions if the chunk gets no file. */
    UnitRequest.Builder createUnit(int chunk) {
        return UnitRequest.newBuilder()
                .setChunk(chunk)
                .addAllExtensions(extensions.row(chunk).values());
    }

    /** Returns the entry of a chunk whose new files are in {@code written}. */
    ChunkEntry addKeptFiles(ChunkEntry written) {
        Map<Integer, ChunkTableEntry> writtenParts =
                Maps.uniqueIndex(written.getTablesList(), ChunkTableEntry::getTable);
        ChunkEntry.Builder chunk = written.toBuilder().clearTables();
        for (int table = 0; table < tables.size(); table++) {
            TableExtension extension = Objects.requireNonNullElse(
                    extensions.get(written.getId(), table), TableExtension.getDefaultInstance());
            ChunkTableEntry kept = ChunkParts.removeNewestFiles(
                    getUnroutedPart(written.getId(), table),
                    FileParts.listFiles(extension.getMergedRows()).size(),
                    FileParts.listFiles(extension.getMergedOverlap()).size());
            ChunkTableEntry.Builder part =
                    ChunkParts.appendPart(kept, writtenParts.getOrDefault(table, ChunkTableEntry.getDefaultInstance()))
                            .toBuilder();
            if (part.hasRows() || part.hasOverlap()) {
                chunk.addTables(part.setTable(table)
                        .setHasMovedOrphans(
                                kept.hasRows() ? kept.getHasMovedOrphans() : extension.getKeepsIndexEntries()));
            }
        }
        return chunk.build();
    }

    private long getOverlapRowCount(int chunk, int table) {
        return routedRowCounts[table][chunks.getChunkCount() + chunk];
    }

    /** Returns the base's files of the chunk that ROUTE_ROWS has not read. */
    private ChunkTableEntry getUnroutedPart(int chunk, int table) {
        int baseChunk = findBaseChunk(chunk);
        if (isSplit(baseChunk)) {
            return ChunkTableEntry.getDefaultInstance();
        }
        ChunkTableEntry part = baseParts.getPart(baseChunk, table);
        Integer fileCount = unroutedFileCounts.get(table, baseChunk);
        return fileCount == null
                ? part
                : ChunkParts.removeNewestFiles(
                        part, FileParts.listFiles(part.getRows()).size() - fileCount, 0);
    }
}

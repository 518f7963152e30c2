package org.skyshard.ingest.unit;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.replica.WorkerReleases;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkColumnReader;
import org.skyshard.storage.release.ReleaseManifest;

/** Reads the parents of value-added tables, and the tables that a derived load rewrites, from this worker's replicas. Thread-safe. */
public record StoredParents(WorkerReleases releases, FileStore files) {
    /** The source of an ID that only orphans of the release have. That of a parent row is 0. */
    static final long ORPHAN_SOURCE = -1;

    /** READ_KEYS for a stored table. Its output is that of {@link KeyReader}, with the first cell of each ID's chunk. */
    UnitResult readKeys(LoadPhase phase, UnitRequest unit, UnitFileWriter output, UnitResources context)
            throws IOException {
        ReleaseManifest manifest = releases.getManifest(phase.getContext().getParentHash());
        TableSchema keys = phase.getTable(unit.getTable());
        DataType idType = IdTable.getIdType(keys);
        long rowCount = unit.getStoredChunksList().stream()
                .mapToLong(chunk -> manifest.getRowCount(chunk, keys.name()))
                .sum();
        try (RowPartitioner partitioner =
                phase.createPartitioner(List.of(idType, DataType.BIGINT, DataType.BIGINT), rowCount, output, context)) {
            for (int chunk : unit.getStoredChunksList()) {
                context.checkCancelled();
                long cell = KeyReader.getCell(phase.getChunks().getStart(chunk), ChunkPlanner.MAXIMUM_ORDER);
                try (IdTable orphanIds = new IdTable(context.getAllocator())) {
                    readIds(
                            manifest,
                            keys.name(),
                            chunk,
                            idType,
                            orphanIds,
                            (ids, source) -> writeKeys(phase, ids, cell, source, partitioner));
                }
            }
            partitioner.finish();
        }
        return UnitResult.getDefaultInstance();
    }

    private static void writeKeys(
            LoadPhase phase, ColumnBuilder ids, long cell, long source, RowPartitioner partitioner) {
        long[] cells = new long[ids.getRowCount()];
        Arrays.fill(cells, cell);
        long[] sources = new long[cells.length];
        Arrays.fill(sources, source);
        ColumnVector values = ids.build();
        int[] partitions = new int[cells.length];
        Arrays.setAll(partitions, row -> phase.getIdPartition(values, row));
        if (cells.length > 0) {
            partitioner.addRows(
                    new Batch(
                            cells.length, List.of(values, new LongColumn(cells, null), new LongColumn(sources, null))),
                    partitions);
        }
    }

    /** Passes the base's rows of the unit's chunks. {@code projection} has the name that the table has in the derived release. */
    void readRewrittenRows(
            LoadPhase phase,
            UnitRequest unit,
            TableSchema projection,
            ExecutionContext context,
            InputReader.RowConsumer consumer) {
        ReleaseManifest manifest = releases.getManifest(phase.getContext().getParentHash());
        String table = phase.getContext().getTables(unit.getTable()).getBaseTable();
        List<String> names =
                ColumnNames.getNames(manifest.getSchema().getTable(table).columns());
        List<Integer> columns = projection.columns().stream()
                .map(column -> names.indexOf(column.name()))
                .toList();
        for (int chunk : unit.getStoredChunksList()) {
            // The chunk replaces the unit, whose number may differ between attempts.
            AtomicLong nextSource = new AtomicLong(InputSplits.getSource(chunk, 0));
            readColumns(
                    manifest,
                    manifest.getChunkTable(manifest.getChunk(chunk), table).getRows(),
                    columns,
                    0,
                    rows -> {
                        context.checkCancelled();
                        consumer.acceptRows(nextSource.getAndAdd(rows.rowCount()), rows);
                    });
        }
    }

    /** Passes the ID and the position of a stored table's rows in a chunk. */
    void readRows(LoadPhase phase, String tableName, int chunk, Consumer<Batch> consumer) {
        ReleaseManifest manifest = releases.getManifest(phase.getContext().getParentHash());
        TableSchema table = manifest.getSchema().getTable(tableName);
        readColumns(
                manifest,
                manifest.getChunkTable(manifest.getChunk(chunk), tableName).getRows(),
                table.listKeyColumns(),
                0,
                consumer);
    }

    /** Passes batches of the IDs of a chunk's parent rows, and then of the distinct parent IDs of its orphans other than sentinels, with their source. */
    private void readIds(
            ReleaseManifest manifest,
            String tableName,
            int chunk,
            DataType idType,
            IdTable orphanIds,
            ObjLongConsumer<ColumnBuilder> consumer) {
        ChunkEntry entry = manifest.getChunk(chunk);
        readColumns(
                manifest,
                manifest.getChunkTable(entry, tableName).getRows(),
                List.of(manifest.getSchema().getTable(tableName).idColumn()),
                0,
                rows -> {
                    ColumnBuilder ids = ColumnBuilder.create(idType);
                    IntStream.range(0, rows.rowCount()).forEach(row -> IdTable.appendId(rows.getColumn(0), row, ids));
                    consumer.accept(ids, 0);
                });
        for (TableSchema child : manifest.getSchema().tables()) {
            if (child.parent().equals(tableName)) {
                IdTable sentinelIds = IdTable.collectSentinelIds(child);
                ChunkTableEntry part = manifest.getChunkTable(entry, child.name());
                readColumns(
                        manifest,
                        part.getRows(),
                        List.of(child.idColumn()),
                        part.getRows().getRowCount() - part.getOrphanCount(),
                        rows -> {
                            ColumnBuilder ids = ColumnBuilder.create(idType);
                            appendNewIds(rows, sentinelIds, orphanIds, ids);
                            consumer.accept(ids, ORPHAN_SOURCE);
                        });
            }
        }
    }

    private static void appendNewIds(Batch rows, IdTable sentinelIds, IdTable knownIds, ColumnBuilder target) {
        ColumnVector ids = rows.getColumn(0);
        for (int row = 0; row < rows.rowCount(); row++) {
            int size = knownIds.getSize();
            if (!ids.isNull(row) && !sentinelIds.containsId(ids, row) && knownIds.add(ids, row) == size) {
                IdTable.appendId(ids, row, target);
            }
        }
    }

    private void readColumns(
            ReleaseManifest manifest, FileEntry file, List<Integer> columns, int firstRow, Consumer<Batch> consumer) {
        try (ChunkColumnReader reader = new ChunkColumnReader(manifest, files::resolvePath)) {
            reader.readColumns(file, columns, firstRow, consumer);
        }
    }
}

package org.skyshard.ingest.unit;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.common.DataType;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.IdKeys;

/** The rows of input files, as the earlier phases have shuffled them, and of the files of the base that they are merged with. */
record ShuffledRows(LoadPhase phase, UnitResources context, BaseFiles baseFiles, InputDigests digests)
        implements RowSource {

    @Override
    public void writeChunk(UnitRequest unit, int chunk, ChunkWriter writer, UnitFileWriter output) {
        ChunkInput input = new ChunkInput(phase, unit, chunk, baseFiles);
        for (int table : input.selectWrittenTables(phase.findPartitionedTables())) {
            new ChunkAssembler(input, table, writer, output, context).writeTables();
        }
    }

    /** GROUP_INDEX: shuffles the index entries of a range of chunks, or of one shard of the base, by shard, so that no shard reads from every chunk. */
    UnitResult groupIndexEntries(UnitRequest unit, UnitFileWriter output) throws IOException {
        try (RowPartitioner partitioner = phase.createPartitioner(IndexCompactor.ENTRY_TYPES, 0, output, context)) {
            if (unit.hasMergedFiles()) {
                baseFiles.readIndexEntries(unit, createShardRouter(unit.getTable(), unit.getIndex(), partitioner));
            }
            for (int table : phase.findIndexedTables()) {
                for (int index = 0; index < phase.getTable(table).listIndexes().size(); index++) {
                    Consumer<Batch> router = createShardRouter(table, index, partitioner);
                    phase.getInput()
                            .readPartition(
                                    Phase.WRITE_CHUNKS,
                                    unit.getFirstChunk(),
                                    unit.getEndChunk(),
                                    phase.getIndexPartition(table, index),
                                    (_, entries) -> router.accept(entries));
                }
            }
            partitioner.finish();
        }
        return UnitResult.getDefaultInstance();
    }

    private Consumer<Batch> createShardRouter(int table, int index, RowPartitioner partitioner) {
        int shardCount = phase.getContext().getTables(table).getIndexShardCount()
                / phase.getTable(table).listIndexes().size();
        int firstShard = phase.countShardsBefore(table) + index * shardCount;
        return entries -> {
            long[] keys = ((LongColumn) entries.getColumn(0)).values();
            int[] shards = new int[entries.rowCount()];
            Arrays.setAll(shards, entry -> firstShard + IdKeys.getShard(keys[entry], shardCount));
            partitioner.addRows(entries, shards);
        };
    }

    @Override
    public Map<String, BigInteger> readIndexShard(UnitRequest unit, Consumer<BatchSource> reader) {

        try (ExternalSorter sorter =
                new ExternalSorter(IndexCompactor.ENTRY_TYPES, IndexCompactor.ENTRY_ORDER, context)) {
            phase.getInput()
                    .readPartition(
                            Phase.GROUP_INDEX,
                            0,
                            Integer.MAX_VALUE,
                            phase.countShardsBefore(unit.getTable()) + unit.getPartition(),
                            (_, entries) -> sorter.add(new PlainRowBatch(entries)));
            baseFiles.readIndexEntries(unit, entries -> sorter.add(new PlainRowBatch(entries)));
            reader.accept(sorter.finish());
        }
        return Map.of();
    }

    @Override
    public <T> T readReplicatedTable(UnitRequest unit, Function<BatchSource, T> reader) {
        TableSchema table = phase.getTable(unit.getTable());
        BoundsColumns bounds = BoundsColumns.findSortingBounds(table);
        if (bounds != null) {
            try (StableSorter sorter = new StableSorter(table, DataType.BIGINT, context)) {
                readReplicatedRows(unit, rows -> {
                    long[] indexes = new long[rows.rowCount()];
                    Arrays.setAll(
                            indexes,
                            new Positions(rows.getColumn(bounds.ra()), rows.getColumn(bounds.dec()))::getIndex);
                    sorter.add(0, rows, new LongColumn(indexes, null));
                });
                return reader.apply(sorter.finish(_ -> {}));
            }
        }
        // File readers push rows and the writer pulls them, so the rows pass through a spill file.
        try (SpillFile spill = new SpillFile(context)) {
            readReplicatedRows(unit, spill::append);
            try (BatchSource rows = spill.openReader()) {
                return reader.apply(rows);
            }
        }
    }

    private void readReplicatedRows(UnitRequest unit, Consumer<Batch> consumer) {
        TableSchema table = phase.getTable(unit.getTable());
        baseFiles.readFiles(unit.getMergedFiles(), table.columns().size(), consumer);
        InputReader.readRows(phase, unit, table, context, (_, rows) -> {
            digests.addRows(table, rows);
            consumer.accept(rows);
        });
    }
}

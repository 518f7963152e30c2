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
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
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

/** The rows of input files, as the earlier phases have shuffled them. */
record ShuffledRows(LoadPhase phase, ExecutionContext context) implements RowSource {

    @Override
    public void writeChunk(int chunk, ChunkWriter writer, UnitFileWriter output) {
        for (int table : phase.findPartitionedTables()) {
            new ChunkAssembler(phase, chunk, table, writer, output, context).writeTables();
        }
    }

    /** GROUP_INDEX: shuffles the index entries of a range of chunks by shard, so that no shard reads from every chunk. */
    UnitResult groupIndexEntries(UnitRequest unit, UnitFileWriter output) throws IOException {
        try (RowPartitioner partitioner = phase.createPartitioner(IndexCompactor.ENTRY_TYPES, 0, output, context)) {
            for (int table : phase.findIndexedTables()) {
                for (int index = 0; index < phase.getTable(table).listIndexes().size(); index++) {
                    groupIndexEntries(unit, table, index, partitioner);
                }
            }
            partitioner.finish();
        }
        return UnitResult.getDefaultInstance();
    }

    private void groupIndexEntries(UnitRequest unit, int table, int index, RowPartitioner partitioner) {
        int shardCount = phase.getContext().getTables(table).getIndexShardCount()
                / phase.getTable(table).listIndexes().size();
        int firstShard = phase.countShardsBefore(table) + index * shardCount;
        phase.getInput()
                .readPartition(
                        Phase.WRITE_CHUNKS,
                        unit.getFirstChunk(),
                        unit.getEndChunk(),
                        phase.getIndexPartition(table, index),
                        (_, entries) -> {
                            long[] keys = ((LongColumn) entries.getColumn(0)).values();
                            int[] shards = new int[entries.rowCount()];
                            Arrays.setAll(shards, entry -> firstShard + IdKeys.getShard(keys[entry], shardCount));
                            partitioner.addRows(entries, shards);
                        });
    }

    @Override
    public Map<String, BigInteger> readIndexShard(int table, int shard, Consumer<BatchSource> reader) {

        try (ExternalSorter sorter =
                new ExternalSorter(IndexCompactor.ENTRY_TYPES, IndexCompactor.ENTRY_ORDER, context)) {
            phase.getInput()
                    .readPartition(
                            Phase.GROUP_INDEX,
                            0,
                            Integer.MAX_VALUE,
                            phase.countShardsBefore(table) + shard,
                            (_, entries) -> sorter.add(new PlainRowBatch(entries)));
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
                InputReader.readRows(phase, unit, table, context, (_, rows) -> {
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
            InputReader.readRows(phase, unit, table, context, (_, rows) -> spill.append(rows));
            try (BatchSource rows = spill.openReader()) {
                return reader.apply(rows);
            }
        }
    }
}

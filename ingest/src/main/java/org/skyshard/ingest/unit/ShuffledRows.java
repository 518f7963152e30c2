package org.skyshard.ingest.unit;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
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
import org.skyshard.plan.SortKey;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.IdKeys;

/** The rows of input files, as the earlier phases have shuffled them. */
record ShuffledRows(LoadPhase phase, ExecutionContext context) implements RowSource {
    /** The key, the chunk and the row. */
    private static final List<DataType> INDEX_TYPES = List.of(DataType.BIGINT, DataType.INTEGER, DataType.INTEGER);

    @Override
    public void writeChunk(int chunk, ChunkWriter writer, UnitFileWriter output) {
        for (int table : phase.findPartitionedTables()) {
            new ChunkAssembler(phase, chunk, table, writer, output, context).writeTables();
        }
    }

    /** GROUP_INDEX: shuffles the index entries of a range of chunks by shard, so that no shard reads from every chunk. */
    UnitResult groupIndexEntries(UnitRequest unit, UnitFileWriter output) throws IOException {
        try (RowPartitioner partitioner = phase.createPartitioner(INDEX_TYPES, 0, output, context)) {
            for (int table : phase.findIndexedTables()) {
                int firstShard = phase.countShardsBefore(table);
                int shardCount = phase.getContext().getTables(table).getIndexShardCount();
                phase.getInput()
                        .readPartition(
                                Phase.WRITE_CHUNKS, unit.getFirstChunk(), unit.getEndChunk(), table, (_, entries) -> {
                                    long[] keys = ((LongColumn) entries.getColumn(0)).values();
                                    int[] shards = new int[entries.rowCount()];
                                    Arrays.setAll(
                                            shards, entry -> firstShard + IdKeys.getShard(keys[entry], shardCount));
                                    partitioner.addRows(entries, shards);
                                });
            }
            partitioner.finish();
        }
        return UnitResult.getDefaultInstance();
    }

    @Override
    public Map<String, BigInteger> readIndexShard(int table, int shard, Consumer<BatchSource> reader) {
        List<SortKey> sortKeys = IntStream.range(0, INDEX_TYPES.size())
                .mapToObj(column -> SortKey.newBuilder().setColumn(column).build())
                .toList();
        try (ExternalSorter sorter = new ExternalSorter(INDEX_TYPES, sortKeys, context)) {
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
        // File readers push rows and the writer pulls them, so the rows pass through a spill file.
        try (SpillFile spill = new SpillFile(context)) {
            InputReader.readRows(
                    phase, unit, phase.getTable(unit.getTable()), context, (_, rows) -> spill.append(rows));
            try (BatchSource rows = spill.openReader()) {
                return reader.apply(rows);
            }
        }
    }
}

package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BlockCodec;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.proto.Block;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowPartitioner;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.ingest.shuffle.UnitStore;

class RowPartitionerTest {
    private static final int PARTITION_COUNT = 900;
    private static final int BATCH_ROW_COUNT = 500;

    /** The buffer holds 8,000 rows, so writing each buffer by itself would give a partition up to 25 blocks. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25, 100, 400})
    void keepsRowOrderWithFewBlocksForAnyInputSize(int batchCount, @TempDir Path directory) throws IOException {
        LocalFileStore files = new LocalFileStore(directory, 0);
        UnitStore store = new UnitStore(files);
        PhaseKey key = PhaseKey.newBuilder().setRelease("r").build();
        Files.createDirectories(store.resolvePath(key, 1).getParent());
        SplittableRandom random = new SplittableRandom(batchCount);
        // The first buffer has few partitions, and so is not spilled.
        int[] partitions = IntStream.range(0, batchCount * BATCH_ROW_COUNT)
                .map(row -> random.nextInt(row < 9000 ? 5 : PARTITION_COUNT))
                .toArray();
        try (UnitResources resources = new UnitResources(new MemoryBudget(0, null), files);
                UnitFileWriter output = new UnitFileWriter(store.resolvePath(key, 1), 1, PARTITION_COUNT);
                RowPartitioner partitioner =
                        new RowPartitioner(List.of(DataType.INTEGER), partitions.length, 96_000, output, resources)) {
            for (int first = 0; first < partitions.length; first += BATCH_ROW_COUNT) {
                partitioner.addRows(
                        new Batch(
                                BATCH_ROW_COUNT,
                                List.of(new IntColumn(
                                        IntStream.range(first, first + BATCH_ROW_COUNT)
                                                .toArray(),
                                        null))),
                        Arrays.copyOfRange(partitions, first, first + BATCH_ROW_COUNT));
            }
            partitioner.finish();
            output.finish(UnitResult.getDefaultInstance());
            assertThat(resources.getDirectory()).isEmptyDirectory();
        }
        Map<Integer, List<Integer>> expected =
                IntStream.range(0, partitions.length).boxed().collect(Collectors.groupingBy(row -> partitions[row]));
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            List<Block> blocks = store.fetchBlocks(FetchRequest.newBuilder()
                            .setKey(key)
                            .addFingerprints(1)
                            .setPartition(partition)
                            .build())
                    .getBlocksList();
            assertThat(blocks).hasSizeLessThanOrEqualTo(4);
            assertThat(blocks.stream()
                            .flatMap(block -> Batches.toRows(
                                    BlockCodec.decode(block.getRows().toByteArray()))
                                    .stream())
                            .map(List::getFirst)
                            .toList())
                    .isEqualTo(expected.getOrDefault(partition, List.of()));
        }
    }
}

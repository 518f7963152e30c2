package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.FrameCodec;

/** Row {@code r} is routed to the chunks whose bits are set in {@code r}, so the rows cover every combination of chunks. */
class RoutedInputTest {
    private static final int CHUNK_COUNT = 4;
    private static final int ROW_COUNT = 1 << CHUNK_COUNT;
    private static final int STAGE_ID = 0;

    @Test
    void readsEachRowOnceForAnySubsetOfTheRoutedChunks() {
        NodeConfiguration configuration = NodeConfiguration.createLocal(
                "worker-0", NodeRole.WORKER, Path.of("unused"), "", new Settings(Map.of()));
        PartialFetcher fetcher = new PartialFetcher(configuration, new Counters(), null, null, null, null);
        Partial.Builder partial =
                Partial.newBuilder().setRoutedChunks(UnitSets.encode(RoaringBitmap.bitmapOfRange(0, CHUNK_COUNT)));
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            partial.putInlinePartitions(chunk, FrameCodec.encodeFrame(createCopies(chunk)));
        }
        for (int taskMask = 1; taskMask < ROW_COUNT; taskMask++) {
            TaskRequest request = TaskRequest.newBuilder()
                    .setUnits(UnitSets.encode(RoaringBitmap.bitmapOf(listChunks(taskMask))))
                    .putInputs(
                            STAGE_ID,
                            PartialList.newBuilder()
                                    .setRouted(true)
                                    .addPartials(partial)
                                    .build())
                    .build();
            assertThat(readRows(fetcher.openRoutedInput(request, STAGE_ID, new RetryPolicy(0, () -> {}))))
                    .as("taskMask=%d", taskMask)
                    .containsExactlyInAnyOrderElementsOf(Ints.asList(listRows(taskMask)));
        }
    }

    private static Batch createCopies(int chunk) {
        ColumnBuilder rows = ColumnBuilder.create(DataType.BIGINT);
        ColumnBuilder lowerChunks = ColumnBuilder.create(DataType.BINARY);
        int[] routedRows = listRows(1 << chunk);
        for (int row : routedRows) {
            int[] chunks = listChunks(row % (1 << chunk));
            ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES * chunks.length);
            encoded.asIntBuffer().put(chunks);
            rows.appendLong(row);
            lowerChunks.appendBytes(encoded.array(), 0, encoded.capacity());
        }
        return new Batch(routedRows.length, List.of(rows.getVector(), lowerChunks.getVector()));
    }

    private static int[] listChunks(int mask) {
        return IntStream.range(0, CHUNK_COUNT)
                .filter(chunk -> (mask >> chunk & 1) == 1)
                .toArray();
    }

    private static int[] listRows(int chunkMask) {
        return IntStream.range(0, ROW_COUNT)
                .filter(row -> (row & chunkMask) != 0)
                .toArray();
    }

    private static List<Integer> readRows(BatchSource source) {
        List<Integer> rows = new ArrayList<>();
        try (source) {
            for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    rows.add((int) ((LongColumn) batch.getColumn(0)).values()[row]);
                }
            }
        }
        return rows;
    }
}

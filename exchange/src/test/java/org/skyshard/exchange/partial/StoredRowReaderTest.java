package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.executor.api.FrameCodec;

class StoredRowReaderTest {
    private static final int ROW_COUNT = 200_000;
    private static final int BLOCK_COUNT = 8;
    private static final int READER_COUNT = 10;

    /** A block needs two permits. */
    @Test
    void opensBlocksAheadOnlyWithinThePermitsOfAllReaders() {
        ByteString frame = FrameCodec.encodeFrame(new Batch(
                ROW_COUNT, List.of(new LongColumn(new Random(1).longs(ROW_COUNT).toArray(), null))));
        StoredRows.Block block = StoredRows.Block.newBuilder()
                .setFileName("part")
                .setFrames(FrameBlock.newBuilder().setByteCount(frame.size()))
                .build();
        MemoryPool memory = MemoryPool.createStandalone(6 << 20);
        AtomicInteger openedCount = new AtomicInteger();
        List<StoredRowReader> readers = Stream.generate(() -> new StoredRowReader(
                        Collections.nCopies(BLOCK_COUNT, block),
                        (_, _) -> {
                            openedCount.incrementAndGet();
                            return frame.newInput();
                        },
                        memory))
                .limit(READER_COUNT)
                .toList();
        readers.forEach(reader -> assertThat(reader.readBatch()).isNotNull());
        await().during(Duration.ofMillis(200))
                .atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(openedCount).hasValue(READER_COUNT + 2));

        assertThat(Stream.generate(readers.getLast()::readBatch).takeWhile(batch -> batch != null))
                .hasSize(BLOCK_COUNT - 1);
        readers.forEach(StoredRowReader::close);
        await().atMost(Duration.ofMinutes(1)).until(() -> memory.getReservedBytes() == 0);
    }
}

package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.skyshard.common.DataType;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.http.BufferBudget;

class ResultStreamerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int STALLED_COUNT = 100;

    @Test
    void boundsStalledSmallResultsAndSendsALookupMeanwhile() {
        CompletableFuture<Void> reading = new CompletableFuture<>();
        AtomicInteger writingCount = new AtomicInteger();
        FakeResult megabyteResult = createResult(60);
        List<Future<?>> transfers = new ArrayList<>();
        try (ResultStreamer streamer = new ResultStreamer(
                        1,
                        new BufferBudget(MemoryPool.createStandalone(288 << 20)),
                        MemoryPool.createStandalone(192 << 20),
                        Duration.ofDays(1));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                while (transfers.size() < STALLED_COUNT) {
                    transfers.add(executor.submit(
                            () -> streamer.streamResult("anonymous", megabyteResult, ResultFormat.CSV, (_, _) -> {
                                writingCount.incrementAndGet();
                                reading.join();
                            })));
                }
                await().atMost(TIMEOUT).until(() -> writingCount.get() >= 20);
                assertThat(executor.submit(() ->
                                streamer.streamResult("anonymous", createResult(10), ResultFormat.CSV, (_, _) -> {})))
                        .succeedsWithin(TIMEOUT);
                await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> writingCount.get() <= 50);
            } finally {
                reading.complete(null);
            }
            transfers.forEach(transfer -> assertThat(transfer).succeedsWithin(TIMEOUT));
        }
    }

    @ParameterizedTest
    @EnumSource(value = ResultFormat.class, mode = EnumSource.Mode.EXCLUDE, names = "FITS")
    void reservesMemoryForARowThatExceedsASegment(ResultFormat format) throws IOException {
        int rowBytes = 3 << 20;
        FakeResult shortRows = SampleResults.createSingleColumn(
                DataType.VARCHAR, Collections.nCopies(3, "a".repeat(300_000)).toArray());
        FakeResult longRow = SampleResults.createSingleColumn(DataType.VARCHAR, "b".repeat(rowBytes), "c");
        FakeResult result = new FakeResult(
                shortRows.columns(),
                List.of(
                        shortRows.batches().getFirst(),
                        longRow.batches().getFirst(),
                        shortRows.batches().getFirst()));
        MemoryPool downloads = MemoryPool.createStandalone(288 << 20);
        MemoryPool interactiveResults = MemoryPool.createStandalone(192 << 20);
        LongSummaryStatistics reservedBytes = new LongSummaryStatistics();
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        WritableByteChannel channel = Channels.newChannel(file);

        try (ResultStreamer streamer =
                new ResultStreamer(1, new BufferBudget(downloads), interactiveResults, Duration.ofDays(1))) {
            var _ = streamer.streamResult("anonymous", result, format, (bytes, _) -> {
                reservedBytes.accept(downloads.getReservedBytes() + interactiveResults.getReservedBytes());
                channel.write(bytes);
            });
        }

        assertThat(reservedBytes.getMax()).isGreaterThan(10L * rowBytes);
        assertThat(downloads.getReservedBytes() + interactiveResults.getReservedBytes())
                .isZero();
        if (format == ResultFormat.CSV) {
            assertThat(file.toString(StandardCharsets.UTF_8).lines().skip(1).map(String::length))
                    .containsExactly(300_000, 300_000, 300_000, rowBytes, 1, 300_000, 300_000, 300_000);
        }
    }

    /** A batch has 17 kB as CSV. */
    private static FakeResult createResult(int batchCount) {
        FakeResult batch = SampleResults.createSingleColumn(
                DataType.BIGINT, Collections.nCopies(1000, 9007199254740993L).toArray());
        return new FakeResult(
                batch.columns(), Collections.nCopies(batchCount, batch.batches().getFirst()));
    }
}

package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.tap.format.DownloadPacer;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.http.BufferBudget;

class DownloadPacerTest extends ServerFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final FakeResult LARGE_RESULT = createResult(600);

    @TempDir
    Path spillDirectory;

    @Test
    void limitsDownloadsByDefaultUnlessClientsAreLocal() throws IOException {
        assertThat(TapConfiguration.DEFAULT.getDownloadRateLimit(false)).isEqualTo(100_000_000);
        assertThat(TapConfiguration.DEFAULT.getDownloadRateLimit(true)).isZero();
        assertThat(TapConfiguration.readFile(
                                Files.writeString(directory.resolve("http.yaml"), "public_url: https://example.org"))
                        .getDownloadRateLimit(true))
                .isEqualTo(100_000_000);
    }

    /** A slower machine only takes longer. */
    @Test
    void sendsALargeResultNoFasterThanTheLimit() throws Exception {
        long startNanos = System.nanoTime();
        startServer("download_bytes_per_second: 2000000");
        backend.results.put("large", LARGE_RESULT);
        int byteCount = fetchBytes("/tap/sync?QUERY=large&FORMAT=csv").body().length;
        assertThat(byteCount).isGreaterThan(10_000_000);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(4));
    }

    @Test
    void pacesEveryByteOfALargeResultAndNoneOfASmallOne() throws IOException {
        AtomicLong pacedBytes = new AtomicLong();
        DownloadPacer pacer = new DownloadPacer(pacedBytes::addAndGet);
        try (ResultStreamer streamer = new ResultStreamer(
                1,
                new BufferBudget(MemoryPool.createStandalone(288 << 20)),
                MemoryPool.createStandalone(192 << 20),
                spillDirectory,
                TIMEOUT)) {
            var _ = sendResult(streamer, pacer, createResult(500), (_, _) -> {});
            assertThat(pacedBytes).hasValue(0);
            assertThat(sendResult(streamer, pacer, LARGE_RESULT, (_, _) -> {})).isEqualTo(pacedBytes.get());
        }
    }

    @Test
    void disconnectsAStalledClientButNoDownloadThatWaitsForItsTurn() {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        AtomicBoolean waiting = new AtomicBoolean();
        AtomicBoolean interrupted = new AtomicBoolean();
        DownloadPacer pacer = new DownloadPacer(_ -> {
            if (!waiting.getAndSet(true)) {
                turn.join();
                interrupted.set(Thread.interrupted());
            }
        });
        try (ResultStreamer streamer = new ResultStreamer(
                        1,
                        new BufferBudget(MemoryPool.createStandalone(18 << 20)),
                        MemoryPool.createStandalone(12 << 20),
                        spillDirectory,
                        Duration.ofMillis(20));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> stalled = executor.submit(() -> sendResult(streamer, pacer, LARGE_RESULT, (_, _) -> stall()));
            await().atMost(TIMEOUT).untilTrue(waiting);
            Future<?> queued = executor.submit(() -> sendResult(streamer, pacer, LARGE_RESULT, (_, _) -> {}));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            turn.complete(null);
            assertThat(stalled)
                    .failsWithin(TIMEOUT)
                    .withThrowableOfType(ExecutionException.class)
                    .withCauseInstanceOf(InterruptedIOException.class);
            assertThat(interrupted).isFalse();
            assertThat(queued).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void countsOnlyABlockedWriteAsAStallWithoutALimit() throws IOException {
        AtomicReference<ResultStreamer.Output> output = new AtomicReference<>();
        output.set(DownloadPacer.createPacer(0).paceOutput(LARGE_RESULT, (_, _) -> {
            assertThat(output.get().isClientStalled(Duration.ZERO)).isTrue();
            assertThat(output.get().isClientStalled(Duration.ofDays(1))).isFalse();
        }));
        output.get().writeBytes(ByteBuffer.allocate(1), false);
        assertThat(output.get().isClientStalled(Duration.ZERO)).isFalse();
    }

    private static void stall() throws InterruptedIOException {
        try {
            new CountDownLatch(1).await();
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    private static long sendResult(
            ResultStreamer streamer, DownloadPacer pacer, FakeResult result, ResultStreamer.Output output)
            throws IOException {
        return ResultStreamer.getLength(
                streamer.streamResult("alice", result, ResultFormat.CSV, pacer.paceOutput(result, output)));
    }

    /** A batch has 1,000 values, and 17 kB as CSV. */
    private static FakeResult createResult(int batchCount) {
        FakeResult batch = SampleResults.createSingleColumn(
                DataType.BIGINT, Collections.nCopies(1000, 9007199254740993L).toArray());
        return new FakeResult(
                batch.columns(), Collections.nCopies(batchCount, batch.batches().getFirst()));
    }
}

package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.protocol.ResultLayout;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.ResultStreamer;
import org.skyshard.tap.http.BufferBudget;

class ResultStreamerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int STALLED_COUNT = 100;
    private static final int WIDE_COLUMN_COUNT = 400;

    @TempDir
    Path spillDirectory;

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
                        spillDirectory,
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

        try (ResultStreamer streamer = new ResultStreamer(
                1, new BufferBudget(downloads), interactiveResults, spillDirectory, Duration.ofDays(1))) {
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

    /** The first row has 11 MB of arrays. Only the last string needs quotes in TSV. */
    @ParameterizedTest
    @EnumSource(
            value = ResultFormat.class,
            names = {"CSV", "TSV", "VOTABLE_TABLEDATA"})
    @SuppressWarnings("ByteBufferBackingArray")
    void writesTheTextOfAVeryLongRowInPieces(ResultFormat format) throws IOException {
        List<String> strings = new ArrayList<>(Collections.nCopies(4096 * 100, "element é"));
        strings.add("a\t<b>");
        ArrayEncoder arrays = new ArrayEncoder(DataType.VARCHAR_ARRAY);
        arrays.appendElements(
                SampleResults.createSingleColumn(DataType.VARCHAR, strings.toArray())
                        .batches()
                        .getFirst()
                        .getColumn(0),
                0,
                strings.size());
        arrays.finishArray();
        arrays.appendNullArray();
        FakeResult result = createTwoColumns(DataType.VARCHAR_ARRAY, arrays.getVector());
        FakeResult textResult = createTwoColumns(
                DataType.VARCHAR, ArrayText.formatArrays(arrays.getVector(), DataType.VARCHAR_ARRAY, 2));
        LongSummaryStatistics bufferBytes = new LongSummaryStatistics();
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        ByteArrayOutputStream expectedFile = new ByteArrayOutputStream();

        try (ResultStreamer streamer = createStreamer(MemoryPool.createStandalone(2000 << 20))) {
            var _ = streamer.streamResult("anonymous", result, format, (bytes, _) -> {
                bufferBytes.accept(bytes.hasArray() ? bytes.array().length : 0);
                Channels.newChannel(file).write(bytes);
            });
            var _ = streamer.streamResult(
                    "anonymous",
                    textResult,
                    format,
                    (bytes, _) -> Channels.newChannel(expectedFile).write(bytes));
        }

        assertThat(bufferBytes.getMax()).isLessThan(1 << 20);
        String headerEnd = format == ResultFormat.VOTABLE_TABLEDATA ? "<TABLEDATA>" : "\n";
        String text = file.toString(StandardCharsets.UTF_8);
        String expectedText = expectedFile.toString(StandardCharsets.UTF_8);
        assertThat(Arrays.mismatch(
                        text.substring(text.indexOf(headerEnd)).toCharArray(),
                        expectedText.substring(expectedText.indexOf(headerEnd)).toCharArray()))
                .isEqualTo(-1);
    }

    private static FakeResult createTwoColumns(DataType type, ColumnVector twoRows) {
        return new FakeResult(
                List.of(new ColumnSchema("x", type), new ColumnSchema("y", type)),
                List.of(new Batch(2, List.of(twoRows, twoRows))));
    }

    /** The reservation must cover one batch, and two copies of the encoded rows that are written in one piece. */
    @ParameterizedTest
    @EnumSource(ResultFormat.class)
    @SuppressWarnings("ByteBufferBackingArray")
    void reservesMemoryForTheBatchesOfAWideResult(ResultFormat format) throws IOException {
        FakeResult result = createWideResult();
        MemoryPool downloads = MemoryPool.createStandalone(288 << 20);
        LongSummaryStatistics reservedBytes = new LongSummaryStatistics();
        LongSummaryStatistics bufferBytes = new LongSummaryStatistics();

        try (ResultStreamer streamer = createStreamer(downloads)) {
            var _ = streamer.streamResult("anonymous", result, format, (bytes, _) -> {
                reservedBytes.accept(downloads.getReservedBytes());
                bufferBytes.accept(bytes.hasArray() ? bytes.array().length : 0);
            });
        }

        assertThat(reservedBytes.getMin())
                .isGreaterThan(
                        (long) Double.BYTES * WIDE_COLUMN_COUNT * Batch.TARGET_ROW_COUNT + 2 * bufferBytes.getMax());
    }

    @ParameterizedTest
    @EnumSource(
            value = ResultFormat.class,
            names = {"VOTABLE", "ARROW", "PARQUET"})
    void leavesAQuarterOfTheMemoryBesideAWideResult(ResultFormat format) throws IOException {
        MemoryPool downloads = MemoryPool.createStandalone(72 << 20);
        try (ResultStreamer streamer = createStreamer(downloads);
                var _ = streamer.reserveMemory("alice", createWideResult(), format)) {
            assertThat(downloads.getReservedBytes()).isLessThanOrEqualTo(48 << 20);
        }
    }

    @Test
    void admitsANarrowResultWhileASecondWideOneIsQueued() throws Exception {
        MemoryPool downloads = MemoryPool.createStandalone(72 << 20);
        CompletableFuture<Void> reading = new CompletableFuture<>();
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        CompletableFuture<Thread> queuedThread = new CompletableFuture<>();
        FakeResult wide = createWideResult(3);
        try (ResultStreamer streamer = createStreamer(downloads);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            long narrowChecksum = computeChecksum(streamer, "bob", createResult(600), ResultFormat.CSV, () -> {});
            Future<Long> first =
                    executor.submit(() -> computeChecksum(streamer, "alice", wide, ResultFormat.VOTABLE, () -> {
                        stalled.complete(null);
                        reading.join();
                    }));
            try {
                assertThat(stalled).succeedsWithin(TIMEOUT);
                Future<Long> second = executor.submit(() -> {
                    queuedThread.complete(Thread.currentThread());
                    return computeChecksum(streamer, "carol", wide, ResultFormat.VOTABLE, reading::join);
                });
                await().atMost(TIMEOUT)
                        .until(() -> queuedThread.join().getState().name().endsWith("WAITING"));

                assertThat(executor.submit(
                                () -> computeChecksum(streamer, "bob", createResult(600), ResultFormat.CSV, () -> {})))
                        .succeedsWithin(TIMEOUT)
                        .isEqualTo(narrowChecksum);

                reading.complete(null);
                assertThat(second).succeedsWithin(TIMEOUT).isEqualTo(first.get());
            } finally {
                reading.complete(null);
            }
        }
        assertThat(downloads.getReservedBytes()).isZero();
    }

    @Test
    void admitsASmallReservationWhileASecondLargeOneIsQueued() throws Exception {
        BufferBudget budget = new BufferBudget(MemoryPool.createStandalone(72 << 20));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                var _ = budget.reserveBytes("alice", 48 << 20);
                var quarter = budget.reserveBytes("bob", 12 << 20)) {
            var _ = executor.submit(() -> budget.reserveBytes("carol", 48 << 20));
            await().atMost(TIMEOUT).until(quarter::isContended);
            quarter.close();
            assertThat(budget.tryReserveBytes("bob", 12 << 20, Duration.ZERO)).isNotNull();
        }
    }

    /** The first client reads nothing until all other downloads are complete. */
    @ParameterizedTest
    @EnumSource(ResultFormat.class)
    void completesOtherDownloadsBesideAStalledWideOne(ResultFormat format) throws IOException {
        verifyDownloadsBesideStalledClient(createWideResult(3), format);
    }

    /** FITS limits a row to 32 KiB, so its download must be refused without keeping memory. */
    @ParameterizedTest
    @EnumSource(ResultFormat.class)
    void completesOtherDownloadsBesideAStalledOneOfLongRows(ResultFormat format) throws IOException {
        Random random = new Random(1);
        List<FakeResult> rows = IntStream.range(0, 5)
                .mapToObj(index -> SampleResults.createSingleColumn(
                        DataType.VARCHAR,
                        random.ints((5 << 20) + index, 'a', 'z')
                                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                                .toString()))
                .toList();
        FakeResult result = new FakeResult(
                rows.getFirst().columns(),
                rows.stream().map(row -> row.batches().getFirst()).toList());
        if (format != ResultFormat.FITS) {
            verifyDownloadsBesideStalledClient(result, format);
            return;
        }
        MemoryPool downloads = MemoryPool.createStandalone(72 << 20);
        try (ResultStreamer streamer = createStreamer(downloads)) {
            assertThatThrownBy(() -> computeChecksum(streamer, "anonymous", result, format, () -> {}))
                    .hasMessageContaining("the limits for FITS");
            assertThat(downloads.getReservedBytes()).isZero();
        }
    }

    /** The first client reads nothing, and the measurement does not end, until the second download is complete. */
    @Test
    void measuresAWideParquetFileBesideAStalledWideDownload() {
        MemoryPool downloads = MemoryPool.createStandalone(72 << 20);
        CompletableFuture<Void> reading = new CompletableFuture<>();
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        FakeResult result = createWideResult(3);
        try (ResultStreamer streamer = createStreamer(downloads);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = executor.submit(() -> computeChecksum(streamer, "alice", result, ResultFormat.VOTABLE, () -> {
                stalled.complete(null);
                reading.join();
            }));
            try {
                assertThat(stalled).succeedsWithin(TIMEOUT);
                assertThat(executor.submit(() -> {
                            try (var _ = streamer.reserveMemory("bob", result, ResultFormat.PARQUET)) {
                                return computeChecksum(streamer, "carol", result, ResultFormat.VOTABLE, () -> {});
                            }
                        }))
                        .succeedsWithin(TIMEOUT);
            } finally {
                reading.complete(null);
                var _ = executor.shutdownNow();
            }
        }
        assertThat(downloads.getReservedBytes()).isZero();
    }

    /** The first client reads nothing until its download tries to spill. */
    @Test
    void completesWideDownloadsWhileTheSpillDirectoryIsBlocked() throws IOException {
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        CompletableFuture<Void> spillStarted = new CompletableFuture<>();
        CompletableFuture<Void> diskResponse = new CompletableFuture<>();
        Path directory = spillDirectory;
        spillDirectory = Reflection.newProxy(Path.class, (_, method, arguments) -> {
            if (!method.getName().equals("toString")) {
                spillStarted.complete(null);
                diskResponse.join();
            }
            return method.invoke(directory, arguments);
        });
        FakeResult result = createWideResult(3);
        try (ResultStreamer streamer = createStreamer(MemoryPool.createStandalone(72 << 20));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            long expectedChecksum = computeChecksum(streamer, "alice", result, ResultFormat.VOTABLE, () -> {});
            try {
                Future<Long> firstDownload =
                        executor.submit(() -> computeChecksum(streamer, "alice", result, ResultFormat.VOTABLE, () -> {
                            stalled.complete(null);
                            spillStarted.join();
                        }));
                assertThat(stalled).succeedsWithin(TIMEOUT);
                assertThat(executor.submit(
                                () -> computeChecksum(streamer, "bob", result, ResultFormat.VOTABLE, () -> {})))
                        .succeedsWithin(TIMEOUT)
                        .isEqualTo(expectedChecksum);
                assertThat(firstDownload).succeedsWithin(TIMEOUT).isEqualTo(expectedChecksum);
            } finally {
                spillStarted.complete(null);
                diskResponse.cancel(false);
            }
        }
    }

    /** The estimated footer exceeds 1 MiB. */
    @Test
    void completesOtherDownloadsBesideAStalledWideOneWithALargeFooter() throws IOException {
        verifyDownloadsBesideStalledClient(createWideResult(16), ResultFormat.PARQUET);
    }

    @Test
    @ExpectedToFail(value = "HANG32", withExceptions = AssertionError.class)
    void completesAWideDownloadBesideAStalledOneWithAVeryLargeFooter() throws Exception {
        CompletableFuture<Void> reading = new CompletableFuture<>();
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        MemoryPool downloads = MemoryPool.createStandalone(72 << 20);
        try (ResultStreamer streamer = createStreamer(downloads);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = executor.submit(
                    () -> computeChecksum(streamer, "alice", createWideResult(1000), ResultFormat.PARQUET, () -> {
                        stalled.complete(null);
                        reading.join();
                    }));
            try {
                stalled.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                assertThat(executor.submit(() ->
                                computeChecksum(streamer, "bob", createWideResult(), ResultFormat.VOTABLE, () -> {})))
                        .succeedsWithin(TIMEOUT);
            } finally {
                reading.cancel(false);
            }
        }
    }

    private void verifyDownloadsBesideStalledClient(FakeResult result, ResultFormat format) throws IOException {
        MemoryPool downloads = MemoryPool.createStandalone(72 << 20);
        CompletableFuture<Void> reading = new CompletableFuture<>();
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        try (ResultStreamer streamer = createStreamer(downloads);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            long expectedChecksum = computeChecksum(streamer, "anonymous", result, format, () -> {});
            Future<Long> stalledDownload =
                    executor.submit(() -> computeChecksum(streamer, "anonymous", result, format, () -> {
                        if (downloads.getReservedBytes() > 32 << 20) {
                            stalled.complete(null);
                            reading.join();
                        }
                    }));
            try {
                assertThat(stalled).succeedsWithin(TIMEOUT);
                assertThat(executor.submit(() ->
                                computeChecksum(streamer, "anonymous", createResult(600), ResultFormat.CSV, () -> {})))
                        .succeedsWithin(TIMEOUT);
                for (String user : List.of("anonymous", "bob")) {
                    assertThat(executor.submit(() -> computeChecksum(streamer, user, result, format, () -> {})))
                            .succeedsWithin(TIMEOUT)
                            .isEqualTo(expectedChecksum);
                }
            } finally {
                reading.complete(null);
            }
            assertThat(stalledDownload).succeedsWithin(TIMEOUT).isEqualTo(expectedChecksum);
        }
        assertThat(downloads.getReservedBytes()).isZero();
    }

    private static long computeChecksum(
            ResultStreamer streamer, String user, FakeResult result, ResultFormat format, Runnable writeListener)
            throws IOException {
        CRC32C checksum = new CRC32C();
        var _ = streamer.streamResult(user, result, format, (bytes, _) -> {
            writeListener.run();
            checksum.update(bytes);
        });
        return checksum.getValue();
    }

    /** A stored layout can have seek points at which no segment ends. */
    @ParameterizedTest
    @EnumSource(
            value = ResultFormat.class,
            names = {"CSV", "TSV", "VOTABLE_TABLEDATA", "FITS"})
    void servesARangeFromTheLayoutOfOtherSegments(ResultFormat format) throws IOException {
        FakeResult result = createWideResult();
        Batch batch = result.batches().getFirst();
        FakeResult otherBatches = new FakeResult(
                result.columns(),
                IntStream.range(0, 2 * batch.rowCount() / 64)
                        .mapToObj(index -> RowRangeSource.sliceBatch(batch, index * 64 % batch.rowCount(), 64))
                        .toList());
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        ByteArrayOutputStream range = new ByteArrayOutputStream();

        try (ResultStreamer streamer = createStreamer(MemoryPool.createStandalone(288 << 20))) {
            ResultLayout layout = streamer.streamResult(
                    "anonymous",
                    otherBatches,
                    format,
                    (bytes, _) -> Channels.newChannel(file).write(bytes));
            streamer.streamRange(
                    "anonymous",
                    result,
                    format,
                    layout,
                    1_000_000,
                    file.size(),
                    (bytes, _) -> Channels.newChannel(range).write(bytes));
        }

        assertThat(Arrays.mismatch(range.toByteArray(), Arrays.copyOfRange(file.toByteArray(), 1_000_000, file.size())))
                .isEqualTo(-1);
    }

    private ResultStreamer createStreamer(MemoryPool downloads) {
        return new ResultStreamer(
                1,
                new BufferBudget(downloads),
                MemoryPool.createStandalone(192 << 20),
                spillDirectory,
                Duration.ofDays(1));
    }

    private static FakeResult createWideResult() {
        return createWideResult(2);
    }

    private static FakeResult createWideResult(int batchCount) {
        FakeResult column = SampleResults.createSingleColumn(
                DataType.DOUBLE,
                new Random(1).doubles(Batch.TARGET_ROW_COUNT).boxed().toArray());
        Batch batch = new Batch(
                Batch.TARGET_ROW_COUNT,
                Collections.nCopies(
                        WIDE_COLUMN_COUNT, column.batches().getFirst().getColumn(0)));
        return new FakeResult(
                IntStream.range(0, WIDE_COLUMN_COUNT)
                        .mapToObj(index -> new ColumnSchema("c" + index, DataType.DOUBLE))
                        .toList(),
                Collections.nCopies(batchCount, batch));
    }

    /** A batch has 17 kB as CSV. */
    private static FakeResult createResult(int batchCount) {
        FakeResult batch = SampleResults.createSingleColumn(
                DataType.BIGINT, Collections.nCopies(1000, 9007199254740993L).toArray());
        return new FakeResult(
                batch.columns(), Collections.nCopies(batchCount, batch.batches().getFirst()));
    }
}

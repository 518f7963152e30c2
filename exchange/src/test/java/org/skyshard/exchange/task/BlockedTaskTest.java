package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.memory.TaskMemory;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;

class BlockedTaskTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final TaskRequest REQUEST = TaskRequest.newBuilder()
            .setQuery(QueryKey.newBuilder().setId("query"))
            .setPlanFormatVersion(PlanTypes.FORMAT_VERSION)
            .setStage(Stage.newBuilder().setKind(Stage.Kind.PARTITIONS).build().toByteString())
            .build();

    private final CountDownLatch diskCallStart = new CountDownLatch(1);
    private final CountDownLatch diskCallEnd = new CountDownLatch(1);
    private final Semaphore blockedReads = new Semaphore(0);
    private Counters counters;
    private List<DataDirectory> disks;
    private TaskMemory memory;
    private TaskExecutor executor;

    @BeforeEach
    void createExecutor(@TempDir Path directory) {
        createExecutor(directory, Map.of(), null);
    }

    private void createExecutor(Path directory, Map<String, String> settings, ChunkTaskRunner chunkRunner) {
        NodeConfiguration configuration =
                NodeConfiguration.createLocal("worker-0", NodeRole.WORKER, directory, "", new Settings(settings));
        disks = Stream.of("main", "extra")
                .map(name -> new DataDirectory(directory.resolve(name)).prepareDirectories())
                .toList();
        counters = new Counters();
        memory = new WorkerMemory(configuration).tasks;
        executor = new TaskExecutor(
                configuration,
                memory,
                new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", 0, "", 2, 0, ""),
                counters,
                null,
                null,
                new LocalFileStore(disks, 0),
                null,
                new BlockingTables(),
                chunkRunner);
    }

    @AfterEach
    void closeExecutor() {
        diskCallEnd.countDown();
        executor.close();
    }

    @Test
    void failsABlockedTaskWhenADiskIsMarkedAsHung() throws InterruptedException {
        CompletableFuture<TaskEvent> lastEvent = new CompletableFuture<>();
        var _ = executor.startTask(REQUEST, event -> {
            if (event.getLast()) {
                lastEvent.complete(event);
            }
        });
        diskCallStart.await();

        disks.getLast().setHung(true);

        assertThat(lastEvent).succeedsWithin(TIMEOUT);
        assertThat(Failures.toException(lastEvent.join().getFailure()))
                .hasMessageContaining("extra hangs")
                .matches(failure -> ((SkyshardException) failure).getCode().isRetryable());
    }

    @Test
    void reportsTheProgressOfOtherTasksOnlyWhileATaskWaitsForItsTurn() {
        List<Long> progressCounts = new ArrayList<>();
        RunningTask task = new RunningTask(executor, REQUEST, event -> progressCounts.add(event.getProgressCount()));
        RunningTask other = new RunningTask(executor, REQUEST, _ -> {});
        Runnable heartbeat = () -> {
            other.recordProgress();
            task.events.sendHeartbeat(-1);
        };

        heartbeat.run();
        task.events.runOwnWork(() -> {
            heartbeat.run();
            task.recordProgress();
            heartbeat.run();
            heartbeat.run();
        });

        assertThat(progressCounts).containsExactly(1L, 1L, 4L, 4L);
    }

    @Test
    void reportsNoProgressOfOtherTasksWhileATaskIsBlockedBeforeItsUnits() throws Exception {
        BlockingQueue<Long> progressCounts = new LinkedBlockingQueue<>();
        var _ = executor.startTask(REQUEST, event -> progressCounts.add(event.getProgressCount()));
        diskCallStart.await();
        progressCounts.clear();
        long previousCount = progressCounts.take();

        new RunningTask(executor, REQUEST, _ -> {}).recordProgress();
        progressCounts.clear();

        assertThat(progressCounts.take()).isEqualTo(previousCount);
    }

    @Test
    void reservesTheMemoryOfADemotedQueryOutsideThePoolOfLookups() {
        RunningTask lookup = new RunningTask(
                executor, REQUEST.toBuilder().setInteractive(true).build(), _ -> {});
        RunningTask scan = new RunningTask(executor, REQUEST, _ -> {});

        lookup.getMemory().forceReserve(1000);
        scan.getMemory().forceReserve(20);

        assertThat(memory.interactiveOperators().getReservedBytes()).isEqualTo(1000);
        assertThat(memory.scanOperators().getReservedBytes()).isEqualTo(20);
        lookup.finish();
        scan.finish();
        assertThat(executor.getScopes().getReservedMemoryBytes()).isZero();
    }

    /** Every chunk but 0 hangs. */
    @Test
    void servesHealthyChunksBesideABoundedNumberOfBlockedLookups(@TempDir Path directory) throws Exception {
        executor.close();
        createExecutor(directory, Map.of("disk.timeout", "1ms"), (task, _) -> {
            if (!task.getUnits().contains(0)) {
                blockedReads.release();
                Uninterruptibles.awaitUninterruptibly(diskCallEnd);
            }
            task.finish();
        });

        for (int chunk = 1; chunk < BlockedTasks.MAXIMUM_COUNT; chunk++) {
            blockLookup(chunk);
        }
        waitForBlockedTasks(BlockedTasks.MAXIMUM_COUNT - 1);
        assertThat(runLookup(0)).isEmpty();
        assertThat(runLookup(1)).contains("reads the same data");

        blockLookup(BlockedTasks.MAXIMUM_COUNT);
        waitForBlockedTasks(BlockedTasks.MAXIMUM_COUNT);
        assertThat(runLookup(BlockedTasks.MAXIMUM_COUNT + 1)).contains("128 earlier tasks");

        diskCallEnd.countDown();
        waitForBlockedTasks(0);
        assertThat(runLookup(1)).isEmpty();
    }

    @Test
    void stopsATaskWhoseWideRowDoesNotFitAndRepeatsItAfterwards() throws Exception {
        long rowBytes = ArrayEncoder.MAXIMUM_COLUMN_BYTES;
        TaskRequest request = REQUEST.toBuilder().setCoalescesUnits(true).build();
        List<TaskEvent> events = new ArrayList<>();
        RunningTask holder =
                new RunningTask(executor, request.toBuilder().setStageId(1).build(), _ -> {});
        RunningTask refused = new RunningTask(executor, request, events::add);
        RunningTask lookup = new RunningTask(
                executor, request.toBuilder().setInteractive(true).build(), events::add);
        holder.runWithWideRow(rowBytes, () -> {});

        assertThatThrownBy(() -> refused.runWithWideRow(rowBytes, () -> {})).hasMessageContaining("stopped to wait");
        assertThatThrownBy(() -> lookup.runWithWideRow(rowBytes, () -> {})).hasMessageContaining("stopped to wait");
        assertThat(events)
                .allMatch(TaskEvent::getLast)
                .extracting(TaskEvent::getKindCase)
                .containsExactly(TaskEvent.KindCase.KIND_NOT_SET, TaskEvent.KindCase.DEMOTED);

        holder.finish();
        assertThat(memory.wideRows().getReservedBytes()).isZero();
        var _ = executor.startTask(request, _ -> {});
        diskCallStart.await();
        assertThat(memory.wideRows().getReservedBytes())
                .isEqualTo(memory.wideRows().getMaximumBytes());
    }

    @Test
    void computesTheWideRowsOfLookupsWhileAScanHoldsThePool() {
        long poolBytes = memory.wideRows().getMaximumBytes();
        TaskRequest request = REQUEST.toBuilder().setInteractive(true).build();
        List<TaskEvent> events = new ArrayList<>();
        new RunningTask(executor, REQUEST.toBuilder().setCoalescesUnits(true).build(), _ -> {})
                .runWithWideRow(ArrayEncoder.MAXIMUM_COLUMN_BYTES, () -> {});

        // Two rows, with four copies each, fill the lookups' allowance. The second round needs it to be released.
        for (int round = 0; round < 2; round++) {
            List<RunningTask> lookups = Stream.generate(() -> new RunningTask(executor, request, events::add))
                    .limit(3)
                    .toList();
            long rowBytes = poolBytes / 16;
            lookups.get(0).runWithWideRow(rowBytes, () -> {});
            lookups.get(1).runWithWideRow(rowBytes, () -> {});

            assertThat(memory.wideRows().getReservedBytes()).isGreaterThan(poolBytes + 7 * rowBytes);
            assertThatThrownBy(() -> lookups.get(2).runWithWideRow(rowBytes, () -> {}))
                    .hasMessageContaining("stopped to wait");
            lookups.forEach(lookup -> lookup.finish());
            assertThat(memory.wideRows().getReservedBytes()).isLessThanOrEqualTo(poolBytes);
        }
        assertThat(events).filteredOn(TaskEvent::getDemoted).hasSize(2);
    }

    private void blockLookup(int chunk) throws InterruptedException {
        Runnable cancellation = executor.startTask(createLookup(chunk), _ -> {});
        assertThat(blockedReads.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        cancellation.run();
    }

    /** Returns the message of its failure, which is empty after a success. */
    private String runLookup(int chunk) {
        CompletableFuture<TaskEvent> lastEvent = new CompletableFuture<>();
        var _ = executor.startTask(createLookup(chunk), event -> {
            if (event.getLast()) {
                lastEvent.complete(event);
            }
        });
        assertThat(lastEvent).succeedsWithin(TIMEOUT);
        return lastEvent.join().getFailure().getMessage();
    }

    private void waitForBlockedTasks(long expectedCount) {
        assertThat(Concurrency.waitUntil(
                        () -> counters.createSnapshot().get("blocked_tasks") == expectedCount, TIMEOUT))
                .isTrue();
    }

    private static TaskRequest createLookup(int chunk) {
        return REQUEST.toBuilder()
                .setInteractive(true)
                .setStage(Stage.newBuilder().setKind(Stage.Kind.CHUNKS).build().toByteString())
                .setUnits(UnitSets.encode(RoaringBitmap.bitmapOf(chunk)))
                .build();
    }

    @Test
    void releasesLeasesOnPlatformThreads() {
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        StreamObserver<LeaseResponse> observer = new StreamObserver<>() {
            @Override
            public void onNext(LeaseResponse response) {
                thread.complete(Thread.currentThread());
            }

            @Override
            public void onError(Throwable failure) {
                thread.completeExceptionally(failure);
            }

            @Override
            public void onCompleted() {}
        };

        Thread.startVirtualThread(() -> new TaskService(executor)
                .updateLeases(
                        LeaseRequest.newBuilder()
                                .addReleased(REQUEST.getQuery())
                                .build(),
                        observer));

        assertThat(thread.join().isVirtual()).isFalse();
    }

    private final class BlockingTables implements TableProvider {
        @Override
        public TableData getTable(TaskRequest request, String table) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int getIdColumn(TaskRequest request, String table) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long estimateCopiedBytes(TaskRequest request, Stage stage) {
            diskCallStart.countDown();
            Uninterruptibles.awaitUninterruptibly(diskCallEnd);
            return 0;
        }
    }
}

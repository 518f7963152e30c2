package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.TableData;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.plan.Join;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;

/** One user's tasks ask for more permits than a node has, and keep them. */
class UserSharesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final CountDownLatch endOfTasks = new CountDownLatch(1);
    private final TaskRequest.Builder request = TaskRequest.newBuilder();
    private TaskExecutor executor;
    private Stage stage = Stage.getDefaultInstance();

    @BeforeEach
    void createExecutor(@TempDir Path directory) throws IOException {
        NodeConfiguration configuration =
                NodeConfiguration.createLocal("worker-0", NodeRole.WORKER, directory, "", new Settings(Map.of()));
        NodeInfo localNode = new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", 0, "", 2, 0, "");
        executor = new TaskExecutor(
                configuration,
                new WorkerMemory(configuration).tasks,
                localNode,
                new Counters(),
                null,
                null,
                new LocalFileStore(directory, 0),
                null,
                new LargeTables(),
                null);
    }

    @AfterEach
    void closeExecutor() {
        endOfTasks.countDown();
        executor.close();
    }

    @Test
    void leavesScanPermitsForAnotherUser() {
        occupyPermits(300, 0, task -> task.permits.acquireScanPermit());
        assertThat(CompletableFuture.runAsync(
                        createTask("bob", 0).permits::acquireScanPermit, Thread::startVirtualThread))
                .succeedsWithin(TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_400_000, 100_000_000})
    void leavesInputBuffersForAnotherUser(long inputBytes) {
        InputBuffers buffers = new InputBuffers(MemoryPool.createStandalone(64 << 20), 64);
        occupyPermits(
                20,
                inputBytes,
                task -> buffers.runWithBuffers(task, true, () -> Uninterruptibles.awaitUninterruptibly(endOfTasks)));
        RunningTask task = createTask("bob", inputBytes);
        assertThat(CompletableFuture.runAsync(
                        () -> buffers.runWithBuffers(task, true, () -> {}), Thread::startVirtualThread))
                .succeedsWithin(TIMEOUT);
    }

    @Test
    void queuesWideBatchesBeyondAQuarterOfTheHeapButNoLookup() {
        occupyPermits(5, 0, task -> task.reserveBatchMemory(1000, 30_000));
        assertThat(executor.wideBatchMemory.getRunningCount()).isEqualTo(1);
        assertThat(executor.wideBatchMemory.getWaitingCount()).isEqualTo(4);
        assertThat(CompletableFuture.runAsync(
                        () -> createTask("alice", 0).reserveBatchMemory(1000, 10), Thread::startVirtualThread))
                .succeedsWithin(TIMEOUT);
    }

    @Test
    void queuesWideJoinsBeyondAQuarterOfTheHeapButNoPlainScan() {
        stage = Stage.newBuilder()
                .setRoot(PlanNode.newBuilder()
                        .setJoin(Join.getDefaultInstance())
                        .addAllOutputTypes(Collections.nCopies(1000, PlanTypes.toValueType(DataType.REAL))))
                .build();
        occupyPermits(100, 0, task -> task.permits.acquireScanPermit());
        assertThat(executor.scanPermits.getRunningCount()).isBetween(1, 10);
        stage = stage.toBuilder()
                .setRoot(stage.getRoot().toBuilder().setScan(Scan.getDefaultInstance()))
                .build();
        assertThat(CompletableFuture.runAsync(
                        createTask("alice", 0).permits::acquireScanPermit, Thread::startVirtualThread))
                .succeedsWithin(TIMEOUT);
    }

    @Test
    void queuesTasksThatCopyTablesBeyondAQuarterOfTheHeap() {
        occupyPermits(100, 0, task -> task.permits.reserveTableMemory());
        assertThat(executor.wideScanMemory.getRunningCount()).isBetween(1, 10);
        assertThat(executor.wideScanMemory.getWaitingCount()).isGreaterThanOrEqualTo(90);
    }

    @Test
    void queuesReadsOfStoredTables() {
        request.putStoredRows(
                0,
                StoredRows.newBuilder()
                        .addBlocks(StoredRows.Block.newBuilder()
                                .setFrames(FrameBlock.newBuilder().setByteCount(8 << 20)))
                        .build());
        InputBuffers buffers = new InputBuffers(MemoryPool.createStandalone(64 << 20), 64);
        AtomicInteger readerCount = new AtomicInteger();
        occupyPermits(
                20,
                0,
                task -> buffers.runWithBuffers(task, true, () -> {
                    readerCount.incrementAndGet();
                    Uninterruptibles.awaitUninterruptibly(endOfTasks);
                }));
        assertThat(readerCount).hasValue(1);

        request.setInteractive(true);
        createTask("alice", 0).permits.reserveTableMemory();
        assertThat(executor.wideBatchMemory.getUsedSlotCount()).isEqualTo(20 + 8);
    }

    private static final class LargeTables implements TableProvider {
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
            return 20 << 20;
        }
    }

    private void occupyPermits(int taskCount, long inputBytes, Consumer<RunningTask> acquisition) {
        List<Thread> threads = Stream.generate(() -> createTask("alice", inputBytes))
                .limit(taskCount)
                .map(task -> Thread.ofVirtual()
                        .uncaughtExceptionHandler((_, _) -> {})
                        .start(() -> acquisition.accept(task)))
                .toList();
        await().atMost(TIMEOUT)
                .until(() -> threads.stream().noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE));
    }

    private RunningTask createTask(String user, long inputBytes) {
        TaskRequest taskRequest = request.clone()
                .setQuery(QueryKey.newBuilder().setId(user))
                .setUser(user)
                .setStage(stage.toByteString())
                .putInputs(
                        0,
                        PartialList.newBuilder()
                                .addPartials(Partial.newBuilder().setByteCount(inputBytes))
                                .build())
                .build();
        return new RunningTask(executor, taskRequest, _ -> {});
    }
}

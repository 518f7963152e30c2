package org.skyshard.exchange.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.StreamEvent;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;

class TaskStreamTest {
    private static final int TASK_COUNT = 100;

    private final List<Consumer<TaskEvent>> workerListeners = new ArrayList<>();
    private final List<StreamEvent> sentEvents = new ArrayList<>();
    private final List<Runnable> cancellations = new ArrayList<>();
    private long nanos;
    private final ServedTasks served = new ServedTasks(
            (request, listener) -> {
                Preconditions.checkState(request.getUser().isEmpty(), "injected failure");
                workerListeners.add(listener);
                return () -> {};
            },
            sentEvents::add,
            () -> nanos,
            cancellations::add);
    private final OwnedTasks owned = new OwnedTasks(served::handleCommand, () -> nanos);

    @BeforeEach
    void startTasks() {
        for (int index = 0; index < TASK_COUNT; index++) {
            owned.startTask(TaskRequest.getDefaultInstance(), _ -> {});
        }
    }

    @Test
    void sendsOneHeartbeatForAllTasksAndLosesNoCost() {
        for (int round = 0; round < 3; round++) {
            sendHeartbeats(0);
        }
        assertThat(sentEvents).hasSize(3).allMatch(event -> event.getHeartbeat().getLastTaskId() == TASK_COUNT);
        workerListeners.getFirst().accept(TaskEvent.newBuilder().setLast(true).build());
        assertThat(sentEvents.getLast().getEvent().getProcessorNanos()).isEqualTo(3000);
    }

    @Test
    void reportsAStalledTaskUntilItMakesProgress() {
        for (long progressCount : new long[] {1, 1, 1, 2, 3}) {
            sendHeartbeats(1);
            workerListeners
                    .getFirst()
                    .accept(TaskEvent.newBuilder()
                            .setProgressCount(progressCount)
                            .build());
        }
        assertThat(sentEvents)
                .filteredOn(StreamEvent::hasEvent)
                .map(event -> event.getEvent().getStalled())
                .containsExactly(true, true, false);
    }

    @Test
    void disconnectsOnlyTheTasksThatFailToStartOrFallSilent() {
        owned.startTask(TaskRequest.newBuilder().setUser("failing").build(), _ -> {});
        for (int round = 0; round < 10; round++) {
            sendHeartbeats(1);
        }
        assertThat(sentEvents)
                .filteredOn(event -> event.getKindCase() == StreamEvent.KindCase.KIND_NOT_SET)
                .map(StreamEvent::getTaskId)
                .containsExactly(TASK_COUNT + 1L, 1L);
        assertThat(cancellations).hasSize(1);
    }

    @Test
    void ignoresAHeartbeatFromBeforeTheTaskArrived() {
        sendHeartbeats(0);
        OwnedTasks.Handle handle = owned.startTask(TaskRequest.getDefaultInstance(), _ -> {});
        owned.handleEvent(sentEvents.getLast());
        assertThat(handle.findHeartbeat()).isNull();
        sendHeartbeats(0);
        owned.handleEvent(sentEvents.getLast());
        assertThat(handle.findHeartbeat().arrivalNanos()).isEqualTo(nanos);
    }

    @Test
    void sendsASmallItemBeforeTheLargeOnesOfAnotherTask() {
        AtomicBoolean ready = new AtomicBoolean();
        List<List<Long>> batches = new ArrayList<>();
        MessageBatcher<Partial> batcher = new MessageBatcher<>(
                ready::get,
                batch -> batches.add(batch.stream().map(Partial::getRowCount).toList()),
                () -> 2,
                Throwables::throwIfUnchecked);
        Partial.Builder large = Partial.newBuilder().setUnits(ByteString.copyFrom(new byte[1 << 20]));
        batcher.addItem(1, large.setRowCount(10).build(), 0);
        batcher.addItem(1, large.setRowCount(11).build(), 0);
        batcher.addItem(1, Partial.newBuilder().setRowCount(12).build(), 0);
        batcher.addItem(2, Partial.newBuilder().setRowCount(20).build(), 0);
        assertThat(batches).isEmpty();
        ready.set(true);
        batcher.sendBatches();
        assertThat(batches).containsExactly(List.of(20L, 10L), List.of(11L), List.of(12L));
    }

    @Test
    void combinesTheItemsOfAWideStageUnlessTheStreamHasFewTasks() throws InterruptedException {
        for (int taskCount : List.of(1, 30)) {
            BlockingQueue<List<Partial>> batches = new LinkedBlockingQueue<>();
            MessageBatcher<Partial> batcher =
                    new MessageBatcher<>(() -> true, batches::add, () -> taskCount, Throwables::throwIfUnchecked);
            // The lock keeps the timer from sending between the two items.
            synchronized (batcher) {
                batcher.addItem(1, Partial.getDefaultInstance(), 450);
                batcher.addItem(2, Partial.getDefaultInstance(), 450);
                assertThat(batches).hasSize(taskCount == 1 ? 2 : 0);
            }
            assertThat(batches.poll(1, TimeUnit.MINUTES)).hasSize(taskCount == 1 ? 1 : 2);
        }
    }

    private void sendHeartbeats(int firstIndex) {
        nanos += TimeUnit.SECONDS.toNanos(2);
        workerListeners.stream()
                .skip(firstIndex)
                .forEach(listener -> listener.accept(TaskEvent.newBuilder()
                        .setProgressCount(nanos)
                        .setProcessorNanos(1000)
                        .build()));
    }
}

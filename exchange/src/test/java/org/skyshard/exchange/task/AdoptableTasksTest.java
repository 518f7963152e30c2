package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Failure;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.MemoryBudget;

class AdoptableTasksTest {
    private final List<FakeTask> runningTasks = new ArrayList<>();
    private final Queue<Runnable> cancellations = new ArrayDeque<>();
    private final MemoryBudget memory = new MemoryBudget(500, null);
    private final AdoptableTasks tasks =
            new AdoptableTasks(this::startTask, memory, cancellations::add, new LongAdder());
    private int executionCount;

    private final class FakeTask {
        final TaskRequest request;
        final RoaringBitmap chunks;
        final Consumer<TaskEvent> listener;

        FakeTask(TaskRequest request, Consumer<TaskEvent> listener) {
            this.request = request;
            this.chunks = UnitSets.decode(request.getUnits());
            this.listener = listener;
        }

        ByteString removeChunks(int count) {
            RoaringBitmap removed = chunks.limit(count);
            chunks.andNot(removed);
            return UnitSets.encode(removed);
        }

        void sealChunks(int count) {
            if (chunks.isEmpty()) {
                sendLastEvent(TaskEvent.newBuilder());
                return;
            }
            executionCount += Math.min(count, chunks.getCardinality());
            listener.accept(TaskEvent.newBuilder()
                    .setPartial(Partial.newBuilder()
                            .setNameBytes(request.getOutputKey())
                            .setUnits(removeChunks(count)))
                    .build());
        }

        void sendLastEvent(TaskEvent.Builder event) {
            runningTasks.remove(this);
            listener.accept(event.setLast(true).build());
        }
    }

    /** Checks each event against the request. */
    private final class Owner {
        final RoaringBitmap missingChunks;
        final Runnable detachment;
        boolean ended;
        boolean failed;

        Owner(int epoch, String outputKey, RoaringBitmap chunks) {
            missingChunks = chunks;
            detachment = tasks.startTask(
                    TaskRequest.newBuilder()
                            .setQuery(QueryKey.newBuilder().setEpoch(epoch))
                            .setOutputKey(ByteString.copyFromUtf8(outputKey))
                            .setUnits(UnitSets.encode(chunks))
                            .build(),
                    event -> checkEvent(event, outputKey));
        }

        void checkEvent(TaskEvent event, String outputKey) {
            assertThat(ended).isFalse();
            ended = event.getLast();
            failed = event.hasFailure();
            if (event.hasPartial()) {
                assertThat(event.getPartial().getName()).isEqualTo(outputKey);
            }
            if (event.hasPartial() || event.hasReturned()) {
                RoaringBitmap chunks = UnitSets.decode(
                        event.hasPartial()
                                ? event.getPartial().getUnits()
                                : event.getReturned().getUnits());
                assertThat(missingChunks.contains(chunks)).isTrue();
                missingChunks.andNot(chunks);
            }
        }

        void closeCall() {
            detachment.run();
            ended = true;
        }
    }

    private Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        FakeTask task = new FakeTask(request, listener);
        runningTasks.add(task);
        return () -> runningTasks.remove(task);
    }

    private void finishTasks() {
        while (!cancellations.isEmpty()) {
            cancellations.remove().run();
        }
        while (!runningTasks.isEmpty()) {
            runningTasks.getFirst().sealChunks(2);
        }
    }

    @Test
    void repeatsNoChunkAfterACrashedAndAPausedOwner() {
        Owner crashed = new Owner(1, "key", RoaringBitmap.bitmapOfRange(0, 10));
        runningTasks.getFirst().sealChunks(2);
        runningTasks.getFirst().sealChunks(2);
        crashed.closeCall();
        runningTasks.getFirst().sealChunks(2);
        Owner paused = new Owner(2, "key", RoaringBitmap.bitmapOfRange(2, 12));
        assertThat(paused.missingChunks).isEqualTo(RoaringBitmap.bitmapOfRange(6, 12));
        Owner last = new Owner(3, "key", RoaringBitmap.bitmapOfRange(2, 12));
        assertThat(paused.failed).isTrue();
        finishTasks();
        assertThat(last.missingChunks).isEmpty();
        assertThat(last.ended).isTrue();
        assertThat(executionCount).isEqualTo(12);
    }

    @Test
    void reportsOnlyRequestedChunksOfTheSameOutputKeyOnce() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            List<Owner> owners = new ArrayList<>();
            for (int step = 0; step < 60; step++) {
                if (runningTasks.isEmpty() || random.nextInt(6) == 0) {
                    owners.add(new Owner(
                            step / 10 + random.nextInt(2),
                            "key" + random.nextInt(5) / 4,
                            RoaringBitmap.bitmapOfRange(random.nextInt(8), random.nextInt(18, 21))));
                } else {
                    runRandomStep(random, owners.get(random.nextInt(owners.size())));
                }
            }
            owners.add(new Owner(100, "key0", RoaringBitmap.bitmapOfRange(0, 20)));
            finishTasks();
            assertThat(owners.getLast().missingChunks).as("seed %d", seed).isEmpty();
            assertThat(owners).allMatch(owner -> owner.ended);
            tasks.listOrphans().forEach(tasks::removeOrphan);
            assertThat(memory.getReservedBytes()).isZero();
        }
    }

    private void runRandomStep(Random random, Owner owner) {
        FakeTask task = runningTasks.get(random.nextInt(runningTasks.size()));
        switch (random.nextInt(20)) {
            case 0 -> task.sendLastEvent(TaskEvent.newBuilder());
            case 1 -> task.sendLastEvent(TaskEvent.newBuilder().setFailure(Failure.getDefaultInstance()));
            case 2 ->
                task.listener.accept(TaskEvent.newBuilder()
                        .setReturned(TaskEvent.ReturnedUnits.newBuilder().setUnits(task.removeChunks(1)))
                        .build());
            case 3 -> tasks.listOrphans().forEach(tasks::stopOrphan);
            case 4 -> tasks.listOrphans().forEach(tasks::removeOrphan);
            case 5, 6, 7 -> owner.closeCall();
            default -> task.sealChunks(random.nextInt(1, 4));
        }
    }
}

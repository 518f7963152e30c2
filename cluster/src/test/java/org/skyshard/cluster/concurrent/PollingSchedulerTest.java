package org.skyshard.cluster.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PollingSchedulerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static <T> Future<T> startThread(Callable<T> body) {
        FutureTask<T> task = new FutureTask<>(body);
        PollingScheduler.startThread(task);
        return task;
    }

    @Test
    void addsAThreadForEachTaskThatOccupiesItsOwn() {
        PollingExecutor executor = new PollingExecutor("test", 1, 4);
        CountDownLatch allStarted = new CountDownLatch(4);
        for (int index = 0; index < 4; index++) {
            executor.execute(() -> {
                allStarted.countDown();
                Uninterruptibles.awaitUninterruptibly(allStarted);
            });
        }
        assertThat(Uninterruptibles.awaitUninterruptibly(allStarted, TIMEOUT)).isTrue();
    }

    @Test
    void pollsChannelsWhileATaskOccupiesItsThread() throws IOException {
        PollingExecutor executor = new PollingExecutor("test", 1, 2);
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> readable = new CompletableFuture<>();
        Pipe pipe = Pipe.open();
        try (Pipe.SourceChannel source = pipe.source();
                Pipe.SinkChannel sink = pipe.sink()) {
            executor.registerChannel(source.configureBlocking(false), _ -> readable.complete(true));
            Future<Boolean> task =
                    CompletableFuture.supplyAsync(() -> started.complete(true) && readable.join(), executor);
            assertThat(started).succeedsWithin(TIMEOUT);
            sink.write(ByteBuffer.allocate(1));
            assertThat(task).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void losesNoWakeUpOfATaskThatArrivesAsTheThreadsBecomeIdle() {
        PollingExecutor executor = new PollingExecutor("test", 2, 4);
        var _ = Concurrency.mapInParallel(List.of(1, 2, 3), submitter -> {
            for (int round = 0; round < 3000; round++) {
                assertThat(CompletableFuture.supplyAsync(() -> submitter, executor))
                        .succeedsWithin(TIMEOUT);
            }
            return submitter;
        });
    }

    @Test
    void resumesThreadsThatContendWithThePollingThreadForTheSelectorsMonitors() {
        List<Future<Boolean>> threads = Stream.generate(() -> startThread(() -> {
                    for (int round = 0; round < 300; round++) {
                        try (SocketChannel channel = SocketChannel.open()) {
                            PollingScheduler.CARRIERS.registerChannel(channel.configureBlocking(false), _ -> {});
                            Thread.sleep(0);
                        }
                    }
                    return true;
                }))
                .limit(64)
                .toList();
        threads.forEach(thread -> assertThat(thread).succeedsWithin(TIMEOUT));
    }

    @Test
    void movesAThreadToTheDefaultScheduler() throws Exception {
        List<String> descriptions = startThread(() -> {
                    String before = Thread.currentThread().toString();
                    PollingScheduler.moveToDefaultScheduler();
                    return List.of(before, Thread.currentThread().toString());
                })
                .get();
        assertThat(descriptions.getFirst()).contains("lookup-carrier");
        assertThat(descriptions.getLast()).contains("ForkJoinPool");
    }
}

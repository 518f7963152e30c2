package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReadTest {
    @Test
    void sharesTheNextReadBetweenCallersThatArriveDuringOne() throws Exception {
        AtomicInteger readCount = new AtomicInteger();
        Semaphore replies = new Semaphore(0);
        SharedRead<Integer> read = new SharedRead<>(() -> {
            replies.acquireUninterruptibly();
            return readCount.incrementAndGet();
        });
        List<FutureTask<Integer>> calls = Stream.generate(() -> new FutureTask<>(read::readValue))
                .limit(3)
                .toList();
        for (FutureTask<Integer> call : calls) {
            Thread thread = Thread.startVirtualThread(call);
            await().until(() -> thread.getState() == Thread.State.WAITING);
        }
        replies.release(4);
        assertThat(List.of(calls.get(0).get(), calls.get(1).get(), calls.get(2).get()))
                .containsExactly(1, 2, 2);
        assertThat(read.readValue()).isEqualTo(3);
    }
}

package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.proto.FileReferenceMessage;

class UploadBudgetTest {
    private final UploadBudget budget = new UploadBudget(100 << 20);

    private Subscription reserveMegabytes(long megabytes) throws InterruptedException {
        return budget.reserveUploads(List.of(
                FileReferenceMessage.newBuilder().setSizeBytes(megabytes << 20).build()));
    }

    @Test
    void delaysALargeUploadButNoSmallOne() throws Exception {
        Subscription first = reserveMegabytes(1000);
        FutureTask<Subscription> second = new FutureTask<>(() -> reserveMegabytes(20));
        Thread thread = Thread.startVirtualThread(second);
        assertThat(Concurrency.waitUntil(() -> thread.getState() == Thread.State.WAITING, Duration.ofMinutes(1)))
                .isTrue();
        reserveMegabytes(1).close();
        assertThat(second).isNotDone();
        first.close();
        second.get(1, TimeUnit.MINUTES).close();
    }
}

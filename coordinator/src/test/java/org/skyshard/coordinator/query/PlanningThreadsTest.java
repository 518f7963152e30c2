package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.planner.syntax.QueryText;

class PlanningThreadsTest {
    private final PlanningThreads threads = new PlanningThreads(2);

    @Test
    void keepsAThreadForAnotherUserAndDisposesOfALateResult() throws Exception {
        CountDownLatch end = new CountDownLatch(1);
        CompletableFuture<Boolean> disposed = new CompletableFuture<>();
        assertThatThrownBy(() -> threads.runPlanning(
                        "user",
                        0,
                        Duration.ofMillis(1),
                        () -> {
                            Uninterruptibles.awaitUninterruptibly(end);
                            return Thread.currentThread().isInterrupted();
                        },
                        disposed::complete))
                .isInstanceOf(TimeoutException.class);
        FutureTask<Long> second =
                new FutureTask<>(() -> threads.runPlanning("user", 0, Duration.ZERO, end::getCount, _ -> {}));
        Thread.startVirtualThread(second);
        assertThat(threads.runPlanning(
                        "other", 0, Duration.ZERO, () -> Thread.currentThread().isVirtual(), _ -> {}))
                .isFalse();
        end.countDown();
        assertThat(second.get(1, TimeUnit.MINUTES)).isZero();
        assertThat(disposed.get(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void endsParsingAndPolygonTestsAtAnInterrupt() {
        SkyPolygon polygon = new SkyPolygon(new double[] {0, 0, 1, 0, 0, 1});
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> new QueryText("SELECT 1")).hasMessage("interrupted");
            assertThatThrownBy(() -> polygon.intersects(polygon)).hasMessage("interrupted");
        } finally {
            Thread.interrupted();
        }
    }
}

package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class StartLimiterTest {
    @Test
    void admitsTheNextStartWhenRunningWorkReleasesItsSlot() {
        StartLimiter limiter = new StartLimiter(1);
        List<Runnable> admittedStarts = new CopyOnWriteArrayList<>();
        limiter.runWork("user", () -> {
            for (int index = 0; index < 3; index++) {
                limiter.submitWork("user", () -> {}, admittedStarts::add);
            }
            StartLimiter.releaseSlot();
            assertThat(admittedStarts).hasSize(2);
        });
        assertThat(admittedStarts).hasSize(2);
    }
}

package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.exchange.AdmissionQueue;

class ProgressTrackerTest {
    private static final Duration LIMIT = Duration.ofMinutes(5);

    private long nanos;
    private final ProgressTracker tracker = new ProgressTracker(() -> nanos);

    private boolean failAttemptAfter(int seconds) {
        long startNanos = nanos;
        tracker.recordProgress(ExecutionProgress.NONE);
        nanos += Duration.ofSeconds(seconds).toNanos();
        tracker.recordProgress(ExecutionProgress.NONE);
        return tracker.wouldStallBeyond(LIMIT, startNanos);
    }

    @Test
    void givesNoEstimateFromOtherScansOnceItExecutes() throws InterruptedException {
        AdmissionQueue queue = new AdmissionQueue(() -> 1, 1);
        try (var _ = queue.enqueue("earlier")) {
            Thread.sleep(500);
        }
        tracker.setTicket(queue.enqueue("user"));
        assertThat(tracker.createReport().getRemainingMillis()).isZero();
    }

    @Test
    void doesNotRepeatAnAttemptThatTookMostOfTheLimit() {
        assertThat(failAttemptAfter(250)).isTrue();
    }

    @Test
    void repeatsShortAttemptsUntilTheLimitAndIgnoresTheTimeInTheQueue() {
        nanos += Duration.ofHours(1).toNanos();
        for (int attempt = 0; attempt < 29; attempt++) {
            assertThat(failAttemptAfter(10)).isFalse();
        }
        assertThat(failAttemptAfter(10)).isTrue();
    }
}

package org.skyshard.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.SealInterval;

class SealIntervalTest {
    private static long computeSeconds(int taskCount, long ageSeconds) {
        TaskRequest request =
                TaskRequest.newBuilder().setStageTaskCount(taskCount).build();
        return Duration.ofNanos(SealInterval.computeNanos(
                        request, Duration.ofSeconds(ageSeconds).toNanos()))
                .toSeconds();
    }

    @Test
    void growsWithAgeAndTaskCountWithinBounds() {
        assertThat(computeSeconds(1000, 1)).isEqualTo(2);
        assertThat(computeSeconds(0, 400)).isEqualTo(20);
        assertThat(computeSeconds(200, 400)).isEqualTo(20);
        assertThat(computeSeconds(400, 400)).isEqualTo(40);
        assertThat(computeSeconds(100_000, 400)).isEqualTo(100);
    }
}

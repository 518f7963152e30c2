package org.skyshard.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.SealInterval;

class SealIntervalTest {
    /** Returns the interval after a tenth of a task's chunks. */
    private static long computeMillis(int taskCount, long taskSeconds, long earlierSeconds, long stateBytes) {
        SealInterval interval = new SealInterval(
                TaskRequest.newBuilder()
                        .setStageTaskCount(taskCount)
                        .setElapsedNanos(Duration.ofSeconds(earlierSeconds).toNanos())
                        .setUnits(UnitSets.encode(RoaringBitmap.bitmapOfRange(0, 100)))
                        .build(),
                true);
        interval.recordPartial(10, stateBytes, Duration.ofSeconds(taskSeconds).toNanos() / 10);
        return Duration.ofNanos(interval.getNanos(1)).toMillis();
    }

    @Test
    void followsExpectedDurationUpToFiveMinutes() {
        assertThat(computeMillis(4, 5, 0, 0)).isEqualTo(2000);
        assertThat(computeMillis(4, 20, 0, 0)).isEqualTo(500);
        assertThat(computeMillis(4, 5, 95, 0)).isEqualTo(1500);
        assertThat(computeMillis(1000, 8 * 3600, 0, 0)).isEqualTo(300_000);
    }

    @Test
    void growsWithTheTasksOfTheNode() {
        SealInterval interval = new SealInterval(TaskRequest.getDefaultInstance(), true);
        assertThat(interval.getNanos(10)).isEqualTo(Duration.ofSeconds(2).toNanos());
        assertThat(interval.getNanos(300)).isEqualTo(Duration.ofSeconds(21).toNanos());
    }

    @Test
    void growsWithTaskCountAndStateSize() {
        assertThat(computeMillis(1000, 100, 0, 0)).isEqualTo(15_000);
        assertThat(computeMillis(4, 100, 0, 1_000_000)).isEqualTo(2000);
        assertThat(computeMillis(4, 100, 0, 100_000_000)).isEqualTo(3000);
        assertThat(computeMillis(4, 50, 50, 100_000_000)).isEqualTo(1500);
    }
}

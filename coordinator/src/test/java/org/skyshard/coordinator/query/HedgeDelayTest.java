package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgeDelayTest {
    private static final long MILLISECOND = 1_000_000;

    private final HedgeDelay delay = new HedgeDelay(Duration.ofMillis(40));

    @Test
    void isExceededByATwentiethOfTheRequestsHoweverLongTheTail() {
        Random random = new Random(1);
        int lateCount = 0;
        for (int index = 0; index < 20_000; index++) {
            long latency = random.nextInt(100) == 0 ? 5000 * MILLISECOND : random.nextLong(10 * MILLISECOND);
            lateCount += latency > delay.getNanos() ? 1 : 0;
            delay.recordLatency(latency);
        }
        assertThat(lateCount).isBetween(950, 1050);
        assertThat(delay.getNanos()).isBetween(8 * MILLISECOND, 14 * MILLISECOND);
    }

    @Test
    void staysWithinItsBoundsAndIgnoresEarlyCancellations() {
        IntStream.range(0, 1000).forEach(_ -> delay.recordCancellation(1));
        assertThat(delay.getNanos()).isEqualTo(40 * MILLISECOND);
        IntStream.range(0, 1000).forEach(_ -> delay.recordLatency(1));
        assertThat(delay.getNanos()).isEqualTo(4 * MILLISECOND);
        IntStream.range(0, 30).forEach(_ -> delay.recordCancellation(1000 * MILLISECOND));
        assertThat(delay.getNanos()).isEqualTo(40 * MILLISECOND);
    }
}

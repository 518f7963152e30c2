package org.skyshard.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeekCostTest {
    private long nanos;
    private final SeekCost cost = new SeekCost(() -> nanos);

    @Test
    void detectsAHardDiskAndExpiresTheEstimate() {
        simulateReads(8, 900_000, 120e6, 300, 10);
        assertThat(cost.isHigh()).isFalse();
        simulateReads(8, 8_000, 120e6, 300, 10);
        assertThat(cost.getBytes()).isBetween(195_000, 205_000);
        simulateReads(8, 900_000, 120e6, 300, 200);
        assertThat(cost.isHigh()).isTrue();
        simulateReads(8, 900_000, 120e6, 300, 200);
        assertThat(cost.isHigh()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"8, 8000, 120e6, 3000", "8, 70000, 20e6, 3000", "2, 8000, 120e6, 300"})
    void ignoresReadsThatAreFastOrLimitedByBandwidthOrLatency(
            int depth, int readBytes, double bytesPerSecond, int readsPerSecond) {
        simulateReads(8, 900_000, bytesPerSecond, readsPerSecond, 10);
        simulateReads(depth, readBytes, bytesPerSecond, readsPerSecond, 10);
        assertThat(cost.isHigh()).isFalse();
    }

    @Test
    void ignoresSlowReadsOfADiskThatHasCompletedAFastBurst() {
        simulateReads(8, 8_000, 180e6, 4500, 1);
        simulateReads(8, 900_000, 180e6, 4500, 10);
        simulateReads(8, 8_000, 180e6, 300, 60);
        assertThat(cost.isHigh()).isFalse();
    }

    @Test
    void comparesSmallReadsWithTheRecentBandwidthOfASharedDisk() {
        simulateReads(8, 900_000, 180e6, 4500, 10);
        simulateReads(8, 900_000, 50e6, 4500, 20);
        simulateReads(8, 100_000, 50e6, 4500, 20);
        assertThat(cost.isHigh()).isFalse();
    }

    private void simulateReads(int depth, int readBytes, double bytesPerSecond, int readsPerSecond, long seconds) {
        for (int index = 1; index < depth; index++) {
            cost.beginRead();
        }
        for (long endNanos = nanos + seconds * 1_000_000_000; nanos < endNanos; ) {
            cost.beginRead();
            nanos += (long) Math.max(readBytes * 1e9 / bytesPerSecond, 1e9 / readsPerSecond);
            cost.finishRead(readBytes);
        }
        for (int index = 1; index < depth; index++) {
            cost.finishRead(readBytes);
        }
    }
}

package org.skyshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapWatchdogTest {
    private static final long INTERVAL_MILLIS = HeapWatchdog.INTERVAL.toMillis();

    private final HeapWatchdog watchdog = new HeapWatchdog();
    private long uptimeMillis;
    private long collectionMillis;

    @Test
    void reportsOnlySustainedFullCollections() {
        for (int index = 0; index <= 12; index++) {
            endInterval(INTERVAL_MILLIS, INTERVAL_MILLIS, true);
        }
        endInterval(600_000, 600_000, false);
        endInterval(INTERVAL_MILLIS, 0, false);
        for (int index = 0; index < 5; index++) {
            endInterval(INTERVAL_MILLIS, INTERVAL_MILLIS, false);
        }
        assertThatThrownBy(() -> endInterval(INTERVAL_MILLIS, INTERVAL_MILLIS, false))
                .hasMessageContaining("heap is exhausted");
    }

    @ParameterizedTest
    @ValueSource(longs = {2200, 4000, 7000, 9000, 11_800})
    void reportsCyclesWhoseTimeIsCountedAtTheirEnd(long cycleMillis) {
        assertThatThrownBy(() -> {
                    while (uptimeMillis < 40_000) {
                        uptimeMillis += INTERVAL_MILLIS;
                        watchdog.checkCollectionTime(uptimeMillis, uptimeMillis / cycleMillis * cycleMillis, false);
                    }
                })
                .hasMessageContaining("heap is exhausted");
        assertThat(uptimeMillis).isGreaterThanOrEqualTo(30_000);
    }

    @Test
    void countsItsOwnAllocationStalls() {
        endInterval(11_000, 11_000, false);
        endInterval(11_000, 11_000, false);
        assertThatThrownBy(() -> endInterval(11_000, 11_000, false)).hasMessageContaining("within 33000 ms");
    }

    private void endInterval(long durationMillis, long addedCollectionMillis, boolean hasHeadroom) {
        uptimeMillis += durationMillis;
        collectionMillis += addedCollectionMillis;
        watchdog.checkCollectionTime(uptimeMillis, collectionMillis, hasHeadroom);
    }
}

package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyTimerTest {
    @Test
    void countsOverlappingRequestsOnceAndIncludesAnOutstandingOne() {
        BusyTimer timer = new BusyTimer();
        timer.recordStart(10);
        timer.recordStart(15);
        timer.recordEnd(20);
        timer.recordEnd(30);
        assertThat(timer.getBusyNanos(100)).isEqualTo(20);
        timer.recordStart(100);
        assertThat(timer.getBusyNanos(105)).isEqualTo(25);
    }
}

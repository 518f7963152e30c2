package org.skyshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadAdvisorTest {
    private final AtomicLong clock = new AtomicLong(-5);
    private final ReadAdvisor advisor = new ReadAdvisor(clock::get);

    @Test
    void ignoresIsolatedSlowReads() {
        for (int read = 0; read < 20; read++) {
            advisor.recordRead(read % 2 * ReadAdvisor.SLOW_READ_NANOS);
        }
        assertThat(advisor.isActive()).isFalse();
    }

    @Test
    void staysActiveWhileSomeReadsAreSlow() {
        for (int read = 0; read < ReadAdvisor.SLOW_READ_COUNT; read++) {
            advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        }
        clock.addAndGet(ReadAdvisor.ACTIVE_NANOS - 1);
        advisor.recordRead(0);
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        clock.addAndGet(ReadAdvisor.ACTIVE_NANOS - 1);
        assertThat(advisor.isActive()).isTrue();
        clock.incrementAndGet();
        assertThat(advisor.isActive()).isFalse();
    }
}

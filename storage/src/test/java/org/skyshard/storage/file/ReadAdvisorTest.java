package org.skyshard.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadAdvisorTest {
    private long nanos;
    private final ReadAdvisor advisor = new ReadAdvisor(() -> nanos);

    @Test
    void manyCachedReadsEndATrialUnlessItHadAMiss() {
        for (boolean hasMiss : new boolean[] {false, true}) {
            nanos += ReadAdvisor.TRIAL_GAP_NANOS;
            advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
            if (hasMiss) {
                advisor.recordMiss();
            }
            for (int index = 0; index < ReadAdvisor.TRIAL_READ_COUNT; index++) {
                assertThat(advisor.isActive()).isTrue();
                advisor.recordRead(0);
            }
            assertThat(advisor.isActive()).isEqualTo(hasMiss);
        }
    }

    @Test
    void waitsBetweenTrialsWithoutAMiss() {
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        nanos += ReadAdvisor.TRIAL_NANOS + ReadAdvisor.TRIAL_GAP_NANOS - 1;
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        assertThat(advisor.isActive()).isFalse();
        nanos++;
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        assertThat(advisor.isActive()).isTrue();
    }

    @Test
    void slowReadStartsATrialThatOnlyAMissExtends() {
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS - 1);
        assertThat(advisor.isActive()).isFalse();
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        assertThat(advisor.isActive()).isTrue();
        nanos += ReadAdvisor.TRIAL_NANOS;
        assertThat(advisor.isActive()).isFalse();
        advisor.recordMiss();
        advisor.recordRead(ReadAdvisor.SLOW_READ_NANOS);
        nanos += ReadAdvisor.ACTIVE_NANOS - 1;
        assertThat(advisor.isActive()).isTrue();
        nanos++;
        assertThat(advisor.isActive()).isFalse();
    }
}

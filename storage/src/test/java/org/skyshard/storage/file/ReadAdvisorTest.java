package org.skyshard.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadAdvisorTest {
    private long nanos;
    private final ReadAdvisor advisor = new ReadAdvisor(() -> nanos);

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

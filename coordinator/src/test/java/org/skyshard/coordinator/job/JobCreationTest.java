package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.skyshard.coordinator.protocol.JobRecord;

class JobCreationTest {
    private static final JobRecord QUEUED =
            JobRecord.newBuilder().setId("job").setPhase(JobRecord.Phase.QUEUED).build();
    private static final Consumer<JobRecord.Builder> START = record -> record.setPhase(JobRecord.Phase.EXECUTING);

    private final JobCreation creation = new JobCreation(QUEUED);

    @Test
    void includesOnlyTheFirstChange() {
        startCommit(proposed -> proposed);
        assertThat(creation.tryIncludeChange(START).map(JobRecord::getPhase)).contains(JobRecord.Phase.EXECUTING);
        assertThat(creation.tryIncludeChange(START)).isEmpty();
    }

    @Test
    void omitsAChangeAfterTheTimeout() {
        creation.commitRecord(Duration.ZERO, proposed -> proposed);
        assertThat(creation.tryIncludeChange(START)).isEmpty();
        assertThat(creation.awaitRecord()).isEqualTo(QUEUED);
    }

    @Test
    void omitsAChangeThatTheCommitHasDropped() {
        startCommit(_ -> QUEUED);
        assertThat(creation.tryIncludeChange(START)).isEmpty();
    }

    @Test
    void cancelsTheRunAfterAFailedCommit() {
        creation.reportFailure(new IllegalStateException());
        assertThat(creation.awaitOutcome()).isFalse();
        assertThatThrownBy(() -> creation.tryIncludeChange(START)).hasMessage("job job was not created");
    }

    private void startCommit(UnaryOperator<JobRecord> commit) {
        Thread.startVirtualThread(() -> creation.commitRecord(Duration.ofHours(1), commit));
    }
}

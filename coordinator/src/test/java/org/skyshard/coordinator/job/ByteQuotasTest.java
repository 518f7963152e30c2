package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.UsageLedger;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRecord.Phase;
import org.skyshard.exchange.protocol.QueryKey;

/** Two running jobs have published their sizes, of which only one fits the quota. */
class ByteQuotasTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long JOB_BYTES = 60;

    /** This outcome loses neither a commit nor its reply. */
    @SuppressWarnings("serial")
    private final SimulatedMetadataStore metadata = new SimulatedMetadataStore(new Random() {
        @Override
        public int nextInt(int bound) {
            return bound - 1;
        }
    });

    private final JobStore store = new JobStore(metadata, null, null);
    private final UsageLedger usageLedger = new UsageLedger(metadata, store);
    private final JobLease olderJob = createJob(1);
    private final JobLease newerJob = createJob(2);

    @Test
    void failsTheNewerJob() {
        assertThatThrownBy(() -> checkResult(newerJob)).hasMessageContaining("max_stored_bytes=100");
    }

    @ParameterizedTest
    @EnumSource(names = {"ERROR", "COMPLETED"})
    void acceptsTheOlderJobUnlessTheNewerOneCompletes(Phase newerPhase) {
        FutureTask<?> check = new FutureTask<>(() -> checkResult(olderJob), null);
        Thread thread = Thread.ofPlatform().start(check);
        assertThat(Concurrency.waitUntil(
                        () -> check.isDone() || thread.getState() == Thread.State.TIMED_WAITING, TIMEOUT))
                .isTrue();
        newerJob.updateRecord(record -> record.setPhase(newerPhase));
        if (newerPhase == Phase.ERROR) {
            assertThat(check).succeedsWithin(TIMEOUT);
        } else {
            assertThat(check).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("max_stored_bytes=100");
        }
    }

    private void checkResult(JobLease lease) {
        ByteQuotas quotas = new ByteQuotas(usageLedger);
        quotas.setLimits(_ -> OptionalLong.of(100));
        quotas.new JobUsage(lease, "user", Long.MAX_VALUE, null).checkResult(JOB_BYTES);
    }

    private JobLease createJob(long creationMillis) {
        String id = JobIds.createId("user", creationMillis);
        store.createRecord(JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(id)
                .setUser("user")
                .setOwner("coordinator")
                .setCreationTime(creationMillis)
                .setPhase(Phase.EXECUTING)
                .setByteCount(JOB_BYTES)
                .build());
        return new JobLease(store, QueryKey.newBuilder().setId(id).build());
    }
}

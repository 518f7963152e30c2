package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRecord.Phase;
import org.skyshard.exchange.protocol.QueryKey;

/** Two coordinators, of which the local one lags behind the remote one's commits. */
class JobStoreTest {
    private final Map<String, VersionedValue> values = new ConcurrentHashMap<>();
    private final LaggingMetadataStore metadata = new LaggingMetadataStore(values);
    private final JobStore local = new JobStore(metadata, null, null);
    private final JobStore remote = new JobStore(new LaggingMetadataStore(values), null, null);
    private final PhaseWaiter waiter = new PhaseWaiter(local);
    private final String id = JobIds.createId("user", 0);

    @BeforeEach
    void createJob() {
        remote.createRecord(JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(id)
                .putCounters("units", 17)
                .build());
        assertThat(local.findRecord(id)).isEmpty();
        assertThat(local.getRecentRecord(id).getPhase()).isEqualTo(Phase.PENDING);
        metadata.barrierCount.set(0);
        metadata.readCount.set(0);
    }

    @Test
    void readsTheUnitCountOfEarlierRecords() {
        assertThat(local.getRecentRecord(id).getUnitCount()).isEqualTo(17);
        assertThat(local.getRecentRecord(id).getCountersMap()).isEmpty();
    }

    @Test
    void countsCrashesOnlyAfterManyResumptionsWithoutProgress() {
        metadata.awaitWriteBarrier();
        local.updateRecord(id, record -> record.setPhase(Phase.EXECUTING));
        for (int index = 1; index <= 60; index++) {
            JobRecord record = JobLease.takeOver(local, id, "", "");
            new JobLease(
                            local,
                            QueryKey.newBuilder()
                                    .setId(id)
                                    .setEpoch(record.getEpoch())
                                    .build())
                    .recordResumption();
            assertThat(local.getCurrentRecord(id).getCrashCount()).isEqualTo(Math.max(0, index - 50));
        }
    }

    @Test
    void countsNoCrashForAnOwnerThatWasStopped() {
        local.updateRecord(id, record -> record.setPhase(Phase.EXECUTING));
        JobRecord record = JobLease.takeOver(local, id, "", "", false);
        assertThat(record.getEpoch()).isEqualTo(1);
        assertThat(record.getCrashCount()).isZero();
    }

    @Test
    void changesACurrentRecordWithoutABarrier() {
        local.updateCurrentRecord(id, record -> record.setRowCount(1));
        assertThat(metadata.barrierCount).hasValue(0);
        assertThat(remote.getCurrentRecord(id).getRowCount()).isEqualTo(1);
    }

    @Test
    void decidesTheAbsenceOfAChangeOnTheCurrentRecord() {
        remote.updateRecord(id, record -> record.setRowCount(1));
        local.updateCurrentRecord(id, record -> record.setRowCount(0));
        assertThat(remote.getCurrentRecord(id).getRowCount()).isZero();
    }

    @Test
    void decidesARefusalOnTheCurrentRecord() {
        remote.updateRecord(id, record -> record.setRowCount(1));
        JobRecord updated = local.updateCurrentRecord(id, record -> {
            if (record.getRowCount() == 0) {
                throw new SkyshardException(ErrorCode.CONFLICT, "rowCount is 0");
            }
            record.setRowCount(2);
        });
        assertThat(updated.getRowCount()).isEqualTo(2);
    }

    @Test
    void refusesToChangeAJobThatWasDeletedElsewhere() {
        remote.updateRecord(id, record -> record.setDeleted(true));
        assertThatThrownBy(() -> local.updateCurrentRecord(id, record -> record.setRowCount(1)))
                .hasMessageContaining("there is no job");
    }

    @Test
    void forgetsItsOwnCommitWhenAnotherChangeIsReported() {
        local.updateRecord(id, record -> record.setRowCount(1));
        local.handleChange(JobIds.getRecordPath(id));
        remote.updateCurrentRecord(id, record -> record.setRowCount(2));
        metadata.awaitWriteBarrier();
        local.handleChange(JobIds.getRecordPath(id));
        assertThat(local.getRecentRecord(id).getRowCount()).isEqualTo(2);
    }

    @Test
    void neverTakesItsOwnEarlierCommitForTheCurrentRecord() {
        local.updateRecord(id, record -> record.setRowCount(1));
        remote.updateCurrentRecord(id, record -> record.setRowCount(2));
        assertThat(local.getCurrentRecord(id).getRowCount()).isEqualTo(2);
        assertThat(local.getRecentRecord(id).getRowCount()).isEqualTo(2);

        local.updateRecord(id, record -> record.setRowCount(3));
        remote.updateCurrentRecord(id, record -> record.setRowCount(4));
        local.updateCurrentRecord(id, record -> record.setRowCount(3));
        assertThat(remote.getCurrentRecord(id).getRowCount()).isEqualTo(3);
    }

    @Test
    void returnsTheCurrentPhaseAtATimeout() throws InterruptedException {
        remote.updateRecord(id, record -> record.setPhase(Phase.ABORTED));
        assertThat(waiter.waitForPhaseChange(id, null, Duration.ofMillis(1)).getPhase())
                .isEqualTo(Phase.ABORTED);
    }

    @Test
    void usesTheCommitThatEndsAWaitAsItsBarrier() throws Exception {
        FutureTask<JobRecord> wait = new FutureTask<>(() -> waiter.waitForPhaseChange(id, null, Duration.ofHours(1)));
        Thread.startVirtualThread(wait);
        while (metadata.readCount.get() == 0) {
            Thread.sleep(1);
        }
        local.updateRecord(id, record -> record.setPhase(Phase.COMPLETED));
        waiter.handleChange(JobIds.getRecordPath(id));
        assertThat(wait.get().getPhase()).isEqualTo(Phase.COMPLETED);
        assertThat(metadata.barrierCount).hasValue(0);
    }

    @Test
    void doesNotUseAFailedWriteAsABarrier() {
        SharedBarrier barrier = new SharedBarrier(metadata::awaitWriteBarrier);
        long sequence = barrier.getSequence();
        assertThatThrownBy(() -> barrier.runWrite(() -> {
                    throw new UnknownCommitOutcomeException("the request was lost", null);
                }))
                .hasMessage("the request was lost");
        barrier.awaitWriteAfter(sequence);
        assertThat(metadata.barrierCount).hasValue(1);
    }
}

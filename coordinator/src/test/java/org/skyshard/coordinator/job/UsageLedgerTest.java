package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.coordinator.api.StoredJobTotals;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.JobViews;
import org.skyshard.coordinator.job.store.UsageLedger;
import org.skyshard.coordinator.protocol.JobRecord;

/** Compares the ledger with a model, on a store that loses requests and replies. */
class UsageLedgerTest {
    private final Random random = new Random(1);
    private final SimulatedMetadataStore metadata = new SimulatedMetadataStore(new Random(2));
    private final JobStore store = new JobStore(metadata, null, null);
    private final Map<String, JobRecord> expectedJobs = new LinkedHashMap<>();
    private final UsageLedger ledger = new UsageLedger(metadata, store);

    private JobRecord createRecord() {
        JobRecord record = JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(JobIds.createId("user", 1))
                .setUser("user")
                .setOwner("coordinator")
                .build();
        expectedJobs.put(record.getId(), record);
        return record;
    }

    /** Creates a job as version 0.3.0 does. */
    private void createUncountedJob() {
        JobRecord record = createRecord();
        while (store.findRecord(record.getId()).isEmpty()) {
            try {
                metadata.commit(
                        new MetadataOperation.Create(JobIds.getRecordPath(record.getId()), record.toByteArray()));
            } catch (UnknownCommitOutcomeException _) {
                // The loop reads the outcome.
            }
        }
    }

    private void changeRandomJob() {
        if (expectedJobs.isEmpty() || random.nextInt(3) == 0) {
            store.createRecord(createRecord());
            return;
        }
        String id = Iterables.get(expectedJobs.keySet(), random.nextInt(expectedJobs.size()));
        JobRecord updated = store.updateRecord(
                id,
                record -> record.setPhaseValue(random.nextInt(6))
                        .setRowCount(random.nextInt(10))
                        .setByteCount(random.nextInt(3))
                        .setDeleted(random.nextInt(3) == 0));
        expectedJobs.compute(id, (_, _) -> updated.getDeleted() ? null : updated);
    }

    private void checkUsage() {
        Collection<JobRecord> jobs = expectedJobs.values();
        assertThat(ledger.readTotals("user"))
                .isEqualTo(new StoredJobTotals(
                        jobs.size(),
                        jobs.stream()
                                .filter(job -> !JobViews.getPhase(job).isFinal())
                                .count(),
                        jobs.stream().mapToLong(JobRecord::getRowCount).sum(),
                        jobs.stream().mapToLong(JobViews::getStoredBytes).sum()));
        assertThat(ledger.readUsage("user").getActiveJobsMap().keySet())
                .containsExactlyInAnyOrderElementsOf(jobs.stream()
                        .filter(job -> JobStore.isActive(job) && job.getByteCount() > 0)
                        .map(JobRecord::getId)
                        .toList());
    }

    @Test
    void matchesTheRecordsAcrossMergesAfterAnUpgrade() {
        for (int index = 0; index < 30; index++) {
            createUncountedJob();
        }
        for (int step = 0; step < 600; step++) {
            changeRandomJob();
            checkUsage();
            if (random.nextInt(8) == 0) {
                ledger.mergeChanges();
            }
        }
    }

    @Test
    void countsJobsThatChangeDuringTheCount() {
        for (int index = 0; index < 100; index++) {
            createUncountedJob();
        }
        AtomicBoolean isChanging = new AtomicBoolean();
        metadata.readListener = path -> {
            if (path.startsWith(JobIds.ROOT + "/") && !isChanging.getAndSet(true)) {
                changeRandomJob();
                isChanging.set(false);
            }
        };
        var _ = ledger.readUsage("user");
        metadata.readListener = _ -> {};
        checkUsage();
    }

    @Test
    void readsNoRecordOnceTheJobsAreCounted() {
        for (int index = 0; index < 200; index++) {
            store.createRecord(createRecord());
        }
        for (int attempt = 0; attempt < 5; attempt++) {
            checkUsage();
            ledger.mergeChanges();
        }
        metadata.readCount = 0;
        assertThat(new UsageLedger(metadata, new JobStore(metadata, null, null))
                        .readTotals("user")
                        .jobCount())
                .isEqualTo(200);
        assertThat(metadata.readCount).isEqualTo(2);
    }

    @Test
    void readsEachChangeOfABacklogOnceWhileItMerges() {
        metadata.losesMessages = false;
        var _ = ledger.readUsage("user");
        int changeCount = 1600;
        for (int index = 0; index < changeCount; index++) {
            store.createRecord(createRecord());
        }
        metadata.readCount = 0;

        ledger.mergeChanges();

        assertThat(metadata.readCount).isLessThan(changeCount + 10);
        metadata.readCount = 0;
        ledger.mergeChanges();
        assertThat(metadata.readCount)
                .as("reads for users with unmerged changes")
                .isZero();
        metadata.readCount = 0;
        checkUsage();
        assertThat(metadata.readCount).isLessThan(10);
    }
}

package org.skyshard.coordinator.job;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.job.store.IdempotencyKeys;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobRequests;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.job.store.WriteSequences;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.planner.api.TableChange;

/** Creates jobs, at most one for each idempotency key. Thread-safe. */
record JobSubmitter(
        JobStore store,
        JobFiles files,
        Membership membership,
        ClusterClock clock,
        JobRetention retention,
        RequestFileGuard fileGuard,
        JobSupervisor supervisor,
        JobSweeper sweeper,
        PersonalTables tables,
        Supplier<JobPolicy> policy) {
    /** Returns the new job or, for a repeated request, the job or the outcome record of the first. */
    JobRecord submitJob(JobSubmission submission) {
        JobRecord.Builder builder = JobRecord.newBuilder();
        Supplier<JobRecord> creator =
                () -> policy.get().createJobWithinQuota(submission, () -> createJobWithRetries(submission, builder));
        boolean changesTable = TableChanges.findChange(submission.getSql()).isPresent();
        boolean hasKey = !submission.idempotencyKey().isEmpty();
        if (!hasKey && !changesTable) {
            return creator.get();
        }
        // After a commit with an unknown outcome, only a key tells a job that has run and is gone from one that was
        // never created.
        String keyHash = IdempotencyKeys.hashKey(
                submission.user(),
                hasKey ? submission.idempotencyKey() : UUID.randomUUID().toString());
        ByteString digest = IdempotencyKeys.computeDigest(submission);
        builder.setKeyHash(keyHash).setRequestDigest(digest).setRetainsOutcome(changesTable);
        boolean needsFiles =
                JobFiles.needsRequestFiles(Payload.getDefaultInstance(), submission.parameters(), submission.uploads());
        // The commit detects a repeated request, so an earlier read only saves writing its files again.
        AtomicBoolean isCreated = new AtomicBoolean();
        Supplier<JobRecord> trackedCreator = () -> {
            JobRecord created = creator.get();
            isCreated.set(true);
            return created;
        };
        JobRecord record = findOrCreateJob(
                keyHash, needsFiles ? () -> store.findKeyRecord(keyHash).orElseGet(trackedCreator) : creator);
        if (!record.getRequestDigest().equals(digest)) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "Idempotency-Key '" + submission.idempotencyKey()
                            + "' was used for a request with a different endpoint, parameter or upload; send a new key with each new request");
        }
        if (needsFiles && !isCreated.get()) {
            fileGuard.checkRepeatedRequest(record);
        }
        return record;
    }

    private JobRecord findOrCreateJob(String keyHash, Supplier<JobRecord> creator) {
        while (true) {
            try {
                return creator.get();
            } catch (SkyshardException failure) {
                if (failure.getCode() == ErrorCode.UNAVAILABLE || failure.getCode() == ErrorCode.CANCELLED) {
                    throw failure;
                }
                // A concurrent repeat may have committed the key, or exhausted a quota with its job.
                JobRecord concurrent = store.findCurrentKeyRecord(keyHash).orElse(null);
                if (concurrent != null) {
                    return concurrent;
                }
                // After a key conflict, the other job has been deleted since, so the key is free.
                if (!(failure instanceof IdempotencyKeys.KeyConflictException)) {
                    throw failure;
                }
            }
        }
    }

    /** Each attempt has a new ID, because the job of an earlier one may have been created and deleted. */
    private JobRecord createJobWithRetries(JobSubmission submission, JobRecord.Builder builder) {
        for (int attempt = 1; ; attempt++) {
            try {
                return createJob(submission, builder.clone());
            } catch (JobStore.MissingRecordException failure) {
                if (attempt == JobStore.MAXIMUM_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
        }
    }

    private JobRecord createJob(JobSubmission submission, JobRecord.Builder builder) {
        Map<String, String> parameters = submission.parameters();
        List<AttachedTable> uploads = submission.uploads();
        boolean start = submission.mode() != JobSubmission.Mode.PENDING;
        long destructionMillis = retention.limitDestructionTime(submission.destructionTime());
        long millis = clock.getMillis();
        String id =
                JobIds.createId(submission.user(), millis, store.getGeneration().getRecentToken());
        builder.setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(id)
                .setUser(submission.user())
                .setRole(submission.role().name())
                .addAllGroups(submission.groups())
                .setCreationTime(millis)
                .setDestructionTime(destructionMillis)
                .setExecutionDurationMillis(retention.limitExecutionDuration(submission.executionDuration()));
        if (start) {
            enqueueJob(builder, parameters);
        }
        SubmissionPlaceholder placeholder = new SubmissionPlaceholder(store, clock, sweeper, id);
        boolean needsFiles = JobFiles.needsRequestFiles(Payload.getDefaultInstance(), parameters, uploads);
        if (needsFiles) {
            placeholder.createRecord(builder.build());
        }
        try (Subscription _ = fileGuard.registerWrite()) {
            RequestFileGuard.WorkerSnapshot workers = fileGuard.takeSnapshot(membership.getWorkers(), needsFiles);
            JobRequest request = JobRequests.createRequest(files, id, WriteSequences.SUBMISSION, parameters, uploads);
            JobRecord record = builder.setRequest(files.writePayload(id, request))
                    .setLastWriteSequence(WriteSequences.SUBMISSION)
                    .build();
            fileGuard.checkHolders(request, record.getRequest(), workers);
            Consumer<JobRecord> commit = needsFiles ? placeholder::replaceRecord : store::createRecordOnce;
            commit = commit.andThen(_ -> fileGuard.checkHolders(request, record.getRequest(), workers));
            if (start) {
                supervisor.createAndStartJob(record, commit);
            } else {
                commit.accept(record);
            }
            return record;
        } catch (RuntimeException failure) {
            if (needsFiles) {
                Thread.startVirtualThread(placeholder::deleteRecord);
            }
            throw failure;
        }
    }

    void enqueueJob(JobRecord.Builder record, Map<String, String> parameters) {
        ActiveJobLimit.checkSubmission(
                supervisor.getRunningCount(),
                () -> supervisor.countJobs(record.getUser()),
                TableChanges.dropsTable(parameters.getOrDefault("QUERY", "")));
        record.setPhase(JobRecord.Phase.QUEUED)
                .setOwner(supervisor.getOwnerName())
                .setEpoch(1);
        // The job may run long after its submission has failed with an unknown outcome, when the name has been reused.
        TableChanges.findChange(parameters.getOrDefault("QUERY", ""))
                .filter(change -> change.kind() != TableChange.Kind.CREATE && change.kind() != TableChange.Kind.REVOKE)
                .ifPresent(change -> recordTarget(record, change, tables.listCurrentEntries(record.getUser())));
    }

    private static void recordTarget(
            JobRecord.Builder record, TableChange change, List<PersonalTableList.Entry> entries) {
        if (change.isDrop()) {
            record.setDroppedJobId(TableDirectory.getDroppedJobId(entries, change));
        } else if (change.kind() == TableChange.Kind.GRANT) {
            TableDirectory.findEntry(entries, change.tableName())
                    .ifPresent(entry ->
                            record.setReplacedJobId(entry.getJobId()).setRevocationCount(entry.getRevocationCount()));
        } else {
            record.setReplacedJobId(TableDirectory.getDroppedJobId(entries, change));
        }
    }
}

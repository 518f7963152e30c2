package org.skyshard.coordinator.job;

import java.util.Optional;
import java.util.OptionalDouble;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.PreviewRetention;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.query.ExecutionObserver;
import org.skyshard.coordinator.query.PreparedQuery;
import org.skyshard.coordinator.query.QueryMemory;
import org.skyshard.coordinator.query.QueryRegistry;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.planner.api.PlannedQuery;

/** Computes the previews of jobs from their checkpoints, so that any coordinator can, and the job's owner is not involved. Thread-safe. */
final class PreviewReader {
    private static final int CONCURRENT_PREVIEW_COUNT = 8;
    private static final int CONCURRENT_PREVIEWS_PER_USER = 2;

    /** Workers delete a checkpoint once the next one has replaced it. */
    private static final int CHECKPOINT_READ_COUNT = 3;

    private final JobStorage storage;
    private final ExecutionServices execution;
    private final PartialFetcher fetcher;

    /** In the queue of the scans, a preview could wait for the end of its own job. */
    private final AdmissionQueue queue =
            new AdmissionQueue(() -> CONCURRENT_PREVIEW_COUNT, CONCURRENT_PREVIEWS_PER_USER);

    PreviewReader(JobStorage storage, ExecutionServices execution, PartialFetcher fetcher) {
        this.storage = storage;
        this.execution = execution;
        this.fetcher = fetcher;
    }

    QueryResult openPreview(String jobId) {
        FormatLevel.checkNodes(storage.membership(), FormatLevel.VERSION_0_6_0, "preview a job");
        QueryKey key =
                QueryKey.newBuilder().setId("preview-" + UUID.randomUUID()).build();
        try (AdmissionQueue.Ticket ticket =
                queue.enqueue(storage.store().getRecentRecord(jobId).getUser())) {
            ticket.awaitAdmission();
            for (int readCount = 0; readCount < CHECKPOINT_READ_COUNT; readCount++) {
                JobRecord record = storage.store().getCurrentRecord(jobId);
                checkPhase(record);
                Checkpointer.SavedState saved = new Checkpointer(
                                storage,
                                execution.runner(),
                                execution.checkpointPermits(),
                                new JobLease(
                                        storage.store(),
                                        key.toBuilder().setId(jobId).build()))
                        .restoreState(record, false);
                if (saved != null || !record.hasCheckpoint()) {
                    return computePreview(key, record, saved, ticket);
                }
            }
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "the checkpoint of job " + jobId + " cannot be read for its preview");
        } catch (InterruptedException | RuntimeException | Error e) {
            execution.leases().release(key);
            throw SkyshardException.classify(e);
        }
    }

    private void checkPhase(JobRecord record) {
        if (record.getPhase() == JobRecord.Phase.ABORTED) {
            if (!storage.previews().retainsFiles(record)) {
                throw createRefusal(
                        record,
                        record.hasCheckpoint()
                                ? "it was aborted more than job.preview_retention ago"
                                : "it was aborted before it had completed any work");
            }
        } else if (!JobStore.isActive(record)) {
            throw createRefusal(record, "it is " + record.getPhase());
        }
    }

    private QueryResult computePreview(
            QueryKey key, JobRecord record, Checkpointer.@Nullable SavedState saved, AdmissionQueue.Ticket ticket)
            throws InterruptedException {
        if (saved != null
                && !JobStore.isActive(record)
                && !PreviewRetention.isSmall(
                        saved.snapshot(), storage.membership().getWorkers().size())) {
            throw createRefusal(
                    record,
                    "its partial results had over " + (PreviewRetention.MAXIMUM_BYTES_PER_WORKER >> 20)
                            + " MiB for each worker, and were deleted when it was aborted");
        }
        try (QueryMemory memory = JobRun.requestMemory(storage, execution, record)) {
            memory.awaitAdmission();
            JobRequest stored = storage.files().readRequest(record);
            QueryRequest request =
                    JobRun.createQueryRequest(execution, record, stored, new JobUploads(storage, record, stored));
            try (QueryRegistry.Registration registration =
                            execution.runner().getRegistry().registerSynchronousQuery(key.getId(), request);
                    PreparedQuery planned = execution
                            .preparer()
                            .prepareQuery(request, key.getId(), JobStore.getVersions(record), registration)) {
                if (planned.mode() != PlannedQuery.Mode.EXECUTE) {
                    throw createRefusal(record, "it is an EXPLAIN");
                }
                if (saved != null && !saved.hasSourcesOf(planned)) {
                    throw createRefusal(record, "the data that it reads has changed");
                }
                QueryRunner.Preview preview = execution
                        .runner()
                        .runPreview(
                                key,
                                saved == null ? planned : planned.withPlan(saved.plan()),
                                record.getId(),
                                saved == null ? ExecutionSnapshot.getDefaultInstance() : saved.snapshot(),
                                createObserver(ticket),
                                registration);
                return StreamedResult.streamOutput(
                                key, planned.releaseName(), preview.output(), fetcher, execution.leases())
                        .setCompletedFraction(OptionalDouble.of(preview.completedFraction()));
            }
        }
    }

    /** Lets the first execution use {@code ticket}. One that is repeated for lack of memory queues as a scan. */
    private static ExecutionObserver createObserver(AdmissionQueue.Ticket ticket) {
        return new ExecutionObserver() {
            private boolean isTaken;

            @Override
            public Optional<AdmissionQueue.Ticket> takeReservedSlot() {
                Optional<AdmissionQueue.Ticket> slot = isTaken ? Optional.empty() : Optional.of(ticket);
                isTaken = true;
                return slot;
            }
        };
    }

    private static SkyshardException createRefusal(JobRecord record, String reason) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, "job " + record.getId() + " has no preview: " + reason);
    }
}

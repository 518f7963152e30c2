package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;

/**
 * The commit that creates the record of a job whose run has already begun. If the run has planned its query in time, its first change
 * of the record is part of that commit. Thread-safe.
 */
final class JobCreation {
    private final JobRecord queuedRecord;
    private final CompletableFuture<JobRecord> proposedRecord = new CompletableFuture<>();
    private final CompletableFuture<JobRecord> storedRecord = new CompletableFuture<>();

    JobCreation(JobRecord queuedRecord) {
        this.queuedRecord = queuedRecord;
    }

    static JobCreation createCompleted(JobRecord record) {
        JobCreation creation = new JobCreation(record);
        creation.releaseCommit();
        creation.storedRecord.complete(record);
        return creation;
    }

    /** Waits up to {@code changeTimeout} for the run. {@code commit} receives the proposed record, and returns it only if it is stored. */
    void commitRecord(Duration changeTimeout, UnaryOperator<JobRecord> commit) {
        storedRecord.complete(commit.apply(proposedRecord
                .completeOnTimeout(queuedRecord, changeTimeout.toNanos(), TimeUnit.NANOSECONDS)
                .join()));
    }

    void reportFailure(Throwable cause) {
        storedRecord.completeExceptionally(
                new SkyshardException(ErrorCode.CANCELLED, "job " + queuedRecord.getId() + " was not created", cause));
    }

    boolean isDone() {
        return storedRecord.isDone();
    }

    /** Lets the commit begin, unless it has. The run calls this before a wait. */
    void releaseCommit() {
        proposedRecord.complete(queuedRecord);
    }

    /** Returns whether the record was created. */
    boolean awaitOutcome() {
        releaseCommit();
        return storedRecord.handle((_, failure) -> failure == null).join();
    }

    /** Waits for the commit, and returns its record if that includes {@code change}. Throws CANCELLED if the job was not created. */
    Optional<JobRecord> tryIncludeChange(Consumer<JobRecord.Builder> change) {
        boolean isProposed = false;
        if (!proposedRecord.isDone()) {
            JobRecord.Builder changed = queuedRecord.toBuilder();
            change.accept(changed);
            isProposed = proposedRecord.complete(changed.build());
        }
        JobRecord stored = awaitRecord();
        return isProposed && stored.equals(proposedRecord.join()) ? Optional.of(stored) : Optional.empty();
    }

    /** Throws CANCELLED if the job was not created. */
    JobRecord awaitRecord() {
        releaseCommit();
        try {
            return storedRecord.join();
        } catch (CompletionException e) {
            throw SkyshardException.classify(e);
        }
    }
}

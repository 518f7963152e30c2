package org.skyshard.coordinator.job;

import com.google.common.base.Stopwatch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.PinnedVersions;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.StoredTables;
import org.skyshard.coordinator.job.store.WriteSequences;
import org.skyshard.coordinator.job.table.TableOutput;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.query.ExecutionObserver;
import org.skyshard.coordinator.query.PreparedQuery;
import org.skyshard.coordinator.query.QueryMemory;
import org.skyshard.coordinator.query.QueryOutput;
import org.skyshard.coordinator.schedule.ExecutionProgress;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.planner.api.PlannedQuery;

/**
 * Records one attempt of a job: its start, its checkpoints and its result. The start, which pins the job's sources, is committed
 * before the first task, so that all attempts read the same sources.
 */
final class JobObserver implements ExecutionObserver, AutoCloseable {
    private final JobStorage storage;
    private final JobLease lease;
    private final Checkpointer checkpointer;
    private final ProgressTracker tracker;
    private final ResultWriter resultWriter;
    private final ByteQuotas.JobUsage usage;

    /** Null for a query. */
    private final @Nullable TableChangeRun tableChange;

    /** The commit that creates the record. */
    private final CompletableFuture<JobRecord> creation;

    /** The pins that the record had when the query was planned. */
    private final PinnedVersions earlierPins;

    private final QueryMemory memory;
    private final JobUploads uploads;
    private final SlotReservation reservation;
    private final Stopwatch executionTimer = Stopwatch.createUnstarted();
    private PreparedQuery query;
    private JobRecord started = JobRecord.getDefaultInstance();
    private boolean resumptionRecorded;
    private Runnable interactiveSlotRelease = () -> {};

    JobObserver(
            JobStorage storage,
            OutputServices outputServices,
            JobLease lease,
            PreparedQuery query,
            Checkpointer checkpointer,
            ProgressTracker tracker,
            CompletableFuture<JobRecord> creation,
            PinnedVersions earlierPins,
            QueryMemory memory,
            JobUploads uploads,
            SlotReservation reservation) {
        this.reservation = reservation;
        this.memory = memory;
        this.uploads = uploads;
        this.creation = creation;
        this.earlierPins = earlierPins;
        this.storage = storage;
        this.lease = lease;
        this.query = query;
        this.checkpointer = checkpointer;
        this.tracker = tracker;
        this.tableChange =
                query.tableChange() == null ? null : new TableChangeRun(storage, outputServices.tables(), lease, query);
        this.resultWriter = new ResultWriter(storage, outputServices, lease.key(), query.user());
        this.usage = outputServices.byteQuotas()
        .new JobUsage(
                lease,
                query.user(),
                query.plan().hasResultLimit() ? query.plan().getResultLimit() : Long.MAX_VALUE,
                tableChange == null ? null : tableChange::checkQuota);
    }

    @Override
    public Optional<AdmissionQueue.Ticket> takeReservedSlot() {
        return reservation.takeTicket();
    }

    @Override
    public void handleQueued(AdmissionQueue.Ticket ticket) {
        tracker.setTicket(ticket);
        boolean hasMemory = memory.tryBeginScan(query.plan());
        if (!hasMemory || !ticket.isAdmitted()) {
            awaitCreation();
            lease.updateRecord(this::recordRelease);
        }
        if (!hasMemory) {
            throw new QueryMemory.DeferralException();
        }
        uploads.releaseLargeUploads(memory);
    }

    @Override
    public void handleInteractiveTicket(AdmissionQueue.Ticket ticket) {
        interactiveSlotRelease = ticket::close;
    }

    @Override
    public void handleAdmitted() {
        // An interactive job needs no slot.
        reservation.close();
        awaitCreation();
        started = lease.updateRecord(record -> {
            recordRelease(record);
            if (started.getId().isEmpty()) {
                // This closes the sequences of earlier attempts, whose parts the workers then delete.
                WriteSequences.openSequence(record.clearOpenWriteSequences());
                resultWriter.setWriteSequence(record.getLastWriteSequence());
            }
            record.setPhase(JobRecord.Phase.EXECUTING)
                    .setStartTime(record.getStartTime() == 0 ? storage.clock().getMillis() : record.getStartTime());
            // A clock that no other has confirmed may be slow.
            if (record.getExecutionDurationMillis() != 0
                    && record.getLatestStartTime() == 0
                    && storage.clock().hasPassed(0)) {
                record.setLatestStartTime(storage.clock().estimateLatestMillis());
            }
        });
        if (!executionTimer.isRunning()) {
            executionTimer.start();
        }
        checkExecutionDuration();
    }

    /** The timer covers this attempt, whatever the clocks show. Only calendar time covers earlier attempts. */
    private void checkExecutionDuration() {
        long limitMillis = started.getExecutionDurationMillis();
        long startMillis = started.getLatestStartTime();
        if (limitMillis != 0
                && (executionTimer.elapsed().toMillis() > limitMillis
                        || (startMillis != 0 && storage.clock().hasPassed(startMillis + limitMillis)))) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "job " + lease.key().getId() + " exceeded its execution duration");
        }
    }

    private void recordRelease(JobRecord.Builder record) {
        PinnedVersions versions = query.sources().getVersions();
        PinnedVersions pins = JobStore.getPins(record.build());
        // An earlier attempt's commit with an unknown outcome may have become visible only after planning.
        if (!pins.isEmpty() && !pins.hasSameData(versions) && !pins.hasSameData(earlierPins)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "job " + record.getId() + " was planned for " + versions + ", but has pinned " + pins);
        }
        record.setRelease(query.releaseName())
                .setManifestHash(versions.manifestHash())
                .putAllCatalogHashes(versions.catalogHashes())
                .putAllResultJobIds(versions.resultJobIds());
    }

    @Override
    public void handleProgress(QueryExecution execution) {
        ExecutionProgress progress = execution.getProgress();
        tracker.recordProgress(progress);
        if (started.getCrashCount() > 0 && !resumptionRecorded && execution.isWaitingForWorkers()) {
            resumptionRecorded = true;
            // If the write fails, the crash stays counted.
            var _ = CompletableFuture.runAsync(lease::recordResumption, Thread::startVirtualThread);
        }
        checkpointer.saveIfDue(query, execution, progress.acceptedUnitCount());
        checkExecutionDuration();
    }

    @Override
    public void handleRequeued(SkyshardException failure) {
        tracker.recordRetry(failure);
    }

    @Override
    public void handleNewPlan(PreparedQuery revised) {
        query = revised;
    }

    @Override
    public void handleSuspended(ExecutionSnapshot snapshot) {
        if (snapshot.getStagesCount() == 0) {
            tracker.recordProgress(ExecutionProgress.NONE);
        }
        checkpointer.setSuspendedState(Checkpointer.SavedState.create(query, snapshot));
    }

    /** Under a row limit, most partials would be stored in vain. */
    @Override
    public void handleResultPartial(Partial partial) {
        if (query.mode() != PlannedQuery.Mode.EXECUTE) {
            return;
        }
        usage.addPartial(partial);
        if (!query.plan().hasResultLimit()) {
            resultWriter.prepareLargePart(partial);
        }
    }

    @Override
    public void handleResult(QueryOutput output, ExecutionProgress progress) throws InterruptedException {
        tracker.recordProgress(progress);
        awaitCreation();
        usage.checkResult(output.estimateByteCount());
        JobResult stored = resultWriter
                .writeParts(
                        output,
                        query.mode() == PlannedQuery.Mode.EXECUTE
                                ? query.plan().getStagesList().getLast()
                                : null)
                .addAllColumns(StoredTables.encodeColumns(output.columns()))
                .setOverflow(output.overflow())
                .build();
        // Quotas, the number of parts and the memory of a table all depend on the size without compression.
        long byteCount = IntStream.range(0, stored.getPartsCount())
                .mapToLong(index -> Math.max(
                        stored.getParts(index).getSizeBytes(),
                        stored.getPartIndexes(index).getDecodedByteCount()))
                .sum();
        long expandedByteCount = output.estimateExpandedByteCount();
        Consumer<JobRecord.Builder> completion = record -> record.setPhase(JobRecord.Phase.COMPLETED)
                .setResultEncodingVersion(RowGroupMeasurer.ENCODING_VERSION)
                .setEndTime(storage.clock().getMillis())
                .setOutcomeTime(record.getRetainsOutcome() ? storage.clock().estimateLatestMillis() : 0)
                .clearOpenWriteSequences()
                .setByteCount(byteCount)
                .setExpandedByteCount(expandedByteCount > byteCount ? expandedByteCount : 0)
                .clearSegmentSequences()
                .setRowCount(output.rowCount())
                .setRelease(query.releaseName())
                .setUnitCount(progress.plannedUnitCount())
                .putAllCounters(progress.counters());
        if (tableChange == null) {
            Payload result = storage.files()
                    .writeResult(lease.key().getId(), stored, !storage.store().hasQuota(query.user()));
            lease.updateRecord(completion.andThen(record -> record.setResult(result)));
        } else {
            tableChange.commitChange(new TableOutput(
                    storage.files(),
                    lease,
                    stored,
                    output.rowCount(),
                    byteCount,
                    completion,
                    resultWriter::writeRows,
                    interactiveSlotRelease));
        }
    }

    private void awaitCreation() {
        try {
            creation.join();
        } catch (CompletionException e) {
            throw SkyshardException.classify(e);
        }
    }

    @Override
    public void close() {
        checkpointer.cancelPendingWrite();
        resultWriter.close();
    }
}

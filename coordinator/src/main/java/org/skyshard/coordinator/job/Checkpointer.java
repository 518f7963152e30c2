package org.skyshard.coordinator.job;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.PreviewRetention;
import org.skyshard.coordinator.protocol.Checkpoint;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.query.PreparedQuery;
import org.skyshard.coordinator.query.QueryRunner;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.plan.PlanCodec;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.QueryPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves a job's ledgers in the background during one epoch. A checkpoint only saves time, so no failed write fails the job. */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    /** Versions 2 to 4 have one layout, but a plan may have fields that a coordinator of an earlier version cannot interpret. */
    private static final int FORMAT_VERSION = 4;

    private static final int OLDEST_FORMAT_VERSION = 2;
    private static final long MINIMUM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MAXIMUM_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long MINIMUM_ELAPSED_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int ELAPSED_PER_INTERVAL = 200;

    /**
     * A job saves at most this many bytes for each second of its age. Short scans on many workers would otherwise send
     * megabytes of partials to every holder just before they end, on the link that lookups use.
     */
    private static final long BYTES_PER_SECOND = 512 << 10;

    /** Each write holds its permit this long, which limits a coordinator to ten checkpoints per second. */
    private static final Duration MINIMUM_WRITE_DURATION = Duration.ofMillis(400);

    /** While many jobs wait, the rate falls by up to this factor. Their workers keep what the checkpoints lack, for adoption. */
    private static final int MAXIMUM_SLOWDOWN = 5;

    /** A snapshot visits all partials, so the waiting jobs together create only ten per second. */
    private static final long REFRESH_NANOS_PER_WAITING_JOB = TimeUnit.MILLISECONDS.toNanos(100);

    static final int CONCURRENT_WRITE_COUNT = 4;

    /** The plan and the ledgers from which a job continues, with the hash of the sources that they were derived from. */
    record SavedState(QueryPlan plan, ExecutionSnapshot snapshot, ByteString sourcesHash) {
        static SavedState create(PreparedQuery query, ExecutionSnapshot snapshot) {
            return new SavedState(query.plan(), snapshot, query.sources().getHash());
        }

        /** A checkpoint of an earlier version has no hash, but its job's pins fix every source other than TAP_SCHEMA and the text of stored geometries. */
        boolean hasSourcesOf(PreparedQuery query) {
            return sourcesHash.isEmpty()
                    ? query.sources().listSchemaTables().isEmpty()
                            && !query.sources().hasStoredGeometries()
                    : sourcesHash.equals(query.sources().getHash());
        }
    }

    private record PendingWrite(SavedState state, long ledgerVersion, long acceptedUnitCount) {}

    private final JobStorage storage;
    private final QueryRunner runner;
    private final Semaphore checkpointPermits;
    private final JobLease lease;
    private final AtomicReference<@Nullable PendingWrite> pending = new AtomicReference<>();

    /** The sequence numbers in the file names. Their upper half is the epoch, so they increase across takeovers. */
    private final AtomicLong fileSequence;

    private volatile CheckpointChain chain = CheckpointChain.EMPTY;
    private volatile boolean writing;
    private volatile boolean hasSmallCheckpoint = true;
    private volatile long savedVersion;
    private volatile long savedUnitCount = -1;
    private volatile long savedNanos = System.nanoTime();
    private long snapshotNanos;
    private long earliestElapsedNanos = MINIMUM_ELAPSED_NANOS;
    private @Nullable SavedState suspendedState;

    Checkpointer(JobStorage storage, QueryRunner runner, Semaphore checkpointPermits, JobLease lease) {
        this.storage = storage;
        this.runner = runner;
        this.checkpointPermits = checkpointPermits;
        this.lease = lease;
        this.fileSequence = new AtomicLong(lease.key().getEpoch() << Integer.SIZE);
    }

    /**
     * Returns the state of this epoch's last attempt, or else that of the record's checkpoint, or else null.
     *
     * @param waitsForHolders whether an unreachable file is a retryable failure, rather than lost
     */
    @Nullable
    SavedState restoreState(JobRecord record, boolean waitsForHolders) {
        savedVersion = 0;
        fileSequence.accumulateAndGet(
                JobFiles.parseSequence(record.getCheckpoint().getName()), Math::max);
        if (suspendedState != null || !record.hasCheckpoint()) {
            return suspendedState;
        }
        Checkpoint latest = readFile(record.getCheckpoint(), waitsForHolders);
        CheckpointChain restored = CheckpointChain.EMPTY.appendFile(record.getCheckpoint(), latest);
        chain = restored;
        QueryPlan plan = parsePlan(latest);
        if (plan == null || plan.getFormatVersion() != PlanTypes.FORMAT_VERSION) {
            LOG.warn(
                    "job {} starts again, since its checkpoint is unreadable or has another format version",
                    record.getId());
            return null;
        }
        ExecutionSnapshot.Builder snapshot = latest.getSnapshot().toBuilder();
        for (Checkpoint.Segment segment : latest.getSegmentsList()) {
            Checkpoint contents = readFile(segment.getFile(), waitsForHolders);
            CheckpointChain.decodeSegment(segment, contents, snapshot);
            restored = restored.appendFile(segment.getFile(), contents);
        }
        chain = restored;
        recordSize(snapshot.build());
        return new SavedState(plan, snapshot.build(), latest.getSourcesHash());
    }

    /** Returns null if the checkpoint's format version is unsupported. */
    static @Nullable QueryPlan parsePlan(Checkpoint checkpoint) {
        int version = checkpoint.getFormatVersion();
        return version >= OLDEST_FORMAT_VERSION && version <= FORMAT_VERSION
                ? PlanCodec.parsePlan(checkpoint.getPlan())
                : null;
    }

    private Checkpoint readFile(FileReferenceMessage file, boolean waitsForHolders) {
        try {
            return storage.files().readMessage(file, Checkpoint.parser());
        } catch (SkyshardException e) {
            boolean holderAbsent = runner.hasUnreachableWorkers()
                    || file.getHolderIdsList().stream()
                            .anyMatch(id -> storage.membership().findNode(id).isEmpty()
                                    && !storage.catalog().getDrainingWorkerIds().contains(id));
            if (!e.getCode().isRetryable() || waitsForHolders && holderAbsent) {
                throw e;
            }
            LOG.warn("checkpoint file {} is lost: {}", file.getName(), e.getMessage());
            return Checkpoint.getDefaultInstance();
        }
    }

    /** Keeps the state of a failed attempt, which is newer than any checkpoint. */
    void setSuspendedState(SavedState state) {
        suspendedState = state;
    }

    void saveIfDue(PreparedQuery query, QueryExecution execution, long acceptedUnitCount) {
        suspendedState = null;
        if (savedUnitCount < 0) {
            savedUnitCount = acceptedUnitCount;
        }
        long version = execution.getLedgerVersion();
        long elapsedNanos = execution.getElapsedNanos();
        PendingWrite waiting = pending.get();
        if (version == savedVersion
                || elapsedNanos < earliestElapsedNanos
                || System.nanoTime() - savedNanos
                        < Math.clamp(
                                elapsedNanos / ELAPSED_PER_INTERVAL, MINIMUM_INTERVAL_NANOS, MAXIMUM_INTERVAL_NANOS)) {
            return;
        }
        // A write that has waited for its permit saves a recent state.
        if (waiting == null
                || waiting.ledgerVersion() != version
                        && System.nanoTime() - snapshotNanos
                                >= checkpointPermits.getQueueLength() * REFRESH_NANOS_PER_WAITING_JOB) {
            snapshotNanos = System.nanoTime();
            ExecutionSnapshot snapshot = execution.createSnapshot();
            earliestElapsedNanos = TimeUnit.SECONDS.toNanos(snapshot.getSerializedSize()) / BYTES_PER_SECOND;
            if (elapsedNanos < earliestElapsedNanos) {
                return;
            }
            pending.set(new PendingWrite(SavedState.create(query, snapshot), version, acceptedUnitCount));
        }
        if (!writing && storage.membership().isConnected()) {
            writing = true;
            Thread.startVirtualThread(this::writePendingState);
        }
    }

    /** Returns whether {@link PreviewRetention#isSmall} holds for the last checkpoint. */
    boolean hasSmallCheckpoint() {
        return hasSmallCheckpoint;
    }

    /** Drops the state that waits for a permit. */
    void cancelPendingWrite() {
        pending.set(null);
    }

    private void writePendingState() {
        checkpointPermits.acquireUninterruptibly();
        long startNanos = System.nanoTime();
        PendingWrite write = pending.getAndSet(null);
        try {
            if (write != null) {
                savedNanos = startNanos;
                writeCheckpoint(write.state(), write.acceptedUnitCount() > savedUnitCount);
                savedVersion = write.ledgerVersion();
                savedUnitCount = write.acceptedUnitCount();
            }
        } catch (SkyshardException e) {
            LOG.debug("checkpoint of job {} failed: {}", lease.key().getId(), e.getMessage());
        } finally {
            writing = false;
            if (write != null) {
                Uninterruptibles.sleepUninterruptibly(MINIMUM_WRITE_DURATION
                        .multipliedBy(Math.clamp(
                                checkpointPermits.getQueueLength() / CONCURRENT_WRITE_COUNT, 1, MAXIMUM_SLOWDOWN))
                        .minusNanos(System.nanoTime() - startNanos));
            }
            checkpointPermits.release();
        }
    }

    private void writeCheckpoint(SavedState state, boolean progressed) {
        CheckpointChain retained =
                chain.retainLinks(state.snapshot(), storage.catalog().createReplicaPolicy()::isEligible);
        Checkpoint checkpoint = retained.encodeSnapshot(state.snapshot())
                .setFormatVersion(FORMAT_VERSION)
                .setPlan(state.plan().toByteString())
                .setSourcesHash(state.sourcesHash())
                .build();
        FileReferenceMessage file = storage.files()
                .writeMessage(
                        JobFiles.createName(
                                lease.key().getId(), JobFiles.CHECKPOINT_DIRECTORY, fileSequence.incrementAndGet()),
                        checkpoint);
        // A commit that throws may have been applied, and the workers then delete the other links.
        chain = retained;
        lease.updateRecord(record -> {
            record.setCheckpoint(file).clearSegmentSequences();
            retained.listFiles()
                    .forEach(segment -> record.addSegmentSequences(JobFiles.parseSequence(segment.getName())));
            if (progressed) {
                record.clearCrashCount().clearResumptionCount().clearHandoverCount();
            }
        });
        chain = retained.appendFile(file, checkpoint);
        recordSize(state.snapshot());
    }

    private void recordSize(ExecutionSnapshot snapshot) {
        hasSmallCheckpoint = PreviewRetention.isSmall(
                snapshot, storage.membership().getWorkers().size());
    }
}

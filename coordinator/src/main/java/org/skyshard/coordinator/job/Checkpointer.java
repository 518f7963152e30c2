package org.skyshard.coordinator.job;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.Checkpoint;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.plan.QueryPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves a job's ledgers in the background. A checkpoint only saves time, so no failure here fails the job. */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final Duration MINIMUM_INTERVAL = Duration.ofSeconds(1);
    /** The interval grows with the execution's age, as the workers' sealing interval does. */
    private static final int AGE_PER_INTERVAL = 50;
    /** Each checkpoint holds all partials, so the interval also grows with its size. */
    private static final long BYTES_PER_SECOND = 256 << 10;

    private final JobFiles files;
    private final JobLease lease;
    private final ByteString plan;
    private final long startNanos = System.nanoTime();
    private volatile boolean writing;
    private volatile long savedVersion;
    private volatile long savedByteCount;
    private long savedNanos = startNanos;
    private long savedUnitCount = -1;

    Checkpointer(JobFiles files, JobLease lease, QueryPlan plan) {
        this.files = files;
        this.lease = lease;
        this.plan = plan.toByteString();
    }

    /** Returns the saved snapshot if there is a readable one for this plan, and otherwise an empty one. */
    ExecutionSnapshot readSnapshot(JobRecord record) {
        try {
            Checkpoint checkpoint = record.hasCheckpoint()
                    ? files.readMessage(record.getCheckpoint(), Checkpoint.parser())
                    : Checkpoint.getDefaultInstance();
            return checkpoint.getPlan().equals(plan)
                    ? checkpoint.getSnapshot()
                    : ExecutionSnapshot.getDefaultInstance();
        } catch (SkyshardException e) {
            LOG.warn("job {} starts again, since its checkpoint is unreadable: {}", record.getId(), e.getMessage());
            return ExecutionSnapshot.getDefaultInstance();
        }
    }

    void saveIfDue(QueryExecution execution, long acceptedUnitCount) {
        long nanos = System.nanoTime();
        savedUnitCount = savedUnitCount < 0 ? acceptedUnitCount : savedUnitCount;
        if (writing
                || execution.getLedgerVersion() == savedVersion
                || nanos - savedNanos < TimeUnit.SECONDS.toNanos(savedByteCount) / BYTES_PER_SECOND
                || nanos - savedNanos < Math.max(MINIMUM_INTERVAL.toNanos(), (nanos - startNanos) / AGE_PER_INTERVAL)) {
            return;
        }
        boolean progressed = acceptedUnitCount > savedUnitCount;
        long version = execution.getLedgerVersion();
        Checkpoint checkpoint = Checkpoint.newBuilder()
                .setPlan(plan)
                .setSnapshot(execution.createSnapshot())
                .build();
        savedNanos = nanos;
        savedUnitCount = acceptedUnitCount;
        writing = true;
        Thread.startVirtualThread(() -> {
            try {
                savedByteCount = checkpoint.getSerializedSize();
                writeCheckpoint(checkpoint, progressed);
                savedVersion = version;
            } catch (SkyshardException e) {
                LOG.debug("checkpoint of job {} failed: {}", lease.key().getId(), e.getMessage());
            } finally {
                writing = false;
            }
        });
    }

    private void writeCheckpoint(Checkpoint checkpoint, boolean progressed) {
        FileReferenceMessage file = files.writeMessage(
                lease.key().getId(), "checkpoint-" + lease.key().getEpoch(), checkpoint);
        AtomicReference<FileReferenceMessage> replaced = new AtomicReference<>();
        try {
            lease.updateRecord(record -> {
                if (!record.getCheckpoint().equals(file)) {
                    replaced.set(record.hasCheckpoint() ? record.getCheckpoint() : null);
                }
                record.setCheckpoint(file);
                if (progressed) {
                    record.clearCrashCount().clearHandoverCount();
                }
            });
        } catch (JobLease.LostException e) {
            replaced.set(file);
        }
        FileReferenceMessage obsolete = replaced.get();
        if (obsolete != null) {
            files.deleteFile(obsolete);
        }
    }
}

package org.skyshard.coordinator.job;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.skyshard.cluster.Concurrency;
import org.skyshard.cluster.Subscription;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checksums the stored files of this coordinator's share of the jobs, at the lowest disk priority and at a limited mean
 * rate. The {@link JobRepairer} is notified of damaged replicas. For one thread.
 */
final class ResultScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(ResultScrubber.class);

    /** A smaller file counts as this size, which limits the disk operations too. */
    private static final long MINIMUM_FILE_BYTES = 128 << 10;

    /** A disk that has damaged one file has often damaged others, so they are verified at this multiple of the rate. */
    private static final int ACCELERATION_FACTOR = 16;

    private static final int MAXIMUM_REPORTED_NAME_COUNT = 10_000;

    private final JobContext context;
    private final Supplier<List<String>> jobIds;
    private final long workerBytesPerSecond;
    private final AtomicBoolean hasNewDamage = new AtomicBoolean();

    /** A file that cannot be repaired must not accelerate every pass. */
    private final Set<String> reportedNames = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAXIMUM_REPORTED_NAME_COUNT)
            .<String, Boolean>build()
            .asMap());

    private boolean accelerated;

    ResultScrubber(JobContext context, Supplier<List<String>> jobIds, long workerBytesPerSecond) {
        this.context = context;
        this.jobIds = jobIds;
        this.workerBytesPerSecond = workerBytesPerSecond;
    }

    /** Makes one pass. After new damage it makes a second, since the damage may include files that it had verified. */
    void scrubJobs() {
        try (Subscription _ = context.files().getReplicatedFiles().addDamageListener(this::recordDamage)) {
            runPass();
            if (hasNewDamage.get()) {
                runPass();
            }
        }
    }

    private void recordDamage(String fileName) {
        if (reportedNames.add(fileName)) {
            hasNewDamage.set(true);
        }
    }

    /** The order is random, so that restarts do not keep any job from being verified. */
    private void runPass() {
        accelerated = hasNewDamage.getAndSet(false);
        List<String> ids = new ArrayList<>(jobIds.get());
        Collections.shuffle(ids);
        for (String id : ids) {
            try {
                scrubJob(id);
            } catch (SkyshardException e) {
                if (e.getCode() == ErrorCode.CANCELLED) {
                    throw e;
                }
                LOG.debug("cannot scrub job {}: {}", id, e.getMessage());
            }
        }
    }

    private void scrubJob(String id) {
        for (FileReferenceMessage file :
                findLiveRecord(id).map(context.files()::listFiles).orElse(List.of())) {
            if (findLiveRecord(id).isEmpty()) {
                return;
            }
            long startNanos = System.nanoTime();
            context.files().getReplicatedFiles().scrubFile(FileReference.fromMessage(file));
            context.runtime()
                    .getCounters()
                    .getCounter("scrubbed_result_bytes")
                    .add(file.getSizeBytes() * file.getHolderIdsCount());
            Concurrency.sleepFor(computeMinimumDuration(file).minusNanos(System.nanoTime() - startNanos));
        }
    }

    private Optional<JobRecord> findLiveRecord(String id) {
        return context.store().findRecord(id).filter(record -> !record.getDeleted());
    }

    private Duration computeMinimumDuration(FileReferenceMessage file) {
        Membership membership = context.runtime().getMembership();
        double bytesPerSecond = (double) workerBytesPerSecond
                * (accelerated || hasNewDamage.get() ? ACCELERATION_FACTOR : 1)
                * Math.max(1, membership.getWorkers().size())
                / Math.max(1, membership.getCoordinators().size());
        long byteCount = Math.max(MINIMUM_FILE_BYTES, file.getSizeBytes()) * file.getHolderIdsCount();
        return Duration.ofNanos((long) (1e9 * byteCount / bytesPerSecond));
    }
}

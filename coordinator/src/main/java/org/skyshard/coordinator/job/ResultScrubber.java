package org.skyshard.coordinator.job;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checksums the stored files of this coordinator's share of the jobs, at the lowest disk priority. Each holder has its own
 * pass and rate limit, so the time to find damage depends only on what that holder stores. The {@link JobRepairer} is
 * notified of damaged replicas. Thread-safe.
 */
final class ResultScrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResultScrubber.class);

    /** A smaller file counts as this size, which limits the disk operations and metadata reads too. */
    static final long MINIMUM_FILE_BYTES = 128 << 10;

    /** A disk that has damaged one file has often damaged others, so they are verified at this multiple of the rate. */
    private static final int ACCELERATION_FACTOR = 16;

    private static final int MAXIMUM_DAMAGED_REPLICA_COUNT = 10_000;

    /** The file list of a result of one terabyte takes 3 MB, and every holder's pass reads it. */
    private static final int CONCURRENT_LISTING_COUNT = 4;

    private record Replica(String holderId, String fileName) {}

    private final JobStorage storage;
    private final Counters counters;
    private final Function<String, List<String>> jobIdsByHolder;
    private final ToDoubleFunction<String> periodRatesByHolder;
    private final long workerBytesPerSecond;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore listingPermits = new Semaphore(CONCURRENT_LISTING_COUNT, true);
    private final Set<String> activeHolderIds = ConcurrentHashMap.newKeySet();

    /** A replica that cannot be repaired must not accelerate every pass. */
    private final Set<Replica> damagedReplicas = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAXIMUM_DAMAGED_REPLICA_COUNT)
            .<Replica, Boolean>build()
            .asMap());

    ResultScrubber(
            JobStorage storage,
            Counters counters,
            Function<String, List<String>> jobIdsByHolder,
            ToDoubleFunction<String> periodRatesByHolder,
            long workerBytesPerSecond) {
        this.periodRatesByHolder = periodRatesByHolder;
        this.storage = storage;
        this.counters = counters;
        this.jobIdsByHolder = jobIdsByHolder;
        this.workerBytesPerSecond = workerBytesPerSecond;
    }

    /** Returns the bytes per second that read {@code byteCount} in half of the period, since the size is an estimate and a restart repeats a pass. */
    static double computePeriodRate(long byteCount, Duration period) {
        return 2e3 * (double) byteCount / (double) period.toMillis();
    }

    /** Starts a pass for each live worker that has none running. */
    void startPasses() {
        for (NodeInfo worker : storage.membership().getWorkers()) {
            if (activeHolderIds.add(worker.id())) {
                threads.execute(() -> scrubHolder(worker.id()));
            }
        }
    }

    /** A pass that finds new damage is repeated, since the damage may include files that it had verified. */
    private void scrubHolder(String holderId) {
        try {
            boolean hasNewDamage = false;
            do {
                hasNewDamage = new Pass(holderId, hasNewDamage).scrubJobs();
            } while (hasNewDamage);
        } finally {
            activeHolderIds.remove(holderId);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private final class Pass {
        private final String holderId;
        private final boolean followsDamage;
        private final double periodRate;
        private boolean hasNewDamage;

        Pass(String holderId, boolean followsDamage) {
            this.holderId = holderId;
            this.followsDamage = followsDamage;
            periodRate = periodRatesByHolder.applyAsDouble(holderId);
        }

        /** Returns whether it found new damage. The order is random, so that restarts exclude no job. */
        boolean scrubJobs() {
            List<String> ids = new ArrayList<>(jobIdsByHolder.apply(holderId));
            Collections.shuffle(ids);
            for (String id : ids) {
                if (Thread.currentThread().isInterrupted()
                        || storage.membership().findNode(holderId).isEmpty()) {
                    return false;
                }
                try {
                    scrubJob(id);
                } catch (SkyshardException e) {
                    LOG.debug("cannot scrub job {} on {}: {}", id, holderId, e.getMessage());
                }
            }
            return hasNewDamage;
        }

        private void scrubJob(String id) {
            for (FileInfo file : listHeldFiles(id)) {
                Replica replica = new Replica(holderId, file.name());
                if (verifyReplica(file)) {
                    damagedReplicas.remove(replica);
                } else if (findLiveRecord(id).isPresent()) {
                    hasNewDamage |= damagedReplicas.add(replica);
                } else {
                    return;
                }
            }
        }

        private List<FileInfo> listHeldFiles(String id) {
            listingPermits.acquireUninterruptibly();
            try {
                return findLiveRecord(id).stream()
                        .flatMap(record -> storage.files().listFiles(record).stream())
                        .filter(file -> file.getHolderIdsList().contains(holderId))
                        .map(FileInfo::fromMessage)
                        .toList();
            } finally {
                listingPermits.release();
            }
        }

        private Optional<JobRecord> findLiveRecord(String id) {
            return storage.store().findRecord(id).filter(new ResultPins(storage.metadataStore())::needsFiles);
        }

        private boolean verifyReplica(FileInfo file) {
            long startNanos = System.nanoTime();
            try {
                boolean isIntact = storage.files().getReplicatedFiles().scrubReplica(file, holderId);
                counters.getCounter("scrubbed_result_bytes").add(file.sizeBytes());
                return isIntact;
            } finally {
                Concurrency.sleepFor(computeMinimumDuration(file).minusNanos(System.nanoTime() - startNanos));
            }
        }

        private Duration computeMinimumDuration(FileInfo file) {
            double bytesPerSecond = (double) workerBytesPerSecond
                    * (followsDamage || hasNewDamage ? ACCELERATION_FACTOR : 1)
                    / Math.max(1, storage.membership().getCoordinators().size());
            return Duration.ofNanos((long)
                    (1e9 * Math.max(MINIMUM_FILE_BYTES, file.sizeBytes()) / Math.max(bytesPerSecond, periodRate)));
        }
    }
}

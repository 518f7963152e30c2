package org.skyshard.coordinator.job.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.StoredJobTotals;
import org.skyshard.coordinator.protocol.JobRecord;

/**
 * The totals of the jobs of each user with a quota. A user's records are read once, and afterwards only those that a watch reports as
 * changed. Each answer includes every change that was acknowledged before its request. Thread-safe.
 */
public final class UsageIndex {
    private static final int BYTES_PER_JOB = 256;

    /** Also bounds the changes that collect for a user who submits through other coordinators. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

    /** {@code activeJobs} are the queued and executing jobs with output; their records have only the ID, the creation time and the bytes. */
    public record Usage(StoredJobTotals totals, List<JobRecord> activeJobs) {}

    private final JobLister lister;
    private final WatchMarkers markers;
    private final Cache<String, UserJobs> jobsByUserPath;

    public UsageIndex(JobLister lister, long memoryBytes) {
        this.lister = lister;
        this.markers = new WatchMarkers(lister.metadata());
        this.jobsByUserPath = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterWrite(IDLE_TIMEOUT)
                .maximumWeight(memoryBytes / BYTES_PER_JOB)
                .<String, UserJobs>weigher((_, jobs) -> 2 + (int) jobs.totals.jobCount())
                .build();
    }

    /** Receives the events of a watch on {@link JobIds#ROOT}. */
    public void handleChange(String path) {
        if (path.equals(JobIds.ROOT)) {
            jobsByUserPath.invalidateAll();
        } else if (JobIds.isValid(JobIds.getId(path))) {
            UserJobs jobs = jobsByUserPath.getIfPresent(path.substring(0, path.indexOf('/', JobIds.ROOT.length() + 1)));
            if (jobs != null) {
                jobs.changedIds.add(JobIds.getId(path));
            }
        } else {
            markers.handleChange(path);
        }
    }

    public Usage computeUsage(String user) {
        String path = JobIds.getUserPath(user);
        try {
            markers.awaitMarker();
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } catch (SkyshardException _) {
            // The listing below has its own write barrier, which outlasts an election.
            jobsByUserPath.invalidate(path);
        }
        // Two users can have one path.
        UserJobs jobs = jobsByUserPath
                .asMap()
                .compute(path, (_, cached) -> cached != null && cached.user.equals(user) ? cached : new UserJobs(user));
        Usage usage = jobs.refreshUsage();
        // Updates the entry's weight.
        jobsByUserPath.asMap().replace(path, jobs, jobs);
        return usage;
    }

    private final class UserJobs {
        private final String user;
        private final Set<String> changedIds = ConcurrentHashMap.newKeySet();
        private final Map<String, StoredJobTotals> totalsById = new HashMap<>();
        private final Map<String, JobRecord> activeJobsById = new HashMap<>();
        private volatile StoredJobTotals totals = StoredJobTotals.ZERO;
        private boolean loaded;

        UserJobs(String user) {
            this.user = user;
        }

        synchronized Usage refreshUsage() {
            if (!loaded) {
                changedIds.clear();
                lister.listJobs(user, Integer.MAX_VALUE).forEach(this::addJob);
                loaded = true;
            }
            for (String id : List.copyOf(changedIds)) {
                // Removed first, so that a change during the read is seen by the next call.
                changedIds.remove(id);
                try {
                    Optional<JobRecord> record = lister.store().findRecord(id);
                    removeJob(id);
                    record.filter(job ->
                                    JobStore.isVisible(job) && job.getUser().equals(user))
                            .ifPresent(this::addJob);
                } catch (SkyshardException failure) {
                    changedIds.add(id);
                    throw failure;
                }
            }
            return new Usage(totals, List.copyOf(activeJobsById.values()));
        }

        private synchronized void addJob(JobRecord record) {
            StoredJobTotals job = StoredJobTotals.describeJob(
                    JobViews.getPhase(record), JobViews.getRowCount(record), JobViews.getStoredBytes(record));
            totalsById.put(record.getId(), job);
            totals = totals.addTotals(job);
            if (JobStore.isActive(record) && job.byteCount() > 0) {
                activeJobsById.put(
                        record.getId(),
                        JobRecord.newBuilder()
                                .setId(record.getId())
                                .setCreationTime(record.getCreationTime())
                                .setByteCount(job.byteCount())
                                .build());
            }
        }

        private synchronized void removeJob(String id) {
            totals = totals.subtractTotals(Objects.requireNonNullElse(totalsById.remove(id), StoredJobTotals.ZERO));
            activeJobsById.remove(id);
        }
    }
}

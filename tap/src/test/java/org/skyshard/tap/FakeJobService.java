package org.skyshard.tap;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.JobOutcome;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.StoredJobTotals;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.exchange.protocol.MeasuredRowGroup;

/** Keeps jobs in memory. A started job ends at once, except that the query {@code hold} stays QUEUED. */
final class FakeJobService implements JobService {
    private static final class Job {
        final Map<String, String> parameters = new LinkedHashMap<>();
        final List<AttachedTable> uploads = new ArrayList<>();
        String user;
        JobPhase phase = JobPhase.PENDING;
        Instant creationTime;
        Instant destructionTime;
        Duration duration = Duration.ZERO;
        QueryResult result;
        SkyshardException error;
    }

    static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

    static final int STORED_ROW_BYTES = 1000;

    final Map<String, byte[]> attachments = new ConcurrentHashMap<>();
    final AtomicInteger parameterReadCount = new AtomicInteger();
    final AtomicInteger submissionCount = new AtomicInteger();
    volatile CompletableFuture<Void> storeAvailable = CompletableFuture.completedFuture(null);
    volatile boolean abbreviates;
    volatile Instant endTime;
    volatile Duration lastWaitTimeout;
    private final QueryService queryService;
    private final LinkedHashMap<String, Job> jobs = new LinkedHashMap<>();
    private volatile JobPolicy policy = JobPolicy.UNRESTRICTED;
    volatile boolean spansRecovery;
    volatile boolean spansUpgrade;
    private int createdCount;

    private String remotelyDeletedId;

    FakeJobService(QueryService queryService) {
        this.queryService = queryService;
    }

    @Override
    public void setPolicy(JobPolicy policy) {
        this.policy = policy;
    }

    @Override
    public Map<String, String> readParameters(String id) {
        parameterReadCount.incrementAndGet();
        return getJob(id).parameters();
    }

    @Override
    public long getParameterBytes(String id) {
        return getJob(id).parameters().values().stream()
                .mapToLong(String::length)
                .sum();
    }

    @Override
    public void setOutcomeListener(Consumer<JobOutcome> listener) {}

    @Override
    public void setByteQuotas(
            Function<String, OptionalLong> limitsByUser, Function<String, OptionalLong> tableLimitsByUser) {}

    @Override
    public List<TableSchema> listPersonalTables(String user, UserRole role, Set<String> groups) {
        return List.of();
    }

    @Override
    public Iterator<MeasuredRowGroup> measureRowGroups(
            String jobId, long firstRow, long rowCount, int segmentBytes, long sectionRowCount) {
        throw new SkyshardException(ErrorCode.UNAVAILABLE, "there are no workers");
    }

    @Override
    public void writeAttachment(String id, String name, byte[] data) {
        attachments.put(id + "/" + name, data);
    }

    @Override
    public Optional<byte[]> readAttachment(String id, String name) {
        return Optional.ofNullable(attachments.get(id + "/" + name));
    }

    @Override
    public JobStatus createJob(JobSubmission submission) {
        return policy.createJobWithinQuota(submission, () -> {
            submissionCount.incrementAndGet();
            storeAvailable.join();
            return storeJob(submission);
        });
    }

    private synchronized JobStatus storeJob(JobSubmission submission) {
        Job job = new Job();
        job.user = submission.user();
        job.creationTime = START_TIME.plusSeconds(++createdCount);
        job.destructionTime = job.creationTime.plus(7, ChronoUnit.DAYS);
        String id = "job" + createdCount;
        jobs.put(id, job);
        updateJob(id, submission.parameters(), submission.uploads());
        if (submission.destructionTime() != null) {
            setDestructionTime(id, submission.destructionTime());
        }
        setExecutionDuration(id, submission.executionDuration());
        if (submission.mode() != JobSubmission.Mode.PENDING) {
            startJob(id, submission.role(), submission.groups());
        }
        return getJob(id);
    }

    @Override
    public synchronized JobStatus getJob(String id) {
        if (id.equals(remotelyDeletedId)) {
            jobs.remove(id);
        }
        return getRecentJob(id);
    }

    /** Only {@link #getJob} notices the deletion. */
    synchronized void deleteJobRemotely(String id) {
        remotelyDeletedId = id;
    }

    @Override
    public synchronized JobStatus getRecentJob(String id) {
        Job job = findJob(id);
        return new JobStatus(
                id,
                job.user,
                job.phase,
                Map.copyOf(job.parameters),
                abbreviates,
                job.creationTime,
                null,
                endTime,
                job.destructionTime,
                job.duration,
                job.result == null ? "" : job.result.getRelease(),
                job.result == null ? 0 : job.result.getRowCount(),
                job.result == null ? 0 : job.result.getRowCount() * STORED_ROW_BYTES,
                job.result == null ? 0 : job.result.getRowCount() * STORED_ROW_BYTES,
                job.error);
    }

    @Override
    public QueryResult openPreview(String id) {
        throw new UnsupportedOperationException();
    }

    @Override
    public JobProgress getProgress(String id) {
        return new JobProgress(3, 2, 12, START_TIME.plusSeconds(3600), "", List.of(4, 5), Map.of("rerun_chunks", 1L));
    }

    @Override
    public synchronized JobStatus waitForPhaseChange(String id, JobPhase phase, Duration timeout) {
        lastWaitTimeout = timeout;
        long deadline = System.nanoTime() + timeout.toNanos();
        JobPhase initialPhase = phase == null ? findJob(id).phase : phase;
        try {
            while (findJob(id).phase == initialPhase && !initialPhase.isFinal() && System.nanoTime() < deadline) {
                wait(10);
            }
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        }
        return getJob(id);
    }

    @Override
    public StoredJobTotals sumJobs(String user) {
        List<JobStatus> userJobs = listJobs(user, _ -> true, Instant.MIN, Integer.MAX_VALUE);
        return new StoredJobTotals(
                userJobs.size(),
                userJobs.stream().filter(job -> !job.phase().isFinal()).count(),
                userJobs.stream().mapToLong(JobStatus::rowCount).sum(),
                userJobs.stream().mapToLong(JobStatus::byteCount).sum());
    }

    @Override
    public synchronized List<JobStatus> listJobs(
            String user, Predicate<JobPhase> acceptsPhase, Instant after, int limit) {
        return jobs.reversed().keySet().stream()
                .map(this::getJob)
                .filter(job -> job.user().equals(user)
                        && acceptsPhase.test(job.phase())
                        && job.creationTime().isAfter(after))
                .limit(limit)
                .toList();
    }

    @Override
    public synchronized void updateJob(String id, Map<String, String> parameters, List<AttachedTable> uploads) {
        Job job = findPendingJob(id);
        job.parameters.putAll(parameters);
        job.uploads.addAll(uploads);
    }

    @Override
    public synchronized void setDestructionTime(String id, Instant time) {
        findJob(id).destructionTime = time;
    }

    @Override
    public void setExecutionDuration(String id, Duration duration) {
        submissionCount.incrementAndGet();
        storeAvailable.join();
        synchronized (this) {
            findPendingJob(id).duration = duration;
        }
    }

    @Override
    public synchronized void startJob(String id, UserRole role, Set<String> groups) {
        Job job = findPendingJob(id);
        job.phase = JobPhase.QUEUED;
        String sql = job.parameters.get("QUERY");
        try {
            if (!sql.equals("hold")) {
                job.result = queryService.executeQuery(
                        new QueryRequest(job.user, sql, OptionalLong.empty(), job.uploads, ""));
                job.phase = JobPhase.COMPLETED;
            }
        } catch (SkyshardException e) {
            job.error = e;
            job.phase = JobPhase.ERROR;
        }
    }

    @Override
    public synchronized void failJob(String id, String message) {
        findJob(id).error = new SkyshardException(ErrorCode.INVALID_INPUT, message);
        findJob(id).phase = JobPhase.ERROR;
    }

    @Override
    public synchronized void abortJob(String id) {
        findJob(id).phase = JobPhase.ABORTED;
    }

    @Override
    public synchronized void deleteJob(String id) {
        jobs.remove(id);
    }

    @Override
    public synchronized QueryResult openResult(String id) {
        return findJob(id).result;
    }

    private Job findJob(String id) {
        if (!jobs.containsKey(id)) {
            throw new SkyshardException(ErrorCode.NOT_FOUND, "unknown job " + id);
        }
        return jobs.get(id);
    }

    private Job findPendingJob(String id) {
        if (findJob(id).phase != JobPhase.PENDING) {
            throw new SkyshardException(ErrorCode.CONFLICT, "job " + id + " is not PENDING");
        }
        return findJob(id);
    }

    @Override
    public boolean mayHaveEarlierResult(String id) {
        return spansRecovery;
    }

    @Override
    public boolean mayHaveEarlierEncoding(String id) {
        return spansUpgrade;
    }
}

package org.skyshard.tap.protocol;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Striped;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobPolicy;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.api.StoredJobTotals;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.tap.security.Authenticator;
import org.skyshard.tap.security.Quota;

/**
 * Refuses requests beyond a user's quota. Job quotas are checked against the cluster's job list; simultaneous requests
 * to different coordinators can exceed them by one job for each coordinator.
 */
public final class QuotaEnforcer implements JobPolicy {
    private final Authenticator users;
    private final JobService jobService;
    private final Multiset<String> syncQueryUsers = ConcurrentHashMultiset.create();
    private final Multiset<String> submittingUsers = ConcurrentHashMultiset.create();
    private final Striped<ReadWriteLock> userLocks = Striped.lazyWeakReadWriteLock(1024);

    public QuotaEnforcer(Authenticator users, JobService jobService) {
        this.users = users;
        this.jobService = jobService;
    }

    public OptionalLong getByteLimit(String user) {
        return toOptional(users.getQuota(user).maxStoredBytes());
    }

    public OptionalLong getTableByteLimit(String user) {
        return toOptional(users.getQuota(user).maxTableBytes());
    }

    private static OptionalLong toOptional(@Nullable Long limit) {
        return limit == null ? OptionalLong.empty() : OptionalLong.of(limit);
    }

    /** Counts a synchronous query until {@link #endSyncQuery}, which must follow unless this throws. */
    void beginSyncQuery(String user) {
        Integer limit = users.getQuota(user).maxSyncQueries();
        if (limit != null && syncQueryUsers.add(user, 1) >= limit) {
            syncQueryUsers.remove(user);
            throw createError(user, "max_sync_queries", limit, "wait for a query to finish");
        }
    }

    void endSyncQuery(String user) {
        syncQueryUsers.remove(user);
    }

    @Override
    public UserRole limitRole(String user, UserRole role) {
        return users.limitRole(user, role);
    }

    @Override
    public Set<String> updateGroups(String user, Set<String> groups) {
        return users.updateGroups(user, groups);
    }

    /** A job that drops a table stores no rows and can replace the table's job, so it may be one job beyond the limit. */
    @Override
    public <T> T createJobWithinQuota(JobSubmission submission, Supplier<T> creator) {
        String user = submission.user();
        boolean dropsTable = TableChanges.dropsTable(submission.getSql());
        // A synchronous DROP TABLE leaves no job, and a user at a quota must be able to free space.
        if (dropsTable && submission.mode() == JobSubmission.Mode.SYNCHRONOUS) {
            return creator.get();
        }
        Quota quota = users.getQuota(user);
        if (quota.maxActiveJobs() == null
                && quota.maxStoredJobs() == null
                && quota.maxStoredRows() == null
                && quota.maxStoredBytes() == null) {
            return creator.get();
        }
        ReadWriteLock lock = userLocks.get(user);
        lock.readLock().lock();
        // The totals may miss the submissions that are in progress now. Each later one counts this one instead.
        int concurrentCount = submittingUsers.add(user, 1);
        try {
            StoredJobTotals totals = jobService.sumJobs(user);
            checkSubmission(user, quota, totals, dropsTable);
            if (!hasReached(totals.unfinishedJobCount() + concurrentCount, quota.maxActiveJobs())
                    && !hasReached(totals.jobCount() + concurrentCount, quota.maxStoredJobs())) {
                return creator.get();
            }
        } finally {
            submittingUsers.remove(user);
            lock.readLock().unlock();
        }
        // Near a limit, only totals without concurrent submissions can decide.
        lock.writeLock().lock();
        try {
            checkSubmission(user, quota, jobService.sumJobs(user), dropsTable);
            return creator.get();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private static void checkSubmission(String user, Quota quota, StoredJobTotals totals, boolean dropsTable) {
        checkUsage(
                user,
                "max_active_jobs",
                totals.unfinishedJobCount(),
                quota.maxActiveJobs(),
                "wait for a job, or abort one");
        checkUsage(
                user,
                "max_stored_jobs",
                totals.jobCount() - (dropsTable ? 1 : 0),
                quota.maxStoredJobs(),
                "delete a job");
        if (!dropsTable) {
            checkStoredResults(user, quota, totals);
        }
    }

    /** Refuses to start a PENDING job, which may have been created before the user's results reached a quota. */
    void checkJobStart(String user) {
        Quota quota = users.getQuota(user);
        if (quota.maxStoredRows() != null || quota.maxStoredBytes() != null) {
            checkStoredResults(user, quota, jobService.sumJobs(user));
        }
    }

    private static void checkStoredResults(String user, Quota quota, StoredJobTotals totals) {
        checkUsage(
                user, "max_stored_rows", totals.rowCount(), quota.maxStoredRows(), "delete a job with a large result");

        checkUsage(
                user,
                "max_stored_bytes",
                totals.byteCount(),
                quota.maxStoredBytes(),
                "delete a job with a large result");
    }

    private static void checkUsage(String user, String name, long usage, @Nullable Number limit, String remedy) {
        if (limit != null && hasReached(usage, limit)) {
            throw createError(user, name, limit, remedy);
        }
    }

    private static boolean hasReached(long usage, @Nullable Number limit) {
        return limit != null && usage >= limit.longValue();
    }

    private static SkyshardException createError(String user, String name, Number limit, String remedy) {
        return new SkyshardException(
                ErrorCode.LIMIT_EXCEEDED,
                "user " + user + " has reached the quota " + name + "=" + limit + ": " + remedy);
    }
}

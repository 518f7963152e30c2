package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobLister;
import org.skyshard.coordinator.job.store.JobViews;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;

/** The limits on the bytes of each user's results, in one replica. Thread-safe. */
final class ByteQuotas {
    private static final Duration USAGE_REFRESH_INTERVAL = Duration.ofSeconds(10);

    private final JobLister lister;
    private volatile Function<String, OptionalLong> limitsByUser = _ -> OptionalLong.empty();

    ByteQuotas(JobLister lister) {
        this.lister = lister;
    }

    void setLimits(Function<String, OptionalLong> limits) {
        limitsByUser = limits;
    }

    /**
     * Counts the output of one attempt, and throws LIMIT_EXCEEDED once the user's jobs exceed the quota together. Running
     * jobs exchange their sizes through their records. For one thread.
     */
    final class JobUsage {
        private final JobLease lease;
        private final String user;
        private final long rowLimit;
        private final @Nullable LongConsumer tableQuota;
        private final RoaringBitmap countedUnits = new RoaringBitmap();
        private long byteCount;
        private long rowCount;
        private volatile long otherJobsBytes;
        private Future<?> refresh = CompletableFuture.completedFuture(0);
        private long refreshDeadlineNanos = System.nanoTime();

        /** A non-null {@code tableQuota} checks the output's bytes instead of the quota on results. */
        JobUsage(JobLease lease, String user, long rowLimit, @Nullable LongConsumer tableQuota) {
            this.tableQuota = tableQuota;
            this.lease = lease;
            this.user = user;
            this.rowLimit = rowLimit;
        }

        /** Does not block. Repeated units, and rows beyond the row limit, are not counted. */
        void addPartial(Partial partial) {
            if (tableQuota == null && limitsByUser.apply(user).isEmpty()) {
                return;
            }
            RoaringBitmap units = UnitSets.decode(partial.getUnits());
            if (RoaringBitmap.intersects(countedUnits, units) || partial.getRowCount() > rowLimit - rowCount) {
                return;
            }
            countedUnits.or(units);
            rowCount += partial.getRowCount();
            byteCount += partial.getByteCount();
            if (tableQuota != null) {
                tableQuota.accept(byteCount);
                return;
            }
            checkUsage(byteCount, otherJobsBytes);
            if (refresh.isDone() && System.nanoTime() - refreshDeadlineNanos >= 0) {
                refreshDeadlineNanos = System.nanoTime() + USAGE_REFRESH_INTERVAL.toNanos();
                long currentBytes = byteCount;
                refresh = CompletableFuture.runAsync(
                        () -> otherJobsBytes = exchangeUsage(currentBytes), Thread::startVirtualThread);
            }
        }

        /** Checks the complete result against the current size of the user's other jobs. */
        void checkResult(long resultBytes) {
            if (tableQuota != null) {
                tableQuota.accept(resultBytes);
            } else if (limitsByUser.apply(user).isPresent()) {
                checkUsage(resultBytes, exchangeUsage(resultBytes));
            }
        }

        /** Publishes this job's bytes and then returns those of the others, so that of two concurrent jobs one sees both. */
        private long exchangeUsage(long jobBytes) {
            lease.updateRecord(record -> record.setByteCount(Math.max(record.getByteCount(), jobBytes)));
            return lister.listJobs(user, Integer.MAX_VALUE).stream()
                    .filter(record -> !record.getId().equals(lease.key().getId()))
                    .mapToLong(JobViews::getStoredBytes)
                    .sum();
        }

        private void checkUsage(long jobBytes, long otherBytes) {
            long limit = limitsByUser.apply(user).orElse(Long.MAX_VALUE);
            if (jobBytes + otherBytes > limit) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "user " + user + " has exceeded the quota max_stored_bytes=" + limit + " with " + jobBytes
                                + " bytes in this job and " + otherBytes
                                + " in others: select less data, or delete a job");
            }
        }
    }
}

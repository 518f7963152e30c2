package org.skyshard.coordinator.job;

import com.google.common.collect.ComparisonChain;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.UsageLedger;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobUsageMessage;
import org.skyshard.coordinator.protocol.UserUsage;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Partial;

/** The limits on the bytes of each user's results, in one replica. Thread-safe. */
final class ByteQuotas {
    private static final Duration USAGE_REFRESH_INTERVAL = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** The time within which newer jobs must notice an excess and fail, before an older job fails in their place. */
    private static final Duration EXCESS_TIMEOUT = USAGE_REFRESH_INTERVAL.multipliedBy(3);

    /** The bytes of a user's other jobs: of all, and of those that are newer and still active. */
    private record OtherUsage(long totalBytes, long newerActiveBytes) {}

    private final UsageLedger usageLedger;
    private volatile Function<String, OptionalLong> limitsByUser = _ -> OptionalLong.empty();

    ByteQuotas(UsageLedger usageLedger) {
        this.usageLedger = usageLedger;
    }

    void setLimits(Function<String, OptionalLong> limits) {
        limitsByUser = limits;
    }

    /**
     * Counts the output of one attempt, and throws LIMIT_EXCEEDED once the user's jobs exceed the quota together. Running
     * jobs exchange their sizes through their records. The newest ones fail first, so that simultaneous jobs do not all
     * fail. For one thread.
     */
    final class JobUsage {
        private final JobLease lease;
        private final String user;
        private final long rowLimit;
        private final @Nullable LongConsumer tableQuota;
        private final RoaringBitmap countedUnits = new RoaringBitmap();
        private long byteCount;
        private long rowCount;
        private volatile OtherUsage otherUsage = new OtherUsage(0, 0);
        private OptionalLong excessStartNanos = OptionalLong.empty();
        private Future<?> refresh = CompletableFuture.completedFuture(0);

        /** A shorter job exchanges its size only in {@link #checkResult}. */
        private long refreshDeadlineNanos = System.nanoTime() + POLL_INTERVAL.toNanos();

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
            byteCount += Partials.getDecodedByteCount(partial);
            if (tableQuota != null) {
                tableQuota.accept(byteCount);
                return;
            }
            var _ = checkUsage(byteCount, otherUsage);
            if (refresh.isDone() && System.nanoTime() - refreshDeadlineNanos >= 0) {
                refreshDeadlineNanos = System.nanoTime() + USAGE_REFRESH_INTERVAL.toNanos();
                long currentBytes = byteCount;
                refresh = CompletableFuture.runAsync(
                        () -> otherUsage = exchangeUsage(currentBytes), Thread::startVirtualThread);
            }
        }

        /** Checks the complete result against the current size of the user's other jobs. May wait for newer ones to fail. */
        void checkResult(long resultBytes) {
            if (tableQuota != null) {
                tableQuota.accept(resultBytes);
            } else if (limitsByUser.apply(user).isPresent()) {
                while (!checkUsage(resultBytes, exchangeUsage(resultBytes))) {
                    Concurrency.sleepFor(POLL_INTERVAL);
                }
            }
        }

        /** Publishes this job's bytes and then returns those of the others, so that of two concurrent jobs one sees both. */
        private OtherUsage exchangeUsage(long jobBytes) {
            JobRecord ownRecord =
                    lease.updateRecord(record -> record.setByteCount(Math.max(record.getByteCount(), jobBytes)));
            UserUsage usage = usageLedger.readUsage(user);
            long totalBytes = usage.getByteCount();
            long newerActiveBytes = 0;
            for (Map.Entry<String, JobUsageMessage> entry :
                    usage.getActiveJobsMap().entrySet()) {
                JobUsageMessage job = entry.getValue();
                int order = ComparisonChain.start()
                        .compare(job.getCreationTime(), ownRecord.getCreationTime())
                        .compare(entry.getKey(), ownRecord.getId())
                        .result();
                totalBytes -= order == 0 ? job.getByteCount() : 0;
                newerActiveBytes += order > 0 ? job.getByteCount() : 0;
            }
            return new OtherUsage(totalBytes, newerActiveBytes);
        }

        /** Returns true if all jobs fit the quota, and false if this one fits once newer ones have failed. Otherwise throws. */
        private boolean checkUsage(long jobBytes, OtherUsage others) {
            long limit = limitsByUser.apply(user).orElse(Long.MAX_VALUE);
            long otherBytes = others.totalBytes();
            if (jobBytes + otherBytes <= limit) {
                excessStartNanos = OptionalLong.empty();
                return true;
            }
            excessStartNanos = OptionalLong.of(excessStartNanos.orElseGet(System::nanoTime));
            if (jobBytes + otherBytes - others.newerActiveBytes() > limit
                    || System.nanoTime() - excessStartNanos.getAsLong() > EXCESS_TIMEOUT.toNanos()) {
                throw new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "user " + user + " has exceeded the quota max_stored_bytes=" + limit + " with " + jobBytes
                                + " bytes in this job and " + otherBytes
                                + " in others: select less data, or delete a job");
            }
            return false;
        }
    }
}

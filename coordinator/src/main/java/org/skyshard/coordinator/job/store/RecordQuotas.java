package org.skyshard.coordinator.job.store;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The bytes of job records that each user may add through this coordinator before the metadata members are asked again. Thread-safe. */
final class RecordQuotas {
    /** Small against a member's heap, since every coordinator has its own quota for every user. */
    private static final long MAXIMUM_BYTES = 256 << 10;

    private static final Duration QUOTA_DURATION = Duration.ofSeconds(30);
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(2);

    private record Quota(boolean isGranted, AtomicLong remainingBytes) {}

    private final AsyncLoadingCache<String, Quota> quotasByPath;

    RecordQuotas(MetadataStore metadata) {
        quotasByPath = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .expireAfter(Expiry.<String, Quota>creating(
                        (_, quota) -> quota.isGranted() ? QUOTA_DURATION : REFUSAL_DURATION))
                .buildAsync(path -> {
                    long bytes = metadata.fetchQuota(path, MAXIMUM_BYTES);
                    return new Quota(bytes > 0, new AtomicLong(bytes));
                });
    }

    boolean hasQuota(String user) {
        String path = JobIds.getUserPath(user);
        CompletableFuture<Quota> cached = quotasByPath.get(path);
        if (cached.join().isGranted() && cached.join().remainingBytes().get() <= 0) {
            quotasByPath.asMap().remove(path, cached);
            cached = quotasByPath.get(path);
        }
        return cached.join().isGranted();
    }

    void checkQuota(String user) {
        if (!hasQuota(user)) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the jobs of user " + user + " have reached their share of the metadata members' memory;"
                            + " delete jobs, or ask the operator to give the members more --memory");
        }
    }

    void recordGrowth(String user, long byteCount) {
        CompletableFuture<Quota> cached = quotasByPath.getIfPresent(JobIds.getUserPath(user));
        if (cached != null) {
            var _ = cached.thenAccept(quota -> quota.remainingBytes().addAndGet(-byteCount));
        }
    }
}

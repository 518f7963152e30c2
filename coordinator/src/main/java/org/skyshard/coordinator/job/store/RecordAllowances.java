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
final class RecordAllowances {
    /** Small against a member's heap, since every coordinator has its own allowance for every user. */
    private static final long MAXIMUM_BYTES = 256 << 10;

    private static final Duration ALLOWANCE_DURATION = Duration.ofSeconds(30);
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(2);

    private record Allowance(boolean isGranted, AtomicLong remainingBytes) {}

    private final AsyncLoadingCache<String, Allowance> allowancesByPath;

    RecordAllowances(MetadataStore metadata) {
        allowancesByPath = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .expireAfter(Expiry.<String, Allowance>creating(
                        (_, allowance) -> allowance.isGranted() ? ALLOWANCE_DURATION : REFUSAL_DURATION))
                .buildAsync(path -> {
                    long bytes = metadata.fetchAllowance(path, MAXIMUM_BYTES);
                    return new Allowance(bytes > 0, new AtomicLong(bytes));
                });
    }

    boolean hasAllowance(String user) {
        String path = JobIds.getUserPath(user);
        CompletableFuture<Allowance> cached = allowancesByPath.get(path);
        if (cached.join().isGranted() && cached.join().remainingBytes().get() <= 0) {
            allowancesByPath.asMap().remove(path, cached);
            cached = allowancesByPath.get(path);
        }
        return cached.join().isGranted();
    }

    void checkAllowance(String user) {
        if (!hasAllowance(user)) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the jobs of user " + user + " have reached their share of the metadata members' memory;"
                            + " delete jobs, or ask the operator to give the members more --memory");
        }
    }

    void recordGrowth(String user, long byteCount) {
        CompletableFuture<Allowance> cached = allowancesByPath.getIfPresent(JobIds.getUserPath(user));
        if (cached != null) {
            var _ = cached.thenAccept(allowance -> allowance.remainingBytes().addAndGet(-byteCount));
        }
    }
}

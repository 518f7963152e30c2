package org.skyshard.coordinator.job.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.skyshard.coordinator.job.store.JobStore.VersionedRecord;

/**
 * The job records that this process has just committed, which spare a short job a dozen reads of the metadata store.
 * Like such a read, an entry may miss the latest changes of others: it lasts until the watch reports one, or a read
 * returns one. Thread-safe.
 */
final class WrittenRecords {
    /** Bounds the staleness if the watch lags, or merges another's change with the event of this process's commit. */
    private static final Duration LIFETIME = Duration.ofSeconds(2);

    private static final int MAXIMUM_COUNT = 1000;

    /** {@code startSequence} is the {@link SharedBarrier}'s sequence number before the commit. */
    record Write(
            VersionedRecord value,
            long startSequence,
            CompletableFuture<Boolean> success,
            AtomicBoolean eventReceived) {}

    private final Cache<String, Write> writesByPath = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(LIFETIME)
            .maximumSize(MAXIMUM_COUNT)
            .build();

    /** Runs the commit of {@code value}, which has succeeded unless it throws. */
    void runCommit(String path, VersionedRecord value, long startSequence, Runnable commit) {
        Write write = new Write(value, startSequence, new CompletableFuture<>(), new AtomicBoolean());
        writesByPath.put(path, write);
        try {
            commit.run();
            write.success().complete(true);
        } finally {
            write.success().complete(false);
        }
    }

    /** Returns the latest commit if it succeeded. Waits for a running one, as a read of the store would. */
    Optional<Write> findWrite(String path) {
        return Optional.ofNullable(writesByPath.getIfPresent(path))
                .filter(write -> write.success().join());
    }

    /** Receives what a read of the store returned, so that no later read returns an older version. */
    void handleRead(String path, Optional<VersionedRecord> value) {
        writesByPath
                .asMap()
                .computeIfPresent(
                        path,
                        (_, write) -> value.isPresent()
                                        && value.get().version()
                                                <= write.value().version()
                                ? write
                                : null);
    }

    /** Receives the events of a watch on {@link JobIds#ROOT}. The first event after a commit is that commit's. */
    void handleChange(String path) {
        if (path.equals(JobIds.ROOT)) {
            writesByPath.invalidateAll();
        } else {
            writesByPath
                    .asMap()
                    .computeIfPresent(path, (_, write) -> write.eventReceived().getAndSet(true) ? null : write);
        }
    }
}

package org.skyshard.coordinator.job.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.StoredJobTotals;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobUsageChange;
import org.skyshard.coordinator.protocol.UserUsage;

/**
 * The totals of each user's jobs in the metadata store: a base, and a change for each later commit of a record. A commit only creates
 * its own change, so the jobs of one user never conflict. The changes are merged into the base in the background. Thread-safe.
 */
public final class UsageLedger {
    private static final int MAXIMUM_ATTEMPT_COUNT = 30;
    private static final int CHANGES_PER_MERGE = 500;
    private static final Duration RECOUNT_TIMEOUT = Duration.ofMinutes(5);

    /** Corrects the totals if a record was ever written without its change. */
    private static final Duration RECOUNT_INTERVAL = Duration.ofDays(1);

    /** {@code changes} are in the order of their record versions. */
    private record Snapshot(UserUsage base, Optional<Integer> version, List<JobUsageChange> changes) {}

    private final MetadataStore metadata;
    private final JobStore store;
    private final Map<String, CompletableFuture<UserUsage>> recountsByUser = new ConcurrentHashMap<>();
    private final LoadingCache<String, SharedRead<UserUsage>> readsByUser = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .build(user -> new SharedRead<>(() -> fetchUsage(user)));

    public UsageLedger(MetadataStore metadata, JobStore store) {
        this.metadata = metadata;
        this.store = store;
    }

    public StoredJobTotals readTotals(String user) {
        UserUsage usage = readUsage(user);
        return new StoredJobTotals(
                usage.getJobCount(), usage.getUnfinishedJobCount(), usage.getRowCount(), usage.getByteCount());
    }

    /** Includes every change that was acknowledged before this call. */
    public UserUsage readUsage(String user) {
        return readsByUser.get(user).readValue();
    }

    private UserUsage fetchUsage(String user) {
        store.awaitWriteBarrier();
        Snapshot snapshot = readSnapshot(user);
        if (snapshot.base().getCountTime() == 0) {
            return recountJobs(user);
        }
        startRecountIfDue(user, snapshot.base());
        return UsageChanges.applyChanges(snapshot.base(), snapshot.changes());
    }

    /** Merges the changes of the users whose jobs this process has changed. Call this periodically. */
    public void mergeChanges() {
        Set<String> users = store.getUsersWithUsageChanges();
        for (String user : List.copyOf(users)) {
            users.remove(user);
            boolean isMerged = false;
            try {
                isMerged = mergeChanges(user);
            } finally {
                if (!isMerged) {
                    users.add(user);
                }
            }
        }
    }

    /** Reads the backlog once. Each commit increments the version of the base, so the next fails if another merge intervenes. */
    private boolean mergeChanges(String user) {
        Snapshot snapshot = readSnapshot(user);
        if (snapshot.changes().isEmpty()) {
            return true;
        }
        UserUsage base = snapshot.base();
        Optional<Integer> version = snapshot.version();
        for (List<JobUsageChange> changes : Lists.partition(snapshot.changes(), CHANGES_PER_MERGE)) {
            if (isRecounting(base) || recountsByUser.containsKey(user)) {
                return false;
            }
            base = base.getCountTime() == 0 ? UserUsage.getDefaultInstance() : UsageChanges.applyChanges(base, changes);
            if (!tryReplaceBase(user, version, base, changes)) {
                return false;
            }
            version = Optional.of(version.orElse(-1) + 1);
        }
        startRecountIfDue(user, base);
        return true;
    }

    private static boolean isRecounting(UserUsage base) {
        return isWithin(base.getRecountStartTime(), RECOUNT_TIMEOUT);
    }

    /** A wrong clock only changes when the records are counted. */
    private static boolean isWithin(long millis, Duration duration) {
        return Math.abs(System.currentTimeMillis() - millis) < duration.toMillis();
    }

    /** A count that fails is repeated after {@link #RECOUNT_TIMEOUT}. */
    private void startRecountIfDue(String user, UserUsage base) {
        if (!isWithin(base.getCountTime(), RECOUNT_INTERVAL) && !isRecounting(base)) {
            CompletableFuture<UserUsage> recount = recountsByUser.computeIfAbsent(
                    user, _ -> CompletableFuture.supplyAsync(() -> recountJobs(user), Thread::startVirtualThread));
            var _ = recount.whenComplete((_, _) -> recountsByUser.remove(user, recount));
        }
    }

    /** Returns the totals of the records. They become the base if no merge intervenes. */
    private UserUsage recountJobs(String user) {
        Snapshot initial = readSnapshot(user);
        if (!isRecounting(initial.base())) {
            UserUsage marked = initial.base().toBuilder()
                    .setRecountStartTime(System.currentTimeMillis())
                    .build();
            var _ = tryReplaceBase(user, initial.version(), marked, List.of());
        }
        Optional<Integer> version = readSnapshot(user).version();
        store.awaitWriteBarrier();
        List<JobUsageChange> records = new JobLister(metadata, store)
                .streamDirectories(user, Instant.MIN)
                .flatMap(List::stream)
                .map(record -> UsageChanges.describeChange(JobRecord.getDefaultInstance(), record, 0))
                .toList();
        List<JobUsageChange> changes = readSnapshot(user).changes();
        UserUsage base = UsageChanges.computeBase(records, changes).toBuilder()
                .setCountTime(System.currentTimeMillis())
                .build();
        var _ = tryReplaceBase(user, version, base, List.of());
        return UsageChanges.applyChanges(base, changes);
    }

    private boolean tryReplaceBase(
            String user, Optional<Integer> version, UserUsage base, List<JobUsageChange> mergedChanges) {
        String path = UsageChanges.getUserPath(user);
        List<MetadataOperation> operations = new ArrayList<>();
        operations.add(
                version.isEmpty()
                        ? new MetadataOperation.Create(path, base.toByteArray())
                        : new MetadataOperation.Update(path, base.toByteArray(), version.get()));
        mergedChanges.forEach(change -> operations.add(
                new MetadataOperation.Delete(UsageChanges.getChangePath(user, change), MetadataOperation.ANY_VERSION)));
        try {
            metadata.commit(operations);
            return true;
        } catch (UnknownCommitOutcomeException | CommitConflictException _) {
            return false;
        }
    }

    /** Every merge changes the version of the base, so an unchanged version proves that no change is missing or counted twice. */
    private Snapshot readSnapshot(String user) {
        String path = UsageChanges.getUserPath(user);
        Optional<VersionedValue> base = metadata.getValue(path);
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            List<JobUsageChange> changes = metadata.readChildren(path).stream()
                    .map(data -> JobFiles.parseMessage(data, JobUsageChange.parser()))
                    .sorted(Comparator.comparingInt(JobUsageChange::getRecordVersion))
                    .toList();
            Optional<Integer> version = base.map(VersionedValue::version);
            base = metadata.getValue(path);
            if (base.map(VersionedValue::version).equals(version)) {
                return new Snapshot(
                        base.map(value -> JobFiles.parseMessage(value.data(), UserUsage.parser()))
                                .orElse(UserUsage.getDefaultInstance()),
                        version,
                        changes);
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "the usage of user " + user + " could not be read in " + MAXIMUM_ATTEMPT_COUNT + " attempts");
    }
}

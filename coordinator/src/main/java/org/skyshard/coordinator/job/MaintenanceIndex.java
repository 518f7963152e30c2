package org.skyshard.coordinator.job;

import com.google.common.collect.Comparators;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileReferenceMessage;

/**
 * What a sweeper remembers of its jobs, so that a sweep reads only the records of those that need work. It is a hint:
 * each action is decided from the stored record. Times are sweep numbers. Not thread-safe.
 */
final class MaintenanceIndex {
    private static final int NEVER = -1;

    /** Each reason has its own limit for one sweep, so that jobs that fail repeatedly delay no other kind of work. */
    enum Reason {
        EXPIRED(1500),
        /** A holder is absent or draining, or a file has too few. */
        UNDER_REPLICATED(1500),
        /** A holder has restarted, and may have lost its disk. */
        HOLDER_RESTARTED(1500),
        /** The job is new to this sweeper, which may have missed a holder's restart. */
        UNVERIFIED(1500);

        final int jobLimit;

        Reason(int jobLimit) {
            this.jobLimit = jobLimit;
        }
    }

    private record WorkerStart(long incarnation, int sweep) {}

    private static final class Entry {
        final String id;
        long destructionMillis;
        volatile List<String> holderIds = List.of();
        /** The least number of holders of any file. */
        int replicaCount = Integer.MAX_VALUE;

        int verifiedSweep = NEVER;
        int selectedSweep = NEVER;

        Entry(String id) {
            this.id = id;
        }
    }

    private final int replicaCount;
    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    private final Interner<String> workerIds = Interners.newWeakInterner();
    private Map<String, WorkerStart> workerStarts = Map.of();
    private int sweep = NEVER;

    MaintenanceIndex(int replicaCount) {
        this.replicaCount = replicaCount;
    }

    /** Returns the jobs that have a file on {@code holderId}. Unlike the other methods, it may be called by any thread. */
    List<String> listJobsOfHolder(String holderId) {
        return entries.values().stream()
                .filter(entry -> entry.holderIds.contains(holderId))
                .map(entry -> entry.id)
                .toList();
    }

    /** Begins a sweep with the workers that may hold files. */
    void beginSweep(List<NodeInfo> workers) {
        sweep++;
        Map<String, WorkerStart> starts = new HashMap<>();
        for (NodeInfo worker : workers) {
            WorkerStart known = workerStarts.get(worker.id());
            starts.put(
                    worker.id(),
                    known != null && known.incarnation() == worker.incarnation()
                            ? known
                            : new WorkerStart(worker.incarnation(), sweep == 0 ? NEVER : sweep));
        }
        workerStarts = starts;
    }

    /** Adds or updates a job. {@code destructionMillis} is 0 for a tombstone. */
    void putJob(String id, long destructionMillis, List<FileReferenceMessage> files) {
        Entry entry = entries.computeIfAbsent(id, Entry::new);
        entry.destructionMillis = destructionMillis;
        List<String> holderIds = List.copyOf(files.stream()
                .flatMap(file -> file.getHolderIdsList().stream())
                .distinct()
                .map(workerIds::intern)
                .toList());
        if (!holderIds.equals(entry.holderIds)) {
            entry.holderIds = holderIds;
            entry.verifiedSweep = NEVER;
        }
        entry.replicaCount = MissingReplicaWriter.countReplicas(files);
    }

    void removeJob(String id) {
        entries.remove(id);
    }

    void removeJobs(Predicate<String> isRemoved) {
        entries.keySet().removeIf(isRemoved);
    }

    /** Returns the number of jobs for each holder that is absent or draining. */
    Map<String, Integer> countJobsOfIneligibleHolders() {
        Map<String, Integer> jobCounts = new HashMap<>();
        for (Entry entry : entries.values()) {
            for (String holderId : entry.holderIds) {
                if (!workerStarts.containsKey(holderId)) {
                    jobCounts.merge(holderId, 1, Integer::sum);
                }
            }
        }
        return jobCounts;
    }

    void recordVerification(String id) {
        entries.computeIfPresent(id, (_, entry) -> {
            entry.verifiedSweep = sweep;
            return entry;
        });
    }

    /** Returns the jobs of this sweep. Of more than a reason's limit, those selected least recently are taken. */
    List<String> selectJobs(LongPredicate hasPassed) {
        Map<Reason, List<Entry>> candidates = new EnumMap<>(Reason.class);
        for (Entry entry : entries.values()) {
            Reason reason = hasPassed.test(entry.destructionMillis) || entry.destructionMillis == 0
                    ? Reason.EXPIRED
                    : findVerificationReason(entry);
            if (reason != null) {
                candidates.computeIfAbsent(reason, _ -> new ArrayList<>()).add(entry);
            }
        }
        List<Entry> selected = new ArrayList<>();
        candidates.forEach((reason, list) -> selected.addAll(list.stream()
                .collect(Comparators.least(reason.jobLimit, Comparator.comparingInt(entry -> entry.selectedSweep)))));
        selected.forEach(entry -> entry.selectedSweep = sweep);
        return selected.stream().map(entry -> entry.id).toList();
    }

    private @Nullable Reason findVerificationReason(Entry entry) {
        if (entry.replicaCount < Math.min(replicaCount, workerStarts.size())) {
            return Reason.UNDER_REPLICATED;
        }
        if (entry.holderIds.isEmpty()) {
            return null;
        }
        boolean restarted = false;
        for (String holderId : entry.holderIds) {
            WorkerStart start = workerStarts.get(holderId);
            if (start == null) {
                return Reason.UNDER_REPLICATED;
            }
            restarted |= start.sweep() > entry.verifiedSweep;
        }
        if (restarted) {
            return Reason.HOLDER_RESTARTED;
        }
        return entry.verifiedSweep == NEVER ? Reason.UNVERIFIED : null;
    }
}

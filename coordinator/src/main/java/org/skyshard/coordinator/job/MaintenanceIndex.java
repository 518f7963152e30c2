package org.skyshard.coordinator.job;

import com.google.common.collect.Comparators;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.JobReplication;

/**
 * What a sweeper remembers of its jobs, so that a sweep reads only the records of those that need work. It is a hint:
 * each action is decided from the stored record. Times are sweep numbers. Thread-safe.
 */
final class MaintenanceIndex {
    private static final int NEVER = -1;
    private static final int MAXIMUM_LISTED_JOB_COUNT = 10;
    private static final int SAMPLED_JOB_COUNT = 1500;
    private static final int MAXIMUM_SAMPLED_FILE_COUNT = 500;

    /** Each reason has its own limit for one sweep, so that jobs that fail repeatedly delay no other kind of work. */
    enum Reason {
        EXPIRED(1500),
        /** A holder is absent or draining, or a file has too few. */
        UNDER_REPLICATED(1500),
        /** A holder has restarted or has lost a file, and may have lost its disk. */
        HOLDER_RESTARTED(1500),
        /** The job is new to this sweeper, which may have missed a holder's restart, or its last repair was incomplete. */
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
        int filesHash;
        int fileCount;

        /** The mean size of the job's replicas on one holder, with the scrub's minimum for each file. */
        long holderBytes;

        List<String> holderIds = List.of();

        /** The holders of the files that are not known to be lost. */
        List<String> retainedHolderIds = List.of();

        /** The least number of holders of any file. */
        int replicaCount = Integer.MAX_VALUE;

        /** Whether the list of the job's files is unreadable, so that any worker may hold one. */
        boolean hasUnknownFiles;

        boolean hasLostFiles;
        int verifiedSweep = NEVER;
        int selectedSweep = NEVER;

        Entry(String id) {
            this.id = id;
        }

        void clearVerification() {
            verifiedSweep = NEVER;
            hasLostFiles = false;
            retainedHolderIds = holderIds;
        }
    }

    private final int replicaCount;
    private final Map<String, Entry> entries = new HashMap<>();
    private final Interner<String> workerIds = Interners.newWeakInterner();
    private Map<String, WorkerStart> workerStarts = new HashMap<>();
    private int attainableDomainCount;
    private int sweep = NEVER;
    private int deferredJobCount;

    MaintenanceIndex(int replicaCount) {
        this.replicaCount = replicaCount;
    }

    /** Returns the jobs that have a file on {@code holderId}. */
    List<String> listJobsOfHolder(String holderId) {
        return listJobs(entry -> entry.holderIds.contains(holderId));
    }

    /** Estimates the size of the replicas on {@code holderId}. */
    synchronized long estimateHolderBytes(String holderId) {
        return entries.values().stream()
                .filter(entry -> entry.holderIds.contains(holderId))
                .mapToLong(entry -> entry.holderBytes)
                .sum();
    }

    List<String> listLostJobs() {
        return listJobs(entry -> entry.hasLostFiles);
    }

    private synchronized List<String> listJobs(Predicate<Entry> filter) {
        return entries.values().stream().filter(filter).map(entry -> entry.id).toList();
    }

    /** Begins a sweep with the workers that may hold files. */
    synchronized void beginSweep(List<NodeInfo> workers) {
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
        int domainCount = (int) workers.stream()
                .map(NodeInfo::failureDomain)
                .distinct()
                .limit(replicaCount)
                .count();
        if (domainCount > attainableDomainCount) {
            // Holders that share a failure domain no longer suffice.
            entries.values().forEach(Entry::clearVerification);
        }
        attainableDomainCount = domainCount;
    }

    /** Adds or updates a job. {@code destructionMillis} is 0 for a tombstone. */
    void putJob(String id, long destructionMillis, List<FileReferenceMessage> files) {
        putJob(id, destructionMillis, files, false);
    }

    /** With {@code hasUnknownFiles}, {@code files} are only those that the record itself names. */
    synchronized void putJob(
            String id, long destructionMillis, List<FileReferenceMessage> files, boolean hasUnknownFiles) {
        Entry entry = entries.computeIfAbsent(id, Entry::new);
        entry.destructionMillis = destructionMillis;
        entry.hasUnknownFiles = hasUnknownFiles;
        entry.fileCount = files.size();
        List<String> holderIds = List.copyOf(files.stream()
                .flatMap(file -> file.getHolderIdsList().stream())
                .distinct()
                .map(workerIds::intern)
                .toList());
        entry.holderBytes = files.stream()
                        .mapToLong(file -> Math.max(ResultScrubber.MINIMUM_FILE_BYTES, file.getSizeBytes())
                                * file.getHolderIdsCount())
                        .sum()
                / Math.max(1, holderIds.size());
        if (!holderIds.equals(entry.holderIds) || files.hashCode() != entry.filesHash) {
            entry.holderIds = holderIds;
            entry.filesHash = files.hashCode();
            entry.clearVerification();
        }
        entry.replicaCount = MissingReplicaWriter.countReplicas(files);
    }

    synchronized void removeJob(String id) {
        entries.remove(id);
    }

    synchronized void removeJobs(Predicate<String> isRemoved) {
        entries.keySet().removeIf(isRemoved);
    }

    /** Records that all files of the job are safe. */
    synchronized void recordVerification(String id) {
        Entry entry = entries.get(id);
        if (entry != null) {
            entry.clearVerification();
            entry.verifiedSweep = sweep;
        }
    }

    /** Records that some files of the job are lost, and that the others are safe on {@code retainedHolderIds}. */
    synchronized void recordLoss(String id, Set<String> retainedHolderIds) {
        Entry entry = entries.get(id);
        if (entry != null) {
            entry.verifiedSweep = sweep;
            entry.hasLostFiles = true;
            entry.retainedHolderIds =
                    entry.holderIds.stream().filter(retainedHolderIds::contains).toList();
        }
    }

    synchronized void clearVerification(String id) {
        Entry entry = entries.get(id);
        if (entry != null) {
            entry.clearVerification();
        }
    }

    /** A holder that has lost a verified file of the job may have lost others, so all its jobs are verified again. */
    synchronized void recordDamage(String id, String holderId) {
        Entry entry = entries.get(id);
        workerStarts.computeIfPresent(
                holderId,
                (_, start) -> entry != null && entry.verifiedSweep != NEVER && entry.verifiedSweep >= start.sweep()
                        ? new WorkerStart(start.incarnation(), sweep + 1)
                        : start);
    }

    /** Returns the state of all jobs, without the coordinator count. */
    synchronized JobReplication.Builder describeReplication() {
        List<String> lostIds = listLostJobs();
        Set<String> ineligibleIds = new TreeSet<>();
        JobReplication.Builder report = JobReplication.newBuilder();
        for (Entry entry : entries.values()) {
            report.setJobCount(report.getJobCount() + (entry.holderIds.isEmpty() ? 0 : 1));
            if (findVerificationReason(entry) != null) {
                report.setUnsafeJobCount(report.getUnsafeJobCount() + 1);
                entry.retainedHolderIds.stream()
                        .filter(id -> !workerStarts.containsKey(id))
                        .forEach(ineligibleIds::add);
            }
        }
        return report.setLostJobCount(lostIds.size())
                .addAllLostJobIds(Iterables.limit(lostIds, MAXIMUM_LISTED_JOB_COUNT))
                .addAllIneligibleHolderIds(ineligibleIds);
    }

    /** Returns the number of jobs that are known to need a file that {@code holderId} has. */
    int countDependentJobs(String holderId) {
        return listJobs(entry -> entry.retainedHolderIds.contains(holderId)).size();
    }

    /** Returns the other jobs that may need one, because their list of files is unreadable. */
    List<String> listPossiblyDependentJobs(String holderId) {
        return listJobs(
                entry -> entry.hasUnknownFiles && !entry.hasLostFiles && !entry.retainedHolderIds.contains(holderId));
    }

    /** Returns the number of jobs with a lost file of which {@code holderId} was a holder. */
    int countLostJobs(String holderId) {
        return listJobs(entry -> entry.holderIds.contains(holderId) && !entry.retainedHolderIds.contains(holderId))
                .size();
    }

    /** Returns the number of jobs that the last selection left to later sweeps. */
    synchronized int getDeferredJobCount() {
        return deferredJobCount;
    }

    /** Returns the jobs that were verified least recently, without those that would take long to verify again. */
    synchronized List<String> selectSample() {
        return entries.values().stream()
                .filter(entry -> entry.verifiedSweep != NEVER && entry.selectedSweep != sweep && !entry.hasLostFiles)
                .filter(entry -> entry.fileCount > 0 && entry.fileCount <= MAXIMUM_SAMPLED_FILE_COUNT)
                .collect(Comparators.least(SAMPLED_JOB_COUNT, Comparator.comparingInt(entry -> entry.verifiedSweep)))
                .stream()
                .map(entry -> entry.id)
                .toList();
    }

    /** Returns the jobs of this sweep. Of more than a reason's limit, those selected least recently are taken. */
    synchronized List<String> selectJobs(LongPredicate hasPassed) {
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
        deferredJobCount = 0;
        candidates.forEach((reason, list) -> {
            selected.addAll(list.stream()
                    .collect(
                            Comparators.least(reason.jobLimit, Comparator.comparingInt(entry -> entry.selectedSweep))));
            deferredJobCount += Math.max(0, list.size() - reason.jobLimit);
        });
        selected.forEach(entry -> entry.selectedSweep = sweep);
        return selected.stream().map(entry -> entry.id).toList();
    }

    private @Nullable Reason findVerificationReason(Entry entry) {
        if (!entry.hasLostFiles && (entry.hasUnknownFiles || entry.replicaCount < attainableDomainCount)) {
            return Reason.UNDER_REPLICATED;
        }
        if (entry.holderIds.isEmpty()) {
            return null;
        }
        if (!workerStarts.keySet().containsAll(entry.retainedHolderIds)) {
            return Reason.UNDER_REPLICATED;
        }
        for (String holderId : entry.holderIds) {
            WorkerStart start = workerStarts.get(holderId);
            if (start != null && start.sweep() > entry.verifiedSweep) {
                return Reason.HOLDER_RESTARTED;
            }
        }
        return entry.verifiedSweep == NEVER ? Reason.UNVERIFIED : null;
    }

    /** Verifies the jobs with lost files again. A drained holder that was down may have returned with them. */
    synchronized void clearLosses(String holderId) {
        entries.values().stream()
                .filter(entry -> entry.hasLostFiles && entry.holderIds.contains(holderId))
                .forEach(Entry::clearVerification);
    }
}

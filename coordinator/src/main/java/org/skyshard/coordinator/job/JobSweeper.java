package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Expires jobs, deletes the files of deleted ones, and repairs those of the rest. Each coordinator sweeps its share. */
final class JobSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(JobSweeper.class);
    /** How long a tombstone waits for a worker that holds its files and is down. */
    private static final Duration TOMBSTONE_RETENTION = Duration.ofDays(7);

    private final JobContext context;
    /** Files whose holders are all registered are verified only once in this many sweeps. */
    private final long sweepsPerVerification;

    private List<String> sweptCoordinators = List.of();
    private Set<String> sweptWorkers = Set.of();
    private int sweepCount;

    JobSweeper(JobContext context, long sweepsPerVerification) {
        this.sweepsPerVerification = sweepsPerVerification;
        this.context = context;
    }

    void sweepJobs() {
        List<String> coordinators = context.runtime().getMembership().getCoordinators().stream()
                .map(NodeInfo::id)
                .toList();
        int localIndex = coordinators.indexOf(context.runtime().getLocalNode().id());
        if (localIndex < 0) {
            return;
        }
        if (!coordinators.equals(sweptCoordinators)) {
            // The share has changed, and its former sweeper may have missed a worker's restart.
            sweptCoordinators = coordinators;
            sweptWorkers = Set.of();
        }
        Set<String> workers = context.runtime().getMembership().getWorkers().stream()
                .map(JobContext::getOwnerName)
                .collect(Collectors.toSet());
        // A worker that has restarted since the last sweep may have lost its disk.
        Set<String> unchangedIds = context.runtime().getMembership().getWorkers().stream()
                .filter(worker -> sweptWorkers.contains(JobContext.getOwnerName(worker)))
                .map(NodeInfo::id)
                .collect(Collectors.toSet());
        boolean complete = true;
        sweepCount++;
        for (String userPath : context.store().listPaths(JobIds.ROOT)) {
            for (String minutePath : context.store().listPaths(userPath)) {
                if (Math.floorMod(minutePath.hashCode(), coordinators.size()) == localIndex) {
                    complete &= sweepDirectory(
                            minutePath,
                            Math.floorMod(minutePath.hashCode() / 8 + sweepCount, sweepsPerVerification) == 0
                                    ? Set.of()
                                    : unchangedIds);
                }
            }
        }
        if (complete) {
            sweptWorkers = workers;
        } else {
            sweptWorkers = workers.stream().filter(sweptWorkers::contains).collect(Collectors.toSet());
        }
    }

    /** Returns false if a job could not be swept. */
    private boolean sweepDirectory(String path, Set<String> trustedWorkerIds) {
        List<String> recordPaths = context.store().listPaths(path);
        if (recordPaths.isEmpty()) {
            context.store().deletePath(path);
        }
        boolean complete = true;
        for (String recordPath : recordPaths) {
            try {
                context.store()
                        .findRecord(JobIds.getId(recordPath))
                        .ifPresent(record -> sweepJob(record, trustedWorkerIds));
            } catch (SkyshardException e) {
                LOG.warn("cannot maintain job {}: {}", JobIds.getId(recordPath), e.getMessage());
                complete = false;
            }
        }
        return complete;
    }

    private void sweepJob(JobRecord record, Set<String> trustedWorkerIds) {
        if (record.getDeleted()) {
            removeJob(record);
        } else if (context.clock().hasPassed(record.getDestructionTime())) {
            JobRecord updated = context.store().updateRecord(record.getId(), current -> {
                if (context.clock().hasPassed(current.getDestructionTime())) {
                    markDeleted(current);
                }
            });
            if (updated.getDeleted()) {
                removeJob(updated);
            }
        } else if (context.files().listFiles(record).stream()
                .anyMatch(file -> !trustedWorkerIds.containsAll(file.getHolderIdsList())
                        || file.getHolderIdsCount()
                                < Math.min(context.files().getReplicaCount(), trustedWorkerIds.size()))) {
            JobRecord repaired = context.files().repairFiles(record);
            context.store().updateRecord(record.getId(), current -> {
                if (!current.getDeleted()
                        && current.getRequest().equals(record.getRequest())
                        && current.getResult().equals(record.getResult())) {
                    current.setRequest(repaired.getRequest());
                    if (repaired.hasResult()) {
                        current.setResult(repaired.getResult());
                    }
                }
            });
        }
    }

    void markDeleted(JobRecord.Builder record) {
        record.setDeleted(true)
                .setDestructionTime(context.clock().getMillis())
                .setPhase(JobStore.isActive(record.build()) ? JobRecord.Phase.ABORTED : record.getPhase());
    }

    /** Deletes the files of a job whose tombstone is committed, and then the tombstone. */
    void removeJob(JobRecord tombstone) {
        String directory = JobFiles.getDirectory(tombstone.getId());
        Set<String> holderIds = new HashSet<>(tombstone.getCheckpoint().getHolderIdsList());
        // Attempts that did not complete may have left files that the record does not name.
        boolean holdersKnown = tombstone.getStartTime() == 0
                || tombstone.getPhase() == JobRecord.Phase.COMPLETED
                        && tombstone.getEpoch() == 1
                        && !tombstone.containsCounters("abandoned_tasks")
                        && !tombstone.containsCounters("revoked_chunks");
        try {
            context.files().listFiles(tombstone).forEach(file -> holderIds.addAll(file.getHolderIdsList()));
        } catch (SkyshardException e) {
            holdersKnown = false;
        }
        boolean deleted = holdersKnown
                ? context.files().getReplicatedFiles().deleteByPrefix(directory, holderIds)
                : context.files().getReplicatedFiles().deleteByPrefix(directory);
        deleted &= holderIds.stream()
                .allMatch(id -> context.runtime().getMembership().findNode(id).isPresent());
        if (deleted || context.clock().hasPassed(tombstone.getDestructionTime() + TOMBSTONE_RETENTION.toMillis())) {
            context.store().deletePath(JobIds.getRecordPath(tombstone.getId()));
        }
    }
}

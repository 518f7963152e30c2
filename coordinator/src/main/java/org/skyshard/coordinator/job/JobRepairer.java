package org.skyshard.coordinator.job;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.protocol.JobRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the replicas of a job's files: for the sweeper, and at once when a read or the scrub on this coordinator finds one damaged.
 * Several coordinators may repair one job concurrently. Thread-safe.
 */
final class JobRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(JobRepairer.class);

    private final JobContext context;
    private final Set<String> damagedNames = ConcurrentHashMap.newKeySet();
    private final BackgroundTask task = new BackgroundTask("job repair", Duration.ofDays(1), this::repairDamagedJobs);

    JobRepairer(JobContext context) {
        this.context = context;
    }

    Subscription watchReads() {
        Subscription listener = context.files().getReplicatedFiles().addDamageListener(this::reportDamage);
        task.start();
        return () -> {
            listener.close();
            task.close();
        };
    }

    private void reportDamage(String fileName) {
        if (JobFiles.findJobId(fileName).isPresent() && damagedNames.add(fileName)) {
            task.requestRun();
        }
    }

    /** A name stays in the set during its repair, whose own reads would otherwise report it again and again. */
    private void repairDamagedJobs() {
        Map<String, Set<String>> namesById = damagedNames.stream()
                .collect(Collectors.groupingBy(name -> JobFiles.findJobId(name).orElseThrow(), Collectors.toSet()));
        namesById.forEach((id, names) -> {
            try {
                context.store()
                        .findRecord(id)
                        .filter(record -> !record.getDeleted())
                        .ifPresent(record -> repairJob(record, names));
            } catch (SkyshardException e) {
                LOG.warn("cannot repair job {}: {}", id, e.getMessage());
            } finally {
                damagedNames.removeAll(names);
            }
        });
    }

    /** Returns the stored record with verified files, or null if the job has changed meanwhile. */
    @Nullable
    JobRecord repairJob(JobRecord record) {
        return repairJob(record, Set.of());
    }

    private @Nullable JobRecord repairJob(JobRecord record, Set<String> damagedFileNames) {
        JobRecord repaired = context.files().repairFiles(record, damagedFileNames);
        if (repaired.equals(record)) {
            return record;
        }
        Set<String> repairedHolderIds = listHolderIds(repaired);
        JobRecord updated = commitRepair(record, repaired, repairedHolderIds);
        if (updated == null || updated.getDeleted()) {
            // The deletion of the job's files may have preceded the new copies.
            context.files()
                    .getReplicatedFiles()
                    .deleteByPrefix(JobFiles.getDirectory(record.getId()), repairedHolderIds);
            return null;
        }
        return hasSamePayloads(updated, repaired) ? updated : null;
    }

    /** Returns null if the record is gone. */
    private @Nullable JobRecord commitRepair(JobRecord record, JobRecord repaired, Set<String> repairedHolderIds) {
        Set<String> replacedHolderIds = listHolderIds(record);
        replacedHolderIds.removeAll(repairedHolderIds);
        try {
            return context.store().updateRecord(record.getId(), current -> {
                Set<String> formerHolderIds = new TreeSet<>(current.getFormerHolderIdsList());
                if (!current.getDeleted() && hasSamePayloads(current.build(), record)) {
                    current.setRequest(repaired.getRequest());
                    if (repaired.hasResult()) {
                        current.setResult(repaired.getResult());
                    }
                    formerHolderIds.addAll(replacedHolderIds);
                } else {
                    // Another change has won, so the record does not name the new copies.
                    formerHolderIds.addAll(repairedHolderIds);
                }
                current.clearFormerHolderIds().addAllFormerHolderIds(formerHolderIds);
            });
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.NOT_FOUND) {
                return null;
            }
            throw e;
        }
    }

    private static boolean hasSamePayloads(JobRecord first, JobRecord second) {
        return first.getRequest().equals(second.getRequest())
                && first.getResult().equals(second.getResult());
    }

    Set<String> listHolderIds(JobRecord record) {
        return context.files().listFiles(record).stream()
                .flatMap(file -> file.getHolderIdsList().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}

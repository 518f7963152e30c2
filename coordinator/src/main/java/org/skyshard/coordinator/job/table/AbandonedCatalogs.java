package org.skyshard.coordinator.job.table;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.proto.CatalogOwner;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.StoreGeneration;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.release.PersonalCatalogs;

/**
 * Drops the personal catalogs of failed attempts. A catalog is <em>abandoned</em> if its job is not active with that catalog's name, and
 * its user's directory does not list it. Only such a job can list it, so the condition is final, and the commit checks both entries. A
 * listed catalog is dropped by the {@link TableCommit} that removes it. For one thread.
 */
public final class AbandonedCatalogs {
    private final MetadataStore metadata;
    private final JobStore store;
    private final ReleaseCatalog catalog;
    private final PersonalCatalogs loads;
    private final ClusterClock clock;

    /** The catalogs that a directory has listed in {@link #generationToken}, so that they cost no further request. */
    private final Set<String> listedNames = new HashSet<>();

    private String generationToken = "";

    public AbandonedCatalogs(
            MetadataStore metadata,
            JobStore store,
            ReleaseCatalog catalog,
            PersonalCatalogs loads,
            ClusterClock clock) {
        this.metadata = metadata;
        this.store = store;
        this.catalog = catalog;
        this.loads = loads;
        this.clock = clock;
    }

    public void dropCatalogs() {
        List<ReleaseRecord> records = catalog.listPersonalCatalogs();
        if (records.isEmpty()) {
            return;
        }
        String token = store.getGeneration().getRecentToken();
        listedNames.retainAll(
                token.equals(generationToken)
                        ? Set.copyOf(Lists.transform(records, ReleaseRecord::getName))
                        : Set.of());
        generationToken = token;
        records.stream()
                .filter(record -> !listedNames.contains(record.getName()))
                .forEach(this::dropIfAbandoned);
    }

    private void dropIfAbandoned(ReleaseRecord record) {
        String name = record.getName();
        CatalogOwner owner = record.getOwner();
        Optional<List<MetadataOperation>> jobChecks = store.createChecks(
                owner.getJobId(),
                job -> !JobStore.isActive(job) || !job.getCatalogName().equals(name));
        if (jobChecks.isEmpty()) {
            return;
        }
        // Read after the job, so that it shows the job's commit.
        TableDirectory.Snapshot directory = store.getTableDirectory().readSnapshot(owner.getUser());
        if (directory.entries().stream()
                .anyMatch(entry -> entry.getCatalogName().equals(name))) {
            listedNames.add(name);
        } else if (!mayBeListedByNewerMetadata(owner.getJobId())) {
            loads.protectStagedFiles(name);
            List<MetadataOperation> operations = new ArrayList<>(jobChecks.get());
            operations.addAll(TableDirectory.createChecks(directory));
            operations.addAll(catalog.createDropOperations(name));
            try {
                metadata.commit(operations);
            } catch (CommitConflictException | UnknownCommitOutcomeException _) {
                // The next run evaluates the condition again.
            }
        }
    }

    /** An operator may undo a restore or forced start, and the job may have completed in the metadata that it has replaced. */
    private boolean mayBeListedByNewerMetadata(String jobId) {
        StoreGeneration generation = store.getGeneration();
        return !JobIds.hasGeneration(jobId, generation.fetchCurrentToken())
                && !clock.hasPassed(generation.fetchUndoEndTime(clock.getMillis()));
    }
}

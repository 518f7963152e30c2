package org.skyshard.coordinator.job.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.node.ClusterClock;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.planner.api.TableChange;

/**
 * Completes a statement's job and changes its user's {@link TableDirectory} in one commit, so that neither an aborted job nor a former
 * owner has an effect. The same commit releases the job records and drops the catalogs that the directory no longer lists. Their files
 * stay while a query has pinned them.
 */
public record TableCommit(JobLease lease, ReleaseCatalog catalog, ClusterClock clock) {
    /** Runs again after each conflict, and throws to refuse the statement. */
    public interface Edit {
        void applyTo(JobRecord.Builder record, List<PersonalTableList.Entry> mutableEntries);
    }

    public void commitEdit(Edit edit) {
        TableDirectory directory = lease.store().getTableDirectory();
        List<MetadataOperation> operations = new ArrayList<>();
        lease.updateRecord(
                record -> {
                    TableDirectory.Snapshot snapshot = directory.readSnapshot(record.getUser());
                    List<PersonalTableList.Entry> entries = new ArrayList<>(snapshot.entries());
                    edit.applyTo(record, entries);
                    operations.clear();
                    operations.addAll(directory.createUpdate(snapshot, entries));
                    Set<PersonalTableList.Entry> unchanged = Set.copyOf(entries);
                    snapshot.entries().stream()
                            .filter(former -> !unchanged.contains(former))
                            .forEach(former -> operations.addAll(createReleaseOperations(former, entries)));
                },
                () -> operations);
    }

    private List<MetadataOperation> createReleaseOperations(
            PersonalTableList.Entry former, List<PersonalTableList.Entry> entries) {
        PersonalTableList.Entry successor = entries.stream()
                .filter(entry -> entry.getJobId().equals(former.getJobId()))
                .findFirst()
                .orElse(PersonalTableList.Entry.getDefaultInstance());
        Set<String> keptIds = Set.copyOf(TableDirectory.listJobIds(successor));
        List<MetadataOperation> operations = new ArrayList<>();
        TableDirectory.listJobIds(former).stream()
                .filter(id -> !keptIds.contains(id))
                .forEach(id -> operations.addAll(lease.store()
                        .createTableOperations(
                                id, record -> releaseRecord(record, keptIds.contains(former.getJobId())))));
        if (!former.getCatalogName().isEmpty() && !former.getCatalogName().equals(successor.getCatalogName())) {
            operations.addAll(catalog.createDropOperations(former.getCatalogName()));
        }
        return operations;
    }

    /** The client of an INSERT whose rows another has merged may still be waiting for its job, which therefore expires normally. */
    private void releaseRecord(JobRecord.Builder record, boolean isMerged) {
        if (isMerged && !record.getUnlisted()) {
            record.setFormatVersion(JobStore.FORMAT_VERSION)
                    .setCreatedTableName(record.getTableName())
                    .clearTableName();
        } else {
            record.setDeleted(true).setDestructionTime(clock.getMillis());
        }
    }

    /** Returns the entry that {@code change} names. Throws unless it is the one that the job {@code jobId} has created. */
    public static PersonalTableList.Entry getTarget(
            TableChange change, String jobId, List<PersonalTableList.Entry> entries) {
        PersonalTableList.Entry entry = TableDirectory.findEntry(entries, change.tableName())
                .orElseThrow(() -> createUnknownTable(change, entries));
        if (!entry.getJobId().equals(jobId)) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    SchemaNames.MYDB + "." + change.tableName() + " was created or replaced after this " + change.kind()
                            + " was submitted; repeat it if it still applies");
        }
        return entry;
    }

    public static SkyshardException createUnknownTable(TableChange change, List<PersonalTableList.Entry> entries) {
        return PersonalTables.createUnknownTable(
                change.objectType(),
                SchemaNames.MYDB,
                change.tableName(),
                entries.stream()
                        .filter(entry -> !entry.getName().equalsIgnoreCase(change.tableName()))
                        .toList());
    }
}

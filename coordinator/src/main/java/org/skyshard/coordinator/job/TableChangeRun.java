package org.skyshard.coordinator.job;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.planner.api.TableChange;

/** What one attempt of a job does for a CREATE or DROP statement, beyond running its query. For one thread. */
final class TableChangeRun {
    private final JobStorage storage;
    private final PersonalTables tables;
    private final JobLease lease;
    private final String user;
    private final TableChange change;

    /** The user's tables when the attempt began. */
    private final List<PersonalTableList.Entry> entries;

    /** Refuses a duplicate name or an exhausted quota before the query runs. */
    TableChangeRun(JobStorage storage, PersonalTables tables, JobLease lease, String user, TableChange change) {
        this.storage = storage;
        this.tables = tables;
        this.lease = lease;
        this.user = user;
        this.change = change;
        entries = tables.listCurrentEntries(user);
        String replacedJobId = change.kind() == TableChange.Kind.CREATE_OR_REPLACE
                ? TableDirectory.getDroppedJobId(entries, change)
                : "";
        checkAddition(
                entries.stream()
                        .filter(entry -> !entry.getJobId().equals(replacedJobId))
                        .toList(),
                0);
    }

    /** Does not block. Tables may be dropped during a long scan, so the other tables' bytes count only in the commit. */
    void checkQuota(long byteCount) {
        checkAddition(List.of(), byteCount);
    }

    private void checkAddition(List<PersonalTableList.Entry> otherTables, long byteCount) {
        if (change.isCreation()) {
            tables.getDirectory().checkAddition(user, otherTables, change.tableName(), byteCount);
        }
    }

    /** Makes the change, and applies {@code completion} to the job's record. */
    void commitChange(Consumer<JobRecord.Builder> completion) {
        if (change.isCreation()) {
            createTable(completion);
        } else {
            dropTable(completion);
        }
    }

    /** The record releases the job's uploads, since they would otherwise last as long as the table. */
    private void createTable(Consumer<JobRecord.Builder> completion) {
        JobFiles files = storage.files();
        JobRequest request = files.readRequest(lease.updateRecord(_ -> {}));
        Payload remainingRequest = files.writePayload(
                lease.key().getId(), request.toBuilder().clearUploads().build());
        Consumer<JobRecord.Builder> creation = completion.andThen(record -> {
            JobRemover.addFormerHolders(record, record.getRequest().getFile().getHolderIdsList());
            record.setFormatVersion(JobStore.TABLE_FORMAT_VERSION)
                    .setTableName(change.tableName())
                    .setObjectType(change.objectType().ordinal())
                    .setRequest(remainingRequest);
        });
        if (change.kind() == TableChange.Kind.CREATE) {
            lease.updateRecord(creation);
        } else {
            replaceTable(creation);
        }
    }

    /** One commit adds the new version and deletes the old one, whose files stay while a query has pinned them. */
    private void replaceTable(Consumer<JobRecord.Builder> creation) {
        for (String currentId = findCurrentVersion(); ; ) {
            String replacedId = currentId;
            long replacedMillis = storage.store()
                    .findRecord(replacedId)
                    .map(JobRecord::getCreationTime)
                    .orElse(0L);
            AtomicBoolean isSuperseded = new AtomicBoolean();
            try {
                lease.updateRecord(
                        creation.andThen(record -> {
                            // A job may run long after its client has given up. It then counts as having run just
                            // before the later statement.
                            isSuperseded.set(!replacedId.equals(record.getReplacedJobId())
                                    && replacedMillis > record.getCreationTime());
                            if (isSuperseded.get()) {
                                record.setFormatVersion(JobStore.FORMAT_VERSION)
                                        .clearTableName()
                                        .setCreatedTableName(change.tableName());
                            } else {
                                record.setReplacedJobId(replacedId);
                            }
                        }),
                        () -> isSuperseded.get()
                                ? List.of()
                                : storage.store()
                                        .createDropOperations(
                                                replacedId, storage.clock().getMillis(), true));
                return;
            } catch (TableDirectory.DuplicateNameException e) {
                currentId = findCurrentVersion();
                if (currentId.equals(replacedId)) {
                    throw e;
                }
            }
        }
    }

    private String findCurrentVersion() {
        return TableDirectory.getDroppedJobId(tables.listCurrentEntries(user), change);
    }

    /** One commit removes the table and completes the job, so neither an aborted job nor a former owner removes it. */
    private void dropTable(Consumer<JobRecord.Builder> completion) {
        // A job that an earlier version has queued names no table yet.
        String jobId = lease.updateRecord(record -> {
                    if (record.getDroppedJobId().isEmpty()) {
                        record.setDroppedJobId(TableDirectory.getDroppedJobId(entries, change));
                    }
                })
                .getDroppedJobId();
        lease.updateRecord(completion, () -> {
            List<MetadataOperation> operations =
                    storage.store().createDropOperations(jobId, storage.clock().getMillis(), false);
            if (operations.isEmpty() && change.kind() == TableChange.Kind.DROP) {
                throw PersonalTables.createUnknownTable(
                        change.objectType(),
                        change.tableName(),
                        entries.stream()
                                .filter(entry -> !entry.getName().equalsIgnoreCase(change.tableName()))
                                .toList());
            }
            return operations;
        });
    }
}

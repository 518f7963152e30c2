package org.skyshard.coordinator.job;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.coordinator.job.table.TableCommit;
import org.skyshard.coordinator.job.table.TableGrants;
import org.skyshard.coordinator.job.table.TableInsertion;
import org.skyshard.coordinator.job.table.TableOutput;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.coordinator.query.PreparedQuery;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.api.TableLayout;

/** What one attempt of a job does for a statement that changes {@code mydb}, beyond running its query. For one thread. */
final class TableChangeRun {
    private final JobStorage storage;
    private final PersonalTables tables;
    private final JobLease lease;
    private final String user;
    private final TableChange change;
    private final TableCommit commit;

    /** The user's tables when the attempt began. */
    private final List<PersonalTableList.Entry> initialEntries;

    /** Refuses a duplicate name, an invalid layout or an exhausted quota before the query runs. */
    TableChangeRun(JobStorage storage, PersonalTables tables, JobLease lease, PreparedQuery query) {
        this.storage = storage;
        this.tables = tables;
        this.lease = lease;
        user = query.user();
        change = requireNonNull(query.tableChange());
        commit = new TableCommit(lease, storage.catalog(), storage.clock());
        initialEntries = tables.listCurrentEntries(user);
        if (change.isCreation()) {
            checkCreation(initialEntries, 0);
        } else if (change.kind() == TableChange.Kind.INSERT) {
            tables.getDirectory().checkBytes(user, initialEntries, 0);
        }
        TableLayout layout = change.layout();
        if (layout != null) {
            tables.getCatalogs().checkLayout(layout, query.columns());
            checkClusterLimit();
        }
    }

    /** Does not block. Tables may be dropped during a long scan, so the other tables' bytes count only after it. */
    void checkQuota(long byteCount) {
        if (change.storesRows()) {
            long formerByteCount = change.isCreation()
                    ? 0
                    : TableDirectory.findEntry(initialEntries, change.tableName())
                            .map(PersonalTableList.Entry::getByteCount)
                            .orElse(0L);
            tables.getDirectory().checkBytes(user, List.of(), formerByteCount + byteCount);
        }
    }

    private void checkCreation(List<PersonalTableList.Entry> entries, long byteCount) {
        String replacedId = change.kind() == TableChange.Kind.CREATE_OR_REPLACE
                ? TableDirectory.getDroppedJobId(entries, change)
                : "";
        List<PersonalTableList.Entry> others = entries.stream()
                .filter(entry -> !entry.getJobId().equals(replacedId))
                .toList();
        tables.getDirectory().checkAddition(user, others, change.tableName(), byteCount);
        if (change.layout() != null) {
            tables.getDirectory().checkPartitionedCount(user, others);
        }
    }

    private void checkClusterLimit() {
        if (TableDirectory.findEntry(initialEntries, change.tableName())
                .filter(entry -> !entry.getCatalogName().isEmpty())
                .isEmpty()) {
            tables.getCatalogs().checkTableCount();
        }
    }

    /** Makes the change, and completes the job with {@code output}. */
    void commitChange(TableOutput output) throws InterruptedException {
        switch (change.kind()) {
            case CREATE, CREATE_OR_REPLACE -> createTable(output);
            case INSERT -> new TableInsertion(storage.store(), tables, commit, user, change, output).insertRows();
            case DROP, DROP_IF_EXISTS -> dropTable(output.prepareCompletion(output.result()));
            case GRANT, REVOKE -> changeGrants(output.prepareCompletion(output.result()));
        }
    }

    private void createTable(TableOutput output) throws InterruptedException {
        PersonalTableList.Entry.Builder created = PersonalTableList.Entry.newBuilder()
                .setName(change.tableName())
                .setJobId(lease.key().getId())
                .setObjectType(change.objectType().ordinal())
                .setByteCount(output.byteCount());
        TableLayout layout = change.layout();
        if (layout != null) {
            checkCreation(tables.listCurrentEntries(user), output.byteCount());
            checkClusterLimit();
            output.interactiveSlotRelease().run();
            String name = output.reserveCatalogName();
            created.setCatalogName(name)
                    .setCatalogHash(tables.getCatalogs()
                            .loadTable(name, output.describeOwner(user, change), layout, output.describeRows()));
        }
        Consumer<JobRecord.Builder> completion =
                output.prepareTable(change, layout == null ? output.result() : output.removeParts());
        commit.commitEdit((record, entries) -> {
            completion.accept(record);
            PersonalTableList.Entry replaced = TableDirectory.findEntry(entries, change.tableName())
                    .filter(entry -> change.kind() == TableChange.Kind.CREATE_OR_REPLACE
                            && entry.getObjectType() == created.getObjectType())
                    .orElse(PersonalTableList.Entry.getDefaultInstance());
            if (isSuperseded(record, replaced)) {
                record.setFormatVersion(JobStore.FORMAT_VERSION)
                        .clearTableName()
                        .setCreatedTableName(change.tableName());
                return;
            }
            checkCreation(entries, output.byteCount());
            entries.remove(replaced);
            entries.add(created.clone()
                    .setEndTime(record.getEndTime())
                    .addAllGrantees(replaced.getGranteesList())
                    .setRevocationCount(replaced.getRevocationCount())
                    .addAllRecentRevocations(replaced.getRecentRevocationsList())
                    .build());
        });
    }

    /** A job may run long after its client has given up. It then counts as having run just before the later statement. */
    private boolean isSuperseded(JobRecord.Builder record, PersonalTableList.Entry replaced) {
        return !replaced.getJobId().equals(record.getReplacedJobId())
                && storage.store()
                        .findRecord(replaced.getJobId())
                        .filter(other -> other.getCreationTime() > record.getCreationTime())
                        .isPresent();
    }

    private void dropTable(Consumer<JobRecord.Builder> completion) {
        // A job that an earlier version has queued names no table yet.
        String jobId = lease.updateRecord(record -> {
                    if (record.getDroppedJobId().isEmpty()) {
                        record.setDroppedJobId(TableDirectory.getDroppedJobId(initialEntries, change));
                    }
                })
                .getDroppedJobId();
        commit.commitEdit((record, entries) -> {
            completion.accept(record);
            if (!entries.removeIf(entry -> entry.getJobId().equals(jobId)) && change.kind() == TableChange.Kind.DROP) {
                throw TableCommit.createUnknownTable(change, entries);
            }
        });
    }

    /** A REVOKE applies to whatever has the name, but a GRANT only to the version for which it was submitted. */
    private void changeGrants(Consumer<JobRecord.Builder> completion) {
        commit.commitEdit((record, entries) -> {
            completion.accept(record);
            boolean isGrant = change.kind() == TableChange.Kind.GRANT;
            PersonalTableList.Entry entry = isGrant
                    ? TableCommit.getTarget(change, record.getReplacedJobId(), entries)
                    : TableDirectory.findEntry(entries, change.tableName())
                            .orElseThrow(() -> TableCommit.createUnknownTable(change, entries));
            entries.set(
                    entries.indexOf(entry),
                    isGrant
                            ? TableGrants.addGrantees(entry, change.grantees(), record.getRevocationCount())
                            : TableGrants.removeGrantees(entry, change.grantees()));
        });
    }
}

package org.skyshard.coordinator.job.table;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.IdempotencyKeys;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultPins;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.coordinator.query.UserTables;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.planner.api.ObjectType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the tables of {@code mydb} and {@code myjobs}. A personal table is the result of the job that created it, so the
 * job system replicates, repairs and deletes it. Thread-safe.
 */
public final class PersonalTables implements UserTables {
    private static final Logger LOG = LoggerFactory.getLogger(PersonalTables.class);

    private final Membership membership;
    private final JobStore store;
    private final TableDirectory directory;
    private final ResultPins pins;
    private final ResultTables results;
    private final Function<QueryRequest, QueryResult> jobRunner;

    /** {@code jobRunner} runs a request as a job, and waits for its result. */
    public PersonalTables(
            CoordinatorMemory memory,
            Membership membership,
            MetadataStore metadataStore,
            JobStore store,
            JobFiles files,
            TableDirectory directory,
            Function<QueryRequest, QueryResult> jobRunner) {
        this.membership = membership;
        this.store = store;
        this.directory = directory;
        this.jobRunner = jobRunner;
        pins = new ResultPins(metadataStore);
        results = new ResultTables(store, files, memory.tableCache, memory.tableReads);
    }

    public static SkyshardException createUnknownTable(
            ObjectType type, String name, List<PersonalTableList.Entry> allEntries) {
        List<PersonalTableList.Entry> entries = TableDirectory.selectEntries(allEntries, type);
        return new SkyshardException(
                ErrorCode.INVALID_QUERY,
                "unknown " + type.getNoun() + " " + SchemaNames.MYDB + "." + name + "; available: "
                        + (entries.isEmpty()
                                ? "none"
                                : String.join(", ", Lists.transform(entries, PersonalTableList.Entry::getName))));
    }

    public TableDirectory getDirectory() {
        return directory;
    }

    /** Returns the user's tables with every change that was acknowledged before this call. */
    public List<PersonalTableList.Entry> listCurrentEntries(String user) {
        store.awaitWriteBarrier();
        return directory.listEntries(user);
    }

    @Override
    public PinnedTable pinTable(
            QueryRequest request, String queryId, ObjectType expectedType, String schemaName, String tableName) {
        String qualifiedName = schemaName + "." + tableName.toLowerCase(Locale.ROOT);
        if (schemaName.equals(SchemaNames.MYJOBS)) {
            checkJobResult(request.user(), tableName);
            return tryPinResult(tableName, qualifiedName).orElseThrow(() -> createDroppedTable(qualifiedName));
        }
        request.role().checkPersonalTables();
        Optional<PinnedTable> pinned = Optional.empty();
        // A replacement between the two reads deletes the record, but leaves the name valid.
        for (String previousJobId = ""; pinned.isEmpty(); ) {
            List<PersonalTableList.Entry> entries = listCurrentEntries(request.user());
            PersonalTableList.Entry entry = TableDirectory.findEntry(entries, tableName)
                    .orElseThrow(() -> createUnknownTable(expectedType, tableName, entries));
            String jobId = entry.getJobId();
            // A job's next owner reads the files again, so a job pins even a cached table.
            pinned = results.findCachedTable(jobId, ObjectType.fromNumber(entry.getObjectType()), entry.getEndTime())
                    .filter(_ -> !JobIds.isValid(queryId))
                    .or(() -> tryPinResult(jobId, qualifiedName));
            if (pinned.isEmpty() && jobId.equals(previousJobId)) {
                throw createDroppedTable(qualifiedName);
            }
            previousJobId = jobId;
        }
        return pinned.get();
    }

    private void checkJobResult(String user, String jobId) {
        store.awaitWriteBarrier();
        JobRecord record = store.findRecord(jobId)
                .filter(found -> JobStore.isVisible(found) && found.getUser().equals(user))
                .orElseThrow(
                        () -> new SkyshardException(ErrorCode.INVALID_QUERY, "user " + user + " has no job " + jobId));
        if (record.getPhase() != JobRecord.Phase.COMPLETED) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY, "job " + jobId + " has no result in phase " + record.getPhase());
        }
        if (TableDirectory.holdsTable(record)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    "the rows of job " + jobId + " are the table " + SchemaNames.MYDB + "." + record.getTableName());
        }
    }

    private Optional<PinnedTable> tryPinResult(String jobId, String qualifiedName) {
        Subscription pin = pins.addEphemeralPin(jobId);
        // The query's own thread may be interrupted, and need not wait for the quorum.
        Subscription unpinning = () -> Thread.startVirtualThread(() -> removePin(jobId, pin));
        try {
            Optional<PinnedTable> table = store.findRecord(jobId)
                    .filter(found -> !found.getDeleted())
                    .map(record -> results.openTable(record, qualifiedName, unpinning));
            if (table.isEmpty()) {
                unpinning.close();
            }
            return table;
        } catch (RuntimeException | Error e) {
            unpinning.close();
            throw e;
        }
    }

    private void removePin(String jobId, Subscription pin) {
        try {
            pin.close();
            if (store.findRecord(jobId).isEmpty()) {
                pins.deleteDirectory(jobId);
            }
        } catch (SkyshardException e) {
            LOG.warn("cannot remove a pin on the result of job {}: {}", jobId, e.getMessage());
        }
    }

    @Override
    public PinnedTable reopenTable(String jobId, String qualifiedName) {
        return results.openTable(
                store.findRecord(jobId).orElseThrow(() -> createDroppedTable(qualifiedName)), qualifiedName, () -> {});
    }

    private static SkyshardException createDroppedTable(String qualifiedName) {
        return new SkyshardException(ErrorCode.INVALID_QUERY, "table " + qualifiedName + " was dropped");
    }

    /** Lists nothing without a quorum, so that the schemas of the releases stay available. */
    @Override
    public List<TableSchema> listPersonalTables(String user, UserRole role, boolean needsColumns) {
        if (role == UserRole.ANONYMOUS || !membership.isConnected()) {
            return List.of();
        }
        return Concurrency.mapInParallel(
                        TableDirectory.selectEntries(listCurrentEntries(user), ObjectType.TABLE),
                        entry -> store.findRecord(entry.getJobId())
                                .filter(TableDirectory::holdsTable)
                                .map(record -> describeTable(record, needsColumns)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private TableSchema describeTable(JobRecord record, boolean needsColumns) {
        try {
            return results.describeTable(record, record.getTableName());
        } catch (SkyshardException e) {
            if (needsColumns || !e.getCode().isRetryable()) {
                throw e;
            }
            return ResultTables.createSchema(record, record.getTableName(), List.of());
        }
    }

    @Override
    public boolean isRepeated(QueryRequest request) {
        return store.findCurrentKeyRecord(IdempotencyKeys.hashKey(request.user(), request.idempotencyKey()))
                .isPresent();
    }

    @Override
    public QueryResult executeTableChange(QueryRequest request) {
        return jobRunner.apply(request);
    }
}

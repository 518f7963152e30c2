package org.skyshard.coordinator.job.table;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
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
import org.skyshard.coordinator.release.PersonalCatalogs;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.planner.api.ObjectType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the names of {@code mydb}, {@code user_OWNER} and {@code myjobs}. A personal table is the results of the jobs that created and extended it, or a
 * catalog that they have loaded. The job system or the release system therefore replicates, repairs and deletes it. Thread-safe.
 */
public final class PersonalTables implements UserTables {
    private static final Logger LOG = LoggerFactory.getLogger(PersonalTables.class);

    private final Membership membership;
    private final JobStore store;
    private final TableDirectory directory;
    private final ResultPins pins;
    private final ResultTables results;
    private final ReleaseCatalog catalog;
    private final PersonalCatalogs catalogs;
    private final TableListings listings;
    private final Function<QueryRequest, QueryResult> jobRunner;

    /** {@code jobRunner} runs a request as a job, and waits for its result. */
    public PersonalTables(
            CoordinatorMemory memory,
            Membership membership,
            MetadataStore metadataStore,
            JobStore store,
            JobFiles files,
            ReleaseCatalog catalog,
            PersonalCatalogs catalogs,
            Function<QueryRequest, QueryResult> jobRunner) {
        this.membership = membership;
        this.store = store;
        this.catalog = catalog;
        this.catalogs = catalogs;
        directory = store.getTableDirectory();
        this.jobRunner = jobRunner;
        pins = new ResultPins(metadataStore);
        results = new ResultTables(store, files, memory.tableCache, memory.tableReads);
        listings = new TableListings(store, catalog, results);
    }

    public static SkyshardException createUnknownTable(
            ObjectType type, String schemaName, String name, List<PersonalTableList.Entry> allEntries) {
        List<PersonalTableList.Entry> entries = TableDirectory.selectEntries(allEntries, type);
        return new SkyshardException(
                ErrorCode.INVALID_QUERY,
                "unknown " + type.getNoun() + " " + schemaName + "." + name + "; available: "
                        + (entries.isEmpty()
                                ? "none"
                                : String.join(", ", Lists.transform(entries, PersonalTableList.Entry::getName))));
    }

    public PersonalCatalogs getCatalogs() {
        return catalogs;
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
    public PinnedObject pinObject(
            QueryRequest request, String queryId, ObjectType expectedType, String schemaName, String tableName) {
        String qualifiedName = schemaName + "." + tableName.toLowerCase(Locale.ROOT);
        if (schemaName.equals(SchemaNames.MYJOBS)) {
            checkJobResult(request.user(), tableName);
            return tryPinResults(List.of(tableName), qualifiedName)
                    .orElseThrow(() -> createDroppedTable(qualifiedName));
        }
        // A replacement or an INSERT between the two reads deletes what the entry lists, but leaves the name valid.
        for (PersonalTableList.Entry previous = PersonalTableList.Entry.getDefaultInstance(); ; ) {
            List<PersonalTableList.Entry> entries = listReadableEntries(request, schemaName);
            PersonalTableList.Entry entry = TableDirectory.findEntry(entries, tableName)
                    .orElseThrow(() -> createUnknownTable(expectedType, schemaName, tableName, entries));
            List<String> jobIds = TableDirectory.listJobIds(entry);
            // A job's next owner reads the files again, so a job pins even a cached table.
            Optional<? extends PinnedObject> pinned = entry.getCatalogName().isEmpty()
                    ? results.findCachedTable(
                                    jobIds,
                                    ObjectType.fromNumber(entry.getObjectType()),
                                    entry.getEndTime(),
                                    qualifiedName)
                            .filter(_ -> !JobIds.isValid(queryId))
                            .or(() -> tryPinResults(jobIds, qualifiedName))
                    : tryPinCatalog(entry).map(PinnedCatalog::new);
            if (pinned.isPresent()) {
                return pinned.get();
            } else if (entry.equals(previous)) {
                throw entry.getCatalogName().isEmpty()
                        ? createDroppedTable(qualifiedName)
                        : createDeletedCatalog(qualifiedName);
            }
            previous = entry;
        }
    }

    /** Returns what the caller may read of a schema, with every grant and revocation that was acknowledged before this call. */
    private List<PersonalTableList.Entry> listReadableEntries(QueryRequest request, String schemaName) {
        if (schemaName.equals(SchemaNames.MYDB)) {
            request.role().checkPersonalTables();
            return listCurrentEntries(request.user());
        }
        String owner = schemaName.substring(SchemaNames.USER_PREFIX.length());
        Set<String> grantees = TableGrants.listGrantees(request.user(), request.role(), request.groups());
        List<PersonalTableList.Entry> entries = TableGrants.selectGranted(listCurrentEntries(owner), grantees);
        if (!entries.isEmpty()) {
            return entries;
        }
        // User names are case-sensitive, but unquoted names of schemas are not.
        Set<String> owners = new HashSet<>(directory.listGrantors(grantees));
        if (request.role() != UserRole.ANONYMOUS) {
            owners.add(request.user());
        }
        owners.removeIf(other -> !other.equalsIgnoreCase(owner));
        if (owners.size() != 1) {
            // As for mydb, some clients send credentials only after a challenge.
            request.role().checkPersonalTables();
            return List.of();
        }
        String exactOwner = owners.iterator().next();
        List<PersonalTableList.Entry> ownerEntries = directory.listEntries(exactOwner);
        return request.role() != UserRole.ANONYMOUS && exactOwner.equals(request.user())
                ? ownerEntries
                : TableGrants.selectGranted(ownerEntries, grantees);
    }

    /** Returns nothing if the entry's catalog is dropped. A pin on a catalog that is DROPPING would not prevent its deletion. */
    public Optional<PinnedRelease> tryPinCatalog(PersonalTableList.Entry entry) {
        PinnedRelease pin;
        try {
            pin = catalog.pinReleaseByHash(entry.getCatalogHash());
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
        if (catalog.listPersonalCatalogs().stream()
                .anyMatch(record -> record.getName().equals(entry.getCatalogName()))) {
            return Optional.of(pin);
        }
        pin.close();
        return Optional.empty();
    }

    public static SkyshardException createDeletedCatalog(String qualifiedName) {
        return new SkyshardException(
                ErrorCode.INVALID_QUERY,
                "an operator has deleted the rows of table " + qualifiedName + "; its owner can drop or replace it");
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
        if (!TableDirectory.getCreatedName(record).isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    "the rows of job " + jobId + " are the table " + SchemaNames.MYDB + "."
                            + TableDirectory.getCreatedName(record));
        }
    }

    private Optional<PinnedTable> tryPinResults(List<String> jobIds, String qualifiedName) {
        Map<String, Subscription> pinsByJobId = new HashMap<>();
        // The query's own thread may be interrupted, and need not wait for the quorum.
        Subscription unpinning = () -> Thread.startVirtualThread(() -> pinsByJobId.forEach(this::removePin));
        try {
            jobIds.forEach(jobId -> pinsByJobId.put(jobId, pins.addEphemeralPin(jobId)));
            Optional<PinnedTable> table = Optional.of(jobIds.stream()
                            .flatMap(jobId -> store.findRecord(jobId).stream())
                            .filter(record -> !record.getDeleted())
                            .toList())
                    .filter(records -> records.size() == jobIds.size())
                    .map(records -> results.openTable(records, qualifiedName, unpinning));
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
    public PinnedTable reopenTable(List<String> jobIds, String qualifiedName) {
        return results.openTable(
                jobIds.stream()
                        .map(jobId -> store.findRecord(jobId).orElseThrow(() -> createDroppedTable(qualifiedName)))
                        .toList(),
                qualifiedName,
                () -> {});
    }

    private static SkyshardException createDroppedTable(String qualifiedName) {
        return new SkyshardException(ErrorCode.INVALID_QUERY, "table " + qualifiedName + " was dropped");
    }

    /** Lists nothing without a quorum, so that the schemas of the releases stay available. */
    @Override
    public List<TableSchema> listPersonalTables(String user, UserRole role, Set<String> groups, boolean needsColumns) {
        if (!membership.isConnected()) {
            return List.of();
        }
        store.awaitWriteBarrier();
        List<TableSchema> tables = new ArrayList<>();
        Set<String> grantees = TableGrants.listGrantees(user, role, groups);
        Set<String> owners = directory.listGrantors(grantees);
        if (role != UserRole.ANONYMOUS) {
            tables.addAll(listings.describeOwnTables(directory.listEntries(user), needsColumns));
            owners.remove(user);
        }
        Concurrency.mapInParallel(
                        owners,
                        owner -> listings.describeSharedTables(
                                owner, TableGrants.selectGranted(directory.listEntries(owner), grantees)))
                .forEach(tables::addAll);
        return tables;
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

package org.skyshard.coordinator.job.store;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.PinnedVersions;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobUsageChange;

/**
 * Job records in the metadata store. Each change is a compare-and-set that updates, in the same commit, the two things
 * that exist exactly while a job is active: its entry in its owner's directory, and its pins. The same commit lists or
 * removes the job's idempotency key, and adds to the {@link UsageLedger}.
 */
public final class JobStore {
    public static final int FORMAT_VERSION = 1;

    /** The version of a record that holds a table, which a reader of version 1 would let expire. */
    public static final int TABLE_FORMAT_VERSION = 2;

    static final String OWNERS_ROOT = "/job-owners";
    public static final int MAXIMUM_ATTEMPT_COUNT = 30;
    private static final String FORMER_UNIT_COUNTER = "units";

    /** After a commit with an unknown outcome, a new record does not exist, and its key is free. */
    public static final class MissingRecordException extends SkyshardException {
        private static final long serialVersionUID = 1;

        private MissingRecordException(UnknownCommitOutcomeException cause) {
            super(ErrorCode.UNAVAILABLE, "the job could not be stored: " + cause.getMessage(), cause);
        }
    }

    record VersionedRecord(JobRecord record, int version) {}

    private final MetadataStore metadata;
    private final ReleaseCatalog releases;
    private final TableDirectory tables;
    private final SharedBarrier barrier;
    private final RecordQuotas quotas;
    private final IdempotencyKeys keys;
    private final StoreGeneration generation;
    private final Set<String> usersWithUsageChanges = ConcurrentHashMap.newKeySet();
    private final WrittenRecords writtenRecords = new WrittenRecords();
    private final List<Consumer<JobRecord>> endListeners = new CopyOnWriteArrayList<>();

    public JobStore(MetadataStore metadata, ReleaseCatalog releases, TableDirectory tables) {
        this.tables = tables;
        this.metadata = metadata;
        this.releases = releases;
        this.barrier = new SharedBarrier(metadata::awaitWriteBarrier);
        this.quotas = new RecordQuotas(metadata);
        this.keys = new IdempotencyKeys(metadata, this::findRecord);
        this.generation = new StoreGeneration(metadata);
    }

    /** The caller removes each user before it merges that user's changes. */
    Set<String> getUsersWithUsageChanges() {
        return usersWithUsageChanges;
    }

    public TableDirectory getTableDirectory() {
        return tables;
    }

    public StoreGeneration getGeneration() {
        return generation;
    }

    /** Returns whether the records of {@code user} may grow in the metadata store. */
    public boolean hasQuota(String user) {
        return quotas.hasQuota(user);
    }

    /** Adds a listener for the updates that give a job its end time. */
    public void addEndListener(Consumer<JobRecord> listener) {
        endListeners.add(listener);
    }

    public static boolean isActive(JobRecord record) {
        return record.getPhase() == JobRecord.Phase.QUEUED || record.getPhase() == JobRecord.Phase.EXECUTING;
    }

    public static boolean isVisible(JobRecord record) {
        return !record.getDeleted() && !record.getUnlisted();
    }

    /** Returns what an active job has pinned. */
    public static PinnedVersions getPins(JobRecord record) {
        return isActive(record) ? getVersions(record) : PinnedVersions.NONE;
    }

    /** Returns the versions that the job reads or has read, which only an active job pins. */
    public static PinnedVersions getVersions(JobRecord record) {
        return new PinnedVersions(
                record.getRelease(),
                record.getManifestHash(),
                record.getCatalogHashesMap(),
                record.getResultJobIdsMap());
    }

    /** Makes later reads see every change that was acknowledged before this call. */
    public void awaitWriteBarrier() {
        barrier.awaitWriteAfter(getWriteSequence());
    }

    static SkyshardException createNotFound(String id) {
        return new SkyshardException(ErrorCode.NOT_FOUND, "there is no job " + id);
    }

    /** Returns once a quorum has the record. Fails with LIMIT_EXCEEDED without a quota, unless the job drops a table. */
    public void createRecord(JobRecord record) {
        createRecord(record, _ -> {});
    }

    /**
     * Like {@link #createRecord(JobRecord)} for a record that others can act on. If it is missing after a commit with an unknown
     * outcome, it may have been deleted, so it is not committed again.
     *
     * @throws MissingRecordException if the caller may create the job under a new ID
     * @throws UnknownCommitOutcomeException if the session has expired, which may have been longer ago than a key lasts
     */
    public void createRecordOnce(JobRecord record) {
        long sessionIndex = metadata.getSessionIndex();
        createRecord(record, failure -> {
            if (!record.getKeyHash().isEmpty()) {
                keys.checkKeyIsFree(record.getKeyHash());
            }
            throw metadata.getSessionIndex() == sessionIndex ? new MissingRecordException(failure) : failure;
        });
    }

    private void createRecord(JobRecord record, Consumer<UnknownCommitOutcomeException> missingRecordHandler) {
        if (!JobIds.isValid(record.getDroppedJobId())) {
            quotas.checkQuota(record.getUser());
        }
        quotas.recordGrowth(record.getUser(), record.getSerializedSize() + MetadataStore.ENTRY_OVERHEAD_BYTES);
        for (int attempt = 1; ; attempt++) {
            List<MetadataOperation> operations =
                    getDerivedOperations(JobRecord.getDefaultInstance(), record, 0, attempt > 1);
            operations.add(new MetadataOperation.Create(JobIds.getRecordPath(record.getId()), record.toByteArray()));
            try {
                commitRecord(new VersionedRecord(record, 0), operations);
                return;
            } catch (UnknownCommitOutcomeException | CommitConflictException e) {
                metadata.awaitWriteBarrier();
                if (findRecord(record.getId()).isPresent()) {
                    return;
                }
                if (e instanceof UnknownCommitOutcomeException unknownOutcome) {
                    missingRecordHandler.accept(unknownOutcome);
                }
                if (attempt == MAXIMUM_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private void commitRecord(VersionedRecord value, List<MetadataOperation> operations) {
        try {
            writtenRecords.runCommit(
                    JobIds.getRecordPath(value.record().getId()),
                    value,
                    barrier.getSequence(),
                    () -> barrier.runWrite(() -> metadata.commit(operations)));
        } finally {
            usersWithUsageChanges.add(value.record().getUser());
        }
    }

    /** Receives the events of a watch on {@link JobIds#ROOT}. */
    void handleChange(String path) {
        writtenRecords.handleChange(path);
    }

    /** May miss the latest changes made through other coordinators. Includes tombstones. */
    public Optional<JobRecord> findRecord(String id) {
        return findVersionedRecord(id).map(VersionedRecord::record);
    }

    /** Like {@link #findRecord}, but needs no request soon after this process has committed the record. */
    public Optional<JobRecord> findCachedRecord(String id) {
        return findRecentRecord(id).map(VersionedRecord::record);
    }

    /** Like {@link #findRecord} for each of {@code ids}, with one request. */
    List<JobRecord> findRecords(List<String> ids) {
        Map<String, VersionedValue> values = metadata.readValues(Lists.transform(ids, JobIds::getRecordPath));
        return ids.stream()
                .flatMap(id -> parseRead(id, Optional.ofNullable(values.get(JobIds.getRecordPath(id)))).stream())
                .map(VersionedRecord::record)
                .toList();
    }

    /** Returns the job or the outcome record that has a key, with every change that was acknowledged before this call. */
    public Optional<JobRecord> findCurrentKeyRecord(String keyHash) {
        awaitWriteBarrier();
        return keys.findRecord(keyHash);
    }

    /** Like {@link #findCurrentKeyRecord}, but needs no quorum write for a new key, and so may miss a recent one. */
    public Optional<JobRecord> findKeyRecord(String keyHash) {
        return keys.hasEntry(keyHash) ? findCurrentKeyRecord(keyHash) : Optional.empty();
    }

    /** Like {@link #findRecord} without tombstones, but a write barrier precedes NOT_FOUND. */
    public JobRecord getRecentRecord(String id) {
        return findRecentRecord(id)
                .map(VersionedRecord::record)
                .filter(JobStore::isVisible)
                .orElseGet(() -> getCurrentRecord(id));
    }

    /** Returns the record with every change that was acknowledged before this call. */
    public JobRecord getCurrentRecord(String id) {
        return getRecordAfter(id, getWriteSequence());
    }

    /** Returns the record with every change that was acknowledged before {@link #getWriteSequence} returned {@code writeSequence}. */
    JobRecord getRecordAfter(String id, long writeSequence) {
        return findWrite(id)
                .filter(write -> write.startSequence() >= writeSequence)
                .map(write -> write.value().record())
                .or(() -> {
                    barrier.awaitWriteAfter(writeSequence);
                    return findRecord(id);
                })
                .filter(JobStore::isVisible)
                .orElseThrow(() -> createNotFound(id));
    }

    long getWriteSequence() {
        return barrier.getSequence();
    }

    /**
     * Like {@link #updateRecord} for a job that is not deleted, and also decides a refusal or the absence of a change on
     * the current record. A successful compare-and-set needs no barrier, since it proves that its record was current.
     */
    public JobRecord updateCurrentRecord(String id, Consumer<JobRecord.Builder> change) {
        Consumer<JobRecord.Builder> checkedChange = record -> {
            if (!isVisible(record.build())) {
                throw createNotFound(id);
            }
            JobRecord before = record.build();
            change.accept(record);
            if (before.getPhase() == JobRecord.Phase.PENDING && needsQuota(before, record.build())) {
                quotas.checkQuota(record.getUser());
            }
        };
        long writeSequence = getWriteSequence();
        long writeId = ThreadLocalRandom.current().nextLong();
        try {
            JobRecord updated = updateRecord(id, checkedChange, List::of, writeId, true);
            if (updated.getWriteId() == writeId) {
                return updated;
            }
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.CONFLICT) {
                throw e;
            }
        }
        barrier.awaitWriteAfter(writeSequence);
        return updateRecord(id, checkedChange, List::of, writeId, false);
    }

    /** Returns whether a change of a PENDING job enlarges its request or starts it. */
    private static boolean needsQuota(JobRecord before, JobRecord after) {
        return after.getRequest().getSerializedSize() > before.getRequest().getSerializedSize()
                || (isActive(after) && !JobIds.isValid(after.getDroppedJobId()))
                || after.getPhase() == JobRecord.Phase.ERROR;
    }

    /**
     * Applies a change atomically and returns the new record. The change may run several times, each time on the latest
     * record, and throws to refuse. If this method throws UNAVAILABLE, the change may have been applied.
     */
    public JobRecord updateRecord(String id, Consumer<JobRecord.Builder> change) {
        return updateRecord(id, change, List::of);
    }

    /** Commits {@code otherOperations} together with the change. They are computed again after each run of it. */
    JobRecord updateRecord(
            String id, Consumer<JobRecord.Builder> change, Supplier<List<MetadataOperation>> otherOperations) {
        return updateRecord(
                id, change, otherOperations, ThreadLocalRandom.current().nextLong(), true);
    }

    /** Returns the operations that apply {@code change} to a record that holds a table, or none if it holds none. */
    public List<MetadataOperation> createTableOperations(String id, Consumer<JobRecord.Builder> change) {
        VersionedRecord current = findVersionedRecord(id).orElse(null);
        if (current == null || !TableDirectory.holdsTable(current.record())) {
            return List.of();
        }
        JobRecord.Builder builder = current.record().toBuilder();
        change.accept(builder);
        JobRecord changed = builder.build();
        List<MetadataOperation> operations =
                getDerivedOperations(current.record(), changed, current.version() + 1, false);
        operations.add(
                new MetadataOperation.Update(JobIds.getRecordPath(id), changed.toByteArray(), current.version()));
        return operations;
    }

    /**
     * Returns the operations that fail once the record changes, or nothing if it does not satisfy {@code condition}. A record that is
     * gone needs no operation, since no ID is used twice.
     */
    public Optional<List<MetadataOperation>> createChecks(String id, Predicate<JobRecord> condition) {
        VersionedRecord current = findVersionedRecord(id).orElse(null);
        if (current == null) {
            return Optional.of(List.of());
        }
        return condition.test(current.record())
                ? Optional.of(List.of(new MetadataOperation.Check(JobIds.getRecordPath(id), current.version())))
                : Optional.empty();
    }

    private JobRecord updateRecord(
            String id,
            Consumer<JobRecord.Builder> change,
            Supplier<List<MetadataOperation>> otherOperations,
            long writeId,
            boolean usesWrittenRecords) {
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            VersionedRecord current = (attempt == 0 && usesWrittenRecords
                            ? findRecentRecord(id)
                            : findVersionedRecord(id))
                    .orElseThrow(() -> createNotFound(id));
            if (current.record().getWriteId() == writeId) {
                return current.record();
            }
            JobRecord.Builder builder = current.record().toBuilder();
            change.accept(builder);
            if (builder.build().equals(current.record())) {
                return current.record();
            }
            JobRecord updated = builder.setWriteId(writeId).build();
            List<MetadataOperation> operations =
                    getDerivedOperations(current.record(), updated, current.version() + 1, attempt > 0);

            operations.addAll(otherOperations.get());
            operations.add(
                    new MetadataOperation.Update(JobIds.getRecordPath(id), updated.toByteArray(), current.version()));
            try {
                commitRecord(new VersionedRecord(updated, current.version() + 1), operations);
                quotas.recordGrowth(
                        updated.getUser(),
                        updated.getSerializedSize() - current.record().getSerializedSize());
                if (current.record().getEndTime() == 0 && updated.getEndTime() != 0) {
                    endListeners.forEach(listener -> listener.accept(updated));
                }
                return updated;
            } catch (UnknownCommitOutcomeException | CommitConflictException e) {
                metadata.awaitWriteBarrier();
            }
        }
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE, "job " + id + " could not be updated in " + MAXIMUM_ATTEMPT_COUNT + " attempts");
    }

    /** Removes an entry without children, unless somebody else already has. */
    public void deletePath(String path) {
        try {
            metadata.commit(new MetadataOperation.Delete(path, MetadataOperation.ANY_VERSION));
        } catch (CommitConflictException _) {
            // The entry is gone, or has gained a child and is in use again.
        }
    }

    /** See {@link MetadataStore#spansRecovery}. */
    public boolean spansRecovery(String id) {
        return metadata.spansRecovery(JobIds.getRecordPath(id));
    }

    public List<String> listOwners() {
        return metadata.listChildren(OWNERS_ROOT);
    }

    public List<String> listOwnedJobs(String owner) {
        return metadata.listChildren(getOwnerPath(owner));
    }

    public static String getOwnerPath(String owner) {
        return OWNERS_ROOT + "/" + owner;
    }

    /** Returns the paths of a directory's children, newest first. */
    public List<String> listPaths(String directory) {
        return metadata.listChildren(directory).reversed().stream()
                .map(name -> directory + "/" + name)
                .toList();
    }

    /** A pin almost always exists, so only a retry spends a read on checking that. */
    private List<MetadataOperation> getDerivedOperations(
            JobRecord before, JobRecord after, int newVersion, boolean isRetry) {
        List<MetadataOperation> operations = new ArrayList<>(keys.createOperations(before, after, isRetry));
        String id = after.getId();
        String ownerBefore = isActive(before) ? before.getOwner() : "";
        String ownerAfter = isActive(after) ? after.getOwner() : "";
        if (!ownerBefore.equals(ownerAfter)) {
            if (!ownerBefore.isEmpty()) {
                operations.add(new MetadataOperation.Delete(
                        getOwnerPath(ownerBefore) + "/" + id, MetadataOperation.ANY_VERSION));
            }
            if (!ownerAfter.isEmpty()) {
                operations.add(new MetadataOperation.Create(getOwnerPath(ownerAfter) + "/" + id, new byte[0]));
            }
        }
        if (getPins(before).isEmpty()) {
            addPinOperations(getPins(after), id, operations);
        } else if (getPins(after).isEmpty()) {
            addUnpinOperations(getPins(before), id, isRetry, operations);
        }

        JobUsageChange usage = UsageChanges.describeChange(before, after, newVersion);
        if (usage.hasBefore() != usage.hasAfter() || !usage.getBefore().equals(usage.getAfter())) {
            operations.add(new MetadataOperation.Create(
                    UsageChanges.getChangePath(after.getUser(), usage), usage.toByteArray()));
        }
        return operations;
    }

    private void addPinOperations(PinnedVersions pins, String id, List<MetadataOperation> operations) {
        pins.listManifestHashes().forEach(hash -> operations.addAll(releases.createPinOperations(hash, id)));
        for (String resultJobId : Set.copyOf(pins.resultJobIds().values())) {
            operations.add(new MetadataOperation.Create(ResultPins.getPinPath(resultJobId, id), new byte[0]));
        }
    }

    private void addUnpinOperations(
            PinnedVersions pins, String id, boolean isRetry, List<MetadataOperation> operations) {
        for (String hash : pins.listManifestHashes()) {
            if (!isRetry || releases.hasDurablePin(hash, id)) {
                operations.addAll(releases.createUnpinOperations(hash, id));
            }
        }
        for (String resultJobId : Set.copyOf(pins.resultJobIds().values())) {
            String path = ResultPins.getPinPath(resultJobId, id);
            if (!isRetry || metadata.getValue(path).isPresent()) {
                operations.add(new MetadataOperation.Delete(path, MetadataOperation.ANY_VERSION));
            }
        }
    }

    private Optional<VersionedRecord> findRecentRecord(String id) {
        return findWrite(id).map(WrittenRecords.Write::value).or(() -> findVersionedRecord(id));
    }

    private Optional<WrittenRecords.Write> findWrite(String id) {
        return JobIds.isValid(id) ? writtenRecords.findWrite(JobIds.getRecordPath(id)) : Optional.empty();
    }

    private Optional<VersionedRecord> findVersionedRecord(String id) {
        if (!JobIds.isValid(id)) {
            return Optional.empty();
        }
        return parseRead(id, metadata.getValue(JobIds.getRecordPath(id)));
    }

    private Optional<VersionedRecord> parseRead(String id, Optional<VersionedValue> stored) {
        Optional<VersionedRecord> found =
                stored.map(value -> new VersionedRecord(parseRecord(id, value.data()), value.version()));
        writtenRecords.handleRead(JobIds.getRecordPath(id), found);
        return found;
    }

    /** Version 0.5.0 stored most results in another field, to hide them from earlier coordinators. */
    private static JobRecord restoreResult(JobRecord stored) {
        return stored.hasRestrictedResult()
                ? stored.toBuilder()
                        .setResult(stored.getRestrictedResult())
                        .clearRestrictedResult()
                        .build()
                : stored;
    }

    public static JobRecord parseRecord(String id, byte[] data) {
        try {
            JobRecord record = JobRecord.parseFrom(data);
            if (record.getFormatVersion() != FORMAT_VERSION
                    && (record.getFormatVersion() != TABLE_FORMAT_VERSION
                            || record.getTableName().isEmpty())) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "job " + id + " has format version " + record.getFormatVersion() + ", expected "
                                + FORMAT_VERSION);
            }
            return upgradeRecord(restoreResult(record));
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "the record of job " + id + " is malformed", e);
        }
    }

    /** Earlier releases stored the planned unit count among the counters. */
    private static JobRecord upgradeRecord(JobRecord record) {
        return record.containsCounters(FORMER_UNIT_COUNTER)
                ? record.toBuilder()
                        .setUnitCount(record.getCountersOrThrow(FORMER_UNIT_COUNTER))
                        .removeCounters(FORMER_UNIT_COUNTER)
                        .build()
                : record;
    }
}

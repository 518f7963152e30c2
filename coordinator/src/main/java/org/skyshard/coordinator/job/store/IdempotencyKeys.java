package org.skyshard.coordinator.job.store;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.Payload;

/**
 * The index from idempotency keys to job records, with one metadata entry for each key. An entry changes only in the commit that sets
 * or clears the {@code key_hash} of its record. Thread-safe.
 */
public final class IdempotencyKeys {
    public static final String ROOT = "/job-keys";

    /** How long the outcome of a CREATE TABLE or DROP TABLE is kept if its job is deleted. */
    private static final Duration OUTCOME_RETENTION = Duration.ofHours(1);

    private static final int HASH_BYTES = 16;
    private static final int DIRECTORY_COUNT = 256;

    /** A commit was refused because another record has its key. */
    public static final class KeyConflictException extends SkyshardException {
        private static final long serialVersionUID = 1;

        private KeyConflictException() {
            super(ErrorCode.CONFLICT, "a concurrent request has the same Idempotency-Key");
        }
    }

    /** {@code record} is absent if the job was deleted without its entry, which leaves the key free. */
    private record KeyEntry(int version, Optional<JobRecord> record) {}

    private final MetadataStore metadata;
    private final Function<String, Optional<JobRecord>> recordsById;
    private final AtomicBoolean needsDirectories = new AtomicBoolean(true);

    IdempotencyKeys(MetadataStore metadata, Function<String, Optional<JobRecord>> recordsById) {
        this.metadata = metadata;
        this.recordsById = recordsById;
    }

    public static String hashKey(String user, String key) {
        Hasher hasher = Hashing.sha256().newHasher();
        addTexts(hasher, user, key);
        return HexFormat.of().formatHex(hasher.hash().asBytes(), 0, HASH_BYTES);
    }

    /** Covers the parsed uploads, so that the multipart boundary and the order of the parameters do not matter. */
    public static ByteString computeDigest(JobSubmission submission) {
        Hasher hasher = Hashing.sha256().newHasher();
        addTexts(
                hasher,
                submission.mode().name(),
                String.valueOf(submission.destructionTime()),
                submission.executionDuration().toString());
        hasher.putInt(submission.parameters().size());
        new TreeMap<>(submission.parameters()).forEach((name, value) -> addTexts(hasher, name, value));
        submission.uploads().forEach(table -> StoredTables.encodeLazily(table).forEach(hasher::putBytes));
        return ByteString.copyFrom(hasher.hash().asBytes(), 0, HASH_BYTES);
    }

    private static void addTexts(Hasher hasher, String... texts) {
        for (String text : texts) {
            hasher.putInt(text.length()).putUnencodedChars(text);
        }
    }

    boolean hasEntry(String keyHash) {
        return metadata.getValue(getPath(keyHash)).isPresent();
    }

    Optional<JobRecord> findRecord(String keyHash) {
        return findEntry(keyHash).flatMap(KeyEntry::record);
    }

    void checkKeyIsFree(String keyHash) {
        if (findRecord(keyHash).isPresent()) {
            throw new KeyConflictException();
        }
    }

    /**
     * Returns the operations that accompany a change of a record. A key is almost always new, so only {@code isRetry} reads its entry,
     * and throws KeyConflictException if it is the key of another record.
     */
    List<MetadataOperation> createOperations(JobRecord before, JobRecord after, boolean isRetry) {
        if (holdsKey(before) == holdsKey(after)) {
            return List.of();
        }
        if (holdsKey(after)) {
            return List.of(createInsertion(after, isRetry));
        }
        String path = getPath(before.getKeyHash());
        if (!after.getRetainsOutcome()) {
            return List.of(new MetadataOperation.Delete(path, MetadataOperation.ANY_VERSION));
        }
        JobRecord outcome = createOutcomeRecord(before.getKeyHash(), after);
        return List.of(
                new MetadataOperation.Create(JobIds.getRecordPath(outcome.getId()), outcome.toByteArray()),
                new MetadataOperation.Update(path, outcome.getIdBytes().toByteArray(), MetadataOperation.ANY_VERSION));
    }

    /** Creates all directories in one commit. Each would otherwise fail a commit, and roll back the others of its batch. */
    private void createDirectories() {
        List<String> existingNames = metadata.listChildren(ROOT);
        try {
            metadata.commit(IntStream.range(0, DIRECTORY_COUNT)
                    .mapToObj(index -> HexFormat.of().toHexDigits((byte) index))
                    .filter(name -> !existingNames.contains(name))
                    .<MetadataOperation>map(name -> new MetadataOperation.Create(ROOT + "/" + name, new byte[0]))
                    .toList());
        } catch (CommitConflictException | UnknownCommitOutcomeException _) {
            // The commit of a key creates a directory that is still missing.
        }
    }

    private MetadataOperation createInsertion(JobRecord record, boolean isRetry) {
        if (needsDirectories.getAndSet(false)) {
            createDirectories();
        }
        String path = getPath(record.getKeyHash());
        byte[] data = record.getIdBytes().toByteArray();
        KeyEntry entry = isRetry ? findEntry(record.getKeyHash()).orElse(null) : null;
        if (entry == null) {
            return new MetadataOperation.Create(path, data);
        }
        if (entry.record().isPresent()) {
            throw new KeyConflictException();
        }
        return new MetadataOperation.Update(path, data, entry.version());
    }

    /** The record expires like any job, which removes the key. */
    private static JobRecord createOutcomeRecord(String keyHash, JobRecord job) {
        long startMillis =
                Math.max(job.getOutcomeTime(), job.getDeleted() ? job.getDestructionTime() : job.getEndTime());
        JobRecord.Builder outcome = JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(JobIds.createId(job.getUser(), job.getCreationTime()))
                .setUser(job.getUser())
                .setUnlisted(true)
                .setRequest(Payload.newBuilder().setInline(ByteString.EMPTY))
                .setResult(Payload.newBuilder().setInline(ByteString.EMPTY))
                .setDestructionTime(startMillis + OUTCOME_RETENTION.toMillis())
                .setKeyHash(keyHash)
                .setRequestDigest(job.getRequestDigest())
                .setOriginalJobId(job.getId())
                .setPhase(job.getPhase())
                .setRelease(job.getRelease())
                .setCreatedTableName(TableDirectory.getCreatedName(job))
                .setObjectType(job.getObjectType())
                .setRowCount(job.getRowCount() - job.getMergedRowCount())
                .setByteCount(job.getByteCount() - job.getMergedByteCount());
        if (job.hasError()) {
            outcome.setError(job.getError());
        }
        return outcome.build();
    }

    /** The key can move between the reads of its entry and its record, so a record without the key needs a second read of the entry. */
    private Optional<KeyEntry> findEntry(String keyHash) {
        String previousId = "";
        while (true) {
            VersionedValue value = metadata.getValue(getPath(keyHash)).orElse(null);
            if (value == null) {
                return Optional.empty();
            }
            String id = new String(value.data(), StandardCharsets.UTF_8);
            Optional<JobRecord> record = recordsById.apply(id).filter(IdempotencyKeys::holdsKey);
            if (record.isPresent() || id.equals(previousId)) {
                return Optional.of(new KeyEntry(value.version(), record));
            }
            previousId = id;
        }
    }

    private static boolean holdsKey(JobRecord record) {
        return !record.getKeyHash().isEmpty() && !record.getDeleted();
    }

    private static String getPath(String keyHash) {
        return ROOT + "/" + keyHash.substring(0, 2) + "/" + keyHash.substring(2);
    }
}

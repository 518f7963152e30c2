package org.skyshard.coordinator.job.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.ReportReceipt;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A random token that identifies a period in which the metadata store has lost no write. A restore or a forced start replaces it,
 * as does a worker's proof that the members have started from old disks.
 * Job IDs are tagged with it, which distinguishes a deleted job from one whose record the store has lost. Thread-safe.
 */
public final class StoreGeneration {
    private static final String PATH = "/job-generation";
    private static final String RECEIPTS_ROOT = "/job-file-reports";
    private static final int MAXIMUM_ATTEMPT_COUNT = 30;

    private final MetadataStore metadata;
    private volatile @Nullable String recentToken;

    public StoreGeneration(MetadataStore metadata) {
        this.metadata = metadata;
    }

    /** May return the token of an earlier generation. */
    public String getRecentToken() {
        String token = recentToken;
        return token == null ? fetchCurrentToken() : token;
    }

    /** Returns a token that differs from those before every recovery that preceded this call. */
    public String fetchCurrentToken() {
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            try {
                // The random part is the name of the only child, so that an update of the child proves that it is still
                // current.
                List<String> tokens = metadata.listChildren(PATH);
                if (tokens.isEmpty()) {
                    metadata.commit(new MetadataOperation.Create(PATH, new byte[0]), createToken());
                    continue;
                }
                String tokenPath = PATH + "/" + tokens.getFirst();
                metadata.commit(new MetadataOperation.Update(tokenPath, new byte[0], MetadataOperation.ANY_VERSION));
                if (!metadata.spansRecovery(tokenPath)
                        && metadata.getValue(tokenPath).isPresent()) {
                    // The identity changes even if a wrong clock hides a restore from spansRecovery.
                    String token = tokens.getFirst() + "-" + metadata.fetchStoreId();
                    recentToken = token;
                    return token;
                }
                metadata.commit(new MetadataOperation.Delete(tokenPath, MetadataOperation.ANY_VERSION), createToken());
            } catch (UnknownCommitOutcomeException | CommitConflictException _) {
                metadata.awaitWriteBarrier();
            }
        }
        throw createUpdateFailure(PATH);
    }

    /**
     * Commits and returns a worker's next receipt, which also acts as a write barrier. If the store has lost {@code previous}, the same
     * commit replaces the token, unless that has happened since the loss.
     */
    public ReportReceipt recordReport(String workerId, ReportReceipt previous) {
        String path = RECEIPTS_ROOT + "/" + workerId;
        for (int attempt = 0; attempt < MAXIMUM_ATTEMPT_COUNT; attempt++) {
            Optional<VersionedValue> value = metadata.getValue(path);
            ReportReceipt stored = value.map(entry -> JobFiles.parseMessage(entry.data(), ReportReceipt.parser()))
                    .orElse(ReportReceipt.getDefaultInstance());
            String generation = metadata.listChildren(PATH).stream().findFirst().orElse("");
            ReportReceipt next = ReportReceipt.newBuilder()
                    .setSequence(Math.max(stored.getSequence(), previous.getSequence()) + 1)
                    .setGeneration(generation)
                    .build();
            List<MetadataOperation> operations = new ArrayList<>();
            operations.add(
                    value.isEmpty()
                            ? new MetadataOperation.Create(path, next.toByteArray())
                            : new MetadataOperation.Update(
                                    path, next.toByteArray(), value.get().version()));
            if (stored.getSequence() < previous.getSequence()
                    && !generation.isEmpty()
                    && (generation.equals(stored.getGeneration()) || generation.equals(previous.getGeneration()))) {
                operations.add(new MetadataOperation.Delete(PATH + "/" + generation, MetadataOperation.ANY_VERSION));
                operations.add(createToken());
            }
            try {
                metadata.commit(operations);
                return next;
            } catch (UnknownCommitOutcomeException | CommitConflictException _) {
                metadata.awaitWriteBarrier();
            }
        }
        throw createUpdateFailure(path);
    }

    private static SkyshardException createUpdateFailure(String path) {
        return new SkyshardException(
                ErrorCode.UNAVAILABLE, path + " could not be updated in " + MAXIMUM_ATTEMPT_COUNT + " attempts");
    }

    private static MetadataOperation createToken() {
        return new MetadataOperation.Create(PATH + "/" + UUID.randomUUID(), new byte[0]);
    }
}

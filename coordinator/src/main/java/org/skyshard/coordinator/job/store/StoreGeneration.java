package org.skyshard.coordinator.job.store;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A random token that identifies a period in which the metadata store has lost no write. A restore or a forced start replaces it.
 * Job IDs are tagged with it, which distinguishes a deleted job from one whose record the store has lost. Thread-safe.
 */
public final class StoreGeneration {
    private static final String PATH = "/job-generation";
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
        throw new SkyshardException(
                ErrorCode.UNAVAILABLE, PATH + " could not be updated in " + MAXIMUM_ATTEMPT_COUNT + " attempts");
    }

    private static MetadataOperation createToken() {
        return new MetadataOperation.Create(PATH + "/" + UUID.randomUUID(), new byte[0]);
    }
}

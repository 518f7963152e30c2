package org.skyshard.coordinator.schedule;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.plan.StageModel;

/**
 * The stored data that one stage reads.
 *
 * @param manifestHashes all that the query pins, starting with that of the stage's chunks
 * @param resultJobIds the jobs of all personal tables and results that the query pins
 * @param storedRows returns the rows of a unit of the stage's RESULT scan; null if it has none
 * @param modelRows returns the current locations of the pieces of one of the stage's models
 * @param passKey the key of a scan's chunks in {@link org.skyshard.coordinator.assignment.ChunkOwners}
 * @param regional whether a scan reads only a small part of the sky
 */
public record StageSource(
        String releaseName,
        List<String> manifestHashes,
        List<String> resultJobIds,
        ChunkReplicas replicas,
        @Nullable IntFunction<StoredRows> storedRows,
        Function<StageModel, StoredRows> modelRows,
        String passKey,
        boolean regional) {
    /** Describes a stage that does not run in a convoy. */
    public StageSource(
            String releaseName,
            List<String> manifestHashes,
            List<String> resultJobIds,
            ChunkReplicas replicas,
            @Nullable IntFunction<StoredRows> storedRows,
            Function<StageModel, StoredRows> modelRows) {
        this(releaseName, manifestHashes, resultJobIds, replicas, storedRows, modelRows, "", false);
    }

    /** Describes such a stage without models. */
    public StageSource(
            String releaseName,
            List<String> manifestHashes,
            List<String> resultJobIds,
            ChunkReplicas replicas,
            @Nullable IntFunction<StoredRows> storedRows) {
        this(releaseName, manifestHashes, resultJobIds, replicas, storedRows, model -> {
            throw new IllegalArgumentException("unknown model " + model.getTable());
        });
    }

    public StageSource withPass(String newPassKey, boolean isRegional) {
        return new StageSource(
                releaseName, manifestHashes, resultJobIds, replicas, storedRows, modelRows, newPassKey, isRegional);
    }

    String getManifestHash() {
        return manifestHashes.isEmpty() ? "" : manifestHashes.getFirst();
    }
}

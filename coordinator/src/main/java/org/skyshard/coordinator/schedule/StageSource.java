package org.skyshard.coordinator.schedule;

import java.util.List;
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
 */
public record StageSource(
        String releaseName,
        List<String> manifestHashes,
        List<String> resultJobIds,
        ChunkReplicas replicas,
        @Nullable IntFunction<StoredRows> storedRows,
        java.util.function.Function<StageModel, StoredRows> modelRows) {
    /** Describes a stage without models. */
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

    String getManifestHash() {
        return manifestHashes.isEmpty() ? "" : manifestHashes.getFirst();
    }
}

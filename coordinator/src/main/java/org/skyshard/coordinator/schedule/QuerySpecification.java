package org.skyshard.coordinator.schedule;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.plan.QueryPlan;

/**
 * What one execution runs.
 *
 * @param stageChunks by stage ID, for each stage of kind CHUNKS
 * @param sources by stage ID
 * @param owner the process name of this coordinator
 * @param storesRowGroups whether the last stage of a scan may write its output as Parquet row groups
 */
public record QuerySpecification(
        QueryKey key,
        QueryPlan plan,
        Map<Integer, StageChunks> stageChunks,
        List<StageSource> sources,
        boolean interactive,
        String user,
        String owner,
        boolean storesRowGroups) {
    /** Describes a query that reads only one release. */
    public QuerySpecification(
            QueryKey key,
            QueryPlan plan,
            String releaseName,
            String manifestHash,
            Map<Integer, StageChunks> stageChunks,
            ChunkReplicas replicas,
            boolean interactive) {
        this(
                key,
                plan,
                stageChunks,
                Collections.nCopies(
                        plan.getStagesCount(),
                        new StageSource(releaseName, List.of(manifestHash), List.of(), replicas, null)),
                interactive,
                "",
                "",
                false);
    }

    StageSource getSource(StageExecution stage) {
        return sources.get(stage.id);
    }
}

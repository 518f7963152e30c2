package org.skyshard.coordinator.schedule;

import java.util.Map;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.plan.QueryPlan;

/**
 * What one execution runs.
 *
 * @param stageChunks by stage ID, for each stage of kind CHUNKS
 */
public record QuerySpecification(
        QueryKey key,
        QueryPlan plan,
        String releaseName,
        String manifestHash,
        Map<Integer, StageChunks> stageChunks,
        ChunkReplicas replicas,
        boolean interactive) {}

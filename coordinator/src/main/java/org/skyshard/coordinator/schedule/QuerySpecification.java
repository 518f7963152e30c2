package org.skyshard.coordinator.schedule;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.plan.QueryPlan;

/**
 * What one execution runs.
 *
 * @param stageChunks by stage ID, for each stage of kind CHUNKS
 * @param chunkReplicas a chunk's workers, in the order of preference that all coordinators share
 */
public record QuerySpecification(
        QueryKey key,
        QueryPlan plan,
        String releaseName,
        String manifestHash,
        Map<Integer, StageChunks> stageChunks,
        IntFunction<List<String>> chunkReplicas,
        boolean interactive) {}

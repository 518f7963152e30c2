package org.skyshard.coordinator.schedule;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/**
 * Chooses a node for each unit. A chunk goes to its owner, which is its first replica unless it has moved, so that all queries share its reads.
 */
final class UnitAssigner {
    /** A single-unit stage with a larger input runs on a worker, to keep the coordinator free for lookups. */
    private static final long MAXIMUM_LOCAL_INPUT_BYTES = 8 << 20;

    private static final int MINIMUM_CONSUMER_COUNT = 32;

    /** {@code peerId} runs chunks instead of the unreachable {@code workerId}. */
    record Failover(String workerId, String peerId) {}

    /** {@code unassignedUnits} have no usable node. {@code displacedChunks} are also in {@code unitsByNode}. */
    record Assignment(
            Map<String, RoaringBitmap> unitsByNode,
            RoaringBitmap unassignedUnits,
            Map<Failover, RoaringBitmap> displacedChunks) {
        void removeDisplacedChunks() {
            displacedChunks.forEach((failover, chunks) ->
                    Objects.requireNonNull(unitsByNode.get(failover.peerId())).andNot(chunks));
            displacedChunks.clear();
            unitsByNode.values().removeIf(RoaringBitmap::isEmpty);
        }
    }

    private enum NodeState {
        HEALTHY,
        SLOW,
        UNUSABLE
    }

    private final QuerySpecification query;
    private final SchedulerEnvironment environment;

    UnitAssigner(QuerySpecification query, SchedulerEnvironment environment) {
        this.query = query;
        this.environment = environment;
    }

    Assignment assign(StageExecution stage, RoaringBitmap units, Predicate<String> isAllowed) {
        Map<String, RoaringBitmap> unitsByNode = new HashMap<>();
        // A full scan has hundreds of chunks for each node.
        Map<String, NodeState> knownStates = new HashMap<>();
        Function<String, NodeState> inspection = node -> inspectNode(node, isAllowed);
        Function<String, NodeState> states = node -> knownStates.computeIfAbsent(node, inspection);
        RoaringBitmap unassignedUnits = new RoaringBitmap();
        Map<Failover, RoaringBitmap> displacedChunks = new LinkedHashMap<>();
        List<String> candidates = stage.isChunkStage() ? List.of() : getCandidates(stage);
        int groupSize = Math.max(
                stage.getGroupSize(), query.interactive() ? 1 : stage.computeCoalescedUnitCount(candidates.size()));
        // All queries draw their consumers from the same few workers, so that connections to producers are reused.
        // Those are evenly spaced, since adjacent IDs share a machine.
        int stride = Integer.highestOneBit(Math.max(
                1,
                candidates.size()
                        / Math.max(
                                MINIMUM_CONSUMER_COUNT,
                                Math.ceilDiv(stage.getLedger().getPlannedCount(), groupSize))));
        int offset = (query.key().getId().hashCode() >>> 8) + stage.id;
        int consumerCount = Math.max(1, Math.ceilDiv(candidates.size(), stride));
        units.forEach((int unit) -> {
            String node = stage.isChunkStage()
                    ? findReplica(stage, unit, states, displacedChunks)
                    : findResultHolder(stage, unit, states);
            if (node == null) {
                node = findNode(stage, unit, candidates, (offset + unit / groupSize) % consumerCount * stride, states);
            }
            (node == null ? unassignedUnits : unitsByNode.computeIfAbsent(node, _ -> new RoaringBitmap())).add(unit);
        });
        return new Assignment(new TreeMap<>(unitsByNode), unassignedUnits, displacedChunks);
    }

    /** Returns the chunks of the release of which the worker has a replica that has not failed this stage. */
    RoaringBitmap getUsableChunks(StageExecution stage, String workerId) {
        return stage.failedLinks.isAvoided(workerId)
                ? new RoaringBitmap()
                : stage.failures.removeFailedUnits(
                        workerId, query.getSource(stage).replicas().getChunks(workerId));
    }

    private List<String> getCandidates(StageExecution stage) {
        String localId = environment.getLocalNodeId();
        boolean local = stage.stage.getKind() == Stage.Kind.SINGLE
                && (Stages.hasScan(stage.stage, Scan.Source.ATTACHED)
                        || Stages.hasChunkOutput(stage.stage)
                        || !Stages.hasScan(stage.stage, Scan.Source.REPLICATED)
                                && !stage.failures.isExcluded(localId, 0)
                                && stage.sumInputBytes() <= MAXIMUM_LOCAL_INPUT_BYTES);
        return local ? List.of(localId) : environment.getReachableWorkers();
    }

    /** Any worker can read a unit of a stored result, but a holder of its first block usually needs no network transfer. */
    private @Nullable String findResultHolder(StageExecution stage, int unit, Function<String, NodeState> states) {
        IntFunction<StoredRows> storedRows = query.getSource(stage).storedRows();
        List<StoredRows.Block> blocks =
                storedRows == null ? List.of() : storedRows.apply(unit).getBlocksList();
        return blocks.isEmpty() ? null : findNode(stage, unit, blocks.getFirst().getHolderIdsList(), unit, states);
    }

    private @Nullable String findReplica(
            StageExecution stage,
            int chunk,
            Function<String, NodeState> states,
            Map<Failover, RoaringBitmap> displacedChunks) {
        List<String> replicas = query.getSource(stage).replicas().getWorkers(chunk);
        String successorId = query.interactive()
                ? null
                : environment
                        .getWorkerLoads()
                        .getOwners()
                        .findOwner(query.getSource(stage).passKey(), chunk);
        if (stage.formerWorkersByChunk != null && !replicas.isEmpty() && environment.isReachable(replicas.getFirst())) {
            successorId = stage.formerWorkersByChunk.get(chunk);
        }
        int offset = successorId == null ? 0 : Math.max(0, replicas.indexOf(successorId));
        String node = findNode(stage, chunk, replicas, offset, states);
        if (node != null
                && !query.interactive()
                && !node.equals(replicas.get(offset))
                && !environment.isReachable(replicas.get(offset))) {
            displacedChunks
                    .computeIfAbsent(new Failover(replicas.get(offset), node), _ -> new RoaringBitmap())
                    .add(chunk);
        }
        return node;
    }

    private NodeState inspectNode(String node, Predicate<String> isAllowed) {
        if (!environment.isReachable(node) || !isAllowed.test(node)) {
            return NodeState.UNUSABLE;
        }
        return (query.interactive() ? environment.isSlow(node) : environment.getStallNanos(node) >= 0)
                ? NodeState.SLOW
                : NodeState.HEALTHY;
    }

    private @Nullable String findNode(
            StageExecution stage, int unit, List<String> nodes, int offset, Function<String, NodeState> states) {
        String lastChoice = null;
        for (int i = 0; i < nodes.size(); i++) {
            String node = nodes.get(Math.floorMod((long) offset + i, nodes.size()));
            NodeState state = states.apply(node);
            if (state != NodeState.UNUSABLE && !stage.failures.isExcluded(node, unit)) {
                boolean hasLinks = !stage.failedLinks.isAvoided(node);
                if (state == NodeState.HEALTHY && hasLinks && !stage.failures.isAvoided(node, unit)) {
                    return node;
                }
                if (lastChoice == null || hasLinks && stage.failedLinks.isAvoided(lastChoice)) {
                    lastChoice = node;
                }
            }
        }
        return lastChoice;
    }
}

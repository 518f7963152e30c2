package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stages;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.SentinelIds;
import org.skyshard.planner.scalar.Column;

/** The joins of two chunked inputs that need no exchange. Each method returns null if its precondition fails. */
final class LocalJoins {
    /** A longer chain of joins stays the probe side: as a build side, each of its joins would store the columns of all earlier ones. */
    private static final int MAXIMUM_SWAPPED_JOIN_COUNT = 16;

    private LocalJoins() {}

    /** Joins inputs with the same slice table on their parent IDs. */
    static @Nullable Fragment joinOnParentKey(JoinInputs inputs, Estimator estimator) {
        Distribution.Chunked left = JoinInputs.findChunked(inputs.left());
        Distribution.Chunked right = JoinInputs.findChunked(inputs.right());
        if (left == null || right == null || !left.sliceTable().equals(right.sliceTable())) {
            return null;
        }
        Optional<JoinCondition.Key> parentKey = inputs.condition().keys().stream()
                .filter(key -> left.isParentId(key.left())
                        && right.isParentId(key.right())
                        && !inputs.matchesNulls(key)
                        && !SentinelIds.canMatch(
                                inputs.join(), key, left.getTable(key.left()), right.getTable(key.right())))
                .findFirst();
        if (parentKey.isEmpty()) {
            return null;
        }
        Relation.Join join = inputs.join();
        if (inputs.isInner()
                && countRowsPerParent(join.left(), estimator) < countRowsPerParent(join.right(), estimator)
                && Stages.streamNodes(inputs.left().getFirst().node())
                                .filter(PlanNode::hasJoin)
                                .count()
                        <= MAXIMUM_SWAPPED_JOIN_COUNT) {
            return joinOnParentKey(inputs.swap(), estimator);
        }
        List<JoinCondition.Key> keys = new ArrayList<>(inputs.condition().keys());
        keys.remove(parentKey.get());
        keys.addFirst(parentKey.get());
        Map<Column, Distribution.StoredColumn> sources = new HashMap<>(left.sources());
        sources.putAll(right.sources());
        List<ScanConstraint> constraints = switch (join.type()) {
            case INNER, SEMI -> Relations.concatenate(left.constraints(), right.constraints());
            case FULL -> List.of();
            default -> left.constraints();
        };
        boolean clustered = left.clustered() && join.type() != JoinType.FULL;
        return inputs.createHashJoin(
                inputs.left().getFirst(),
                inputs.right().getFirst(),
                keys,
                true,
                new Distribution.Chunked(left.sliceTable(), sources, clustered, constraints));
    }

    /** Joins positions in the chunk with a partitioned table's rows in the chunk and its overlap. */
    static @Nullable Fragment joinThroughOverlap(JoinInputs inputs, ChunkMaps chunkMaps, Set<Column> groupingKeys) {
        Fragment written = joinThroughOverlap(inputs, chunkMaps);
        Fragment swapped = inputs.isInner() && inputs.condition().distance() != null
                ? joinThroughOverlap(inputs.swap(), chunkMaps)
                : null;
        if (written == null || swapped == null) {
            return written == null ? swapped : written;
        }
        return rankOrientation(swapped, groupingKeys) > rankOrientation(written, groupingKeys) ? swapped : written;
    }

    private static @Nullable Fragment joinThroughOverlap(JoinInputs inputs, ChunkMaps chunkMaps) {
        Distribution.Chunked left = JoinInputs.findChunked(inputs.left());
        Distribution.Chunked right = JoinInputs.findChunked(inputs.right());
        DistanceCondition distance = inputs.condition().distance();
        if (left == null || right == null || distance == null || inputs.join().type() == JoinType.FULL) {
            return null;
        }
        Distribution.StoredColumn leftPosition = left.findPosition(distance.first());
        Distribution.StoredColumn rightPosition = right.findPosition(distance.second());
        Fragment build = inputs.right().getFirst();
        if (leftPosition == null
                || rightPosition == null
                || leftPosition.table().kind() != TableKind.PARTITIONED
                || rightPosition.table().kind() != TableKind.PARTITIONED
                || !build.isScanChain()
                || Stages.streamNodes(build.node())
                        .anyMatch(node -> node.getScan().getRowId())) {
            return null;
        }
        double displacement =
                leftPosition.displacementDegrees() + inputs.condition().getMaximumRadius(inputs.join());
        if (!chunkMaps.hasOverlap(leftPosition.table(), rightPosition.table(), displacement)) {
            return null;
        }
        Map<Column, Distribution.StoredColumn> sources = new HashMap<>(left.sources());
        right.sources()
                .forEach((column, source) -> sources.put(
                        column,
                        new Distribution.StoredColumn(
                                source.scan(), source.table(), source.index(), false, displacement)));
        return inputs.createNeighborJoin(
                inputs.left().getFirst(),
                new Fragment(includeOverlap(build.node()), build.columns(), Distribution.UNPLACED),
                List.of(),
                new Distribution.Chunked(left.sliceTable(), sources, left.clustered(), left.constraints()));
    }

    /** Prefers the left input that prunes chunks, and then the one whose ID a later operator groups by. */
    private static int rankOrientation(Fragment joined, Set<Column> groupingKeys) {
        Distribution.Chunked chunked = (Distribution.Chunked) joined.distribution();
        return (chunked.constraints().stream().anyMatch(constraint -> constraint.hasIds() || constraint.hasKeys())
                        ? 4
                        : 0)
                + (chunked.constraints().stream()
                                .anyMatch(constraint -> constraint.hasRegions() || constraint.hasRouted())
                        ? 2
                        : 0)
                + (groupingKeys.stream().anyMatch(chunked::isParentId) ? 1 : 0);
    }

    /** Ranks inputs by their unfiltered size, so that a child table probes its parent whatever the filters are. */
    private static double countRowsPerParent(Relation relation, Estimator estimator) {
        return switch (relation) {
            case Relation.Scan scan -> scan.table().kind() == TableKind.CHILD ? 2 + estimator.estimateRows(scan) : 1;
            case Relation.Aggregate _ -> 1;
            default ->
                relation.getInputs().stream()
                        .mapToDouble(input -> countRowsPerParent(input, estimator))
                        .max()
                        .orElse(1);
        };
    }

    private static PlanNode includeOverlap(PlanNode node) {
        return node.hasScan()
                ? node.toBuilder()
                        .setScan(node.getScan().toBuilder().setSource(Scan.Source.CHUNK_WITH_OVERLAP))
                        .build()
                : node.toBuilder()
                        .setInputs(0, includeOverlap(node.getInputs(0)))
                        .build();
    }
}

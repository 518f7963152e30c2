package org.skyshard.planner.physical;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.CellExpand;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.NearestPairs;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Chooses a join's strategy: chunk-local, broadcast, or an exchange by key or by sky cell. */
final class JoinPlanner {
    /** Beyond this radius nearly every row would be sent to nearly every partition. */
    private static final double MAXIMUM_CELL_RADIUS_DEGREES = 20;
    /** Beyond this bound, varying radii are expanded row by row instead of by their maximum. */
    private static final double MAXIMUM_UNIFORM_RADIUS_DEGREES = 0.5;

    private static final double BASE_CELL_DEGREES = 58.6;
    private static final int MAXIMUM_CELL_ORDER = 12;
    private static final int VARYING_RADIUS_CELL_ORDER = 4;

    /** Sizes partitions at about 65,000 build rows, whose hash table is near the size of the cache. */
    private static final double BYTES_PER_BUILD_ROW = 1024;

    /** More partitions cost more in the exchange than they save in cache misses. */
    private static final double MAXIMUM_CACHE_PARTITION_COUNT = 128;

    private final Estimator estimator;
    private final StageGraph stages;
    private final ChunkMaps chunkMaps;

    JoinPlanner(Estimator estimator, StageGraph stages, ChunkMaps chunkMaps) {
        this.estimator = estimator;
        this.stages = stages;
        this.chunkMaps = chunkMaps;
    }

    List<Fragment> planJoin(JoinInputs written, Set<Column> groupingKeys) {
        Fragment local = LocalJoins.joinOnParentKey(written, estimator);
        if (local == null) {
            local = LocalJoins.joinThroughOverlap(written, chunkMaps, groupingKeys);
        }
        if (local == null) {
            local = new ReplicatedLookups(estimator, stages).planJoin(written);
        }
        if (local != null) {
            return List.of(local);
        }
        JoinInputs inputs = written.isInner() && prefersSwap(written) ? written.swap() : written;
        Relation.Join join = inputs.join();
        boolean byDistance = prefersDistance(inputs);
        ReplicatedFootprints footprints =
                byDistance ? ReplicatedFootprints.findInJoin(inputs, estimator, stages) : null;
        if (footprints != null) {
            return joinFootprints(footprints);
        }
        Fragment routed = joinByRouting(inputs, byDistance);
        if (routed != null) {
            return List.of(routed);
        }
        boolean canBroadcast = join.type() != JoinType.FULL || isSingle(inputs.left());
        double bytes = estimator.estimateBytes(join.left()) + estimator.estimateBytes(join.right());
        if (!byDistance && prefersExchange(inputs)) {
            return List.of(joinByHash(inputs, bytes));
        }
        if (canBroadcast && isSmall(join.right(), inputs.right())) {
            return joinByBroadcast(inputs, byDistance);
        }
        if (byDistance && bytes > stages.getOptions().gatherBytes()) {
            return joinByCells(inputs, stages.choosePartitionCount(bytes));
        }
        if (!byDistance
                && !inputs.condition().keys().isEmpty()
                && bytes > stages.getOptions().gatherBytes()) {
            return List.of(joinByHash(inputs, bytes));
        }
        return joinByBroadcast(inputs, byDistance);
    }

    List<Fragment> joinNearest(JoinInputs inputs, NearestPairs pairs) {
        Fragment build = stages.materialize(stages.gather(inputs.right()));
        return StagePlanner.mapBranches(inputs.left(), probe -> inputs.createNearestJoin(probe, build, pairs));
    }

    private List<Fragment> joinFootprints(ReplicatedFootprints footprints) {
        Fragment lookup = footprints.joinByLookup();
        if (lookup != null) {
            return List.of(lookup);
        }
        JoinInputs inputs = footprints.restrictToCones();
        if (!footprints.needsExchange()) {
            return joinByBroadcast(inputs, true);
        }
        double leftBytes = estimator.estimateBytes(inputs.join().left());
        double rightBytes = estimator.estimateBytes(inputs.join().right());
        return joinByCells(
                inputs.isInner() && leftBytes < rightBytes ? inputs.swap() : inputs,
                stages.choosePartitionCount(leftBytes + rightBytes));
    }

    /** The build side is the one that can be broadcast, and otherwise the smaller one. */
    private boolean prefersSwap(JoinInputs inputs) {
        Relation.Join join = inputs.join();
        if (isSingle(inputs.left()) != isSingle(inputs.right())) {
            boolean leftSmall = isSmall(join.left(), inputs.left());
            if (leftSmall || isSmall(join.right(), inputs.right())) {
                return leftSmall && (isSingle(inputs.left()) || !isSmall(join.right(), inputs.right()));
            }
        }
        return estimator.estimateBytes(join.left()) < estimator.estimateBytes(join.right());
    }

    /** One thread of every worker builds a broadcast input, which takes longer than exchanging a probe input of similar size. */
    private boolean prefersExchange(JoinInputs inputs) {
        double buildRows = estimator.estimateRows(inputs.join().right());
        return !inputs.condition().keys().isEmpty()
                && !isSingle(inputs.left())
                && !isSingle(inputs.right())
                && buildRows > PlannerOptions.DEFAULT.getSingleThreadRows()
                && estimator.estimateRows(inputs.join().left()) < buildRows * stages.getCoreCount() / 2;
    }

    private boolean prefersDistance(JoinInputs inputs) {
        Relation.Join join = inputs.join();
        Scalar conjunct = inputs.condition().distanceConjunct();
        return conjunct != null
                && join.type() != JoinType.FULL
                && inputs.condition().keys().stream()
                        .allMatch(key -> estimator.estimateSelectivity(join, conjunct)
                                < estimator.estimateSelectivity(join, key.conjunct()));
    }

    private static boolean isSingle(List<Fragment> branches) {
        return branches.stream().allMatch(Fragment::isSingle);
    }

    /** Replicated and attached tables count as small whatever their size, so that the other input stays in place. */
    private boolean isSmall(Relation relation, List<Fragment> branches) {
        return (branches.size() == 1
                        && isSingle(branches)
                        && branches.getFirst().isRankedScanChain())
                || estimator.estimateBytes(relation) <= stages.getOptions().broadcastBytes();
    }

    private List<Fragment> joinByBroadcast(JoinInputs inputs, boolean byDistance) {
        Fragment gathered = stages.gather(inputs.right());
        Distribution.Single placement = (Distribution.Single) gathered.distribution();
        List<Fragment> probes = inputs.join().type() == JoinType.FULL || isSingle(inputs.left())
                ? List.of(stages.gather(inputs.left()))
                : inputs.left();
        return StagePlanner.mapBranches(probes, probe -> {
            Distribution distribution = probe.distribution();
            JoinRouting.Result routed = null;
            boolean inlined = gathered.isRankedScanChain() && !placement.scansAttached();
            if (distribution instanceof Distribution.Single single) {
                Distribution.Single merged = single.merge(placement);
                inlined = merged != null && probes.size() == 1;
                distribution = merged != null && inlined ? merged : single;
            } else if (distribution instanceof Distribution.Chunked chunked) {
                Distribution.Chunked pruned = addJoinConstraints(inputs, chunked);
                routed = new JoinRouting(inputs, pruned, stages, estimator).route(gathered);
                distribution = routed == null ? pruned : pruned.addConstraints(routed.constraints());
            }
            Fragment build = routed != null ? routed.build() : inlined ? gathered : stages.materialize(gathered);
            return createJoin(inputs, probe, build, byDistance, distribution);
        });
    }

    /** Returns null unless the smaller input is routed to the chunks of the larger one by the workers. */
    private @Nullable Fragment joinByRouting(JoinInputs inputs, boolean byDistance) {
        Relation.Join join = inputs.join();
        Distribution.Chunked probe = JoinInputs.findChunked(inputs.left());
        if (probe == null
                || join.type() == JoinType.FULL
                || !JoinRouting.isLarge(estimator.estimateRows(join.right()), stages.getOptions())
                || (!inputs.isInner() && estimator.estimateRows(join.right()) > estimator.estimateRows(join.left()))) {
            return null;
        }
        Distribution.Chunked pruned = addJoinConstraints(inputs, probe);
        JoinRouting.Result routed = new JoinRouting(inputs, pruned, stages, estimator)
                .routeOnWorkers(chunkMaps, estimator.estimateBytes(join.right()));
        return routed == null
                ? null
                : createJoin(
                        inputs,
                        inputs.left().getFirst(),
                        routed.build(),
                        byDistance,
                        pruned.addConstraints(routed.constraints()));
    }

    private Distribution.Chunked addJoinConstraints(JoinInputs inputs, Distribution.Chunked probe) {
        return probe.addConstraints(new ConstraintExtractor(probe)
                .extractFromJoin(inputs, stages.getOptions().constantRows()));
    }

    private static Fragment createJoin(
            JoinInputs inputs, Fragment probe, Fragment build, boolean byDistance, Distribution distribution) {
        return byDistance
                ? inputs.createNeighborJoin(probe, build, List.of(), distribution)
                : inputs.createHashJoin(probe, build, inputs.condition().keys(), false, distribution);
    }

    private Fragment joinByHash(JoinInputs inputs, double bytes) {
        double cacheBytes = Math.min(
                BYTES_PER_BUILD_ROW * estimator.estimateRows(inputs.join().right()),
                MAXIMUM_CACHE_PARTITION_COUNT * stages.getOptions().partitionBytes());
        int partitionCount = stages.choosePartitionCount(Math.max(bytes, cacheBytes));
        List<JoinCondition.Key> keys = inputs.condition().keys();
        Fragment probe = partitionByValues(
                inputs.left(), keys.stream().map(JoinCondition.Key::left).toList(), partitionCount);
        Distribution.Partitioned distribution = (Distribution.Partitioned) probe.distribution();
        Fragment build = partitionByValues(
                inputs.right(), keys.stream().map(JoinCondition.Key::right).toList(), partitionCount);
        // The unmatched right rows of a FULL join have NULL left keys in every partition.
        return inputs.createHashJoin(
                probe,
                build,
                keys,
                false,
                inputs.join().type() == JoinType.FULL ? distribution.project(Map.of()) : distribution);
    }

    private Fragment partitionByValues(List<Fragment> branches, List<Scalar> values, int partitionCount) {
        Map<Scalar, Column> computed = new HashMap<>();
        List<Fragment> extended = StagePlanner.mapBranches(branches, branch -> branch.compute(values, computed));
        List<Column> keys = values.stream()
                .map(value -> value instanceof Column column ? column : computed.get(value))
                .toList();
        boolean isPartitioned = branches.size() == 1
                && branches.getFirst().distribution().equals(new Distribution.Partitioned(partitionCount, keys));
        return isPartitioned ? branches.getFirst() : stages.partitionByHash(extended, keys, partitionCount);
    }

    /**
     * Sends each row of one input to its own HEALPix cell, and each row of the other to every cell within the radius. A
     * pair is accepted only in the first row's cell, so it appears once even if cells share a partition.
     */
    private List<Fragment> joinByCells(JoinInputs inputs, int partitionCount) {
        DistanceCondition distance = Objects.requireNonNull(inputs.condition().distance());
        double radius = inputs.condition().getMaximumRadius(inputs.join());
        boolean varies =
                inputs.isInner() && radius > MAXIMUM_UNIFORM_RADIUS_DEGREES && !(distance.radius() instanceof Constant);
        if (varies && !inputs.hasLeftRadius() && inputs.swap().hasLeftRadius()) {
            return joinByCells(inputs.swap(), partitionCount);
        }
        boolean expandsLeft = varies && inputs.hasLeftRadius();
        if (!expandsLeft && radius > MAXIMUM_CELL_RADIUS_DEGREES) {
            return joinByBroadcast(inputs, true);
        }
        // Cells about eight radii wide copy each row 1.6 times.
        int order = expandsLeft
                ? VARYING_RADIUS_CELL_ORDER
                : Math.clamp(Math.getExponent(BASE_CELL_DEGREES / (8 * radius)), 1, MAXIMUM_CELL_ORDER);
        DistanceCondition.Position leftPosition = distance.first().normalize(inputs.join());
        DistanceCondition.Position rightPosition = distance.second().normalize(inputs.join());
        Column leftCell = new Column(ValueType.BIGINT);
        Column rightCell = new Column(ValueType.BIGINT);
        List<Fragment> left = StagePlanner.mapBranches(
                inputs.left(),
                branch -> addCells(branch, leftPosition, expandsLeft ? distance.radius() : null, order, leftCell));
        List<Fragment> right = StagePlanner.mapBranches(
                inputs.right(),
                branch -> addCells(branch, rightPosition, expandsLeft ? null : Constant.of(radius), order, rightCell));
        return List.of(inputs.createNeighborJoin(
                stages.partitionByHash(left, List.of(leftCell), partitionCount),
                stages.partitionByHash(right, List.of(rightCell), partitionCount),
                List.of(Scalars.createPredicate(Function.EQUAL, leftCell, rightCell)),
                new Distribution.Partitioned(partitionCount, List.of())));
    }

    /** Appends the cell of the position or, given a radius, repeats the row for each cell that its circle may touch. */
    private static Fragment addCells(
            Fragment input, DistanceCondition.Position position, @Nullable Scalar radius, int order, Column cell) {
        if (radius == null) {
            Map<Column, Scalar> assignments = Relations.createIdentity(input.columns());
            assignments.put(
                    cell,
                    Call.of(
                            Function.HEALPIX_INDEX,
                            ValueType.BIGINT,
                            Constant.of((long) order),
                            position.ra(),
                            position.dec()));
            return input.project(assignments);
        }
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment extended = input.compute(List.of(position.ra(), position.dec()), computed);
        CellExpand.Builder message = CellExpand.newBuilder()
                .setRa(extended.getIndex(position.ra(), computed))
                .setDec(extended.getIndex(position.dec(), computed))
                .setRadius(ExpressionCodec.encode(radius, extended.columns()))
                .setOrder(order);
        return Fragment.create(
                        extended.createParent().setCellExpand(message),
                        Relations.concatenate(extended.columns(), List.of(cell)),
                        extended.distribution())
                .select(Relations.concatenate(input.columns(), List.of(cell)));
    }
}

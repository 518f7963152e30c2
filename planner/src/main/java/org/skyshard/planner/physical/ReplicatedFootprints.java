package org.skyshard.planner.physical;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.Region;
import org.skyshard.plan.RegionUnion;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;

/** Prunes the pages of a replicated table that is sorted by a geometry column, for a condition or for a neighbor join. */
final class ReplicatedFootprints {
    /** Every worker indexes fewer rows in less time than a further stage takes. */
    private static final int MINIMUM_JOINED_ROW_COUNT = 20_000;

    /** More footprints would take too much memory on every worker. */
    private static final int MAXIMUM_BROADCAST_ROW_COUNT = 500_000;

    private static final int MAXIMUM_POSITION_COUNT = 100_000;

    private final JoinInputs inputs;
    private final boolean isRightReplicated;
    private final Estimator estimator;
    private final StageGraph stages;

    /** Oriented so that the first position is that of the footprints. */
    private final DistanceCondition distance;

    private ReplicatedFootprints(JoinInputs inputs, boolean isRightReplicated, Estimator estimator, StageGraph stages) {
        this.inputs = inputs;
        this.isRightReplicated = isRightReplicated;
        this.estimator = estimator;
        this.stages = stages;
        DistanceCondition written = Objects.requireNonNull(inputs.condition().distance());
        distance = isRightReplicated ? written.reverse() : written;
    }

    /** Returns {@code input}, which is a branch of the filter's input, restricted to the regions that the condition implies. */
    static Fragment restrictScan(Relation.Filter filter, Fragment input) {
        if (!(filter.input() instanceof Relation.Scan scan)) {
            return input;
        }
        BoundsColumns bounds = BoundsColumns.findSortingBounds(scan.table());
        if (bounds == null) {
            return input;
        }
        // The regions are those of a partitioned table that has the centers as its positions.
        TableSchema table = scan.table();
        TableSchema positioned = new TableSchema(
                table.name(),
                table.kind(),
                "",
                table.columns(),
                TableSchema.NO_COLUMN,
                bounds.ra(),
                bounds.dec(),
                "",
                table.rowCount(),
                table.statistics());
        Map<Column, Distribution.StoredColumn> sources = Maps.transformValues(
                scan.indexes(), index -> new Distribution.StoredColumn(positioned, positioned, index, true, 0));
        return new ConstraintExtractor(new Distribution.Chunked(table.name(), sources, false, List.of()))
                .extract(filter.condition()).stream()
                        .filter(ScanConstraint::hasRegions)
                        .findFirst()
                        .map(constraint ->
                                ReplicatedLookups.updateScan(input, message -> message.setRegionConstraint(constraint)))
                        .orElse(input);
    }

    /** Returns null unless an input of the neighbor join has many footprints of a replicated table, and needs only those that match. */
    static @Nullable ReplicatedFootprints findInJoin(JoinInputs inputs, Estimator estimator, StageGraph stages) {
        return Stream.of(true, false)
                .map(isRight -> new ReplicatedFootprints(inputs, isRight, estimator, stages))
                .filter(join -> join.dropsUnmatchedFootprints()
                        && join.scansFootprints()
                        && join.estimateFootprints()
                                > MINIMUM_JOINED_ROW_COUNT * stages.getOptions().getScale())
                .max(Comparator.comparingDouble(ReplicatedFootprints::estimateFootprints))
                .orElse(null);
    }

    /** Gathers the other input, and joins it on one worker with the pages near its positions. Returns null if that input is large. */
    @Nullable
    Fragment joinByLookup() {
        Relation.Join join = inputs.join();
        if (!prefersLookup(isRightReplicated ? join.left() : join.right())) {
            return null;
        }
        Map<Scalar, Column> computed = new HashMap<>();
        DistanceCondition.Position position = distance.second();
        Fragment targets = stages.materialize(stages.gather(StagePlanner.mapBranches(
                getOtherBranches(), branch -> branch.compute(List.of(position.ra(), position.dec()), computed))));
        Fragment footprints = ReplicatedLookups.updateScan(
                getBranches().getFirst(),
                scan -> scan.getJoinCirclesBuilder()
                        .setStage(targets.node().getStageInput().getStage())
                        .getCircleBuilder()
                        .setRa(targets.getIndex(position.ra(), computed))
                        .setDec(targets.getIndex(position.dec(), computed))
                        .setRadius(inputs.condition().getMaximumRadius(join)));
        Distribution distribution = footprints.distribution();
        if (!isRightReplicated || inputs.isInner()) {
            return (isRightReplicated ? inputs.swap() : inputs)
                    .createNeighborJoin(footprints, targets, List.of(), distribution);
        }
        // The footprints must be the build side, so those without a match are removed first.
        Fragment matched = new JoinInputs(
                        new Relation.Join(
                                JoinType.SEMI, /* left= */ join.right(), /* right= */ join.left(), join.condition()),
                        getBranches(),
                        getOtherBranches())
                .createNeighborJoin(footprints, targets, List.of(), distribution);
        return inputs.createNeighborJoin(targets, matched, List.of(), distribution);
    }

    /** Returns the inputs, with the footprints restricted to the cones that enclose the other input, if there are any. */
    JoinInputs restrictToCones() {
        List<List<Region>> unions = findEnclosingCones();
        if (unions.isEmpty()) {
            return inputs;
        }
        ParameterTrace.fixAllParameters();
        List<Fragment> restricted = List.of(ReplicatedLookups.updateScan(
                getBranches().getFirst(),
                scan -> scan.setRegionConstraint(ScanConstraint.newBuilder()
                        .setTable(scan.getTable())
                        .setRegions(RegionUnion.newBuilder().addAllRegions(unions.getFirst())))));
        return new JoinInputs(
                inputs.join(),
                inputs.condition(),
                isRightReplicated ? inputs.left() : restricted,
                isRightReplicated ? restricted : inputs.right());
    }

    boolean needsExchange() {
        return estimateFootprints()
                > MAXIMUM_BROADCAST_ROW_COUNT * stages.getOptions().getScale();
    }

    /** One thread reads all footprints for an exchange too, unless cones restrict them. */
    private boolean prefersLookup(Relation other) {
        return estimator.estimateRows(other) <= Math.min(MAXIMUM_POSITION_COUNT, estimateFootprints())
                || (needsExchange()
                        && findEnclosingCones().isEmpty()
                        && estimator.estimateBytes(other) <= stages.getOptions().broadcastBytes());
    }

    private List<List<Region>> findEnclosingCones() {
        return ConstraintExtractor.findEnclosingCones(
                getOtherBranches(), distance.second(), inputs.condition().getMaximumRadius(inputs.join()));
    }

    private boolean dropsUnmatchedFootprints() {
        JoinType type = inputs.join().type();
        return type == JoinType.INNER
                || type == JoinType.SEMI
                || (isRightReplicated && (type == JoinType.LEFT || type == JoinType.ANTI));
    }

    private boolean scansFootprints() {
        ColumnOrigin ra = ColumnOrigin.find(getRelation(), distance.first().ra());
        ColumnOrigin dec = ColumnOrigin.find(getRelation(), distance.first().dec());
        BoundsColumns bounds = ra == null ? null : BoundsColumns.findSortingBounds(ra.getTable());
        return getBranches().size() == 1
                && ReplicatedLookups.isReplicatedScanChain(getBranches().getFirst())
                && ra != null
                && dec != null
                && bounds != null
                && ra.index() == bounds.ra()
                && dec.index() == bounds.dec();
    }

    private double estimateFootprints() {
        return estimator.estimateRows(getRelation());
    }

    private Relation getRelation() {
        return isRightReplicated ? inputs.join().right() : inputs.join().left();
    }

    private List<Fragment> getBranches() {
        return isRightReplicated ? inputs.right() : inputs.left();
    }

    private List<Fragment> getOtherBranches() {
        return isRightReplicated ? inputs.left() : inputs.right();
    }
}

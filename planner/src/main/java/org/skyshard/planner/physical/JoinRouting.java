package org.skyshard.planner.physical;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/**
 * Replaces the broadcast of a join's build side by sending each row only to the chunks in which it can have a match. The
 * join is the same, because a task's chunks have no match among the rows that it does not receive. A chunk that receives
 * no row is not read for an INNER or SEMI join.
 */
final class JoinRouting {

    /** A computed input with more rows probably touches most chunks, and is not worth a pass through the coordinator. */
    private static final int MAXIMUM_COMPUTED_ROWS = 10_000;

    /** The assumed area of a chunk: the sky in 200,000 chunks. */
    private static final double CHUNK_SQUARE_DEGREES = 0.2;

    private static final double MAXIMUM_ADDED_COPIES = 2_000_000;

    /** The build side, and the constraints that it puts on the probe side. */
    record Result(Fragment build, List<ScanConstraint> constraints) {}

    private final JoinInputs inputs;
    private final Distribution.Chunked probe;
    private final StageGraph stages;
    private final double rowCount;

    JoinRouting(JoinInputs inputs, Distribution.Chunked probe, StageGraph stages, Estimator estimator) {
        this.inputs = inputs;
        this.probe = probe;
        this.stages = stages;
        this.rowCount = estimator.estimateRows(inputs.join().right());
    }

    /** Returns null if the join has no condition on the probe side's ID or position, or routing is not worth its cost. */
    @Nullable
    Result route(Fragment build) {
        boolean isLargeClientTable = rowCount > stages.getOptions().constantRows()
                && Relations.contains(inputs.join().right(), this::isClientTable);
        boolean isPruned =
                probe.constraints().stream().anyMatch(constraint -> !constraint.hasRange() && !constraint.hasSample());
        if (!isLargeClientTable && (isPruned || !dropsUnmatchedRows() || rowCount > MAXIMUM_COMPUTED_ROWS)) {
            return null;
        }
        Result byId = routeById(build);
        return byId != null ? byId : routeByPosition(build);
    }

    private boolean isClientTable(Relation node) {
        return node instanceof Relation.Values values
                ? values.rows().size() > stages.getOptions().constantRows()
                : node instanceof Relation.Scan scan && scan.table().kind() == TableKind.ATTACHED;
    }

    private @Nullable Result routeById(Fragment build) {
        for (JoinCondition.Key key : inputs.condition().keys()) {
            Distribution.StoredColumn source = probe.findSource(key.left());
            if (source != null && probe.isIndexedId(key.left()) && !inputs.matchesNulls(key)) {
                Map<Scalar, Column> computed = new HashMap<>();
                Fragment rows = moveToCoordinator(build).compute(List.of(key.right()), computed);
                return createResult(
                        build,
                        rows,
                        ChunkRouting.newBuilder()
                                .setTable(source.table().name())
                                .setIdColumn(rows.getIndex(key.right(), computed)));
            }
        }
        return null;
    }

    private @Nullable Result routeByPosition(Fragment build) {
        DistanceCondition distance = inputs.condition().distance();
        Distribution.StoredColumn source = distance == null ? null : probe.findPosition(distance.first());
        double radius = inputs.condition().getMaximumRadius(inputs.join());
        if (distance == null
                || source == null
                || !source.inSlice()
                || radius >= 90
                || rowCount * Math.PI * radius * radius / CHUNK_SQUARE_DEGREES > MAXIMUM_ADDED_COPIES) {
            return null;
        }
        DistanceCondition.Position center = distance.second();
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment rows = moveToCoordinator(build).compute(List.of(center.ra(), center.dec()), computed);
        ChunkRouting.Builder routing =
                ChunkRouting.newBuilder().setTable(source.table().name());
        routing.getCircleBuilder()
                .setRa(rows.getIndex(center.ra(), computed))
                .setDec(rows.getIndex(center.dec(), computed))
                .setRadius(radius);
        return createResult(build, rows, routing);
    }

    /** The routing stage runs on the coordinator, which has no replicated table and should do no heavy work. */
    private Fragment moveToCoordinator(Fragment build) {
        return build.isScanChain() && !((Distribution.Single) build.distribution()).scansReplicated()
                ? build
                : stages.materialize(build);
    }

    private Result createResult(Fragment build, Fragment rows, ChunkRouting.Builder routing) {
        Fragment routed = stages.partitionByChunk(rows, routing.build());
        ScanConstraint.Builder constraint = ScanConstraint.newBuilder().setTable(routing.getTable());
        constraint
                .getRoutedBuilder()
                .setStage(routed.node().getStageInput().getStage())
                .setRouting(routing)
                .setEstimatedRowCount(Math.round(rowCount));
        return new Result(
                routed.select(build.columns()), dropsUnmatchedRows() ? List.of(constraint.build()) : List.of());
    }

    private boolean dropsUnmatchedRows() {
        return inputs.join().type() == JoinType.INNER || inputs.join().type() == JoinType.SEMI;
    }
}

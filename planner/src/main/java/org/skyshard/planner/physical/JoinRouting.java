package org.skyshard.planner.physical;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.ChunkRouting;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.DistanceCondition;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.KnownRows;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.SentinelIds;
import org.skyshard.planner.logical.ValueRange;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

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

    /** A radius of half a degree. */
    private static final double MAXIMUM_ADDED_COPIES_PER_ROW = 4;

    /** On the workers, each copy of a row lists the row's other chunks, so the bytes grow with the square of this count. */
    private static final double MAXIMUM_DISPLACED_COPIES_PER_ROW = 32;

    /** A longer list of keys takes longer to locate through one coordinator than a shared scan does. */
    private static final int MAXIMUM_KEY_ROWS = 200_000;

    /** Bounds the copies of routed rows by a multiple of the rows that the index locates. */
    private static final int MAXIMUM_ROUTED_ROWS_PER_KEY = 8;

    /** {@code values} of the build side are a key of {@code index}, an ID of {@code table}, or the center of a circle of {@code radius} degrees. */
    private record Target(TableSchema table, List<Scalar> values, double radius, IndexKeys.@Nullable Index index) {
        ChunkRouting createRouting(Fragment rows, Map<Scalar, Column> computed) {
            ChunkRouting.Builder routing = ChunkRouting.newBuilder().setTable(table.name());
            int firstColumn = rows.getIndex(values.getFirst(), computed);
            if (index != null) {
                routing.getKeyBuilder()
                        .setIndex(index.getNumber())
                        .addAllColumns(Lists.transform(values, value -> rows.getIndex(value, computed)));
            } else if (values.size() == 1) {
                routing.setIdColumn(firstColumn);
            } else {
                routing.getCircleBuilder()
                        .setRa(firstColumn)
                        .setDec(rows.getIndex(values.getLast(), computed))
                        .setRadius(radius);
            }
            return routing.build();
        }
    }

    /** The build side, and the constraints that it puts on the probe side. */
    record Result(Fragment build, List<ScanConstraint> constraints) {}

    private final JoinInputs inputs;
    private final Distribution.Chunked probe;
    private final StageGraph stages;
    private final double rowCount;
    private final double probeRowCount;

    JoinRouting(JoinInputs inputs, Distribution.Chunked probe, StageGraph stages, Estimator estimator) {
        this.inputs = inputs;
        this.probe = probe;
        this.stages = stages;
        this.probeRowCount = estimator.estimateRows(inputs.join().left());
        this.rowCount = estimator.estimateRows(inputs.join().right());
    }

    /** Returns null if the join has no condition on the probe side's ID or position, or routing is not worth its cost. */
    @Nullable
    Result route(Fragment build) {
        boolean isLargeClientTable = rowCount > stages.getOptions().constantRows()
                && Relations.contains(inputs.join().right(), this::isClientTable);

        if (!isLargeClientTable && (isPruned() || !dropsUnmatchedRows() || rowCount > MAXIMUM_COMPUTED_ROWS)) {
            return null;
        }
        Target target = findTarget(MAXIMUM_ADDED_COPIES, Math.max(1, MAXIMUM_ADDED_COPIES / rowCount));
        target = target != null ? target : findIndexTarget();
        if (target == null) {
            return null;
        }
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment input = moveToCoordinator(build);
        boolean routesByKey = target.values().size() == 1 || target.index() != null;
        boolean hasDistinctKeys = false;
        if (routesByKey && ignoresDuplicates() && !build.columns().isEmpty()) {
            input = input.removeDuplicates();
            hasDistinctKeys = Lists.transform(target.values(), Scalars::removeWideningCasts)
                    .containsAll(build.columns());
        }
        if (routesByKey && !hasDistinctKeys && mayRepeatFrequentKey(target)) {
            return routeDistinctKeys(stages.materialize(input), target);
        }
        Fragment rows = input.compute(target.values(), computed);
        ChunkRouting routing = target.createRouting(rows, computed);
        return createResult(stages.partitionByChunk(rows, routing), build.columns(), routing, target);
    }

    /** A row is copied for each chunk of its key, and a frequent index key or a sentinel ID is in most chunks. */
    private boolean mayRepeatFrequentKey(Target target) {
        Relation rows = inputs.join().right();
        if (target.index() == null) {
            Scalar id = target.values().getFirst();
            if (SentinelIds.excludesAll(rows, id, target.table())) {
                return false;
            }
            ValueRange range = ValueRange.derive(rows, id);
            return !Types.isNumeric(id.type())
                    || target.table().sentinelIds().stream()
                            .mapToDouble(Double::parseDouble)
                            .anyMatch(sentinel -> sentinel >= range.minimum() && sentinel <= range.maximum());
        }
        return Relations.contains(rows, node -> node instanceof Relation.Join || node instanceof Relation.Unnest)
                || KnownRows.find(rows, target.values(), MAXIMUM_KEY_ROWS)
                        .map(keys -> HashMultiset.create(keys).entrySet().stream()
                                .anyMatch(entry -> entry.getCount() > MAXIMUM_ROUTED_ROWS_PER_KEY))
                        .orElse(true);
    }

    /**
     * Broadcasts the rows whose key may be in many chunks, and routes the others. One placeholder for each broadcast key is routed too,
     * so that its chunks are read.
     */
    private Result routeDistinctKeys(Fragment input, Target target) {
        Map<Scalar, Column> computed = new HashMap<>();
        Fragment rows = input.compute(target.values(), computed);
        List<Column> keys =
                Lists.transform(target.values(), value -> rows.columns().get(rows.getIndex(value, computed)));
        Scalar isFrequent =
                target.index() == null ? SentinelIds.createTest(keys.getFirst(), target.table()) : Constant.TRUE;
        Scalar isRouted = target.index() == null ? Scalars.negate(isFrequent) : Constant.FALSE;
        Fragment frequentRows = target.index() == null ? rows.filter(isFrequent) : rows;
        Map<Column, Scalar> placeholder = Relations.createIdentity(rows.columns());
        placeholder.replaceAll((column, value) -> keys.contains(column) ? value : Constant.createNull(column.type()));
        Fragment placeholders = frequentRows
                .select(keys.stream().distinct().toList())
                .removeDuplicates()
                .project(placeholder);

        ChunkRouting routing = target.createRouting(rows, computed);
        Fragment routed = stages.partitionByChunk(
                StageGraph.unite(List.of(rows.filter(isRouted), placeholders), rows.distribution()), routing);
        Result result = createResult(routed, rows.columns(), routing, target);
        Fragment broadcast = target.index() == null ? stages.materialize(frequentRows.select(input.columns())) : input;
        return new Result(
                StageGraph.unite(
                        List.of(result.build().filter(isRouted).select(input.columns()), broadcast),
                        Distribution.UNPLACED),
                result.constraints());
    }

    /**
     * Routes, on the workers, a large build side that comes from a stored result or from other chunks, so that the probe side
     * is not exchanged. Returns null for any other build side, or if the join has no condition to route by.
     */
    @Nullable
    Result routeOnWorkers(ChunkMaps chunkMaps, double buildBytes) {
        if (isPruned() && buildBytes <= stages.getOptions().broadcastBytes()) {
            return null;
        }
        Target target = findTarget(rowCount * MAXIMUM_ADDED_COPIES_PER_ROW, MAXIMUM_DISPLACED_COPIES_PER_ROW);
        if (target == null || !chunkMaps.scansOtherStorage(inputs.join().right(), target.table())) {
            return null;
        }
        Map<Scalar, Column> computed = new HashMap<>();
        List<Fragment> branches =
                StagePlanner.mapBranches(inputs.right(), branch -> branch.compute(target.values(), computed));
        ChunkRouting routing = target.createRouting(branches.getFirst(), computed);
        // A row with a sentinel ID would be copied to every chunk, each time with a list of the others.
        if (routing.hasIdColumn()
                && (probeRowCount < rowCount * stages.getOptions().getRowsPerRoutedId()
                        || !SentinelIds.excludesAll(
                                inputs.join().right(), target.values().getFirst(), target.table()))) {
            return null;
        }
        if (routing.hasIdColumn()
                && branches.stream().anyMatch(branch -> branch.distribution() instanceof Distribution.Chunked)) {
            // A thread of a convoy must not wait for the ID index.
            Column id = branches.getFirst().columns().get(routing.getIdColumn());
            branches = List.of(stages.partitionByHash(branches, List.of(id), stages.choosePartitionCount(buildBytes)));
        }
        return createResult(
                stages.partitionByChunk(branches, routing, buildBytes),
                inputs.right().getFirst().columns(),
                routing,
                target);
    }

    /** Returns true for a build side that {@link #routeOnWorkers} should be tried for. */
    static boolean isLarge(double rowCount, PlannerOptions options) {
        return rowCount > MAXIMUM_COMPUTED_ROWS * options.getScale();
    }

    private boolean isPruned() {
        return probe.constraints().stream().anyMatch(constraint -> !constraint.hasRange() && !constraint.hasSample());
    }

    private boolean isClientTable(Relation node) {
        return switch (node) {
            case Relation.Values values ->
                values.rows().size() > stages.getOptions().constantRows();
            case Relation.Series series ->
                series.rowCount() > stages.getOptions().constantRows();
            case Relation.Scan scan -> scan.table().kind() == TableKind.ATTACHED;
            default -> false;
        };
    }

    private @Nullable Target findTarget(double maximumAddedCopies, double maximumDisplacedCopiesPerRow) {
        for (JoinCondition.Key key : inputs.condition().keys()) {
            Distribution.StoredColumn source = probe.findSource(key.left());
            if (source != null && probe.isIndexedId(key.left()) && !inputs.matchesNulls(key)) {
                return new Target(source.table(), List.of(key.right()), 0, null);
            }
        }
        DistanceCondition distance = inputs.condition().distance();
        Distribution.StoredColumn source = distance == null ? null : probe.findPosition(distance.first());
        double radius = inputs.condition().getMaximumRadius(inputs.join());
        if (distance == null
                || source == null
                || !source.inSlice()
                || radius >= 90
                || rowCount * Math.PI * radius * radius / CHUNK_SQUARE_DEGREES > maximumAddedCopies
                || stages.estimateDisplacedCopies(source.table()) > maximumDisplacedCopiesPerRow) {
            return null;
        }
        return new Target(
                source.table(),
                List.of(distance.second().ra(), distance.second().dec()),
                radius,
                null);
    }

    /** Returns the most selective index on the join keys, unless the join is expected to match a large part of its table. */
    private @Nullable Target findIndexTarget() {
        if (!dropsUnmatchedRows() || rowCount > MAXIMUM_KEY_ROWS) {
            return null;
        }
        return new IndexKeys(probe::findSource)
                .findJoinedIndexes(inputs).entrySet().stream()
                        .filter(entry -> rowCount
                                        * entry.getKey().estimateRowsPerKey()
                                        * stages.getOptions().getRowsPerRoutedId()
                                <= (double) entry.getKey().table().rowCount())
                        .min(Comparator.comparingDouble(entry -> entry.getKey().estimateRowsPerKey()))
                        .map(entry -> new Target(entry.getKey().table(), entry.getValue(), 0, entry.getKey()))
                        .orElse(null);
    }

    /** The routing stage runs on the coordinator, which has no replicated table and should do no heavy work. */
    private Fragment moveToCoordinator(Fragment build) {
        return build.isScanChain() && !((Distribution.Single) build.distribution()).scansReplicated()
                ? build
                : stages.materialize(build);
    }

    private Result createResult(Fragment routed, List<Column> columns, ChunkRouting routing, Target target) {
        ScanConstraint.Builder constraint = ScanConstraint.newBuilder().setTable(routing.getTable());
        constraint
                .getRoutedBuilder()
                .setStage(routed.node().getStageInput().getStage())
                .setRouting(routing)
                .setEstimatedRowCount(Math.round(
                        rowCount * (target.index() == null ? 1 : target.index().estimateRowsPerKey())));
        return new Result(routed.select(columns), dropsUnmatchedRows() ? List.of(constraint.build()) : List.of());
    }

    private boolean ignoresDuplicates() {
        return inputs.join().type() == JoinType.SEMI || inputs.join().type() == JoinType.ANTI;
    }

    private boolean dropsUnmatchedRows() {
        return inputs.join().type() == JoinType.INNER || inputs.join().type() == JoinType.SEMI;
    }
}

package org.skyshard.planner.physical;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Series;
import org.skyshard.plan.Values;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.logical.ChunkMaps;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.NearestPairs;
import org.skyshard.planner.logical.RankLimit;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.Scalars;

/** Converts an optimized relation into stages, bottom-up. One instance plans one query. */
public final class StagePlanner {
    private final Estimator estimator;
    private final StageGraph stages;
    private final ChunkMaps chunkMaps;
    private final Map<Object, Fragment> sharedFragments = new HashMap<>();
    /** The limits of the filters being planned, each until its window is reached. */
    private final IdentityHashMap<Relation.Window, RankLimit> rankLimits = new IdentityHashMap<>();

    /** Likewise, each until its join is reached. */
    private final IdentityHashMap<Relation.Join, NearestPairs> nearestPairs = new IdentityHashMap<>();
    /** The rows of a stored result that the query needs. */
    private long resultRowLimit = Relation.Sort.NO_LIMIT;

    public StagePlanner(Estimator estimator, PlannerOptions options, PlanningContext context, ChunkMaps chunkMaps) {
        this.estimator = estimator;
        this.stages = new StageGraph(options, context);
        this.chunkMaps = chunkMaps;
    }

    /** Plans the stages that store {@code source}, for the references with {@code key}. They do not depend on the state of {@code rows}. */
    public void keepRows(Relation.SharedKey key, Relation source, KeptRows rows) {
        Fragment stored = stages.keepRows(plan(source, Set.of()), rows);
        boolean isSmall = rows.getState() == KeptRows.State.MEASURED
                && rows.getRowCount() <= stages.getOptions().getSingleThreadRows();
        sharedFragments.put(key, isSmall ? stages.materialize(stored) : stored);
    }

    public QueryPlan createPlan(Relation root) {
        // A plain LIMIT needs no final stage: the result is cut where it is collected.
        if (root instanceof Relation.Sort(var input, var order, long limit, long offset)
                && order.isEmpty()
                && offset == 0) {
            if (isProjectedScan(input)) {
                resultRowLimit = limit;
            }
            List<Fragment> branches = plan(input, Set.of());
            if (branches.size() == 1 && branches.getFirst().distribution() instanceof Distribution.Chunked) {
                return stages.finish(SortPlanner.limitPartially(branches.getFirst(), limit))
                        .setResultLimit(limit)
                        .build();
            }
            return stages.finish(new SortPlanner(estimator, stages).planSort((Relation.Sort) root, branches))
                    .build();
        }
        List<Fragment> branches = plan(root, Set.of());
        Fragment result = branches.size() == 1
                ? branches.getFirst()
                : stages.colocate(branches, root.getColumns(), estimator.estimateBytes(root));
        return stages.finish(result).build();
    }

    /**
     * Returns the relation's branches, each with the relation's columns in order.
     *
     * @param groupingKeys the columns by which a later operator groups, which a neighbor join tries to keep chunk-local
     */
    List<Fragment> plan(Relation relation, Set<Column> groupingKeys) {
        List<Column> columns = relation.getColumns();
        NearestPairs pairs = NearestPairs.match(relation, estimator, stages.getOptions());
        if (pairs != null && pairs.prefersIndex(estimator, stages.getOptions())) {
            nearestPairs.put(pairs.join(), pairs);
        }
        return mapBranches(planOperator(relation, groupingKeys), branch -> branch.select(columns));
    }

    private static boolean isProjectedScan(Relation relation) {
        return relation instanceof Relation.Scan
                || (relation instanceof Relation.Project project && isProjectedScan(project.input()));
    }

    static List<Fragment> mapBranches(List<Fragment> branches, UnaryOperator<Fragment> transform) {
        List<Fragment> mapped = new ArrayList<>(branches.size());
        for (Fragment branch : branches) {
            mapped.add(transform.apply(branch));
        }
        return mapped;
    }

    private List<Fragment> planOperator(Relation relation, Set<Column> groupingKeys) {
        return switch (relation) {
            case Relation.Scan scan -> List.of(planScan(scan));
            case Relation.Values values -> List.of(planValues(values));
            case Relation.Series series -> List.of(planSeries(series));
            case Relation.Filter filter -> {
                RankLimit limit = RankLimit.match(filter);
                if (limit != null) {
                    rankLimits.put(limit.window(), limit);
                }
                yield mapBranches(
                        plan(filter.input(), groupingKeys),
                        branch -> ReplicatedLookups.restrictScan(
                                        filter, ReplicatedFootprints.restrictScan(filter, branch))
                                .filter(filter.condition()));
            }
            case Relation.Project(var input, var assignments) -> {
                Set<Column> inputKeys = new HashSet<>();
                groupingKeys.forEach(key -> Scalars.collectColumns(assignments.getOrDefault(key, key), inputKeys));
                yield mapBranches(plan(input, inputKeys), branch -> branch.project(assignments));
            }
            case Relation.Expand expand ->
                mapBranches(plan(expand.input(), Set.of()), branch -> branch.expandRows(expand.projections()));
            case Relation.Unnest unnest ->
                mapBranches(plan(unnest.input(), groupingKeys), branch -> branch.unnestArrays(unnest));
            case Relation.Aggregate aggregate -> List.of(planAggregate(aggregate));
            case Relation.Window window ->
                List.of(new GroupingPlanner(estimator, stages)
                        .planWindow(
                                window,
                                rankLimits.remove(window),
                                plan(window.input(), new HashSet<>(window.partition()))));
            case Relation.Sort sort ->
                List.of(new SortPlanner(estimator, stages).planSort(sort, plan(sort.input(), Set.of())));
            case Relation.Join join -> planJoin(join, groupingKeys);
            case Relation.Union union -> {
                List<Fragment> branches = new ArrayList<>();
                union.inputs().forEach(input -> branches.addAll(plan(input, groupingKeys)));
                yield branches;
            }
            case Relation.Shared(var input, var key) -> {
                Fragment fragment = sharedFragments.get(key);
                if (fragment == null) {
                    fragment = storeRows(relation, plan(input, Set.of()));
                    sharedFragments.put(key, fragment);
                }
                yield List.of(fragment);
            }
            case Relation.Let(var source, var input, var key) -> {
                // A copy of this node may have another source, but is never nested in it.
                sharedFragments.put(key, storeRows(source, plan(source, Set.of())));
                yield plan(input, groupingKeys);
            }
            case Relation.Reference reference -> List.of(Objects.requireNonNull(sharedFragments.get(reference.key())));
        };
    }

    /** Ends the stages of {@code branches}, and returns a fragment that reads their rows: in partitions if they are many. */
    private Fragment storeRows(Relation relation, List<Fragment> branches) {
        double bytes = estimator.estimateBytes(relation);
        Fragment stored = branches.stream().allMatch(Fragment::isSingle)
                        || bytes <= stages.getOptions().broadcastBytes()
                ? stages.gather(branches)
                : stages.colocate(branches, relation.getColumns(), bytes);
        return stored.isSingle() ? stages.materialize(stored) : stored;
    }

    private Fragment planAggregate(Relation.Aggregate aggregate) {
        GroupingSetsPlanner sets = new GroupingSetsPlanner(estimator, stages);
        Relation.Aggregate finest = sets.findFinestGrouping(aggregate);
        return finest == null
                ? new GroupingPlanner(estimator, stages)
                        .planAggregate(aggregate, plan(aggregate.input(), new HashSet<>(aggregate.keys())))
                : sets.planGroupingSets(aggregate, finest, plan(finest.input(), Set.of()));
    }

    private List<Fragment> planJoin(Relation.Join join, Set<Column> groupingKeys) {
        Set<Column> inputKeys = new HashSet<>(groupingKeys);
        JoinCondition.analyze(join).keys().forEach(key -> Scalars.collectColumns(key.conjunct(), inputKeys));
        NearestPairs pairs = nearestPairs.remove(join);
        JoinInputs inputs = new JoinInputs(join, plan(join.left(), inputKeys), plan(join.right(), inputKeys));
        JoinPlanner planner = new JoinPlanner(estimator, stages, chunkMaps);
        return pairs == null
                ? planner.planJoin(inputs, groupingKeys)
                : planner.joinNearest(pairs.left() == join.left() ? inputs : inputs.swap(), pairs);
    }

    private Fragment planScan(Relation.Scan scan) {
        TableSchema table = scan.table();
        Map<Column, Integer> storedColumns = Maps.filterValues(scan.indexes(), index -> index != Relation.Scan.ROW_ID);
        Scan.Builder message = Scan.newBuilder()
                .setTable(table.name())
                .addAllColumns(storedColumns.values())
                .setRowId(scan.indexes().containsValue(Relation.Scan.ROW_ID));
        Distribution distribution = switch (table.kind()) {
            case REPLICATED -> {
                message.setSource(Scan.Source.REPLICATED);
                yield new Distribution.Single(true, false);
            }
            case ATTACHED -> {
                message.setSource(Scan.Source.ATTACHED);
                yield new Distribution.Single(false, true);
            }
            case RESULT -> {
                long rowCount = Math.min(table.rowCount(), resultRowLimit);
                message.setSource(Scan.Source.RESULT).setRowCount(rowCount);
                yield new Distribution.Partitioned(
                        stages.chooseCoarsePartitionCount(table.estimateBytes(rowCount)), List.of());
            }
            case PARTITIONED, CHILD -> {
                Object identity = new Object();
                Map<Column, Distribution.StoredColumn> sources = new HashMap<>();
                scan.indexes()
                        .forEach((column, index) ->
                                sources.put(column, new Distribution.StoredColumn(identity, table, index, true, 0)));
                yield new Distribution.Chunked(table.getSliceTable(), sources, true, List.of());
            }
        };
        return Fragment.create(PlanNode.newBuilder().setScan(message), scan.getColumns(), distribution);
    }

    private static Fragment planSeries(Relation.Series series) {
        Series.Builder message = Series.newBuilder()
                .setStart(series.start().toString())
                .setStep(series.step().toString())
                .setRowCount(series.rowCount());
        return Fragment.create(PlanNode.newBuilder().setSeries(message), series.getColumns(), Distribution.UNPLACED);
    }

    private static Fragment planValues(Relation.Values values) {
        Values.Builder message = Values.newBuilder();
        for (List<Constant> row : values.rows()) {
            message.addRows(Values.Row.newBuilder()
                    .addAllValues(
                            row.stream().map(ExpressionCodec::encodeLiteral).toList()));
        }
        return Fragment.create(PlanNode.newBuilder().setValues(message), values.columns(), Distribution.UNPLACED);
    }
}

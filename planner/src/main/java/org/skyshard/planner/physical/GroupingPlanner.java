package org.skyshard.planner.physical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.RankFilter;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Window;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.Estimator;
import org.skyshard.planner.logical.FunctionalDependencies;
import org.skyshard.planner.logical.RankLimit;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/** Plans aggregates and windows: in place if each group is in one unit, otherwise after an exchange. */
final class GroupingPlanner {
    /** The assumed number of partial states of one group that each worker sends. */
    private static final int PARTIALS_PER_WORKER = 4;

    /** The cost of creating, sending and merging one state, relative to that of an unaggregated row. */
    private static final int STATE_COST_IN_ROWS = 12;

    /** Every flush of a partial aggregate writes one batch for each partition, which should not be tiny. */
    private static final int MINIMUM_GROUPS_PER_PARTITION = 4096;
    /** A rank limit that keeps more rows than this removes too few from one slice to be worth a sort. */
    private static final int WORKERS_PER_FULL_PARTITION = 64;

    private static final int MAXIMUM_PARTITIONS_FOR_FEW_GROUPS = 16;

    private static final int MAXIMUM_RANKED_ROWS = 5_000;

    private final Estimator estimator;
    private final StageGraph stages;
    private final Map<Scalar, Column> computed = new HashMap<>();

    GroupingPlanner(Estimator estimator, StageGraph stages) {
        this.estimator = estimator;
        this.stages = stages;
    }

    Fragment planAggregate(Relation.Aggregate aggregate, List<Fragment> branches) {
        List<Column> keys = aggregate.keys();
        List<Scalar> operands = new ArrayList<>();
        aggregate.calls().values().forEach(call -> addOperands(call, operands));
        if (branches.stream().allMatch(Fragment::isSingle)) {
            return aggregateInPlace(aggregate, stages.gather(branches).compute(operands, computed));
        }
        List<Fragment> inputs = StagePlanner.mapBranches(branches, branch -> branch.compute(operands, computed));
        if (isLocal(aggregate.input(), inputs, keys)) {
            return aggregateInPlace(aggregate, inputs.getFirst());
        }

        List<Column> stateColumns = Relations.concatenate(keys, createStateColumns(aggregate));
        double stateBytes = estimateStateBytes(aggregate, stateColumns);
        boolean isPartitioned = needsPartitions(aggregate, stateBytes);
        Set<Column> rowColumns = new LinkedHashSet<>(keys);
        operands.forEach(operand -> rowColumns.add(operand instanceof Column column ? column : computed.get(operand)));
        double inputRows = estimator.estimateRows(aggregate.input());
        // Unaggregated rows replace the states if those would be larger.
        double exchangeBytes = Math.min(stateBytes, inputRows * Estimator.estimateRowBytes(List.copyOf(rowColumns)));
        if (isPartitioned && aggregate.calls().values().stream().anyMatch(GroupingPlanner::retainsAllRows)) {
            return aggregateInPlace(
                    aggregate,
                    stages.partitionByHash(
                            StagePlanner.mapBranches(inputs, input -> input.select(List.copyOf(rowColumns))),
                            keys,
                            stages.choosePartitionCount(exchangeBytes)));
        }
        List<Fragment> partials = StagePlanner.mapBranches(inputs, input -> {
            Aggregate.Builder partial = encodeAggregate(aggregate, input, Aggregate.Mode.PARTIAL);
            if (isPartitioned) {
                partial.setPartialGroupLimit((long) (inputRows / stages.getCoreCount() / STATE_COST_IN_ROWS));
            }
            return Fragment.create(input.createParent().setAggregate(partial), stateColumns, input.distribution());
        });
        return mergeStates(
                aggregate,
                encodeAggregate(aggregate, inputs.getFirst(), Aggregate.Mode.FINAL),
                partials,
                isPartitioned ? chooseMergePartitionCount(aggregate, exchangeBytes) : 1);
    }

    /** Returns the keys, and the serialized state of each call in the columns {@code states}. */
    Fragment aggregatePartially(Relation.Aggregate aggregate, Fragment rows, List<Column> states) {
        List<Scalar> operands = new ArrayList<>();
        aggregate.calls().values().forEach(call -> addOperands(call, operands));
        Fragment input = rows.compute(operands, computed);
        return Fragment.create(
                input.createParent().setAggregate(encodeAggregate(aggregate, input, Aggregate.Mode.PARTIAL)),
                Relations.concatenate(aggregate.keys(), states),
                input.distribution());
    }

    static List<Column> createStateColumns(Relation.Aggregate aggregate) {
        return aggregate.calls().keySet().stream()
                .map(_ -> new Column(ValueType.BINARY))
                .toList();
    }

    /** Merges serialized states, for which {@code partial} describes the calls. */
    Fragment finishAggregate(Relation.Aggregate aggregate, Aggregate partial, List<Fragment> states) {
        double stateBytes = estimateStateBytes(aggregate, states.getFirst().columns());
        return mergeStates(
                aggregate,
                partial.toBuilder().setMode(Aggregate.Mode.FINAL),
                states,
                needsPartitions(aggregate, stateBytes) ? chooseMergePartitionCount(aggregate, stateBytes) : 1);
    }

    private boolean needsPartitions(Relation.Aggregate aggregate, double stateBytes) {

        return !aggregate.keys().isEmpty()
                && (stateBytes > stages.getOptions().gatherBytes()
                        || estimator.estimateRows(aggregate)
                                > stages.getOptions().getSingleThreadRows());
    }

    private Fragment mergeStates(
            Relation.Aggregate aggregate, Aggregate.Builder message, List<Fragment> partials, int partitionCount) {
        // A partial aggregate emits its states only at the end of its stage.
        Fragment merged = partitionCount > 1
                ? stages.partitionByHash(partials, aggregate.keys(), partitionCount)
                : stages.gather(StagePlanner.mapBranches(
                        partials, states -> states.isSingle() ? stages.materialize(states) : states));
        message.clearKeyColumns().addAllKeyColumns(merged.getIndexes(aggregate.keys()));
        return Fragment.create(
                merged.createParent().setAggregate(message), aggregate.getColumns(), merged.distribution());
    }

    Fragment planWindow(Relation.Window window, @Nullable RankLimit limit, List<Fragment> branches) {
        if (isLocal(window.input(), branches, window.partition())) {
            return evaluateWindow(window, branches.getFirst(), findMaximumRank(window, limit));
        }
        List<Fragment> inputs = branches;

        if (limit != null
                && !window.order().isEmpty()
                && limit.maximumRank() > 0
                && limit.maximumRank() <= MAXIMUM_RANKED_ROWS) {
            inputs = StagePlanner.mapBranches(
                    branches, branch -> filterByRank(window, (int) limit.maximumRank(), branch));
        } else {
            Fragment distributed = new RangeWindowPlanner(estimator, stages, this).planWindow(window, branches);
            if (distributed != null) {
                return distributed;
            }
        }
        if (limit != null
                && estimator.estimateGroups(window.input(), window.partition()) * (double) limit.maximumRank()
                        <= MAXIMUM_RANKED_ROWS) {
            inputs = StagePlanner.mapBranches(
                    inputs,
                    branch -> branch.isSingle()
                            ? branch
                            : evaluateWindow(window, branch)
                                    .filter(limit.createCondition())
                                    .select(branch.columns()));
        }
        double bytes = estimator.estimateBytes(window.input());
        boolean isLarge = limit == null
                && !window.partition().isEmpty()
                && estimator.estimateRows(window.input()) > stages.getOptions().getSingleThreadRows();
        return evaluateWindow(
                window,
                isLarge
                        ? stages.partitionByHash(inputs, window.partition(), stages.choosePartitionCount(bytes))
                        : stages.colocate(inputs, window.partition(), bytes));
    }

    private static Fragment filterByRank(Relation.Window window, int maximumRank, Fragment input) {
        RankFilter.Builder filter = RankFilter.newBuilder()
                .addAllPartitionColumns(input.getIndexes(window.partition()))
                .setOrderKey(input.encodeOrder(window.order()).getFirst())
                .setMaximumRank(maximumRank)
                .setDense(hasDenseRank(window));
        return Fragment.create(input.createParent().setRankFilter(filter), input.columns(), input.distribution());
    }

    private static boolean hasDenseRank(Relation.Window window) {
        return window.calls().values().stream()
                .anyMatch(call -> call.template().getKind() == WindowCall.Kind.DENSE_RANK);
    }

    /** Returns the greatest RANK of a row that can satisfy {@code limit}, or 0 if there is no such bound. */
    private static int findMaximumRank(Relation.Window window, @Nullable RankLimit limit) {
        return limit == null || window.order().isEmpty() || (limit.maximumRank() > 1 && hasDenseRank(window))
                ? 0
                : Math.clamp(limit.maximumRank(), 0, Integer.MAX_VALUE);
    }

    Fragment evaluateWindow(Relation.Window window, Fragment colocated) {
        return evaluateWindow(window, colocated, 0);
    }

    private Fragment evaluateWindow(Relation.Window window, Fragment colocated, int maximumRank) {
        List<Scalar> operands = new ArrayList<>();
        for (WindowFunction call : window.calls().values()) {
            operands.addAll(call.arguments());
            if (call.aggregation() != null) {
                addOperands(call.aggregation(), operands);
            }
        }
        Fragment input = colocated.compute(operands, computed);
        Window.Builder message = Window.newBuilder()
                .setMaximumRank(maximumRank)
                .addAllPartitionColumns(input.getIndexes(window.partition()))
                .addAllOrderKeys(input.encodeOrder(window.order()));
        for (WindowFunction call : window.calls().values()) {
            WindowCall.Builder encoded = call.template().toBuilder();
            call.arguments().forEach(argument -> encoded.addArgumentColumns(input.getIndex(argument, computed)));
            if (call.aggregation() != null) {
                encoded.setAggregate(encodeCall(call.aggregation(), input));
            }
            message.addCalls(encoded);
        }
        findClusteredKey(window.input(), input, window.partition())
                .ifPresent(key -> message.setClusteredColumn(input.getIndex(key)));
        return Fragment.create(
                input.createParent().setWindow(message),
                Relations.concatenate(input.columns(), window.calls().keySet()),
                input.distribution());
    }

    Fragment aggregateInPlace(Relation.Aggregate aggregate, Fragment input) {
        Aggregate.Builder message = encodeAggregate(aggregate, input, Aggregate.Mode.COMPLETE);
        findClusteredKey(aggregate.input(), input, aggregate.keys()).ifPresent(key -> {
            message.setClusteredColumn(input.getIndex(key));
            int index = 0;
            for (Aggregation call : aggregate.calls().values()) {
                message.getCallsBuilder(index++)
                        .setConstantInGroup(call.isExtremum()
                                && call.filter().equals(Constant.TRUE)
                                && FunctionalDependencies.determines(
                                        aggregate.input(), key, call.arguments().getFirst()));
            }
        });
        // An output column that is also an input column is a key, or a value that the keys determine.
        return Fragment.create(
                input.createParent().setAggregate(message),
                aggregate.getColumns(),
                input.distribution().project(Relations.createIdentity(aggregate.getColumns())));
    }

    /** Returns true if all rows with equal keys are in one unit of one branch. */
    private static boolean isLocal(Relation input, List<Fragment> branches, List<Column> keys) {
        return branches.size() == 1
                && switch (branches.getFirst().distribution()) {
                    case Distribution.Single _ -> true;
                    case Distribution.Partitioned(var _, var hashKeys) ->
                        !hashKeys.isEmpty() && keys.containsAll(hashKeys);
                    case Distribution.Chunked chunked ->
                        findParentKey(input, chunked, keys).isPresent();
                };
    }

    private static Optional<Column> findParentKey(Relation input, Distribution.Chunked chunked, List<Column> keys) {
        return keys.stream()
                .filter(key ->
                        chunked.isParentId(key) && ChunkLocality.determinesChunk(input, key, chunked.getTable(key)))
                .findFirst();
    }

    private static Optional<Column> findClusteredKey(Relation input, Fragment fragment, List<Column> keys) {
        return fragment.distribution() instanceof Distribution.Chunked chunked && chunked.clustered()
                ? findParentKey(input, chunked, keys)
                : Optional.empty();
    }

    private int chooseMergePartitionCount(Relation.Aggregate aggregate, double bytes) {
        int count = stages.choosePartitionCount(bytes);
        double fullCount = estimator.estimateRows(aggregate) / MINIMUM_GROUPS_PER_PARTITION;
        // Every worker sends a state for each group, so in a large cluster even few groups are too much for one core.
        double sharedCount = Math.min(
                MAXIMUM_PARTITIONS_FOR_FEW_GROUPS, fullCount * stages.getWorkerCount() / WORKERS_PER_FULL_PARTITION);
        return aggregate.calls().values().stream().anyMatch(call -> call.distinct() || call.retainsValues())
                ? count
                : (int) Math.clamp(Math.max(fullCount, sharedCount), 2, count);
    }

    private double estimateStateBytes(Relation.Aggregate aggregate, List<Column> stateColumns) {
        double inputRows = estimator.estimateRows(aggregate.input());
        double partialRows =
                Math.min(inputRows, estimator.estimateRows(aggregate) * stages.getWorkerCount() * PARTIALS_PER_WORKER);
        double bytes = partialRows * Estimator.estimateRowBytes(stateColumns);
        for (Aggregation call : aggregate.calls().values()) {
            if (call.distinct() || hasValueList(call)) {
                List<Scalar> values = Relations.concatenate(aggregate.keys(), call.arguments());
                bytes += (double) Long.BYTES
                        * (hasValueList(call) ? call.arguments().size() : 1)
                        * (call.distinct() ? estimator.estimateGroups(aggregate.input(), values) : inputRows);
            }
        }
        return bytes;
    }

    private static boolean retainsAllRows(Aggregation call) {
        return hasValueList(call) && !call.distinct() && call.filter().equals(Constant.TRUE);
    }

    /** A percentile with bounds as further arguments retains only the few values between them. */
    private static boolean hasValueList(Aggregation call) {
        return call.isPercentile() ? call.arguments().size() == 1 : call.retainsValues();
    }

    private static void addOperands(Aggregation call, List<Scalar> operands) {
        operands.addAll(call.arguments());
        if (!call.filter().equals(Constant.TRUE)) {
            operands.add(call.filter());
        }
    }

    private Aggregate.Builder encodeAggregate(Relation.Aggregate aggregate, Fragment input, Aggregate.Mode mode) {
        Aggregate.Builder message =
                Aggregate.newBuilder().setMode(mode).addAllKeyColumns(input.getIndexes(aggregate.keys()));
        aggregate.calls().values().forEach(call -> message.addCalls(encodeCall(call, input)));
        return message;
    }

    private AggregateCall encodeCall(Aggregation call, Fragment input) {
        AggregateCall.Builder message = AggregateCall.newBuilder()
                .setFunction(call.function())
                .setResultType(Types.toPlanType(call.type()))
                .setDistinct(call.distinct())
                .setFraction(call.fraction())
                .setDescending(call.descending());
        if (call.function() == AggregateFunction.ARRAY_AGG) {
            message.setArrayOrder(call.arrayOrder());
        } else if (call.function() == AggregateFunction.LEAST_SQUARES) {
            message.setFitModel(call.fitModel());
        }
        for (Scalar argument : call.arguments()) {
            message.addArgumentColumns(input.getIndex(argument, computed))
                    .addArgumentTypes(Types.toPlanType(argument.type()));
        }
        if (!call.filter().equals(Constant.TRUE)) {
            message.setFilterColumn(input.getIndex(call.filter(), computed));
        }
        return message.build();
    }
}

package org.skyshard.executor.fused;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.GroupSink;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.accumulator.StateDefinition.Kind;
import org.skyshard.executor.expression.Conditions;
import org.skyshard.executor.expression.Conversions;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.AggregateFunction;

/**
 * Replaces a view of a child table and its aggregate by {@link Summary summaries}, in the spans in which their loops are compiled.
 * It applies to counts, moments and extrema of expressions that cannot fail.
 */
public final class FusedScan {
    /** Bounds the groups of a clustered aggregate, which are in no memory budget until the span ends. */
    private static final int MAXIMUM_CLUSTERED_CELL_COUNT = 32;

    /** Bounds the time to build the loops, and their number. */
    private static final int MAXIMUM_STATE_COUNT = 16;

    private static final int MAXIMUM_PLANNING_INTERVAL = 1024;

    private final ChildBatches batches;
    private final RowView view;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private @Nullable GroupKeys keys;
    private int planningInterval = 1;
    private int spansUntilPlanning;
    private boolean isWaitingForLoops;

    /** Present during a span in which the scan is fused. */
    private @Nullable KeyedRuns runs;

    private record FilteredStates(List<StateInput> inputs, List<Integer> indexes) {
        FilteredStates() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    public FusedScan(ChildBatches batches, RowView view) {
        this.batches = batches;
        this.view = view;
    }

    public boolean isFused() {
        return runs != null;
    }

    /** Call it before each span, also if the last one has failed. */
    public void resetSpan() {
        runs = null;
        isWaitingForLoops = false;
    }

    /** Decides whether the span that begins with the graph's current batch is fused. */
    public void beginSpan(Operator consumer) {
        if (!(consumer instanceof GroupSink sink) || !sink.prefersGroups() || !planScan(sink)) {
            return;
        }
        int cellLimit = sink.getClusteredColumn() < 0 ? Calibration.MAXIMUM_CELL_COUNT : MAXIMUM_CLUSTERED_CELL_COUNT;
        for (Subscription subscription : subscriptions) {
            isWaitingForLoops |= !subscription.summary.beginSpan(cellLimit);
        }
        if (!isWaitingForLoops) {
            subscriptions.forEach(Subscription::selectParents);
            subscriptions.forEach(Subscription::subscribeToSummary);
            runs = batches.getRuns(getKeys().getPlan().runKeys());
        }
    }

    /** Aggregates the current batch, or returns false if the view must pass its rows to the consumer. */
    public boolean pushRows(Operator consumer) {
        KeyedRuns current = runs;
        if (current == null) {
            return false;
        }
        batches.graph.pool.resetTextBytes();
        if (!getKeys().prepareBatch(current)) {

            return false;
        }
        for (int index = 0; index < subscriptions.size(); index++) {
            subscriptions.get(index).addBatch(current, (GroupSink) consumer);
        }
        return true;
    }

    /** Returns true if the span needs {@link #finishSpan}. */
    public boolean isInSpan() {
        return isFused() || isWaitingForLoops;
    }

    public void finishSpan(Operator consumer) {
        KeyedRuns current = runs;
        resetSpan();
        if (current == null) {
            subscriptions.forEach(subscription -> subscription.summary.skipSpan());
        } else {
            subscriptions.forEach(subscription -> subscription.finishSpan(current, (GroupSink) consumer));
            ((GroupSink) consumer).finishGroups();
        }
    }

    private GroupKeys getKeys() {
        return Objects.requireNonNull(keys, "keys");
    }

    /** The plan of the keys depends on the batch, so a failed attempt is repeated at growing intervals. */
    private boolean planScan(GroupSink sink) {
        if (keys == null && spansUntilPlanning-- == 0) {
            spansUntilPlanning = planningInterval;
            planningInterval = Math.min(MAXIMUM_PLANNING_INTERVAL, 2 * planningInterval);
            createSubscriptions(sink);
        }
        return keys != null;
    }

    private void createSubscriptions(GroupSink sink) {
        List<Node> keyNodes =
                sink.listKeyColumns().stream().map(view::getColumnNode).toList();
        boolean isClustered = sink.getClusteredColumn() >= 0;
        Map<List<Node>, FilteredStates> states = groupStates(sink);
        if (states == null
                || canFail(view.listConjuncts())
                || canFail(keyNodes)
                || (isClustered && !batches.isParentId(view.getColumnNode(sink.getClusteredColumn())))) {
            return;
        }
        GroupKeys planned = GroupKeys.planKeys(batches, keyNodes, !isClustered);
        if (planned == null) {
            return;
        }
        states.forEach((filters, members) -> {
            List<Node> conjuncts = new ArrayList<>(view.listConjuncts());
            conjuncts.addAll(filters);
            subscriptions.add(new Subscription(batches, conjuncts, planned, members.inputs(), members.indexes()));
        });
        keys = planned;
    }

    /** Returns the states by their conditions, or null if one is not supported. The first entry has no condition, and creates all groups. */
    private @Nullable Map<List<Node>, FilteredStates> groupStates(GroupSink sink) {
        List<StateDefinition> definitions = sink.getLayout().getStates();
        Map<List<Node>, FilteredStates> states = new LinkedHashMap<>();
        states.put(List.of(), new FilteredStates());
        for (int index = 0; index < definitions.size(); index++) {
            if (!sink.readsState(index)) {
                continue;
            }
            List<Node> filters = new ArrayList<>();
            StateInput input = createInput(definitions.get(index), filters);
            if (input == null || index >= MAXIMUM_STATE_COUNT) {
                return null;
            }
            FilteredStates members = states.computeIfAbsent(filters, _ -> new FilteredStates());
            members.inputs().add(input);
            members.indexes().add(index);
        }
        return states;
    }

    /** Adds the conditions for the state's rows to {@code filters}. */
    private @Nullable StateInput createInput(StateDefinition state, List<Node> filters) {
        Kind kind = state.getKind();
        if (state.getFilterColumn() != StateDefinition.NO_FILTER) {
            filters.add(view.getColumnNode(state.getFilterColumn()));
        }
        List<Node> arguments = new ArrayList<>();
        for (int column : state.getArgumentColumns()) {
            Node argument = Conversions.removeWidening(view.getColumnNode(column));
            if (kind == Kind.COUNT && (!Numbers.isSupported(argument) || Numbers.isInteger(argument))) {
                filters.add(Conditions.createIsNotNull(argument));
            } else {
                arguments.add(argument);
            }
        }
        boolean isSupported = (kind == Kind.COUNT || kind == Kind.MOMENTS || kind == Kind.EXTREMA)
                && !state.isDistinct()
                && !state.hasStateColumn()
                && !canFail(filters)
                && !canFail(arguments)
                && arguments.stream().allMatch(Numbers::isSupported);
        return isSupported
                ? new StateInput(
                        kind,
                        arguments,
                        kind == Kind.MOMENTS ? state.findNeededProducts() : 0,
                        hasCall(state, AggregateFunction.MIN),
                        hasCall(state, AggregateFunction.MAX))
                : null;
    }

    private static boolean hasCall(StateDefinition state, AggregateFunction function) {
        return state.getCalls().stream().anyMatch(call -> call.getFunction() == function);
    }

    private static boolean canFail(List<Node> nodes) {
        return nodes.stream().anyMatch(node -> node.canFail);
    }
}

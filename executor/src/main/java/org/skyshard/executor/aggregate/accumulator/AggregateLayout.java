package org.skyshard.executor.aggregate.accumulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** What the operators derive from an Aggregate node. Immutable. */
public final class AggregateLayout {

    private static final Set<DataType> NARROW_TYPES =
            Set.of(DataType.BOOLEAN, DataType.SMALLINT, DataType.INTEGER, DataType.REAL);

    private final List<AggregateCall> calls;
    private final List<DataType> keyTypes;
    private final List<StateDefinition> states = new ArrayList<>();
    private final int[] stateIndexes;
    private final int scatterPassCount;
    private final int argumentCount;
    private final int argumentBytes;
    private final boolean hasSimpleSums;
    private final boolean isCombinable;
    private final List<Integer> keyColumns;
    private final int passesSavedOverCells;
    private final boolean skipsEmptyWords;

    public AggregateLayout(PlanNode node) {
        Aggregate aggregate = node.getAggregate();
        calls = List.copyOf(aggregate.getCallsList());
        keyTypes = List.copyOf(PlanTypes.getOutputTypes(node).subList(0, aggregate.getKeyColumnsCount()));
        stateIndexes = new int[aggregate.getCallsCount()];
        List<StateDefinition> definitions = StateDefinition.defineStates(aggregate.getCallsList());
        for (int call = 0; call < stateIndexes.length; call++) {
            int firstCall = definitions.get(call).getFirstCallIndex();
            stateIndexes[call] = firstCall == call ? states.size() : stateIndexes[firstCall];
            if (firstCall == call) {
                states.add(definitions.get(call));
            }
        }
        scatterPassCount = states.stream()
                .mapToInt(StateDefinition::estimateScatterPassCount)
                .sum();
        List<DataType> argumentTypes = states.stream()
                .flatMap(state -> state.getArgumentTypes().stream())
                .toList();
        argumentCount = argumentTypes.size();
        hasSimpleSums = states.stream().anyMatch(state -> state.countSimpleSums() > 0);
        isCombinable = states.stream().allMatch(StateDefinition::isCombinable);
        keyColumns = List.copyOf(aggregate.getKeyColumnsList());
        passesSavedOverCells = states.stream()
                        .mapToInt(state -> state.countSimpleSums() > 0
                                ? state.countSimpleSums()
                                : state.estimateScatterPassCount())
                        .sum()
                - argumentCount;
        skipsEmptyWords = states.stream().allMatch(StateDefinition::skipsEmptyWords);
        argumentBytes = argumentTypes.stream()
                .mapToInt(type -> NARROW_TYPES.contains(type) ? Integer.BYTES : Long.BYTES)
                .sum();
    }

    public List<Integer> getKeyColumns() {
        return keyColumns;
    }

    public List<DataType> getKeyTypes() {
        return keyTypes;
    }

    public int getKeyCount() {
        return keyTypes.size();
    }

    public int getOutputColumnCount() {
        return keyTypes.size() + stateIndexes.length;
    }

    /** Returns the types of the keys and serialized states. */
    public List<DataType> getPartialTypes() {
        List<DataType> types = new ArrayList<>(keyTypes);
        types.addAll(Collections.nCopies(stateIndexes.length, DataType.BINARY));
        return types;
    }

    public List<StateDefinition> getStates() {
        return states;
    }

    /** Returns the scalar passes that rows in runs save: those that update states, less those that gather arguments. */
    public int getPassesSavedByRuns() {
        return scatterPassCount - argumentCount;
    }

    /** As {@link #getPassesSavedByRuns}, compared with a {@link CellAggregator}. */
    public int getPassesSavedOverCells() {
        return passesSavedOverCells;
    }

    /** Returns true if a {@link CellAggregator} can pack some sum with the row count. */
    public boolean hasSimpleSums() {
        return hasSimpleSums;
    }

    /** Returns true if all states have a bounded size. */
    public boolean isCombinable() {
        return isCombinable;
    }

    /** Returns the positions that are cheapest to aggregate if the batch's selected rows form {@code runCount} runs. */
    public InputRows selectRunRows(RowBatch batch, int runCount) {
        return skipsEmptyWords
                        && Grouping.areRunsLong(runCount, batch.getSelection().getCount())
                ? InputRows.createForLongRuns(batch)
                : InputRows.createForRuns(batch);
    }

    /** Returns the size of one row's arguments, over all states. */
    public int getArgumentBytes() {
        return argumentBytes;
    }

    /** Returns the column of a partial result that carries a serialized state. */
    public int getStateColumn(StateDefinition state) {
        return keyTypes.size() + state.getFirstCallIndex();
    }

    /** Returns true if an output column has the value of an input column at any row of the group. */
    public boolean isConstantInGroup(int outputColumn) {
        return outputColumn < getKeyCount() || getCall(outputColumn).getConstantInGroup();
    }

    /** Returns true if the output column is a key that is read from {@code inputColumn}. */
    public boolean isKeyOf(int outputColumn, int inputColumn) {
        return outputColumn < getKeyCount() && keyColumns.get(outputColumn) == inputColumn;
    }

    /** Returns the call of an output column that is not a key. */
    public AggregateCall getCall(int outputColumn) {
        return calls.get(outputColumn - keyTypes.size());
    }

    /** Returns the index in {@link #getStates} of an output column that is not a key. */
    public int getStateIndex(int outputColumn) {
        return stateIndexes[outputColumn - keyTypes.size()];
    }
}

package org.skyshard.executor.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.aggregate.accumulator.AggregateLayout;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.UnaggregatedBatch;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * The layout of unaggregated rows in an exchange or a partition: the keys, then each distinct argument or filter column in
 * order of first use. A PARTIAL node and its FINAL node derive the same layout. It belongs to the plan format.
 */
final class OperandLayout {
    private final List<Integer> inputColumns;
    private final List<DataType> types;
    private final int keyCount;
    private final AggregateLayout aggregateLayout;

    OperandLayout(PlanNode node) {
        Aggregate.Builder aggregate = node.getAggregate().toBuilder();
        keyCount = aggregate.getKeyColumnsCount();
        inputColumns = new ArrayList<>(aggregate.getKeyColumnsList());
        types = new ArrayList<>(PlanTypes.getOutputTypes(node).subList(0, keyCount));
        for (int key = 0; key < keyCount; key++) {
            aggregate.setKeyColumns(key, key);
        }
        for (AggregateCall.Builder call : aggregate.getCallsBuilderList()) {
            for (int index = 0; index < call.getArgumentColumnsCount(); index++) {
                call.setArgumentColumns(
                        index,
                        addOperand(call.getArgumentColumns(index), PlanTypes.toDataType(call.getArgumentTypes(index))));
            }
            if (call.hasFilterColumn()) {
                call.setFilterColumn(addOperand(call.getFilterColumn(), DataType.BOOLEAN));
            }
        }
        if (types.size() > keyCount
                && types.size() == node.getOutputTypesCount()
                && types.get(keyCount).isBytes()) {
            // One more column distinguishes the rows from states.
            inputColumns.add(inputColumns.getFirst());
            types.add(types.getFirst());
        }
        aggregateLayout =
                new AggregateLayout(node.toBuilder().setAggregate(aggregate).build());
    }

    List<DataType> getTypes() {
        return types;
    }

    /** Returns the aggregate as one whose input has this layout. */
    AggregateLayout getAggregateLayout() {
        return aggregateLayout;
    }

    /** Returns the input rows of a PARTIAL or COMPLETE node in this layout. */
    UnaggregatedBatch selectOperands(RowBatch input) {
        return new UnaggregatedBatch(input, inputColumns, types);
    }

    /** Returns false if a batch of a PARTIAL node's output has unaggregated rows. */
    boolean hasStates(Batch batch) {
        int columnCount = batch.columns().size();
        return columnCount == aggregateLayout.getOutputColumnCount()
                && (columnCount == keyCount || batch.getColumn(keyCount) instanceof BytesColumn);
    }

    private int addOperand(int column, DataType type) {
        if (inputColumns.lastIndexOf(column) < keyCount) {
            inputColumns.add(column);
            types.add(type);
        }
        return inputColumns.lastIndexOf(column);
    }
}

package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.plan.Aggregate;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanNode;

class OperandLayoutTest {
    @ParameterizedTest
    @EnumSource(DataType.class)
    void distinguishesRowsWithAnOperandOfAnyTypeFromStates(DataType operandType) {
        List<DataType> inputTypes = List.of(DataType.BIGINT, operandType);
        List<DataType> stateTypes = List.of(DataType.BIGINT, DataType.BINARY);
        PlanNode partial = OperatorHarness.createInput(stateTypes).toBuilder()
                .addInputs(OperatorHarness.createInput(inputTypes))
                .setAggregate(Aggregate.newBuilder()
                        .setMode(Aggregate.Mode.PARTIAL)
                        .addKeyColumns(0)
                        .addCalls(RandomRows.createCall(AggregateFunction.COUNT, inputTypes, List.of(1))))
                .build();
        OperandLayout layout = new OperandLayout(partial);

        assertThat(layout.hasStates(Batches.fromRows(
                        layout.getTypes(),
                        List.of(Collections.nCopies(layout.getTypes().size(), null)))))
                .isFalse();
        assertThat(layout.hasStates(Batches.fromRows(stateTypes, List.of(Collections.nCopies(2, null)))))
                .isTrue();
    }
}

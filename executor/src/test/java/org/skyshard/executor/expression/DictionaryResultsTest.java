package org.skyshard.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

class DictionaryResultsTest {
    private static final int ROW_COUNT = 1000;
    private static final int ENTRY_COUNT = 10;

    private record CodedBatch(DictionaryCodes codes) implements RowBatch {
        @Override
        public int getRowCount() {
            return ROW_COUNT;
        }

        @Override
        public Selection getSelection() {
            return RowSelection.createAll(ROW_COUNT);
        }

        @Override
        public ColumnVector getColumn(int index) {
            return Vectors.gather(codes.entries(), codes.codes(), ROW_COUNT);
        }

        @Override
        public DictionaryCodes findDictionaryCodes(int index) {
            return codes;
        }
    }

    @Test
    void computesRowsBeyondTheMemoryLimitUntilTheInputIsDetached() {
        ExpressionGraph graph = new ExpressionGraph(new BufferPool(), 2L * ENTRY_COUNT * Double.BYTES);
        RowBatch batch = new CodedBatch(new DictionaryCodes(
                IntStream.range(0, ROW_COUNT).map(row -> row % ENTRY_COUNT).toArray(),
                new DoubleColumn(
                        IntStream.range(0, ENTRY_COUNT).asDoubleStream().toArray()),
                ENTRY_COUNT));
        List<Integer> computedRowCounts = new ArrayList<>();
        Operation copy = new Operation(
                (arguments, rowCount, _) -> {
                    computedRowCounts.add(rowCount);
                    return Vectors.slice(arguments[0], 0, rowCount);
                },
                DataType.DOUBLE,
                Operation.CALL_NANOS);
        List<Node> nodes = IntStream.range(0, 3)
                .mapToObj(signature -> graph.applyOperation(signature, copy, graph.getInputNode(0, DataType.DOUBLE)))
                .toList();

        for (List<Node> order : List.of(nodes, nodes.reversed())) {
            computedRowCounts.clear();
            graph.beginBatch(batch);
            for (Node node : order) {
                assertThat(node.evaluate(batch.getSelection()).getObject(987)).isEqualTo(7.0);
            }
            assertThat(computedRowCounts).containsExactly(ENTRY_COUNT, ENTRY_COUNT, ROW_COUNT);
            graph.detachInput();
        }
    }
}

package org.skyshard.executor.expression.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.DataType;
import org.skyshard.executor.kernel.Operation;

/**
 * The cheap conditions of all queries on one value, such as their thresholds on a column. The first request in a batch
 * evaluates them all while the value is in the cache. Their bitmaps are at most a 32nd of its size.
 */
public final class SiblingTests {
    private final List<Node> tests = new ArrayList<>();
    private long batchNumber = -1;

    /** Groups the conditions among {@code nodes}, which are all the live nodes of their graphs. */
    public static void groupTests(List<Node> nodes) {
        Map<Node, SiblingTests> groups = new HashMap<>();
        for (Node node : nodes) {
            if (node instanceof KernelNode
                    && node.type == DataType.BOOLEAN
                    && !node.canFail
                    && node.ownNanosPerRow < Operation.SCALAR_NANOS
                    && node.inputs[0].referenceCount > 1
                    && (node.inputs.length == 1
                            || Arrays.stream(node.inputs).allMatch(input -> input.inputs.length == 0))) {
                SiblingTests group = groups.computeIfAbsent(node.inputs[0], _ -> new SiblingTests());
                group.tests.add(node);
                node.siblingTests = group;
            }
        }
    }

    /** Skips the conditions that the previous batch needed at few rows or at none. */
    void evaluateTests(long currentBatchNumber) {
        if (batchNumber != currentBatchNumber) {
            batchNumber = currentBatchNumber;
            for (int index = 0; index < tests.size(); index++) {
                tests.get(index).evaluateIfShared(0);
            }
        }
    }
}

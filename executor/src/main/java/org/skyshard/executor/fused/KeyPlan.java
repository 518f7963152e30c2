package org.skyshard.executor.fused;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.expression.graph.Node;

/**
 * How a {@link Summary} divides rows. Without cells, it has a result for each run. With them, it has a table for each combination of
 * parent keys and run keys, which the codes of one column or the values of the cell keys index.
 *
 * @param parentKeys the parent ID and values of the parent; empty without cells, since a run then identifies its parent
 * @param runKeys keys with long runs of equal values
 * @param codedInput an input column with a dictionary, of which the remaining keys are functions
 * @param cellKeys the remaining keys otherwise, whose values are integers in a small range
 */
record KeyPlan(
        List<Node> parentKeys, List<Node> runKeys, @Nullable Node codedInput, List<Node> cellKeys) {
    boolean hasCells() {
        return codedInput != null || !cellKeys.isEmpty();
    }
}

package org.skyshard.executor.fused;

import java.util.List;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.operator.RowSelection;

final class Conjuncts {
    private Conjuncts() {}

    /** Keeps the rows of the graph's current batch that satisfy all conjuncts. */
    static void applyConjuncts(List<Node> conjuncts, RowSelection rows) {
        for (int index = 0; index < conjuncts.size() && rows.getCount() > 0; index++) {
            Node conjunct = conjuncts.get(index);
            rows.setIntersection(rows, conjunct.evaluateBitmap(rows), conjunct.graph.getRowCount());
        }
    }
}

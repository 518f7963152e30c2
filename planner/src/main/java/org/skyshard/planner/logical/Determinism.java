package org.skyshard.planner.logical;

import java.util.HashMap;
import java.util.Map;

/** Protects relations that a plan references more than once from giving different rows each time. */
public final class Determinism {
    private Determinism() {}

    /** Returns a relation that gives the same rows wherever it is referenced. */
    public static Relation makeRepeatable(Relation relation) {
        return isRepeatable(relation) || !Relations.getFreeColumns(relation).isEmpty()
                ? relation
                : new Relation.Shared(relation, new Relation.SharedKey());
    }

    /** Removes the {@link Relation.Shared} nodes that are referenced only once. */
    public static Relation inlineUnshared(Relation root) {
        Map<Object, Integer> referenceCounts = new HashMap<>();
        countReferences(root, referenceCounts);
        return referenceCounts.isEmpty() ? root : inline(root, referenceCounts);
    }

    private static void countReferences(Relation relation, Map<Object, Integer> referenceCounts) {
        if (!(relation instanceof Relation.Shared shared)
                || referenceCounts.merge(shared.key(), 1, Integer::sum) == 1) {
            relation.getInputs().forEach(input -> countReferences(input, referenceCounts));
        }
    }

    private static Relation inline(Relation relation, Map<Object, Integer> referenceCounts) {
        return relation instanceof Relation.Shared shared && referenceCounts.getOrDefault(shared.key(), 0) == 1
                ? inline(shared.input(), referenceCounts)
                : Relations.mapInputs(relation, input -> inline(input, referenceCounts));
    }

    public static boolean isRepeatable(Relation relation) {
        if (relation instanceof Relation.Shared) {
            return true;
        }
        if (relation instanceof Relation.Sort sort && sort.removesRows()) {
            return false;
        }
        if (relation instanceof Relation.Window window
                && window.calls().values().stream().anyMatch(WindowFunction::dependsOnPeerOrder)
                && !readsStoredOrder(window)) {
            return false;
        }
        return relation.getInputs().stream().allMatch(Determinism::isRepeatable);
    }

    /** Returns true if each partition comes from one slice of one table, whose stored order then breaks all ties. */
    private static boolean readsStoredOrder(Relation.Window window) {
        if (Relations.contains(window, node -> node.getInputs().size() > 1 || node instanceof Relation.Aggregate)) {
            return false;
        }
        return window.partition().stream().anyMatch(column -> {
            ColumnOrigin origin = ColumnOrigin.find(window.input(), column);
            return origin != null && origin.isParentId() && Nullability.isNeverNull(window.input(), column);
        });
    }
}

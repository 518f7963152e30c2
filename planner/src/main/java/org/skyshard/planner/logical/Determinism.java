package org.skyshard.planner.logical;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.skyshard.planner.scalar.Column;

/** Protects relations that a plan references more than once from giving different rows each time. */
public final class Determinism {
    private Determinism() {}

    /**
     * Returns a relation that gives the same rows wherever it is referenced. If it is correlated, that holds only for the
     * references within one decorrelated join: see {@link #sharesCorrelatedRows}.
     */
    public static Relation makeRepeatable(Relation relation) {
        if (isRepeatable(relation)) {
            return relation;
        }
        Relation ordered = WindowTies.breakTies(relation);
        return isRepeatable(ordered) ? ordered : new Relation.Shared(relation, new Relation.SharedKey());
    }

    /** Returns true if a shared relation in {@code subquery} references {@code outerColumns}, so that each join evaluates it again. */
    public static boolean sharesCorrelatedRows(Relation subquery, Collection<Column> outerColumns) {
        return Relations.contains(subquery, node -> isCorrelatedShared(node, outerColumns));
    }

    private static boolean isCorrelatedShared(Relation relation, Collection<Column> outerColumns) {
        return relation instanceof Relation.Shared
                && !Collections.disjoint(Relations.getFreeColumns(relation), outerColumns);
    }

    /** Removes the shared nodes that reference {@code outerColumns} and that {@code subquery} references only once. */
    public static Relation inlineCorrelated(Relation subquery, Collection<Column> outerColumns) {
        if (!sharesCorrelatedRows(subquery, outerColumns)) {
            return subquery;
        }
        Map<Object, Integer> referenceCounts = new HashMap<>();
        countReferences(subquery, referenceCounts);
        return inline(subquery, referenceCounts, node -> isCorrelatedShared(node, outerColumns));
    }

    /** Removes the {@link Relation.Shared} nodes that are referenced only once. */
    public static Relation inlineUnshared(Relation root) {
        Map<Object, Integer> referenceCounts = new HashMap<>();
        countReferences(root, referenceCounts);
        return referenceCounts.isEmpty() ? root : inline(root, referenceCounts, _ -> true);
    }

    private static void countReferences(Relation relation, Map<Object, Integer> referenceCounts) {
        if (!(relation instanceof Relation.Shared shared)
                || referenceCounts.merge(shared.key(), 1, Integer::sum) == 1) {
            relation.getInputs().forEach(input -> countReferences(input, referenceCounts));
        }
    }

    private static Relation inline(
            Relation relation, Map<Object, Integer> referenceCounts, Predicate<Relation> isCandidate) {
        return relation instanceof Relation.Shared shared
                        && referenceCounts.getOrDefault(shared.key(), 0) == 1
                        && isCandidate.test(shared)
                ? inline(shared.input(), referenceCounts, isCandidate)
                : Relations.mapInputs(relation, input -> inline(input, referenceCounts, isCandidate));
    }

    public static boolean isRepeatable(Relation relation) {
        if (relation instanceof Relation.Shared) {
            return true;
        }
        if (relation instanceof Relation.Sort sort && sort.removesRows()) {
            return false;
        }
        if (relation instanceof Relation.Window window && !WindowTies.hasFixedOrder(window)) {
            return false;
        }
        return relation.getInputs().stream().allMatch(Determinism::isRepeatable);
    }
}

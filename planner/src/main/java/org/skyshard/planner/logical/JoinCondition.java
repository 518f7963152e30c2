package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * A join's condition, classified.
 *
 * @param distance a condition whose first position is computed from the left input, and its second from the right
 * @param distanceConjunct the conjunct that implies {@code distance}
 */
public record JoinCondition(
        List<Scalar> conjuncts,
        List<Key> keys,
        @Nullable DistanceCondition distance,
        @Nullable Scalar distanceConjunct) {
    /** A conjunct that equates an expression over the left input with one over the right input. */
    public record Key(Scalar left, Scalar right, boolean nullsEqual, Scalar conjunct) {}

    public static JoinCondition analyze(Relation.Join join) {
        Set<Column> leftColumns = new HashSet<>(join.left().getColumns());
        Set<Column> rightColumns = new HashSet<>(join.right().getColumns());
        List<Scalar> conjuncts = Scalars.getConjuncts(join.condition());
        List<Key> keys = new ArrayList<>();
        DistanceCondition distance = null;
        Scalar distanceConjunct = null;
        for (Scalar conjunct : conjuncts) {
            Key key = matchKey(conjunct, leftColumns, rightColumns);
            if (key != null) {
                keys.add(key);
            }
            DistanceCondition candidate = matchDistance(join, conjunct, leftColumns, rightColumns);
            if (candidate != null && (distance == null || getRadius(join, candidate) < getRadius(join, distance))) {
                distance = candidate;
                distanceConjunct = conjunct;
            }
        }
        return new JoinCondition(conjuncts, keys, distance, distanceConjunct);
    }

    /** Returns true if the join must compare all pairs of rows. */
    public boolean isProduct() {
        return distance == null && keys.isEmpty();
    }

    /** Returns an upper bound of the distance between joined rows; 180 without a distance condition. */
    public double getMaximumRadius(Relation.Join join) {
        return distance == null ? 180 : getRadius(join, distance);
    }

    private static double getRadius(Relation.Join join, DistanceCondition distance) {
        return distance.getMaximumRadius(join);
    }

    private static @Nullable Key matchKey(Scalar conjunct, Set<Column> leftColumns, Set<Column> rightColumns) {
        if (!(conjunct instanceof Call call)
                || (call.function() != Function.EQUAL && call.function() != Function.IS_NOT_DISTINCT_FROM)) {
            return null;
        }
        for (List<Scalar> operands : List.of(call.arguments(), call.arguments().reversed())) {
            if (isComputedFrom(operands.get(0), leftColumns) && isComputedFrom(operands.get(1), rightColumns)) {
                return new Key(operands.get(0), operands.get(1), call.function() != Function.EQUAL, conjunct);
            }
        }
        return null;
    }

    private static @Nullable DistanceCondition matchDistance(
            Relation.Join join, Scalar conjunct, Set<Column> leftColumns, Set<Column> rightColumns) {
        DistanceCondition distance = DistanceCondition.match(join, conjunct);
        if (distance == null) {
            return null;
        }
        for (DistanceCondition oriented : List.of(distance, distance.reverse())) {
            if (oriented.first().isComputedFrom(leftColumns)
                    && oriented.second().isComputedFrom(rightColumns)) {
                return oriented;
            }
        }
        for (DistanceCondition oriented : List.of(distance, distance.reverse())) {
            boolean movesLeft = oriented.second().isComputedFrom(rightColumns);
            Set<Column> movingColumns = movesLeft ? leftColumns : rightColumns;
            DistanceCondition initial = movesLeft || oriented.second().isComputedFrom(leftColumns)
                    ? new ProperMotions(join, movingColumns).boundInitialPosition(oriented)
                    : null;
            if (initial != null && initial.first().isComputedFrom(movingColumns)) {
                return movesLeft ? initial : initial.reverse();
            }
        }
        return null;
    }

    static boolean isComputedFrom(Scalar value, Collection<Column> columns) {
        return Scalars.referencesAny(value, columns) && Scalars.referencesOnly(value, columns);
    }
}

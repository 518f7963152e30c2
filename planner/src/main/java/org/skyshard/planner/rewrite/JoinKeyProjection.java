package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.JoinCondition;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Computes the key expressions of a join of two chunked inputs below the join. An exchange then carries each key instead of its
 * operands, and the join does not compute it again.
 */
final class JoinKeyProjection {
    private JoinKeyProjection() {}

    static Relation rewrite(Relation original) {
        Relation relation = Relations.mapChangedInputs(original, JoinKeyProjection::rewrite);
        if (!(relation instanceof Relation.Join join
                && ChunkLocality.scansChunks(join.left())
                && ChunkLocality.scansChunks(join.right()))) {
            return relation;
        }
        Map<Column, Scalar> leftKeys = new LinkedHashMap<>();
        Map<Column, Scalar> rightKeys = new LinkedHashMap<>();
        JoinCondition condition = JoinCondition.analyze(join);
        List<Scalar> conjuncts = new ArrayList<>(condition.conjuncts());
        for (JoinCondition.Key key : condition.keys()) {
            conjuncts.replaceAll(conjunct -> conjunct.equals(key.conjunct())
                    ? Scalars.createPredicate(
                            key.nullsEqual() ? Function.IS_NOT_DISTINCT_FROM : Function.EQUAL,
                            assignKey(key.left(), leftKeys),
                            assignKey(key.right(), rightKeys))
                    : conjunct);
        }
        // A neighbor join evaluates its keys only for the pairs within the radius.
        return condition.distance() != null || (leftKeys.isEmpty() && rightKeys.isEmpty())
                ? join
                : Relations.select(
                        new Relation.Join(
                                join.type(),
                                Relations.extend(join.left(), leftKeys),
                                Relations.extend(join.right(), rightKeys),
                                Scalars.conjoin(conjuncts)),
                        join.getColumns());
    }

    private static Scalar assignKey(Scalar value, Map<Column, Scalar> assignments) {
        if (Scalars.removeWideningCasts(value) instanceof Column) {
            return value;
        }
        Column column = new Column(value.type());
        assignments.put(column, value);
        return column;
    }
}

package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/** Builds the deterministic random number of RAND and of sort samples: a hash of a seed and of the row's values. */
public final class RowHash {
    /** Enough columns of one table to identify a row in practice, without reading all of them. */
    private static final int COLUMNS_PER_TABLE = 3;

    private RowHash() {}

    /** Returns a DOUBLE in [0, 1). */
    public static Scalar create(long seed, List<Column> keys) {
        return new Call(Function.RANDOM, ValueType.DOUBLE, Relations.concatenate(List.of(Constant.of(seed)), keys));
    }

    /** Returns a hash of the relation's most varied columns, which is equal for duplicate rows. */
    public static Scalar createSampleKey(Relation relation) {
        Estimator estimator = new Estimator();
        List<Column> candidates = new ArrayList<>(relation.getColumns());
        candidates.removeIf(column -> column.type() == Types.NULL);
        candidates.sort(Comparator.comparingDouble(column -> -estimator.estimateDistinct(relation, column)));
        IdentityHashMap<Relation, Integer> columnCounts = new IdentityHashMap<>();
        List<Column> keys = new ArrayList<>();
        for (Column column : candidates) {
            ColumnOrigin origin = ColumnOrigin.find(relation, column);
            if (origin == null || columnCounts.merge(origin.scan(), 1, Integer::sum) <= COLUMNS_PER_TABLE) {
                keys.add(column);
            }
        }
        return create(0, keys);
    }
}

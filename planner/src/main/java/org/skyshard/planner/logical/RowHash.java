package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** Computes the hash below the relation's projections, which may drop the columns that distinguish its rows. */
    public static Relation appendColumn(Relation relation, Column hash, long seed) {
        return switch (relation) {
            case Relation.Project(var input, var assignments) -> {
                Map<Column, Scalar> extended = new LinkedHashMap<>(assignments);
                Column inputHash = new Column(hash.type());
                extended.put(hash, inputHash);
                yield new Relation.Project(appendColumn(input, inputHash, seed), extended);
            }
            case Relation.Filter _, Relation.Sort _ ->
                Relations.mapInputs(relation, input -> appendColumn(input, hash, seed));
            default -> Relations.extend(relation, Map.of(hash, create(relation, seed)));
        };
    }

    /** Returns a DOUBLE in [0, 1) over the relation's columns. */
    public static Scalar create(Relation relation, long seed) {
        Estimator estimator = new Estimator();
        List<Column> candidates = new ArrayList<>(relation.getColumns());
        candidates.removeIf(column -> column.type() == Types.NULL);
        candidates.sort(Comparator.comparingDouble(column -> -estimator.estimateDistinct(relation, column)));
        IdentityHashMap<Relation, Integer> columnCounts = new IdentityHashMap<>();
        List<Scalar> arguments = new ArrayList<>(List.of(Constant.of(seed)));
        for (Column column : candidates) {
            ColumnOrigin origin = ColumnOrigin.find(relation, column);
            if (origin == null || columnCounts.merge(origin.scan(), 1, Integer::sum) <= COLUMNS_PER_TABLE) {
                arguments.add(column);
            }
        }
        return new Call(Function.RANDOM, ValueType.DOUBLE, arguments);
    }
}

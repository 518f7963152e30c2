package org.skyshard.planner.rewrite;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.planner.logical.Aggregation;
import org.skyshard.planner.logical.FunctionalDependencies;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;

/**
 * Replaces grouping keys that a partitioned table's ID determines by MIN of them, so that
 * {@code GROUP BY o.object_id, o.ra, o.dec} groups by one streaming key instead of hashing three. A streaming
 * aggregate reads such a MIN from one row of each group.
 */
final class DependentKeys {
    private DependentKeys() {}

    static Relation.Aggregate rewrite(Relation.Aggregate aggregate) {
        Relation input = aggregate.input();
        if (aggregate.keys().size() < 2) {
            return aggregate;
        }
        for (Column id : aggregate.keys()) {
            List<Column> dependents = aggregate.keys().stream()
                    .filter(key -> key != id && FunctionalDependencies.determines(input, id, key))
                    .toList();
            // A NULL ID can stand for rows that different outer joins added, whose other columns differ.
            if (!dependents.isEmpty() && Nullability.isNeverNull(input, id)) {
                Map<Column, Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
                dependents.forEach(key -> calls.put(key, Aggregation.of(AggregateFunction.MIN, key.type(), key)));
                return new Relation.Aggregate(
                        input,
                        aggregate.keys().stream()
                                .filter(key -> !dependents.contains(key))
                                .toList(),
                        calls);
            }
        }
        return aggregate;
    }
}

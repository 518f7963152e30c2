package org.skyshard.planner.rewrite;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalars;

/**
 * Splits an aggregate or window on a parent ID that can be NULL. Rows with a NULL parent ID are in any chunk, so their
 * groups merge globally, while all other groups stay chunk-local.
 */
final class NullKeySplitting {
    private NullKeySplitting() {}

    static Relation rewrite(Relation relation) {
        Column key = switch (relation) {
            case Relation.Aggregate aggregate -> findNullableKey(aggregate.input(), aggregate.keys());
            case Relation.Window window -> findNullableKey(window.input(), window.partition());
            default -> null;
        };
        if (key == null) {
            return Relations.mapInputs(relation, NullKeySplitting::rewrite);
        }
        Relation local = Relations.mapInputs(restrict(relation, Function.IS_NOT_NULL, key), NullKeySplitting::rewrite);
        return new Relation.Union(List.of(local, restrict(relation, Function.IS_NULL, key)), relation.getColumns());
    }

    private static Relation restrict(Relation relation, Function test, Column key) {
        return PredicatePushdown.rewrite(Relations.filter(relation, Scalars.createPredicate(test, key)));
    }

    private static @Nullable Column findNullableKey(Relation input, List<Column> keys) {
        List<Column> parentIds = keys.stream()
                .filter(key -> ChunkLocality.isLocalParentId(input, key))
                .toList();
        if (parentIds.isEmpty() || parentIds.stream().anyMatch(key -> Nullability.isNeverNull(input, key))) {
            return null;
        }
        // The input is evaluated twice, so ties must not let a row move between the two parts.
        ColumnOrigin origin = ColumnOrigin.find(input, parentIds.getFirst());
        boolean hasTies = Relations.contains(
                input,
                node -> node instanceof Relation.Sort
                        || (node instanceof Relation.Window window
                                && window.partition().stream()
                                        .noneMatch(key ->
                                                Objects.equals(ColumnOrigin.find(window.input(), key), origin))));
        return hasTies ? null : parentIds.getFirst();
    }
}

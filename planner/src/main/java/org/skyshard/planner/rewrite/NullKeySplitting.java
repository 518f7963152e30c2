package org.skyshard.planner.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.ChunkLocality;
import org.skyshard.planner.logical.ColumnOrigin;
import org.skyshard.planner.logical.Nullability;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.logical.SentinelIds;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;

/**
 * Splits an aggregate or window on a parent ID that can be NULL or a sentinel. Such rows are in any chunk, so their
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
        TableSchema table =
                Objects.requireNonNull(ColumnOrigin.find(relation, key)).getTable();
        Relation input = relation.getInputs().getFirst();
        List<Scalar> globalTests = new ArrayList<>();
        if (!Nullability.isNeverNull(input, key)) {
            globalTests.add(Scalars.createPredicate(Function.IS_NULL, key));
        }
        if (hasSentinels(input, key)) {
            globalTests.add(SentinelIds.createTest(key, table));
        }
        Scalar isGlobal = Scalars.combine(Function.OR, globalTests);
        Relation local = Relations.mapInputs(restrict(relation, Scalars.negate(isGlobal)), NullKeySplitting::rewrite);
        return new Relation.Union(List.of(local, restrict(relation, isGlobal)), relation.getColumns());
    }

    /** An ID that is converted to DOUBLE is not chunk-local with or without them. */
    private static boolean hasSentinels(Relation input, Column parentId) {
        return !Types.isFloatingPoint(parentId.type())
                && !SentinelIds.excludesAll(
                        input,
                        parentId,
                        Objects.requireNonNull(ColumnOrigin.find(input, parentId))
                                .getTable());
    }

    private static Relation restrict(Relation relation, Scalar condition) {
        return PredicatePushdown.rewrite(Relations.filter(relation, Simplifier.simplify(condition)));
    }

    private static @Nullable Column findNullableKey(Relation input, List<Column> keys) {
        List<Column> parentIds = keys.stream()
                .filter(key -> ChunkLocality.isLocalParentId(input, key))
                .toList();
        if (parentIds.isEmpty()
                || parentIds.stream()
                        .anyMatch(key -> Nullability.isNeverNull(input, key) && !hasSentinels(input, key))) {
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

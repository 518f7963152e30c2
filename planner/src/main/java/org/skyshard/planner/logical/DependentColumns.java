package org.skyshard.planner.logical;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/**
 * Finds the columns that grouping keys presumably determine. Unlike {@link FunctionalDependencies}, this is no proof: only the ID of a
 * partitioned table is known to be unique. A plan must verify each dependency in the data.
 */
public final class DependentColumns {
    /** Allows for the error of an estimated distinct count. */
    private static final double MINIMUM_DISTINCT_FRACTION = 0.9;

    private final Set<Column> determined;

    private DependentColumns(Collection<Column> keys) {
        determined = new HashSet<>(keys);
    }

    /** The result includes {@code keys}, and may include columns that {@code relation} does not output. */
    public static Set<Column> findColumns(Relation relation, Collection<Column> keys) {
        DependentColumns search = new DependentColumns(keys);
        for (int previousCount = 0; previousCount < search.determined.size(); ) {
            previousCount = search.determined.size();
            search.addDependents(relation);
        }
        return search.determined;
    }

    private void addDependents(Relation relation) {
        switch (relation) {
            case Relation.Scan(var table, var indexes, var _) -> {
                if (indexes.entrySet().stream()
                        .anyMatch(entry ->
                                determined.contains(entry.getKey()) && isCandidateKey(table, entry.getValue()))) {
                    determined.addAll(indexes.keySet());
                }
            }
            case Relation.Project project -> project.assignments().forEach(this::addAssignment);
            case Relation.Filter filter -> addEqualColumns(filter.condition(), filter);
            // The NULLs that an outer join adds to one input determine nothing in the other.
            case Relation.Join join
            when join.type() == JoinType.LEFT -> addEqualColumns(join.condition(), join.right());
            case Relation.Join join when join.type() == JoinType.INNER -> addEqualColumns(join.condition(), join);
            case Relation.Aggregate aggregate
            when !aggregate.keys().isEmpty() && determined.containsAll(aggregate.keys()) ->
                determined.addAll(aggregate.getColumns());
            default -> {}
        }
        if (!(relation instanceof Relation.Union || relation instanceof Relation.Expand)) {
            relation.getInputs().forEach(this::addDependents);
        }
    }

    private void addAssignment(Column output, Scalar value) {
        if (Scalars.referencesAny(value, determined) && Scalars.referencesOnly(value, determined)) {
            determined.add(output);
        } else if (determined.contains(output) && Scalars.removeWideningCasts(value) instanceof Column source) {
            determined.add(source);
        }
    }

    /** Adds the columns of {@code target} that {@code condition} equates with a determined column. */
    private void addEqualColumns(Scalar condition, Relation target) {
        for (Scalar conjunct : Scalars.getConjuncts(condition)) {
            Call equality = Scalars.matchCall(conjunct, Function.EQUAL);
            for (int index = 0; equality != null && index < 2; index++) {
                if (Scalars.removeWideningCasts(equality.getArgument(index)) instanceof Column source
                        && determined.contains(source)
                        && Scalars.removeWideningCasts(equality.getArgument(1 - index)) instanceof Column other
                        && target.getColumns().contains(other)) {
                    determined.add(other);
                }
            }
        }
    }

    private static boolean isCandidateKey(TableSchema table, int columnIndex) {
        return columnIndex == Relation.Scan.ROW_ID
                || switch (table.kind()) {
                    case PARTITIONED -> columnIndex == table.idColumn();
                    case CHILD -> columnIndex == table.ownIdColumn();
                    case REPLICATED ->
                        (double) table.statistics().get(columnIndex).distinctCount()
                                >= MINIMUM_DISTINCT_FRACTION * (double) table.rowCount();
                    case ATTACHED, RESULT -> true;
                };
    }
}

package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.Function;
import org.skyshard.plan.JoinType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Proves that a partitioned table's ID determines other values. */
public final class FunctionalDependencies {
    private FunctionalDependencies() {}

    /** Returns true if rows with the same non-NULL ID have the same value. */
    public static boolean determines(Relation relation, Column id, Scalar value) {
        List<Column> outputs = relation.getColumns();
        if (!outputs.contains(id) || !Scalars.referencesOnly(value, outputs)) {
            return false;
        }
        return switch (relation) {
            case Relation.Scan(var table, var indexes, var _) ->
                table.kind() == TableKind.PARTITIONED && Objects.equals(indexes.get(id), table.idColumn());
            case Relation.Project(var input, var assignments) ->
                assignments.get(id) instanceof Column inputId
                        && determines(input, inputId, Scalars.substitute(value, assignments));
            case Relation.Filter filter -> determines(filter.input(), id, value);
            case Relation.Join join ->
                findEqualColumns(join, id).stream()
                        .anyMatch(equal ->
                                determines(join.left(), equal, value) || determines(join.right(), equal, value));
            default -> false;
        };
    }

    private static List<Column> findEqualColumns(Relation.Join join, Column id) {
        List<Column> columns = new ArrayList<>(List.of(id));
        for (Scalar conjunct :
                join.type() == JoinType.INNER ? Scalars.getConjuncts(join.condition()) : List.<Scalar>of()) {
            Call equality = Scalars.matchCall(conjunct, Function.EQUAL);
            int index = equality == null ? -1 : equality.arguments().indexOf(id);
            if (equality != null && index >= 0 && equality.getArgument(1 - index) instanceof Column other) {
                columns.add(other);
            }
        }
        return columns;
    }
}

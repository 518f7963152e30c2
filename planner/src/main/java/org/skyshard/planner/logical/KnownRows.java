package org.skyshard.planner.logical;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.skyshard.common.schema.TableKind;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Finds the values that columns can have when they come from an attached table or VALUES. */
public final class KnownRows {
    private KnownRows() {}

    /**
     * Returns a superset of the tuples without NULLs that the expressions have in the relation, if they are columns of
     * one table of at most {@code maximumRows} known rows, or widening casts of such columns.
     */
    public static Optional<List<List<Constant>>> find(Relation relation, List<Scalar> values, long maximumRows) {
        if (!values.stream().allMatch(value -> Scalars.removeWideningCasts(value) instanceof Column)) {
            return Optional.empty();
        }
        List<Column> columns = values.stream()
                .map(value -> (Column) Scalars.removeWideningCasts(value))
                .toList();
        if (!relation.getColumns().containsAll(columns)) {
            return Optional.empty();
        }
        return switch (relation) {
            case Relation.Scan scan ->
                scan.table().kind() == TableKind.ATTACHED && scan.table().rowCount() <= maximumRows
                        ? Optional.of(readRows(scan, columns))
                        : Optional.empty();
            case Relation.Values(var allColumns, var rows) ->
                rows.size() <= maximumRows
                        ? Optional.of(rows.stream()
                                .map(row -> columns.stream()
                                        .map(column -> row.get(allColumns.indexOf(column)))
                                        .toList())
                                .toList())
                        : Optional.empty();
            case Relation.Project(var input, var assignments) ->
                find(input, columns.stream().map(assignments::get).toList(), maximumRows);
            case Relation.Join join ->
                find(join.left(), values, maximumRows).or(() -> find(join.right(), values, maximumRows));
            case Relation.Series _, Relation.Union _, Relation.Expand _ -> Optional.empty();
            case Relation.Unary unary -> find(unary.input(), values, maximumRows);
        };
    }

    private static List<List<Constant>> readRows(Relation.Scan scan, List<Column> columns) {
        List<List<Constant>> valuesByColumn = columns.stream()
                .map(column ->
                        Objects.requireNonNull(ColumnOrigin.find(scan, column)).readValues())
                .toList();
        return IntStream.range(0, valuesByColumn.getFirst().size())
                .mapToObj(row ->
                        valuesByColumn.stream().map(values -> values.get(row)).toList())
                .toList();
    }
}

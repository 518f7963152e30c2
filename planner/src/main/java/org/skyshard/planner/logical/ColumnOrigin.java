package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** The stored column whose values a column repeats. Outer joins may add NULLs. */
public record ColumnOrigin(Relation.Scan scan, int index) {
    /** Returns the origin of a column, or of a widening cast of one; null for any computed value. */
    public static @Nullable ColumnOrigin find(Relation relation, Scalar value) {
        if (!(Scalars.removeWideningCasts(value) instanceof Column column)) {
            return null;
        }
        return switch (relation) {
            case Relation.Scan scan -> {
                Integer index = scan.indexes().get(column);
                yield index == null || index == Relation.Scan.ROW_ID ? null : new ColumnOrigin(scan, index);
            }
            case Relation.Project(var input, var assignments) -> {
                Scalar assigned = assignments.get(column);
                yield assigned == null ? null : find(input, assigned);
            }
            case Relation.Join join ->
                find(join.left().getColumns().contains(column) ? join.left() : join.right(), column);
            case Relation.Values _, Relation.Series _, Relation.Union _, Relation.Expand _ -> null;
            case Relation.Unary unary -> find(unary.input(), column);
        };
    }

    public TableSchema getTable() {
        return scan.table();
    }

    /** Returns true for the ID of a partitioned table and the parent ID of a child table. */
    public boolean isParentId() {
        return isChunked() && index == getTable().idColumn();
    }

    public boolean isChunked() {
        return ChunkLocality.isChunked(getTable());
    }

    /** Returns the statistics, or null for a table outside the releases, whose statistics are not relied on. */
    public @Nullable ColumnStatistics getStatistics() {
        return getTable().kind() == TableKind.ATTACHED || getTable().kind() == TableKind.RESULT
                ? null
                : getTable().statistics().get(index);
    }

    /** Returns the values of a column of an attached table. */
    public List<Constant> readValues() {
        ValueType type = PlanTypes.toValueType(getTable().columns().get(index).type());
        List<Constant> values = new ArrayList<>();
        for (Batch batch : scan.batches()) {
            ColumnVector vector = batch.getColumn(index);
            for (int row = 0; row < batch.rowCount(); row++) {
                values.add(
                        switch (Vectors.getValue(vector, PlanTypes.toDataType(type), row)) {
                            case null -> Constant.createNull(type);
                            case Integer value -> new Constant(type, value.longValue());
                            case Float value -> new Constant(type, value.doubleValue());
                            case Object value -> new Constant(type, value);
                        });
            }
        }
        return values;
    }

    /** Returns the least and the greatest value of a numeric column of an attached table; nothing if all are NULL. */
    public double[] findExtremes() {
        double minimum = Double.POSITIVE_INFINITY;
        double maximum = Double.NEGATIVE_INFINITY;
        for (Batch batch : scan.batches()) {
            ColumnVector vector = batch.getColumn(index);
            for (int row = 0; row < batch.rowCount(); row++) {
                if (vector.getObject(row) instanceof Number number) {
                    minimum = Math.min(minimum, number.doubleValue());
                    maximum = Math.max(maximum, number.doubleValue());
                }
            }
        }
        return minimum <= maximum ? new double[] {minimum, maximum} : new double[0];
    }
}

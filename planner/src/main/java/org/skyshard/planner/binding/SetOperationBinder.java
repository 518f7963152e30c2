package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSetOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.geometry.GeometryColumns;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Coordinates;

/** Binds UNION, INTERSECT and EXCEPT. */
final class SetOperationBinder {
    private final QueryBinder queries;
    private final Scope scope;

    SetOperationBinder(QueryBinder queries, Scope scope) {
        this.queries = queries;
        this.scope = scope;
    }

    BoundQuery bindOperation(SqlCall call) {
        // A chain of the same UNION is one operator, so that its length is not limited by the nesting depth.
        List<SqlNode> operands = new ArrayList<>(call.getOperandList().reversed());
        while (call.getKind() == SqlKind.UNION
                && operands.getLast() instanceof SqlCall nested
                && nested.getOperator() == call.getOperator()) {
            operands.removeLast();
            operands.addAll(nested.getOperandList().reversed());
        }
        List<BoundQuery> inputs = operands.reversed().stream()
                .map(operand -> queries.bindQuery(operand, scope))
                .toList();
        List<Field> fields = unifyFields(call, inputs);
        List<Column> columns = fields.stream().map(Field::column).toList();
        boolean all = ((SqlSetOperator) call.getOperator()).isAll();
        if (call.getKind() == SqlKind.UNION) {
            Relation union = new Relation.Union(
                    inputs.stream().map(input -> convert(input, columns, !all)).toList(), columns);
            return new BoundQuery(all ? union : Relations.removeDuplicates(union, columns), fields);
        }
        Relation left = convert(inputs.get(0), columns, true);
        Relation right = convert(inputs.get(1), columns, true);
        if (all) {
            // The n-th copy of a row matches only an n-th copy.
            Column copyNumber = new Column(ValueType.BIGINT);
            left = Relations.numberRows(left, columns, List.of(), copyNumber);
            right = Relations.numberRows(right, columns, List.of(), copyNumber);
        } else {
            left = Relations.removeDuplicates(left, columns);
        }
        Map<Column, Column> copies = Relations.createCopies(right.getColumns());
        JoinType type = call.getKind() == SqlKind.INTERSECT ? JoinType.SEMI : JoinType.ANTI;
        return new BoundQuery(
                Relations.join(type, left, Relations.rename(right, copies), Relations.matchCopies(copies)), fields);
    }

    private static List<Field> unifyFields(SqlCall call, List<BoundQuery> inputs) {
        String name = call.getOperator().getName();
        List<Field> fields = new ArrayList<>(inputs.getFirst().fields());
        for (BoundQuery input : inputs) {
            if (input.fields().size() != fields.size()) {
                throw SqlErrors.create(
                        call,
                        "the queries of " + name + " have " + fields.size() + " and "
                                + input.fields().size() + " columns");
            }
            for (int index = 0; index < fields.size(); index++) {
                ValueType first = fields.get(index).column().type();
                ValueType second = input.fields().get(index).column().type();
                ValueType type = Types.findCommonType(first, second);
                if (type == null) {
                    throw SqlErrors.create(
                            call, name + " cannot combine " + first + " and " + second + " in column " + (index + 1));
                }
                fields.set(index, fields.get(index).withColumn(new Column(type), null));
            }
        }
        for (int index = 0; index < fields.size(); index++) {
            Field field = annotateField(call.getKind(), fields.get(index), inputs, index);
            List<@Nullable Geometry> geometries = new ArrayList<>();
            getSourceFields(inputs, index).forEach(source -> geometries.add(source.geometry()));
            fields.set(index, ExpressionBinder.reportAt(call, () -> {
                if (call.getKind() != SqlKind.UNION) {
                    Geometry.checkComparable(geometries.getFirst(), geometries.getLast());
                }
                return field.withColumn(field.column(), GeometryColumns.mergeGeometries(geometries, field.column()));
            }));
        }
        return fields;
    }

    private static Field annotateField(SqlKind kind, Field result, List<BoundQuery> inputs, int index) {
        List<List<Field>> tables = inputs.stream().map(BoundQuery::fields).toList();
        List<Field> sources = getSourceFields(inputs, index);
        if (kind == SqlKind.UNION) {
            return FieldAnnotations.mergeFields(result, sources, tables);
        }
        // The rows are those of the first input. It is compared with the second, whose coordinate system it can adopt.
        Field first = FieldAnnotations.mergeFields(result, sources.subList(0, 1), tables);
        Coordinate left = FieldAnnotations.findCoordinate(sources.getFirst(), tables.getFirst());
        Coordinate right = FieldAnnotations.findCoordinate(sources.getLast(), tables.getLast());
        boolean keepsSystem = !right.hasFrame()
                || (left.hasFrame() && (kind == SqlKind.EXCEPT || left.frame().equals(right.frame())));
        return keepsSystem
                ? first
                : first.withComputedCoordinate(
                        Coordinates.mergeAlternatives(List.of(left, right)).withUnit(left.unit()));
    }

    /** Returns each input's field at {@code index}. A constant without a unit has that of the others, as in a sum. */
    private static List<Field> getSourceFields(List<BoundQuery> inputs, int index) {
        String unit = inputs.stream()
                .map(input -> input.fields().get(index).schema().unit())
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        List<Field> fields = new ArrayList<>();
        for (BoundQuery input : inputs) {
            Field field = input.fields().get(index);
            boolean adoptsUnit = field.schema().unit().isEmpty() && isConstant(input.relation(), field.column());
            fields.add(
                    adoptsUnit
                            ? field.withAnnotations(
                                    unit, field.schema().ucd(), field.schema().description())
                            : field);
        }
        return fields;
    }

    /** Returns true if {@code value} is a literal in each row of {@code relation}. */
    private static boolean isConstant(Relation relation, Scalar value) {
        if (!(Scalars.removeWideningCasts(value) instanceof Column column)) {
            return value instanceof Constant;
        }
        return switch (relation) {
            case Relation.Values _, Relation.Series _ -> relation.getColumns().contains(column);
            case Relation.Project(var input, var assignments) ->
                isConstant(input, assignments.getOrDefault(column, column));
            case Relation.Union union -> union.inputs().stream().allMatch(input -> isConstant(input, column));
            case Relation.Aggregate(var input, var keys, var _) -> keys.contains(column) && isConstant(input, column);
            case Relation.Filter _, Relation.Sort _ ->
                isConstant(relation.getInputs().getFirst(), column);
            default -> false;
        };
    }

    private static Relation convert(BoundQuery input, List<Column> columns, boolean areKeys) {
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            assignments.put(
                    columns.get(index),
                    Scalars.cast(
                            input.fields().get(index).column(),
                            columns.get(index).type()));
        }
        return Relations.project(
                input.relation(), areKeys ? Relations.mapValues(assignments, Coercions::toKey) : assignments);
    }
}

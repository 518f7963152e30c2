package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUnnestOperator;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.function.ArrayFunctions;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/** Binds {@code UNNEST(array, ...) [WITH ORDINALITY]}, as a lateral subquery. */
final class UnnestBinder {
    private static final String NAME = "unnest";

    private UnnestBinder() {}

    static BoundQuery bindTable(ExpressionBinder expressions, SqlCall call) {
        RelationBuilder input = new RelationBuilder(expressions.getScope(), Relations.SINGLE_ROW);
        Map<Column, Scalar> arrays = new LinkedHashMap<>();
        List<Field> fields = new ArrayList<>();
        for (SqlNode operand : call.getOperandList()) {
            Scalar array = ExpressionBinder.reportAt(
                    operand, () -> ArrayFunctions.requireArray("UNNEST", expressions.bind(Clause.VALUES, operand)));
            Column element = new Column(Types.getElementType(array.type()));
            arrays.put(element, input.resolve(array));
            Field source = Objects.requireNonNullElseGet(
                    new CoordinateBinder(expressions).deriveField(operand, element), () -> Field.create("", element));
            fields.add(source.withName(NAME)
                    .withColumn(element, null)
                    .withAnnotations(
                            new UnitBinder(expressions).deriveUnit(operand),
                            source.schema().ucd(),
                            "")
                    .withAngleFacts(new AngleChecker(expressions).deriveFieldFacts(operand))
                    .withDecimalScale(new DecimalBinder(expressions).deriveFieldScale(operand)));
        }
        Column position = new Column(ValueType.BIGINT);
        if (((SqlUnnestOperator) call.getOperator()).withOrdinality) {
            fields.add(Field.create("ordinality", position));
        }
        fields.replaceAll(field -> field.withQualifier(List.of(NAME)));
        return new BoundQuery(new Relation.Unnest(input.getRelation(), arrays, position), fields);
    }
}

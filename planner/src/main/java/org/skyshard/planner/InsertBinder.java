package org.skyshard.planner;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.binding.BoundQuery;
import org.skyshard.planner.binding.Field;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.ParsedStatement;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Converts the rows of an INSERT's query to the columns of its table. */
record InsertBinder(ParsedStatement statement, String tableName, PlanningContext context) {
    /** A column that the statement's column list omits is NULL. */
    ResultRows bindRows(BoundQuery query) {
        List<ColumnSchema> targets = context.listInsertColumns(tableName);
        List<Integer> targetIndexes = statement.insertColumns().isEmpty()
                ? IntStream.range(0, targets.size()).boxed().toList()
                : resolveColumnList(targets);
        if (targetIndexes.size() != query.fields().size()) {
            throw SqlErrors.create(
                    statement.query(),
                    "the query has " + query.fields().size() + " column(s), but the INSERT needs "
                            + targetIndexes.size() + ": "
                            + String.join(
                                    ", ",
                                    Lists.transform(
                                            targetIndexes,
                                            index -> targets.get(index).name())));
        }
        Map<Column, Scalar> assignments = new LinkedHashMap<>();
        for (int index = 0; index < targets.size(); index++) {
            ValueType type = PlanTypes.toValueType(targets.get(index).type());
            int fieldIndex = targetIndexes.indexOf(index);
            assignments.put(
                    new Column(type),
                    fieldIndex < 0
                            ? Constant.createNull(type)
                            : convertField(query.fields().get(fieldIndex), targets.get(index), type));
        }
        return new ResultRows(
                Relations.project(query.relation(), assignments), List.copyOf(assignments.keySet()), targets);
    }

    private List<Integer> resolveColumnList(List<ColumnSchema> targets) {
        List<String> names = Lists.transform(targets, ColumnSchema::name);
        List<Integer> indexes = new ArrayList<>();
        for (SqlIdentifier name : statement.insertColumns()) {
            int index = names.contains(name.getSimple())
                    ? names.indexOf(name.getSimple())
                    : Iterables.indexOf(names, name.getSimple()::equalsIgnoreCase);
            if (index < 0) {
                throw SqlErrors.create(name, "unknown column " + name + "; available: " + String.join(", ", names));
            } else if (indexes.contains(index)) {
                throw SqlErrors.create(name, "the column " + name + " is listed twice");
            }
            indexes.add(index);
        }
        return indexes;
    }

    private Scalar convertField(Field field, ColumnSchema target, ValueType type) {
        ColumnSchema source = field.toResultColumn();
        if (target.geometryType() != null
                && source.geometryType() == null
                && field.column().type() == ValueType.VARCHAR) {
            throw SqlErrors.create(
                    statement.query(),
                    "the column " + target.name() + " has the geometry type " + target.geometryType()
                            + ", but the query gives it text, as VALUES does for any geometry; use SELECT, with CAST(text AS "
                            + target.geometryType() + ") for text");
        } else if (field.column().type() != Types.NULL) {
            checkAttribute(
                    target,
                    "geometry type",
                    Objects.toString(source.geometryType(), "none"),
                    Objects.toString(target.geometryType(), "none"));
        }
        // Values are never converted between units or frames.
        if (!source.unit().isEmpty() && !target.unit().isEmpty() && !isSameUnit(source.unit(), target.unit())) {
            checkAttribute(target, "unit", source.unit(), target.unit());
        }
        if (source.getCoordinate().hasFrame() && target.getCoordinate().hasFrame()) {
            checkAttribute(
                    target,
                    "frame",
                    source.getCoordinate().getEffectiveFrame().toString(),
                    target.getCoordinate().getEffectiveFrame().toString());
        }
        try {
            return Coercions.convertForStorage(field.column(), type);
        } catch (InvalidCallException e) {
            throw SqlErrors.create(statement.query(), "the column " + target.name() + ": " + e.getMessage());
        }
    }

    private static boolean isSameUnit(String first, String second) {
        return first.equals(second)
                || (AngleUnit.parse(first) != AngleUnit.UNKNOWN && AngleUnit.parse(first) == AngleUnit.parse(second));
    }

    private void checkAttribute(ColumnSchema target, String attribute, String sourceValue, String targetValue) {
        if (!sourceValue.equals(targetValue)) {
            throw SqlErrors.create(
                    statement.query(),
                    "the column " + target.name() + " has the " + attribute + " " + targetValue
                            + ", but the query gives it values with " + sourceValue
                            + "; convert them, and check the order of the columns");
        }
    }
}

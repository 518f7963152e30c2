package org.skyshard.planner.logical;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/**
 * A relation with columns whose values identify each row, duplicates included, and are the same in every execution.
 *
 * @param keys never empty, so that a hash of them is not folded before a subquery is decorrelated
 */
public record KeyedRelation(Relation relation, List<Column> keys) {
    /** Returns the same rows and columns, with additional columns where the existing ones are no key. */
    public static KeyedRelation addKeys(Relation relation) {
        return addKeys(relation, false);
    }

    /** As {@link #addKeys}, for the arguments of RAND only: the key of a union is a hash, which two rows can share. */
    public static KeyedRelation addRandomKeys(Relation relation) {
        return addKeys(relation, true);
    }

    private static KeyedRelation addKeys(Relation relation, boolean hashesUnions) {
        return switch (relation) {
            case Relation.Scan scan -> addScanKey(scan);
            case Relation.Values values -> addValuesKey(values);
            case Relation.Series series -> new KeyedRelation(series, List.of(series.position()));
            case Relation.Aggregate aggregate ->
                new KeyedRelation(aggregate, removeUntyped(aggregate.keys())).addMarker();
            case Relation.Project project -> addProjectKeys(project, hashesUnions);
            case Relation.Join join -> addJoinKeys(join, hashesUnions);
            case Relation.Union union -> hashesUnions ? addUnionKey(union) : addExactUnionKeys(union);
            case Relation.Filter _, Relation.Sort _, Relation.Window _ -> {
                KeyedRelation input = addKeys(relation.getInputs().getFirst(), hashesUnions);
                yield new KeyedRelation(Relations.mapInputs(relation, _ -> input.relation), input.keys);
            }
            case Relation.Unnest unnest -> {
                KeyedRelation input = addKeys(unnest.input(), hashesUnions);
                yield new KeyedRelation(
                        Relations.mapInputs(unnest, _ -> input.relation),
                        Relations.concatenate(input.keys, List.of(unnest.position())));
            }
            // The input of a shared relation must have the same columns in all references.
            case Relation.Shared _, Relation.Let _, Relation.Reference _, Relation.Expand _ ->
                numberDuplicates(relation);
        };
    }

    /** Returns true if the relation has at most one row for each row of one scan, and {@code value} is that scan's key. */
    static boolean isScanKey(Relation relation, Scalar value) {
        return value instanceof Column column
                && switch (relation) {
                    case Relation.Scan scan -> Objects.equals(scan.indexes().get(column), getKeyIndex(scan.table()));
                    case Relation.Project(var input, var assignments) ->
                        isScanKey(input, assignments.getOrDefault(column, column));
                    case Relation.Filter _, Relation.Window _ ->
                        isScanKey(relation.getInputs().getFirst(), column);
                    default -> false;
                };
    }

    private static int getKeyIndex(TableSchema table) {
        return table.kind() == TableKind.PARTITIONED && table.idColumn() != TableSchema.NO_COLUMN
                ? table.idColumn()
                : Relation.Scan.ROW_ID;
    }

    private KeyedRelation addMarker() {
        Column marker = new Column(ValueType.BOOLEAN);
        return new KeyedRelation(
                Relations.extend(relation, Map.of(marker, Constant.TRUE)),
                Relations.concatenate(keys, List.of(marker)));
    }

    private static KeyedRelation addScanKey(Relation.Scan scan) {
        int keyIndex = getKeyIndex(scan.table());
        for (Map.Entry<Column, Integer> entry : scan.indexes().entrySet()) {
            if (entry.getValue() == keyIndex) {
                return new KeyedRelation(scan, List.of(entry.getKey()));
            }
        }
        Column key = new Column(ValueType.BIGINT);
        return new KeyedRelation(scan.addRowId(key), List.of(key));
    }

    private static KeyedRelation addValuesKey(Relation.Values values) {

        List<Column> keys = List.of(new Column(ValueType.BIGINT));
        List<List<Constant>> rows = new ArrayList<>();
        for (List<Constant> row : values.rows()) {
            rows.add(Relations.concatenate(row, List.of(Constant.of((long) rows.size()))));
        }
        return new KeyedRelation(new Relation.Values(Relations.concatenate(values.columns(), keys), rows), keys);
    }

    private static KeyedRelation addProjectKeys(Relation.Project project, boolean hashesUnions) {
        KeyedRelation input = addKeys(project.input(), hashesUnions);
        // The keys are copied because both inputs of a join may be the same WITH query.
        Map<Column, Column> copies = Relations.createCopies(input.keys);
        Map<Column, Scalar> assignments = new LinkedHashMap<>(project.assignments());
        copies.forEach((key, copy) -> assignments.put(copy, key));
        return new KeyedRelation(new Relation.Project(input.relation, assignments), List.copyOf(copies.values()));
    }

    private static KeyedRelation addJoinKeys(Relation.Join join, boolean hashesUnions) {
        KeyedRelation left = addKeys(join.left(), hashesUnions);
        if (join.type() == JoinType.FULL) {
            // Distinguishes the unmatched rows of the two inputs if all their keys are NULL.
            left = left.addMarker();
        }
        KeyedRelation right = Relation.Join.outputsRight(join.type())
                ? addKeys(join.right(), hashesUnions)
                : new KeyedRelation(join.right(), List.of());
        return new KeyedRelation(
                new Relation.Join(join.type(), left.relation, right.relation, join.condition()),
                Relations.concatenate(left.keys, right.keys));
    }

    /** The inputs' keys differ in number and type, so the key is their hash with the input's index. */
    private static KeyedRelation addUnionKey(Relation.Union union) {
        Column key = new Column(ValueType.DOUBLE);
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : union.inputs()) {
            KeyedRelation keyed = addRandomKeys(input);
            inputs.add(Relations.extend(keyed.relation, Map.of(key, RowHash.create(inputs.size(), keyed.keys))));
        }
        return new KeyedRelation(
                new Relation.Union(inputs, Relations.concatenate(union.columns(), List.of(key))), List.of(key));
    }

    /** The keys are the input's index and its own keys. Inputs share key columns of equal types, and leave the others NULL. */
    private static KeyedRelation addExactUnionKeys(Relation.Union union) {
        Column inputIndex = new Column(ValueType.BIGINT);
        List<Column> keys = new ArrayList<>(List.of(inputIndex));
        List<Relation> inputs = new ArrayList<>();
        for (Relation input : union.inputs()) {
            KeyedRelation keyed = addKeys(input);
            Map<Column, Scalar> assignments = new LinkedHashMap<>();
            assignments.put(inputIndex, Constant.of((long) inputs.size()));
            for (Column inputKey : keyed.keys) {
                Column key = keys.stream()
                        .filter(column -> column.type() == inputKey.type() && !assignments.containsKey(column))
                        .findFirst()
                        .orElseGet(() -> new Column(inputKey.type()));
                if (!keys.contains(key)) {
                    keys.add(key);
                }
                assignments.put(key, inputKey);
            }
            inputs.add(Relations.extend(keyed.relation, assignments));
        }
        inputs.replaceAll(input -> Relations.extendWithNulls(
                input,
                keys.stream().filter(key -> !input.getColumns().contains(key)).toList()));
        return new KeyedRelation(new Relation.Union(inputs, Relations.concatenate(union.columns(), keys)), keys);
    }

    /** Duplicates are interchangeable, so the result does not depend on the order in which they are numbered. */
    private static KeyedRelation numberDuplicates(Relation relation) {
        List<Column> columns = removeUntyped(relation.getColumns());
        Column rowNumber = new Column(ValueType.BIGINT);
        return new KeyedRelation(
                Relations.numberRows(relation, columns, List.of(), rowNumber),
                Relations.concatenate(columns, List.of(rowNumber)));
    }

    private static List<Column> removeUntyped(List<Column> columns) {
        return columns.stream().filter(column -> column.type() != Types.NULL).toList();
    }
}

package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.logical.Ordering;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.syntax.SqlErrors;

/**
 * A relation and its visible columns. The relation may output further columns.
 *
 * @param order the query's ORDER BY, which a SELECT that only filters and projects this query inherits
 */
public record BoundQuery(Relation relation, List<Field> fields, List<Ordering> order) {
    BoundQuery(Relation relation, List<Field> fields) {
        this(relation, fields, List.of());
    }

    public List<Column> getFieldColumns() {
        return fields.stream().map(Field::column).toList();
    }

    /** Returns the same rows in new columns, so that one query can be joined with itself. */
    BoundQuery copyColumns() {
        Map<Column, Column> copies = Relations.createCopies(relation.getColumns());
        List<Field> copiedFields = new ArrayList<>();
        for (Field field : fields) {
            Geometry geometry = field.geometry();
            copiedFields.add(field.withColumn(
                    Objects.requireNonNull(copies.get(field.column())),
                    geometry == null ? null : geometry.mapComponents(value -> Scalars.substitute(value, copies))));
        }
        List<Ordering> copiedOrder = order.stream()
                .map(key -> new Ordering(
                        Objects.requireNonNull(copies.get(key.column())), key.descending(), key.nullsFirst()))
                .toList();
        return new BoundQuery(Relations.rename(relation, copies), copiedFields, copiedOrder);
    }

    /** Gives the leading fields the names in a column list. */
    BoundQuery renameFields(List<SqlNode> names) {
        if (names.size() > fields.size()) {
            throw SqlErrors.create(
                    names.get(fields.size()),
                    names.size() + " column names are given for a table with " + fields.size() + " columns");
        }
        List<Field> renamed = new ArrayList<>(fields);
        for (int index = 0; index < names.size(); index++) {
            renamed.set(
                    index,
                    FieldAnnotations.renameField(
                            fields.get(index), ((SqlIdentifier) names.get(index)).getSimple(), fields));
        }
        return new BoundQuery(relation, renamed, order);
    }
}

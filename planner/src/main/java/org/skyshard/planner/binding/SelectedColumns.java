package org.skyshard.planner.binding;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.skyshard.planner.syntax.SqlErrors;

/** Resolves a qualified name in the ORDER BY of a set operation, which cannot see the tables of its operands. */
final class SelectedColumns {
    private record BoundSelect(Scope scope, List<SelectList.Output> outputs) {}

    private final IdentityHashMap<SqlSelect, BoundSelect> selects = new IdentityHashMap<>(2);

    void addSelect(SqlSelect select, Scope scope, List<SelectList.Output> outputs) {
        selects.put(select, new BoundSelect(scope, outputs));
    }

    /** Returns the index at which the operands of the bound {@code query} select the column {@code name}. */
    int findOutputIndex(SqlNode query, SqlIdentifier name) {
        BitSet commonIndexes = null;
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(query));
        while (!pending.isEmpty()) {
            switch (pending.pop()) {
                case SqlSelect select -> {
                    BitSet indexes = findIndexes(Objects.requireNonNull(selects.get(select)), name);
                    if (!indexes.isEmpty()) {
                        commonIndexes = commonIndexes == null ? indexes : commonIndexes;
                        commonIndexes.and(indexes);
                    }
                }
                case SqlWith with -> pending.push(with.body);
                case SqlOrderBy ordered -> pending.push(ordered.query);
                case SqlCall call when call.isA(SqlKind.SET_QUERY) -> pending.addAll(call.getOperandList());
                default -> {}
            }
        }
        if (commonIndexes == null || commonIndexes.isEmpty()) {
            throw SqlErrors.create(
                    name,
                    "ORDER BY " + name
                            + " is not one column of the result; use the name or position of a result column");
        }
        return commonIndexes.nextSetBit(0);
    }

    private static BitSet findIndexes(BoundSelect select, SqlIdentifier name) {
        Field field = select.scope().findField(name);
        BitSet indexes = new BitSet();
        for (int index = 0; field != null && index < select.outputs().size(); index++) {
            indexes.set(index, select.outputs().get(index).value().equals(field.column()));
        }
        return indexes;
    }
}

package org.skyshard.planner.syntax;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** An item of an ORDER BY list. NULLs are last by default in both directions. */
public record OrderItem(SqlNode expression, boolean descending, boolean nullsFirst) {
    public static OrderItem parse(SqlNode item) {
        boolean nullsFirst = item.getKind() == SqlKind.NULLS_FIRST;
        SqlNode node = nullsFirst || item.getKind() == SqlKind.NULLS_LAST ? ((SqlCall) item).operand(0) : item;
        boolean descending = node.getKind() == SqlKind.DESCENDING;
        return new OrderItem(descending ? ((SqlCall) node).operand(0) : node, descending, nullsFirst);
    }
}

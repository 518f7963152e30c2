package org.skyshard.planner.binding;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.skyshard.common.schema.TableKind;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;

/** Binds TABLESAMPLE as a filter on the row ID, from which the physical planner derives a pruning constraint. */
final class SampleBinder {
    /** A smaller sample gets smaller blocks, and so reads more than its share. */
    private static final int MINIMUM_BLOCK_COUNT = 16;

    /** One page. Another value would change only the efficiency. */
    private static final int PARENT_BLOCK_ROW_COUNT = 1024;

    /** Eight pages, because a scan extends a block to whole parents, which adds a page at each end. */
    private static final int CHILD_BLOCK_ROW_COUNT = 32_768;

    private SampleBinder() {}

    /** @param call has the table's name, the percentage and the optional seed as its operands */
    static BoundQuery bindSample(QueryBinder queries, SqlCall call) {
        SqlIdentifier tableName = call.operand(0);
        List<SqlNode> options = call.getOperandList().subList(1, call.operandCount());
        double percentage = queries.getText()
                .getNumber((SqlNumericLiteral) options.getFirst())
                .doubleValue();
        if (percentage > 100) {
            throw new InvalidCallException("the percentage of TABLESAMPLE must be in [0, 100], not " + percentage);
        }
        long seed = options.size() == 1
                ? queries.getRandomSeed(call)
                : Literals.requireInteger(
                        "the seed of REPEATABLE",
                        Literals.bindLiteral(queries.getText(), (SqlNumericLiteral) options.get(1)));
        BoundQuery table = queries.getTables().bindTable(tableName);
        Relation.Scan scan = (Relation.Scan) table.relation();
        double fraction = percentage / 100;
        long blockRowCount = Integer.highestOneBit(Math.clamp(
                (long) (fraction * (double) scan.table().rowCount() / MINIMUM_BLOCK_COUNT),
                1,
                scan.table().kind() == TableKind.CHILD ? CHILD_BLOCK_ROW_COUNT : PARENT_BLOCK_ROW_COUNT));
        Column rowId = new Column(ValueType.BIGINT);
        Call condition = Call.of(
                Function.IN_SAMPLE,
                ValueType.BOOLEAN,
                rowId,
                Constant.of(seed),
                Constant.of(fraction),
                Constant.of(blockRowCount));
        return new BoundQuery(new Relation.Filter(scan.addRowId(rowId), condition), table.fields());
    }
}

package org.skyshard.planner.binding;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.skyshard.planner.logical.BlockSamples;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;

/** Binds TABLESAMPLE as a filter on the row ID, from which the physical planner derives a pruning constraint. */
final class SampleBinder {
    /** A smaller sample gets smaller blocks, and so reads more than its share. */
    private static final int MINIMUM_BLOCK_COUNT = 16;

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
                BlockSamples.getEfficientBlockRowCount(scan.table())));
        return new BoundQuery(BlockSamples.sampleScan(scan, seed, fraction, blockRowCount), table.fields());
    }
}

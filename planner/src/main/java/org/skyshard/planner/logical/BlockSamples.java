package org.skyshard.planner.logical;

import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;

/** Samples a table by a filter on the row ID, from which the physical planner derives a pruning constraint. */
public final class BlockSamples {
    /** One page. Another value would change only the efficiency. */
    private static final int PARENT_BLOCK_ROW_COUNT = 1024;
    /** Eight pages, because a scan extends a block to whole parents, which adds a page at each end. */
    private static final int CHILD_BLOCK_ROW_COUNT = 32_768;

    private BlockSamples() {}

    /** Returns the size of the smallest blocks that read about their share of the bytes. */
    public static int getEfficientBlockRowCount(TableSchema table) {
        return table.kind() == TableKind.CHILD ? CHILD_BLOCK_ROW_COUNT : PARENT_BLOCK_ROW_COUNT;
    }

    /** Returns the sample with one more column. {@code scan} must have no row ID. */
    public static Relation sampleScan(Relation.Scan scan, long seed, double fraction, long blockRowCount) {
        Column rowId = new Column(ValueType.BIGINT);
        Call condition = Call.of(
                Function.IN_SAMPLE,
                ValueType.BOOLEAN,
                rowId,
                Constant.of(seed),
                Constant.of(fraction),
                Constant.of(blockRowCount));
        return new Relation.Filter(scan.addRowId(rowId), condition);
    }
}

package org.skyshard.executor.fragment;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.expression.Literals;
import org.skyshard.plan.JoinKeys;
import org.skyshard.plan.KeyList;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stages;

/** Reads the keys to which a plan restricts a table's rows. */
public final class ScanKeys {
    /** A larger input of a join was underestimated, and prunes nothing. */
    private static final long MAXIMUM_KEY_BYTES = 4 << 20;

    private ScanKeys() {}

    /** Returns one row for each key, with BIGINT or VARCHAR columns. */
    public static Batch decodeKeys(KeyList keys) {
        int columnCount = Math.max(1, keys.getColumnsCount());
        List<ColumnVector> columns = new ArrayList<>();
        for (int column = 0; column < columnCount; column++) {
            DataType type = keys.getValuesCount() > 0 && keys.getValues(column).hasStringValue()
                    ? DataType.VARCHAR
                    : DataType.BIGINT;
            ColumnBuilder builder = ColumnBuilder.create(type);
            for (int index = column; index < keys.getValuesCount(); index += columnCount) {
                builder.appendObject(Literals.toObject(keys.getValues(index), type));
            }
            columns.add(builder.build());
        }
        return new Batch(Stages.countKeys(keys), columns);
    }

    /** Returns the rows that a scan of a replicated or attached table must read. */
    static RowRanges findRows(Scan scan, TableData table, FragmentContext context) {
        if (scan.hasKeyConstraint()) {
            KeyList keys = scan.getKeyConstraint().getKeys();
            return table.findRows(keys.getColumnsList(), decodeKeys(keys));
        }
        return scan.hasJoinKeys()
                ? findJoinedRows(scan.getJoinKeys(), table, context)
                : ScanRegions.findRows(scan, table, context);
    }

    private static RowRanges findJoinedRows(JoinKeys join, TableData table, FragmentContext context) {
        BatchBuilder keys = new BatchBuilder(Lists.transform(join.getTypesList(), PlanTypes::toDataType));
        try (BatchSource input = context.openInput(join.getStage(), 0)) {
            for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
                for (int column = 0; column < join.getInputColumnsCount(); column++) {
                    keys.getColumn(column)
                            .appendRange(batch.getColumn(join.getInputColumns(column)), 0, batch.rowCount());
                }
                keys.commitRows(batch.rowCount());
                if (keys.getRetainedBytes() > MAXIMUM_KEY_BYTES) {
                    return RowRanges.createRange(0, table.getRowCount());
                }
            }
        }
        return table.findRows(join.getColumnsList(), keys.build());
    }
}

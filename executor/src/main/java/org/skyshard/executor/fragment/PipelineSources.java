package org.skyshard.executor.fragment;

import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.MemoryTableData;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.expression.Literals;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Values;

/** Runs the pipelines whose source is not a slice. */
final class PipelineSources {
    private PipelineSources() {}

    /** Pushes the source's rows for the unit until the operators are satisfied, and ends the unit. */
    static void runPipeline(Pipeline pipeline, FragmentContext context, int unit) {
        PlanNode source = pipeline.source();
        Operator head = pipeline.head();
        if (ViewPlan.isScan(source, Scan.Source.RESULT)) {
            pushResultRows(context, unit, head);
        } else if (source.hasScan()) {
            pushTable(source, context, head);
        } else {
            try (BatchSource batches = openBatches(source, context, unit)) {
                pushBatches(batches, context, head);
            }
        }
        head.finishUnit();
    }

    private static void pushResultRows(FragmentContext context, int unit, Operator head) {
        try (BatchSource rows = context.openResultRows(unit)) {
            long firstRow = context.getFirstResultRow(unit);
            for (Batch batch; !head.isSatisfied() && (batch = rows.readBatch()) != null; firstRow += batch.rowCount()) {
                pushRanges(
                        new TableRowBatch(new MemoryTableData(batch), TableSchema.NO_COLUMN, firstRow),
                        RowRanges.createRange(0, batch.rowCount()),
                        List.of(),
                        context,
                        head);
            }
        }
    }

    private static void pushTable(PlanNode source, FragmentContext context, Operator head) {
        Scan scan = source.getScan();
        if (scan.getSource() != Scan.Source.REPLICATED && scan.getSource() != Scan.Source.ATTACHED) {
            throw new IllegalArgumentException("a " + scan.getSource() + " scan of " + scan.getTable()
                    + " is invalid at this position of the plan");
        }
        TableData table = context.getTable(scan.getTable());
        pushRanges(
                new TableRowBatch(table, TableSchema.NO_COLUMN),
                ScanKeys.findRows(scan, table, context),
                TableRowBatch.findBytesColumns(source),
                context,
                head);
    }

    private static void pushRanges(
            TableRowBatch batch, RowRanges rows, List<Integer> bytesColumns, FragmentContext context, Operator head) {
        rows.visitBatches(
                row -> batch.limitRowCount(bytesColumns, row, Batch.TARGET_ROW_COUNT), (firstRow, rowCount) -> {
                    if (head.isSatisfied()) {
                        return false;
                    }
                    context.checkCancelled();
                    batch.setRange(firstRow, rowCount, null);
                    head.consume(batch);
                    return true;
                });
    }

    static void pushBatches(BatchSource batches, FragmentContext context, Operator head) {
        while (!head.isSatisfied()) {
            context.checkCancelled();
            Batch batch = batches.readBatch();
            if (batch == null) {
                return;
            }
            if (batch.rowCount() > 0) {
                head.consume(new PlainRowBatch(batch));
            }
        }
    }

    private static BatchSource openBatches(PlanNode source, FragmentContext context, int unit) {
        if (source.hasStageInput()) {
            int stageId = source.getStageInput().getStage();
            return context.openInput(stageId, context.isGatherOutput(stageId) ? 0 : unit);
        }
        List<DataType> types = PlanTypes.getOutputTypes(source);
        if (source.hasSeries()) {
            return new SeriesSource(source.getSeries(), types);
        }
        BatchBuilder builder = new BatchBuilder(types);
        for (Values.Row row : source.getValues().getRowsList()) {
            for (int column = 0; column < types.size(); column++) {
                builder.getColumn(column)
                        .appendObject(
                                column == row.getValuesCount()
                                        ? (Object) unit
                                        : Literals.toObject(row.getValues(column), types.get(column)));
            }
            builder.commitRows(1);
        }
        return BatchSource.of(List.of(builder.build()));
    }
}

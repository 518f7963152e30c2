package org.skyshard.executor.expand;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.expression.ExpressionEvaluator;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.plan.CellExpand;
import org.skyshard.plan.PlanNode;

/**
 * Emits each row once for each HEALPix cell that its circle may touch, with the cell as a new last column. Stored rows
 * are in HEALPix order, so a cover is computed for a slightly larger circle and reused while the next circles fit in it.
 */
public final class CellExpandOperator extends ForwardingOperator {
    private final CellExpand expand;
    private final int inputColumnCount;
    private final ExecutionContext context;
    private final ExpressionEvaluator radiusEvaluator;
    private final double slackDegrees;
    private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
    private final long[] cells = new long[Batch.TARGET_ROW_COUNT];
    private int count;
    private Cone coveredCone = new Cone(0, 0, -1);
    private long[] cellRanges = {};

    private CellExpandOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        expand = node.getCellExpand();
        inputColumnCount = node.getOutputTypesCount() - 1;
        this.context = context;
        radiusEvaluator = new ExpressionEvaluator(expand.getRadius());
        slackDegrees = Healpix.getCellRadius(expand.getOrder()) / 8;
    }

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        return new CellExpandOperator(node, context, downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        double[] ra = ((DoubleColumn) batch.getColumn(expand.getRa())).values();
        double[] dec = ((DoubleColumn) batch.getColumn(expand.getDec())).values();
        double[] radii = ((DoubleColumn) radiusEvaluator.evaluate(batch)).values();
        int[] selectedRows = batch.getSelection().getRows();
        for (int index = 0; index < batch.getSelection().getCount(); index++) {
            int row = selectedRows[index];
            if (Double.isFinite(ra[row]) && Double.isFinite(dec[row]) && radii[row] >= 0) {
                coverCircle(ra[row], dec[row], Math.min(radii[row], 180));
                addCells(batch, row);
            }
        }
        emitRows(batch);
    }

    @Override
    public void finishUnit() {
        // The output of a unit must not depend on which units preceded it.
        coveredCone = new Cone(0, 0, -1);
        downstream.finishUnit();
    }

    private void coverCircle(double ra, double dec, double radius) {
        double excess = coveredCone.radius() - radius;
        if (excess > 2 * slackDegrees
                || Sphere.getDistance(ra, dec, coveredCone.ra(), coveredCone.dec()) + Sphere.TOLERANCE > excess) {
            coveredCone = new Cone(ra, dec, radius + slackDegrees);
            cellRanges = Healpix.coverRegion(coveredCone, expand.getOrder());
        }
    }

    private void addCells(RowBatch batch, int row) {
        for (int range = 0; range < cellRanges.length; range += 2) {
            for (long cell = cellRanges[range]; cell < cellRanges[range + 1]; cell++) {
                rows[count] = row;
                cells[count++] = cell;
                if (count == rows.length) {
                    context.checkCancelled();
                    emitRows(batch);
                }
            }
        }
    }

    private void emitRows(RowBatch batch) {
        if (count > 0) {
            List<ColumnVector> columns =
                    new ArrayList<>(Batches.gather(RowCopier.viewColumns(batch, inputColumnCount), rows, 0, count)
                            .columns());
            columns.add(new LongColumn(cells, null));
            Batch output = new Batch(count, columns);
            count = 0;
            downstream.consume(new PlainRowBatch(output));
        }
    }
}

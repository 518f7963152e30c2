package org.skyshard.executor.fragment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.plan.JoinCircles;
import org.skyshard.plan.Regions;
import org.skyshard.plan.Scan;

/** Reads the regions to which a plan restricts the rows of a replicated table with a geometry column. */
final class ScanRegions {
    /** A larger input of a join was underestimated, and prunes nothing. */
    private static final int MAXIMUM_CIRCLE_COUNT = 100_000;

    private ScanRegions() {}

    static RowRanges findRows(Scan scan, TableData table, FragmentContext context) {
        List<SkyRegion> circles = scan.hasJoinCircles() ? readCircles(scan.getJoinCircles(), context) : null;
        if (circles != null) {
            return table.findRegionRows(circles);
        }
        return scan.hasRegionConstraint()
                ? table.findRegionRows(
                        Regions.decodeRegions(scan.getRegionConstraint().getRegions()))
                : RowRanges.createRange(0, table.getRowCount());
    }

    /** Returns null if there are too many. */
    private static @Nullable List<SkyRegion> readCircles(JoinCircles join, FragmentContext context) {
        List<SkyRegion> circles = new ArrayList<>();
        try (BatchSource input = context.openInput(join.getStage(), 0)) {
            for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    Cone cone = ChunkRouter.createCone(join.getCircle(), batch, row);
                    if (cone != null) {
                        circles.add(cone);
                    }
                }
                if (circles.size() > MAXIMUM_CIRCLE_COUNT) {
                    return null;
                }
            }
        }
        return circles;
    }
}

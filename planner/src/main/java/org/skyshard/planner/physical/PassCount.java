package org.skyshard.planner.physical;

import java.util.function.ToLongFunction;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Region;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.planner.api.PlannerOptions;

/**
 * The passes of a plan: the stages that read so many stored rows that they wait for a convoy.
 *
 * @param waitCount the sum, over the passes, of the passes that run one after another before each
 * @param readRowCount the estimated stored rows that all chunk stages read
 */
public record PassCount(int stageCount, int waitCount, double readRowCount) {
    /** The density of the densest sky regions relative to the mean. */
    private static final double SKY_SKEW = 20;
    /** Each routed row may need a page of each column. */
    private static final double ROWS_PER_ROUTED_ROW = 32;

    public static PassCount countPasses(QueryPlan plan, ToLongFunction<String> tableRowCounts, PlannerOptions options) {
        int[] depths = new int[plan.getStagesCount()];
        int stageCount = 0;
        int waitCount = 0;
        double readRowCount = 0;
        for (int id = 0; id < depths.length; id++) {
            Stage stage = plan.getStages(id);
            for (int input : Stages.getInputStages(stage)) {
                depths[id] = Math.max(depths[id], depths[input]);
            }
            double rowCount = stage.getKind() == Stage.Kind.CHUNKS && !stage.hasRowLimit()
                    ? estimateReadRows(stage, tableRowCounts)
                    : 0;
            readRowCount += rowCount;
            if (rowCount > options.getSingleThreadRows()) {
                stageCount++;
                waitCount += depths[id]++;
            }
        }
        return new PassCount(stageCount, waitCount, readRowCount);
    }

    private static double estimateReadRows(Stage stage, ToLongFunction<String> tableRowCounts) {
        double tableRows = Stages.streamScans(stage)
                .mapToDouble(scan -> (double) tableRowCounts.applyAsLong(scan.getTable()))
                .max()
                .orElse(0);
        double rowCount = tableRows;
        for (ScanConstraint constraint : stage.getConstraintsList()) {
            rowCount = Math.min(
                    rowCount,
                    switch (constraint.getKindCase()) {
                        case IDS, KEYS -> 0;
                        case ROUTED ->
                            ROWS_PER_ROUTED_ROW * constraint.getRouted().getEstimatedRowCount();
                        case REGIONS ->
                            tableRows
                                    * constraint.getRegions().getRegionsList().stream()
                                            .mapToDouble(PassCount::estimateRowFraction)
                                            .sum();
                        default -> tableRows;
                    });
        }
        return rowCount;
    }

    private static double estimateRowFraction(Region region) {
        return region.hasCone()
                ? SKY_SKEW * Math.pow(Math.sin(Math.toRadians(region.getCone().getRadius()) / 2), 2)
                : 1;
    }
}

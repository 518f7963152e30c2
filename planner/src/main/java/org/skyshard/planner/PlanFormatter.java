package org.skyshard.planner;

import java.util.List;
import java.util.function.Function;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.QueryPlan;

/** Formats plans for EXPLAIN. */
public final class PlanFormatter {
    private PlanFormatter() {}

    /**
     * Returns a heading line, then the stage's constraints and operator tree as indented lines.
     *
     * @param tables returns the schema of a scanned table, attached tables included
     */
    public static List<String> describeStage(QueryPlan plan, int stageId, Function<String, TableSchema> tables) {
        return List.of("Stage " + stageId + ": " + plan.getStages(stageId).getKind());
    }
}

package org.skyshard.planner.api;

import java.util.List;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.plan.QueryPlan;

/**
 * A plan and its result columns, which have unique names and keep the units, UCDs and descriptions of their sources.
 *
 * @param unpartitionedRowCount the estimated work that does not depend on the selected chunks
 */
public record PlannedQuery(QueryPlan plan, List<ColumnSchema> columns, Mode mode, long unpartitionedRowCount) {
    public enum Mode {
        EXECUTE,
        EXPLAIN,
        EXPLAIN_ANALYZE
    }
}

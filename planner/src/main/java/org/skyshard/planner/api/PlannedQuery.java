package org.skyshard.planner.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.plan.QueryPlan;

/**
 * A plan and its result columns, which have unique names and keep the units, UCDs and descriptions of their sources.
 *
 * @param unpartitionedRowCount the estimated work that does not depend on the selected chunks
 * @param tableChange null for a query; the plan of CREATE TABLE computes the table's rows
 * @param replanner null unless the plan keeps rows
 */
public record PlannedQuery(
        QueryPlan plan,
        List<ColumnSchema> columns,
        Mode mode,
        long unpartitionedRowCount,
        @Nullable TableChange tableChange,
        @Nullable Replanner replanner) {
    public enum Mode {
        EXECUTE,
        EXPLAIN,
        EXPLAIN_ANALYZE
    }
}

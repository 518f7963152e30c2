package org.skyshard.coordinator.query;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.RetryBudget;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.Replanner;
import org.skyshard.planner.api.TableChange;

/**
 * A planned query, which pins its sources until it is closed.
 *
 * @param plan with the request's row limit applied, plus one row to detect an overflow
 * @param tableChange null for a query
 * @param releaseName the pinned release, which results name; empty if the query reads none
 * @param replanner null unless the first plan keeps rows
 */
public record PreparedQuery(
        String user,
        QueryPlan plan,
        List<ColumnSchema> columns,
        PlannedQuery.Mode mode,
        OptionalLong rowLimit,
        QuerySources sources,
        String releaseName,
        @Nullable TableChange tableChange,
        long unpartitionedRowCount,
        RetryBudget retries,
        @Nullable Replanner replanner)
        implements AutoCloseable {
    public PreparedQuery withPlan(QueryPlan newPlan) {
        return new PreparedQuery(
                user,
                newPlan,
                columns,
                mode,
                rowLimit,
                sources,
                releaseName,
                tableChange,
                unpartitionedRowCount,
                retries,
                replanner);
    }

    TableSchema getTable(String name) {
        return sources.getTable(name);
    }

    @Override
    public void close() {
        sources.close();
    }
}

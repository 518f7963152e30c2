package org.skyshard.coordinator.query;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.RetryBudget;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.PlannedQuery;

/**
 * A planned query, which pins its release until it is closed.
 *
 * @param plan with the request's row limit applied, plus one row to detect an overflow
 * @param release null if the query reads no table of a release
 * @param releaseName the release that results name: the pinned one, or else the current one
 */
public record PreparedQuery(
        String user,
        QueryPlan plan,
        List<ColumnSchema> columns,
        PlannedQuery.Mode mode,
        OptionalLong rowLimit,
        @Nullable PinnedRelease release,
        String releaseName,
        Map<String, AttachedTable> attachedTables,
        long unpartitionedRowCount,
        RetryBudget retries)
        implements AutoCloseable {
    public PreparedQuery withPlan(QueryPlan newPlan) {
        return new PreparedQuery(
                user,
                newPlan,
                columns,
                mode,
                rowLimit,
                release,
                releaseName,
                attachedTables,
                unpartitionedRowCount,
                retries);
    }

    public String getManifestHash() {
        return release == null ? "" : release.getManifest().getHash();
    }

    PinnedRelease getPinnedRelease() {
        if (release == null) {
            throw new SkyshardException(ErrorCode.INTERNAL, "the plan reads a release that it has not pinned");
        }
        return release;
    }

    TableSchema getTable(String name) {
        AttachedTable table = attachedTables.get(name);
        return table != null
                ? table.schema()
                : getPinnedRelease().getManifest().getSchema().getTable(name);
    }

    @Override
    public void close() {
        if (release != null) {
            release.close();
        }
    }
}

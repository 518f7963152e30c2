package org.skyshard.coordinator.query;

import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.tapschema.TapSchemaTables;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;
import org.skyshard.planner.Planner;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;

/** Plans queries against the cluster's releases. Thread-safe. */
public final class QueryPreparer {
    /** The release that an earlier owner of a job pinned. It may have been superseded or dropped since. */
    public record EarlierRelease(String name, String manifestHash) {}

    private record TapSchema(List<ReleaseStatus> releases, List<AttachedTable> tables) {}

    private final NodeRuntime runtime;
    private final Planner planner;
    private volatile @Nullable TapSchema tapSchema;

    public QueryPreparer(NodeRuntime runtime) {
        this.runtime = runtime;
        planner = new Planner(PlannerOptions.scaleTo(
                runtime.getConfiguration().settings().getValue(NodeSettings.PLANNER_EXCHANGE_BYTES)));
    }

    public void warmUp() {
        planner.warmUp();
    }

    public PreparedQuery prepareQuery(QueryRequest request, String queryId, @Nullable EarlierRelease earlierRelease) {
        Context context = new Context(request, queryId, earlierRelease);
        try {
            PlannedQuery planned = planner.plan(request.sql(), context);
            PinnedRelease release = context.release;
            QueryPlan plan = applyRowLimit(
                    planned.plan(),
                    planned.mode() == PlannedQuery.Mode.EXECUTE ? request.rowLimit() : OptionalLong.empty());
            return new PreparedQuery(
                    request.user(),
                    plan,
                    planned.columns(),
                    planned.mode(),
                    request.rowLimit(),
                    release,
                    release == null
                            ? getCurrentName()
                            : release.getManifest().getSchema().name(),
                    context.attachedTables,
                    planned.unpartitionedRowCount(),
                    request.retries());
        } catch (RuntimeException | Error e) {
            if (context.release != null) {
                context.release.close();
            }
            throw e;
        }
    }

    /** Lets a last stage of kind CHUNKS stop as soon as it has the rows that the result needs. */
    private static QueryPlan applyRowLimit(QueryPlan plan, OptionalLong requestLimit) {
        long limit = Math.min(
                plan.hasResultLimit() ? plan.getResultLimit() : Long.MAX_VALUE,
                LongMath.saturatedAdd(requestLimit.orElse(Long.MAX_VALUE), 1));
        if (limit == Long.MAX_VALUE || plan.getStagesCount() == 0) {
            return plan;
        }
        QueryPlan.Builder limited = plan.toBuilder().setResultLimit(limit);
        Stage last = plan.getStagesList().getLast();
        if (last.getKind() == Stage.Kind.CHUNKS) {
            limited.setStages(
                    plan.getStagesCount() - 1,
                    last.toBuilder().setRowLimit(last.hasRowLimit() ? Math.min(limit, last.getRowLimit()) : limit));
        }
        return limited.build();
    }

    private List<ReleaseStatus> getPublishedReleases() {
        return runtime.getReleaseCatalog().listReleases().stream()
                .filter(release -> release.state() == ReleaseState.PUBLISHED)
                .toList();
    }

    private String getCurrentName() {
        return getPublishedReleases().stream()
                .filter(ReleaseStatus::current)
                .map(ReleaseStatus::name)
                .findFirst()
                .orElse("");
    }

    private List<AttachedTable> getTapSchemaTables() {
        List<ReleaseStatus> releases = getPublishedReleases();
        TapSchema cached = tapSchema;
        if (cached == null || !cached.releases().equals(releases)) {
            List<ReleaseSchema> schemas = new ArrayList<>();
            String currentName = null;
            for (ReleaseStatus status : releases) {
                try (PinnedRelease release = runtime.getReleaseCatalog().pinReleaseByHash(status.manifestHash())) {
                    schemas.add(release.getManifest().getSchema());
                    currentName = status.current() ? status.name() : currentName;
                }
            }
            cached = new TapSchema(releases, TapSchemaTables.create(schemas, currentName));
            tapSchema = cached;
        }
        return cached.tables();
    }

    private final class Context implements PlanningContext {
        private final QueryRequest request;
        private final String queryId;
        private final @Nullable EarlierRelease earlierRelease;
        private final Map<String, AttachedTable> attachedTables = new HashMap<>();
        private @Nullable PinnedRelease release;

        Context(QueryRequest request, String queryId, @Nullable EarlierRelease earlierRelease) {
            this.request = request;
            this.queryId = queryId;
            this.earlierRelease = earlierRelease;
        }

        @Override
        public List<String> getReleaseNames() {
            return earlierRelease != null
                    ? List.of(earlierRelease.name())
                    : getPublishedReleases().stream().map(ReleaseStatus::name).toList();
        }

        @Override
        public ReleaseSchema pinRelease(@Nullable String name) {
            if (release == null) {
                release = earlierRelease != null
                        ? runtime.getReleaseCatalog().pinReleaseByHash(earlierRelease.manifestHash())
                        : runtime.getReleaseCatalog()
                                .pinRelease(name == null ? Strings.emptyToNull(request.defaultRelease()) : name);
            }
            return release.getManifest().getSchema();
        }

        @Override
        public List<AttachedTable> getAttachedTables(String schemaName) {
            List<AttachedTable> tables = schemaName.equalsIgnoreCase("TAP_SCHEMA")
                    ? getTapSchemaTables()
                    : schemaName.equalsIgnoreCase("TAP_UPLOAD") ? request.uploads() : List.of();
            tables.forEach(table -> attachedTables.put(table.schema().name(), table));
            return tables;
        }

        /** Counts the placement's workers where it can, so that a failure does not change the plan of a resumed job. */
        @Override
        public int getWorkerCount() {
            return Math.max(
                    1,
                    release == null
                            ? runtime.getMembership().getWorkers().size()
                            : release.getPlacement().getWorkerIds().size());
        }

        @Override
        public int getCoreCount() {
            return getWorkerCount()
                    * runtime.getMembership().getWorkers().stream()
                            .mapToInt(NodeInfo::coreCount)
                            .max()
                            .orElse(1);
        }

        @Override
        public long getRandomSeed() {
            return queryId.hashCode();
        }
    }
}

package org.skyshard.coordinator.query;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.PinnedVersions;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.exchange.memory.CachePool;
import org.skyshard.exchange.task.StartLimiter;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;
import org.skyshard.planner.Planner;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlannerOptions;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.api.Replanner;
import org.skyshard.planner.api.TableChange;
import org.skyshard.planner.cache.PlanCache;
import org.skyshard.planner.syntax.QueryText;

/** Plans queries against the cluster's releases. Thread-safe. */
public final class QueryPreparer {
    /** A longer statement reserves memory, and is planned on its own thread. */
    static final int MAXIMUM_SHORT_TEXT_LENGTH = 4096;

    /** Up to this length, as of an ordinary list of IDs, a statement never waits for the planning of a longer one. */
    private static final int MAXIMUM_MEDIUM_TEXT_LENGTH = 64 << 10;

    private static final long HEAP_BYTES_PER_PLANNING_THREAD = 256 << 20;

    private final PlanningThreads planningThreads;
    private final PlanningThreads mediumTextThreads;

    /** The jobs of a shared pass end together, and planning their successors must leave most carriers to lookups. */
    private final StartLimiter jobPlanning;

    private final Membership membership;
    private final ReleaseCatalog catalog;
    private final Planner planner;
    private final PlanCache planCache;
    private final TapSchemaCache tapSchema;
    private volatile @Nullable UserTables userTables;

    public QueryPreparer(
            NodeConfiguration configuration,
            CachePool planMemory,
            Counters counters,
            Membership membership,
            ReleaseCatalog catalog) {
        this.membership = membership;
        this.catalog = catalog;
        planningThreads = new PlanningThreads(Math.clamp(
                configuration.memoryBytes() / HEAP_BYTES_PER_PLANNING_THREAD,
                2,
                Math.max(2, configuration.coreCount() / 2)));
        mediumTextThreads = new PlanningThreads(Math.max(4, configuration.coreCount() / 2));
        jobPlanning = new StartLimiter(Math.max(1, configuration.coreCount() / 8));
        tapSchema = new TapSchemaCache(catalog);
        planner = new Planner(
                PlannerOptions.scaleTo(configuration.settings().getValue(NodeSettings.PLANNER_EXCHANGE_BYTES)));
        planCache = new PlanCache(planner, planMemory.getMaximumBytes(), counters.getCounter("plan_cache_hits"));
        planCache.listCaches().forEach(planMemory::addCache);
    }

    /** Call this before the first query. The tables are results of jobs, which in turn need this preparer. */
    public void setUserTables(UserTables tables) {
        userTables = tables;
    }

    UserTables getUserTables() {
        return Objects.requireNonNull(userTables);
    }

    public void warmUp() {
        planner.warmUp();
    }

    /** Plans a registered query within its time limit. */
    public PreparedQuery prepareQuery(
            QueryRequest request,
            String queryId,
            PinnedVersions earlierVersions,
            QueryRegistry.Registration registration)
            throws InterruptedException {
        if (request.sql().length() <= MAXIMUM_SHORT_TEXT_LENGTH) {
            if (!registration.isJob()) {
                return planQuery(request, queryId, earlierVersions, planCache::planQuery);
            }
            // Every attempt of a job needs the same plan, whatever its coordinator has cached.
            PreparedQuery[] query = new PreparedQuery[1];
            jobPlanning.runWork(
                    request.user(), () -> query[0] = planQuery(request, queryId, earlierVersions, planner::plan));
            return query[0];
        }
        PlanningThreads threads =
                request.sql().length() <= MAXIMUM_MEDIUM_TEXT_LENGTH ? mediumTextThreads : planningThreads;
        try {
            return threads.runPlanning(
                    request.user(),
                    (double) estimateTokenCount(request.sql()) / (double) QueryText.MAXIMUM_TOKEN_COUNT,
                    registration.getTimeLimit(),
                    () -> planQuery(request, queryId, earlierVersions, planner::plan),
                    PreparedQuery::close);
        } catch (TimeoutException _) {
            throw registration.createTimeLimitError();
        } catch (ExecutionException e) {
            throw SkyshardException.classify(e);
        }
    }

    /** Most tokens of a long statement are the values of lists and their separators. */
    private static long estimateTokenCount(String sql) {
        return 2L * CharMatcher.anyOf(",()").countIn(sql);
    }

    private PreparedQuery planQuery(
            QueryRequest request,
            String queryId,
            PinnedVersions earlierVersions,
            BiFunction<String, PlanningContext, PlannedQuery> planning) {
        QueryContext context = new QueryContext(
                membership, catalog, tapSchema, getUserTables(), request, queryId, earlierVersions, new QuerySources());
        try {
            PlannedQuery planned = planning.apply(request.sql(), context);
            TableChange change = planned.tableChange();
            if (change != null) {
                request.role().checkPersonalTables();
                change = context.resolveParent(change);
            }
            PinnedRelease release = context.sources().isReleaseHidden ? null : context.sources().release;
            // MAXREC limits a response, never a stored table.
            OptionalLong rowLimit = planned.tableChange() == null ? request.rowLimit() : OptionalLong.empty();
            OptionalLong planLimit = planned.mode() == PlannedQuery.Mode.EXECUTE ? rowLimit : OptionalLong.empty();
            QueryPlan plan = applyRowLimit(planned.plan(), planLimit);
            Replanner replanner = planned.replanner();
            return new PreparedQuery(
                    request.user(),
                    plan,
                    planned.columns(),
                    planned.mode(),
                    rowLimit,
                    context.sources(),
                    release == null ? "" : release.getManifest().getSchema().name(),
                    change,
                    planned.unpartitionedRowCount(),
                    request.retries(),
                    replanner == null
                            ? null
                            : outcomes -> {
                                QueryPlan revised = replanner.createPlan(outcomes);
                                return revised == null ? null : applyRowLimit(revised, planLimit);
                            });
        } catch (RuntimeException | Error e) {
            context.sources().close();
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
}

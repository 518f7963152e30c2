package org.skyshard.coordinator.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.rpc.CounterService;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.coordinator.api.PinnedVersions;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.QueryTrace;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.schedule.QueryExecution;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.protocol.QueryKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs queries that have no job: they write no metadata, and their results stay where they were produced. */
public final class SynchronousQueries implements QueryService {
    private static final Logger LOG = LoggerFactory.getLogger(SynchronousQueries.class);

    /** A shorter query keeps its uploads in the heap, since decoding them again for a later stage could double its time. */
    private static final long UPLOAD_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class ReleaseDeletedException extends SkyshardException {
        private static final long serialVersionUID = 1;

        ReleaseDeletedException(String name) {
            super(ErrorCode.NOT_FOUND, "release " + name + " was deleted while this coordinator had no lease");
        }
    }

    private final NodeInfo localNode;
    private final Membership membership;
    private final RpcChannels channels;
    private final QueryPreparer preparer;
    private final QueryRunner runner;
    private final PartialLeases leases;
    private final PartialFetcher fetcher;
    private final QueryGate gate;
    private final QueryMemoryBudget memoryBudget;
    private final QueryMemoryBudget planningBudget;

    public SynchronousQueries(
            NodeConfiguration configuration,
            CoordinatorMemory memory,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            QueryPreparer preparer,
            QueryRunner runner,
            PartialLeases leases,
            PartialFetcher fetcher) {
        this.localNode = localNode;
        this.membership = membership;
        this.channels = channels;
        this.preparer = preparer;
        this.runner = runner;
        this.leases = leases;
        this.fetcher = fetcher;
        this.memoryBudget = new QueryMemoryBudget(memory.synchronousScans);
        this.planningBudget = new QueryMemoryBudget(memory.synchronousPlanning);
        this.gate = new QueryGate(
                configuration.coreCount(),
                () -> membership.getWorkers().size(),
                runner.getLookupLoads(),
                counters.getCounter("refused_queries"));
    }

    @Override
    public boolean admitQuery(String user) {
        return gate.awaitTurn(user);
    }

    /** A pin lasts only as long as this coordinator's lease. A query whose release was deleted after that is planned again. */
    @Override
    public QueryResult executeQuery(QueryRequest request) {

        while (true) {
            try {
                return executeOnce(request);
            } catch (ReleaseDeletedException e) {
                if (!request.retries().tryRestart()) {
                    throw e;
                }
                LOG.warn("repeating a query: {}", e.getMessage());
            }
        }
    }

    private QueryResult executeOnce(QueryRequest request) {
        // The tables that a repeated statement reads may be gone, so it is not planned again.
        if (!request.idempotencyKey().isEmpty() && preparer.getUserTables().isRepeated(request)) {
            return preparer.getUserTables().executeTableChange(request);
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        QueryKey key = QueryKey.newBuilder()
                .setId(Long.toHexString(localNode.incarnation()) + "-" + Long.toHexString(random.nextLong()))
                .build();
        try {
            QueryRegistry.Registration registration =
                    runner.getRegistry().registerSynchronousQuery(key.getId(), request);
            QueryResult result;
            try {
                result = planAndRunQuery(key, request, registration);
            } finally {
                // Unlike try-with-resources, this lets the cancellation's exception replace the interruption's.
                registration.close();
            }
            return result == null ? preparer.getUserTables().executeTableChange(request) : result;
        } catch (InterruptedException | RuntimeException | Error e) {
            leases.release(key);
            throw SkyshardException.classify(e);
        }
    }

    /** Returns null for a valid table change, which runs as a job. */
    private @Nullable QueryResult planAndRunQuery(
            QueryKey key, QueryRequest request, QueryRegistry.Registration registration) throws InterruptedException {
        // Lookups must not wait. The HTTP layer has reserved the uploads.
        boolean isShort = request.sql().length() <= QueryPreparer.MAXIMUM_SHORT_TEXT_LENGTH;
        try (QueryMemory memory = new QueryMemory(
                isShort ? null : planningBudget,
                memoryBudget,
                QueryMemory.Progress.UNPLANNED,
                request.user(),
                request.sql().length(),
                0)) {
            while (true) {
                registration.setQueued(true);
                memory.awaitAdmission();
                registration.setQueued(false);
                try {
                    return runPlan(key, request, registration, memory);
                } catch (QueryMemory.DeferralException _) {
                    // The output of an interactive start stays leased under the key, and is released with the result.
                }
            }
        }
    }

    private @Nullable QueryResult runPlan(
            QueryKey key, QueryRequest request, QueryRegistry.Registration registration, QueryMemory memory)
            throws InterruptedException {
        try (PreparedQuery query = preparer.prepareQuery(request, key.getId(), PinnedVersions.NONE, registration)) {
            request.trace().endPhase(QueryTrace.Phase.PLANNING);
            return query.tableChange() == null
                    ? StreamedResult.streamOutput(
                            key,
                            query.releaseName(),
                            runQuery(key, request, query, registration, memory),
                            fetcher,
                            leases)
                    : null;
        }
    }

    private QueryOutput runQuery(
            QueryKey key,
            QueryRequest request,
            PreparedQuery query,
            QueryRegistry.Registration registration,
            QueryMemory memory)
            throws InterruptedException {
        try (QueryGate.Execution lookup = gate.beginExecution(query.user())) {
            QueryOutput output = runner.runQuery(
                    key,
                    query,
                    ExecutionSnapshot.getDefaultInstance(),
                    new ExecutionObserver() {
                        @Override
                        public void handleQueued(AdmissionQueue.Ticket ticket) {
                            lookup.close();
                            if (!memory.tryBeginScan(query.plan())) {
                                throw new QueryMemory.DeferralException();
                            }
                            if (!ticket.isAdmitted()) {
                                releaseUploads(request);
                            }
                        }

                        @Override
                        public void handleProgress(QueryExecution execution) {
                            checkRelease(query);
                            if (execution.getElapsedNanos() > UPLOAD_RETENTION_NANOS
                                    && execution.isWaitingForWorkers()) {
                                releaseUploads(request);
                            }
                        }
                    },
                    registration);
            lookup.recordSuccess();
            return output;
        } catch (SkyshardException e) {
            if (e.getCode().isRetryable() || e.getCode() == ErrorCode.CHUNKS_UNAVAILABLE) {
                checkRelease(query);
            }
            throw e;
        }
    }

    private static void releaseUploads(QueryRequest request) {
        for (AttachedTable upload : request.uploads()) {
            if (upload.batches() instanceof ReleasableBatches batches) {
                batches.releaseBatches();
            }
        }
    }

    private static void checkRelease(PreparedQuery query) {
        for (PinnedRelease release : query.sources().listReleases()) {
            if (release.isDeleted()) {
                throw new ReleaseDeletedException(release.getManifest().getName());
            }
        }
    }

    @Override
    public Map<String, Map<String, Long>> getNodeCounters() {
        List<NodeInfo> nodes = new ArrayList<>(membership.getCoordinators());
        nodes.addAll(membership.getWorkers());
        Map<String, Map<String, Long>> counters = new ConcurrentSkipListMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (NodeInfo node : nodes) {
                threads.execute(() -> {
                    try {
                        counters.put(node.id(), CounterService.fetchCounters(channels, node));
                    } catch (SkyshardException e) {
                        LOG.debug("no counters from {}: {}", node.id(), e.getMessage());
                    }
                });
            }
        }
        return counters;
    }
}

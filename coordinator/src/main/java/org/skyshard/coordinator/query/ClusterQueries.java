package org.skyshard.coordinator.query;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.QueryCost;
import org.skyshard.coordinator.api.RunningQueryService;
import org.skyshard.coordinator.protocol.CancelQueryRequest;
import org.skyshard.coordinator.protocol.CancelQueryResponse;
import org.skyshard.coordinator.protocol.ListQueriesRequest;
import org.skyshard.coordinator.protocol.QueryRegistryServiceGrpc;
import org.skyshard.coordinator.protocol.QuerySummaries;
import org.skyshard.coordinator.protocol.QuerySummary;
import org.skyshard.coordinator.protocol.ScanProgressList;
import org.skyshard.coordinator.protocol.ScanProgressRequest;

/** Serves this coordinator's {@link QueryRegistry}, and combines those of all coordinators. Thread-safe. */
public final class ClusterQueries extends QueryRegistryServiceGrpc.QueryRegistryServiceImplBase
        implements RunningQueryService {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final Membership membership;
    private final RpcChannels channels;
    private final QueryRegistry registry;

    public ClusterQueries(Membership membership, RpcChannels channels, QueryRegistry registry) {
        this.membership = membership;
        this.channels = channels;
        this.registry = registry;
    }

    @Override
    public Listing listQueries() {
        List<RunningQuery> queries = new ArrayList<>();
        List<String> unreachableIds = new ArrayList<>();
        for (var response : callCoordinators(stub -> stub.listQueries(ListQueriesRequest.getDefaultInstance()))) {
            response.getValue()
                    .ifPresentOrElse(
                            summaries -> summaries
                                    .getQueriesList()
                                    .forEach(summary -> queries.add(convertSummary(summary, response.getKey()))),
                            () -> unreachableIds.add(response.getKey()));
        }
        queries.sort(Comparator.comparingLong(RunningQuery::ageMillis).reversed());
        return new Listing(queries, unreachableIds);
    }

    @Override
    public void listQueries(ListQueriesRequest request, StreamObserver<QuerySummaries> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> QuerySummaries.newBuilder()
                        .addAllQueries(registry.listQueries())
                        .build());
    }

    @Override
    public List<JobProgress> listProgress(String user, String runId) {
        ScanProgressRequest request =
                ScanProgressRequest.newBuilder().setUser(user).setRunId(runId).build();
        return callCoordinators(stub -> stub.listScanProgress(request).getScansList()).stream()
                .flatMap(response -> response.getValue().orElse(List.of()).stream())
                .map(scan -> new JobProgress(
                        scan.getQueuePosition(),
                        scan.getCompletedUnitCount(),
                        scan.getPlannedUnitCount(),
                        scan.getRemainingMillis() == 0 ? null : Instant.now().plusMillis(scan.getRemainingMillis()),
                        "",
                        List.of(),
                        Map.of()))
                .toList();
    }

    @Override
    public void listScanProgress(ScanProgressRequest request, StreamObserver<ScanProgressList> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> ScanProgressList.newBuilder()
                        .addAllScans(registry.listProgress(request.getUser(), request.getRunId()))
                        .build());
    }

    @Override
    public boolean cancelSynchronousQuery(String queryId) {
        CancelQueryRequest request =
                CancelQueryRequest.newBuilder().setId(queryId).build();
        return callCoordinators(stub -> stub.cancelQuery(request).getCancelled()).stream()
                .anyMatch(response -> response.getValue().orElse(false));
    }

    @Override
    public void cancelQuery(CancelQueryRequest request, StreamObserver<CancelQueryResponse> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> CancelQueryResponse.newBuilder()
                        .setCancelled(registry.cancelSynchronousQuery(request.getId()))
                        .build());
    }

    /** Returns each coordinator's ID and its response, which is empty if the call failed. */
    private <T> List<Map.Entry<String, Optional<T>>> callCoordinators(
            Function<QueryRegistryServiceGrpc.QueryRegistryServiceBlockingStub, T> call) {
        return Concurrency.mapInParallel(membership.getCoordinators(), node -> {
            try {
                var stub = QueryRegistryServiceGrpc.newBlockingStub(
                                channels.getChannel(node, PriorityClass.INTERACTIVE))
                        .withDeadlineAfter(CALL_TIMEOUT);
                return Map.entry(node.id(), Optional.of(RpcErrors.invokeCall(() -> call.apply(stub))));
            } catch (SkyshardException _) {
                return Map.entry(node.id(), Optional.<T>empty());
            }
        });
    }

    private static RunningQuery convertSummary(QuerySummary summary, String coordinatorId) {
        return new RunningQuery(
                summary.getId(),
                summary.getJob() ? "job" : "sync",
                summary.getUser(),
                coordinatorId,
                summary.getQueued() ? JobPhase.QUEUED : JobPhase.EXECUTING,
                summary.getAgeMillis(),
                new QueryCost(summary.getProcessorNanos(), summary.getBytesRead()),
                summary.getSql());
    }
}

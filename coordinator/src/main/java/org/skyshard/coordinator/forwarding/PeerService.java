package org.skyshard.coordinator.forwarding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.OverloadException;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.StoredTables;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.protocol.ConnectivityRequest;
import org.skyshard.coordinator.protocol.ConnectivityResponse;
import org.skyshard.coordinator.protocol.ForwardedQuery;
import org.skyshard.coordinator.protocol.ForwardedRequest;
import org.skyshard.coordinator.protocol.ForwardingServiceGrpc;
import org.skyshard.coordinator.protocol.ResultFrame;
import org.skyshard.coordinator.protocol.ResultHandle;
import org.skyshard.coordinator.protocol.ResultHeader;
import org.skyshard.coordinator.protocol.RowGroupBytes;
import org.skyshard.coordinator.protocol.RowGroupRequest;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.RowGroupList;
import org.skyshard.executor.api.FrameCodec;

/** Answers for a coordinator that is cut off, which has authenticated the user. It never forwards a request again. */
public final class PeerService extends ForwardingServiceGrpc.ForwardingServiceImplBase {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);

    /** A lookup's rows travel in the header, so that it is either complete or can be repeated elsewhere. */
    private static final int MAXIMUM_INLINE_ROW_COUNT = 10_000;

    private static final int MAXIMUM_INLINE_BYTES = 1 << 20;

    /** The message, and its decoded uploads. */
    private static final int REQUEST_COPY_COUNT = 2;

    private interface FrameSink {
        void acceptFrame(ResultFrame frame) throws InterruptedException;
    }

    private interface CallBody {
        void runCall() throws InterruptedException;
    }

    private final ReleaseCatalog catalog;
    private final NodeHealth health;
    private final QueryRouter router;
    private final QueryService localQueries;
    private final Function<String, QueryResult> localJobResults;
    private final ForwardingBudget budget;
    private final Map<String, QueryResult> openResults = new ConcurrentHashMap<>();
    private final ExecutorService probeThreads = Executors.newVirtualThreadPerTaskExecutor();

    public PeerService(
            ReleaseCatalog catalog,
            NodeHealth health,
            QueryRouter router,
            QueryService localQueries,
            Function<String, QueryResult> localJobResults,
            MemoryPool forwardingMemory) {
        budget = new ForwardingBudget(forwardingMemory);
        this.catalog = catalog;
        this.health = health;
        this.router = router;
        this.localQueries = localQueries;
        this.localJobResults = localJobResults;
    }

    @Override
    public void checkConnectivity(ConnectivityRequest request, StreamObserver<ConnectivityResponse> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> ConnectivityResponse.newBuilder()
                        .setConnected(router.isLocal()
                                && !catalog.isPinningBlocked(PROBE_TIMEOUT)
                                && (request.getWorkerIdsCount() == 0 || reachesAnyWorker(request.getWorkerIdsList())))
                        .build());
    }

    private boolean reachesAnyWorker(List<String> workerIds) throws InterruptedException {
        List<Callable<LeaseResponse>> probes = workerIds.stream()
                .flatMap(id -> health.findReachableNode(id).stream())
                .<Callable<LeaseResponse>>map(
                        worker -> () -> health.callNode(worker, LeaseRequest.getDefaultInstance()))
                .toList();
        try {
            return !probes.isEmpty()
                    && probeThreads.invokeAny(probes, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS) != null;
        } catch (ExecutionException | TimeoutException _) {
            return false;
        }
    }

    @Override
    public void openResult(ForwardedRequest request, StreamObserver<ResultHeader> observer) {
        String handle = UUID.randomUUID().toString();
        runUntilCancelled((ServerCallStreamObserver<ResultHeader>) observer, () -> {
            if (request.hasQuery()
                    && !localQueries.admitQuery(request.getQuery().getUser())) {
                throw new OverloadException();
            }
            try (AdmissionQueue.Ticket _ = budget.reserveBytes(
                            request.getQuery().getUser(), (long) REQUEST_COPY_COUNT * request.getSerializedSize());
                    QueryResult result = request.hasQuery()
                            ? localQueries.executeQuery(decodeQuery(request.getQuery()))
                            : localJobResults.apply(request.getJobId())) {
                ResultHeader.Builder header = ResultHeader.newBuilder()
                        .setSupportsRanges(true)
                        .setHasRowGroups(result.getRowGroups() != null)
                        .setRelease(result.getRelease())
                        .addAllColumns(StoredTables.encodeColumns(result.getColumns()))
                        .setRowCount(result.getRowCount())
                        .setByteCount(result.getByteCount())
                        .setOverflow(result.isOverflow());
                if (result.getRowCount() <= MAXIMUM_INLINE_ROW_COUNT
                        && !header.getHasRowGroups()
                        && tryInlineFrames(result, header)) {
                    observer.onNext(header.build());
                    return;
                }
                openResults.put(handle, result);
                observer.onNext(header.setHandle(ResultHandle.newBuilder().setId(handle))
                        .build());
                new CountDownLatch(1).await();
            } finally {
                openResults.remove(handle);
            }
        });
    }

    /** Returns false, and adds no frame, if the rows are too wide for one message. */
    static boolean tryInlineFrames(QueryResult result, ResultHeader.Builder header) {
        long byteCount = 0;
        try (BatchSource rows = result.openRows()) {
            for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                ByteString frame = FrameCodec.encodeFrame(batch);
                byteCount += frame.size();
                if (byteCount > MAXIMUM_INLINE_BYTES) {
                    header.clearFrames();
                    return false;
                }
                header.addFramesBuilder().setData(frame);
            }
        }
        return true;
    }

    @Override
    public void readResult(ResultHandle handle, StreamObserver<ResultFrame> observer) {
        ServerCallStreamObserver<ResultFrame> call = (ServerCallStreamObserver<ResultFrame>) observer;
        Semaphore readySignals = new Semaphore(0);
        call.setOnReadyHandler(readySignals::release);
        runUntilCancelled(call, () -> {
            QueryResult result = getOpenResult(handle);
            long rowCount =
                    handle.getRowCount() > 0 ? handle.getRowCount() : result.getRowCount() - handle.getFirstRow();
            sendFrames(result.openRows(handle.getFirstRow(), rowCount), frame -> {
                while (!call.isReady()) {
                    readySignals.acquire();
                }
                call.onNext(frame);
            });
        });
    }

    @Override
    public void listRowGroups(RowGroupRequest request, StreamObserver<RowGroupList> observer) {
        ResultHandle handle = request.getHandle();
        RpcErrors.sendResponse(
                observer,
                () -> RowGroupList.newBuilder()
                        .addAllRowGroups(getRowGroups(handle)
                                .listRowGroups(handle.getFirstRow(), handle.getRowCount(), request.getMaximumCount()))
                        .build());
    }

    @Override
    public void readRowGroup(RowGroupRequest request, StreamObserver<RowGroupBytes> observer) {
        RpcErrors.sendResponse(observer, () -> {
            byte[] bytes =
                    new byte[Math.toIntExact(request.getRowGroup().getContents().getByteCount())];
            getRowGroups(request.getHandle()).readRowGroup(request.getRowGroup(), bytes);
            return RowGroupBytes.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(bytes))
                    .build();
        });
    }

    private RowGroupSource getRowGroups(ResultHandle handle) {
        return Objects.requireNonNull(getOpenResult(handle).getRowGroups());
    }

    private QueryResult getOpenResult(ResultHandle handle) {
        QueryResult result = openResults.get(handle.getId());
        if (result == null) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "the forwarded result " + handle.getId() + " is closed");
        }
        return result;
    }

    private static void sendFrames(BatchSource rows, FrameSink sink) throws InterruptedException {
        try (rows) {
            for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                sink.acceptFrame(ResultFrame.newBuilder()
                        .setData(FrameCodec.encodeFrame(batch))
                        .build());
            }
        }
    }

    /** The body needs its own thread, because gRPC runs a call's handlers only after its method has returned. */
    private static void runUntilCancelled(ServerCallStreamObserver<?> call, CallBody body) {
        Thread thread = Thread.ofVirtual().name("forwarded-request").unstarted(() -> {
            try {
                body.runCall();
                call.onCompleted();
            } catch (InterruptedException | RuntimeException | Error failure) {
                call.onError(RpcErrors.toStatusException(failure));
            }
        });
        call.setOnCancelHandler(thread::interrupt);
        thread.start();
    }

    private static QueryRequest decodeQuery(ForwardedQuery query) {
        return new QueryRequest(
                        query.getUser(),
                        UserRole.parseName(query.getRole()),
                        Set.copyOf(query.getGroupsList()),
                        query.getSql(),
                        query.hasRowLimit() ? OptionalLong.of(query.getRowLimit()) : OptionalLong.empty(),
                        query.getUploadsList().stream()
                                .map(StoredTables::decodeTable)
                                .toList(),
                        query.getDefaultRelease())
                .withIdempotencyKey(query.getIdempotencyKey());
    }
}

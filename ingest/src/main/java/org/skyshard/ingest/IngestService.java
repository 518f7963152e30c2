package org.skyshard.ingest;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.task.ExecutionThreads;
import org.skyshard.ingest.proto.Acknowledgment;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.FetchResponse;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.proto.UnitSet;
import org.skyshard.ingest.shuffle.ShuffleReader;
import org.skyshard.ingest.shuffle.UnitStore;
import org.skyshard.ingest.unit.LoadPhase;
import org.skyshard.ingest.unit.UnitRunner;

/** A worker's part in loading and generating releases. */
public final class IngestService extends IngestGrpc.IngestImplBase implements AutoCloseable {
    private static final Duration CONTEXT_LIFETIME = Duration.ofMinutes(10);
    private static final int MAXIMUM_CONTEXT_COUNT = 16;
    /** The share of the heap in which all running units together sort. */
    private static final double SORT_MEMORY_FRACTION = 0.3;
    /** The heap for one running unit, which holds a Parquet row group of 48 MB and its growth beside its sort. */
    private static final long MINIMUM_UNIT_BYTES = 192 << 20;

    private final NodeRuntime runtime;
    private final UnitStore store;
    private final UnitRunner runner;
    /** Platform threads, so that units never occupy the carriers of the virtual threads that serve lookups. */
    private final ThreadPoolExecutor executor;

    private final Cache<String, LoadPhase> phases = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAXIMUM_CONTEXT_COUNT)
            .expireAfterAccess(CONTEXT_LIFETIME)
            .build();

    public IngestService(NodeRuntime runtime) {
        this.runtime = runtime;
        int threadCount = Math.clamp(
                runtime.getConfiguration().memoryBytes() / MINIMUM_UNIT_BYTES,
                1,
                runtime.getConfiguration().coreCount());
        store = new UnitStore(runtime.getFileStore());
        runner = new UnitRunner(runtime, store, (long)
                (SORT_MEMORY_FRACTION * runtime.getConfiguration().memoryBytes() / threadCount));
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                ExecutionThreads.createBulkFactory("ingest"));
        executor.allowCoreThreadTimeOut(true);
    }

    @Override
    public void openPhase(PhaseContext context, StreamObserver<Acknowledgment> observer) {
        RpcErrors.sendResponse(observer, () -> {
            phases.put(context.getId(), new LoadPhase(context, new ShuffleReader(runtime, store, context)));
            return Acknowledgment.getDefaultInstance();
        });
    }

    @Override
    public void runUnit(UnitRequest request, StreamObserver<UnitResult> observer) {
        RpcErrors.sendResponse(observer, () -> {
            LoadPhase phase = phases.getIfPresent(request.getContextId());
            if (phase == null) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "the worker has lost the context " + request.getContextId());
            }
            Future<UnitResult> unit = executor.submit(Context.current().wrap(() -> runner.runUnit(phase, request)));
            Context.current().addListener(_ -> unit.cancel(true), Runnable::run);
            UnitResult result;
            try {
                result = unit.get();
            } catch (CancellationException e) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "the unit was cancelled", e);
            }
            runner.replicateFiles(phase.getContext(), request, result);
            return result;
        });
    }

    @Override
    public void listUnits(PhaseKey key, StreamObserver<UnitSet> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> UnitSet.newBuilder()
                        .setUnits(UnitSets.encode(store.listUnits(key)))
                        .build());
    }

    @Override
    public void fetchBlocks(FetchRequest request, StreamObserver<FetchResponse> observer) {
        RpcErrors.sendResponse(observer, () -> store.fetchBlocks(request));
    }

    @Override
    public void close() {
        executor.shutdownNow().forEach(unit -> ((Future<?>) unit).cancel(true));
    }
}

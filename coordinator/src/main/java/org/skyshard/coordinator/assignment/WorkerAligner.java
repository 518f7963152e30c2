package org.skyshard.coordinator.assignment;

import com.google.common.math.Quantiles;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.exchange.ColumnSetCodec;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.ScanAlignment;
import org.skyshard.exchange.protocol.ScanResources;
import org.skyshard.storage.scan.ColumnKey;

/** Sends the selected columns and the typical disk rates to the workers, and collects their caches' sizes and their rates. For one thread. */
final class WorkerAligner {
    /** A worker that has restarted or missed a change is up to date after this time. */
    private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(2);

    /** The selection fits the caches of all but this percentage of the workers. */
    private static final int SMALL_CACHE_PERCENT = 25;

    private final RpcChannels channels;
    private final Map<String, ScanResources> resourcesByWorker = new ConcurrentHashMap<>();
    private long sendNanos = System.nanoTime() - REPEAT_INTERVAL.toNanos();

    WorkerAligner(RpcChannels channels) {
        this.channels = channels;
    }

    /** Returns the bytes that the workers can cache together, or -1 if none has reported its size. */
    long estimateCapacityBytes(List<NodeInfo> workers) {
        resourcesByWorker.keySet().retainAll(workers.stream().map(NodeInfo::id).collect(Collectors.toSet()));
        return resourcesByWorker.isEmpty()
                ? -1
                : workers.size() * computePercentile(ScanResources::getCacheBytes, SMALL_CACHE_PERCENT);
    }

    private long computePercentile(ToLongFunction<ScanResources> getValue, int percent) {
        long[] values = resourcesByWorker.values().stream().mapToLong(getValue).toArray();
        return values.length == 0
                ? 0
                : Math.round(Quantiles.percentiles().index(percent).compute(values));
    }

    /** Does not wait for the replies. */
    void alignWorkers(List<NodeInfo> workers, Map<ColumnKey, Long> bytesByColumn, boolean hasChanged) {
        if (!hasChanged && System.nanoTime() - sendNanos < REPEAT_INTERVAL.toNanos()) {
            return;
        }
        sendNanos = System.nanoTime();
        ScanAlignment request = ScanAlignment.newBuilder()
                .setCachedColumns(ColumnSetCodec.encodeColumns(bytesByColumn))
                .setPacedBytesPerSecond(computePercentile(ScanResources::getPacedBytesPerSecond, 50))
                .setPacedReadsPerSecond(computePercentile(ScanResources::getPacedReadsPerSecond, 50))
                .setWorkerCount(workers.size())
                .build();
        for (NodeInfo worker : workers) {
            ChunkServiceGrpc.newStub(channels.getChannel(worker, PriorityClass.BULK))
                    .withDeadlineAfter(REPEAT_INTERVAL)
                    .alignScans(request, new StreamObserver<>() {
                        @Override
                        public void onNext(ScanResources resources) {
                            resourcesByWorker.put(worker.id(), resources);
                        }

                        @Override
                        public void onError(Throwable failure) {
                            // The worker keeps its earlier selection until the next call.
                        }

                        @Override
                        public void onCompleted() {}
                    });
        }
    }
}

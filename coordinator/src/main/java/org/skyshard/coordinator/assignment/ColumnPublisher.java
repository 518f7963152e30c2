package org.skyshard.coordinator.assignment;

import com.google.common.math.Quantiles;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.exchange.ColumnSetCodec;
import org.skyshard.exchange.protocol.CacheCapacity;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.ColumnSets;
import org.skyshard.storage.scan.ColumnKey;

/** Sends the selected columns to the workers, and collects the sizes of their caches. For one thread. */
final class ColumnPublisher {
    /** A worker that has restarted or missed a change is up to date after this time. */
    private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(5);

    /** The selection fits the caches of all but this percentage of the workers. */
    private static final int SMALL_CACHE_PERCENT = 25;

    private final RpcChannels channels;
    private final Map<String, Long> capacitiesByWorker = new ConcurrentHashMap<>();
    private long publishNanos = System.nanoTime() - REPEAT_INTERVAL.toNanos();

    ColumnPublisher(RpcChannels channels) {
        this.channels = channels;
    }

    /** Returns the bytes that the workers can cache together, or -1 if none has reported its size. */
    long estimateCapacityBytes(List<NodeInfo> workers) {
        capacitiesByWorker.keySet().retainAll(workers.stream().map(NodeInfo::id).collect(Collectors.toSet()));
        List<Long> capacities = List.copyOf(capacitiesByWorker.values());
        return capacities.isEmpty()
                ? -1
                : Math.round(workers.size()
                        * Quantiles.percentiles().index(SMALL_CACHE_PERCENT).compute(capacities));
    }

    /** Does not wait for the replies. */
    void publishColumns(List<NodeInfo> workers, Map<ColumnKey, Long> bytesByColumn, boolean hasChanged) {
        if (!hasChanged && System.nanoTime() - publishNanos < REPEAT_INTERVAL.toNanos()) {
            return;
        }
        publishNanos = System.nanoTime();
        ColumnSets request = ColumnSetCodec.encodeColumns(bytesByColumn)
                .setWorkerCount(workers.size())
                .build();
        for (NodeInfo worker : workers) {
            ChunkServiceGrpc.newStub(channels.getChannel(worker, PriorityClass.BULK))
                    .withDeadlineAfter(REPEAT_INTERVAL)
                    .setCachedColumns(request, new StreamObserver<>() {
                        @Override
                        public void onNext(CacheCapacity capacity) {
                            capacitiesByWorker.put(worker.id(), capacity.getByteCount());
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

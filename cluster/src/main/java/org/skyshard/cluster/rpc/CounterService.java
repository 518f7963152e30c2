package org.skyshard.cluster.rpc;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.proto.CounterServiceGrpc;
import org.skyshard.cluster.proto.CounterValues;
import org.skyshard.cluster.proto.EmptyMessage;

/** Serves a node's counters to other nodes. */
public final class CounterService extends CounterServiceGrpc.CounterServiceImplBase {
    private final Counters counters;
    private final long incarnation;

    public CounterService(Counters counters, long incarnation) {
        this.incarnation = incarnation;
        this.counters = counters;
    }

    /** Fetches the counters of any coordinator or worker. */
    public static Map<String, Long> fetchCounters(RpcChannels channels, NodeInfo node) {
        return fetchValues(channels, node).getValuesMap();
    }

    /** Returns the incarnation of the process that answers under the ID and address of {@code node}. */
    public static long fetchIncarnation(RpcChannels channels, NodeInfo node) {
        return fetchValues(channels, node).getIncarnation();
    }

    private static CounterValues fetchValues(RpcChannels channels, NodeInfo node) {
        return RpcErrors.invokeCall(
                () -> CounterServiceGrpc.newBlockingStub(channels.getChannel(node, PriorityClass.INTERACTIVE))
                        .withDeadlineAfter(Duration.ofSeconds(5))
                        .getCounters(EmptyMessage.getDefaultInstance()));
    }

    @Override
    public void getCounters(EmptyMessage request, StreamObserver<CounterValues> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> CounterValues.newBuilder()
                        .setIncarnation(incarnation)
                        .putAllValues(counters.createSnapshot())
                        .build());
    }
}

package org.skyshard.coordinator.forwarding;

import com.google.common.collect.Lists;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.Concurrency;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.Lane;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.job.StoredTables;
import org.skyshard.coordinator.protocol.ForwardedQuery;
import org.skyshard.coordinator.protocol.ForwardedRequest;
import org.skyshard.coordinator.protocol.ForwardingServiceGrpc;
import org.skyshard.coordinator.protocol.ResultFrame;
import org.skyshard.coordinator.protocol.ResultHeader;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.partial.FrameCodec;

/** Obtains results from a {@link PeerService}. A wait ends when the peer leaves the membership. Thread-safe. */
final class PeerClient {
    /** A result with more rows is read on the bulk connection, so that it delays no forwarded lookup. */
    private static final int MAXIMUM_INTERACTIVE_ROW_COUNT = 10_000;

    private final NodeRuntime runtime;

    PeerClient(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    QueryResult executeQuery(NodeInfo peer, QueryRequest request) {
        ForwardedQuery.Builder query = ForwardedQuery.newBuilder()
                .setUser(request.user())
                .setSql(request.sql())
                .addAllUploads(Lists.transform(request.uploads(), StoredTables::encodeTable));
        request.rowLimit().ifPresent(query::setRowLimit);
        return openResult(peer, ForwardedRequest.newBuilder().setQuery(query).build());
    }

    QueryResult openJobResult(NodeInfo peer, String jobId) {
        return openResult(peer, ForwardedRequest.newBuilder().setJobId(jobId).build());
    }

    private QueryResult openResult(NodeInfo peer, ForwardedRequest request) {
        runtime.getCounters().getCounter("forwarded_requests").increment();
        BlockingClientCall<?, ResultHeader> call =
                createStub(peer, Lane.INTERACTIVE).openResult(request);
        Runnable cancellation = () -> call.cancel("the result is no longer needed", null);
        try {
            ResultHeader header = readMessage(peer, call);
            if (header == null) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, peer.id() + " ended a forwarded request without a result");
            }
            return new StreamedResult(
                    header.getRelease(),
                    StoredTables.decodeColumns(header.getColumnsList()),
                    header.getRowCount(),
                    header.getOverflow(),
                    () -> openRows(peer, header),
                    cancellation);
        } catch (RuntimeException failure) {
            cancellation.run();
            throw failure;
        }
    }

    private BatchSource openRows(NodeInfo peer, ResultHeader header) {
        BlockingClientCall<?, ResultFrame> call = createStub(
                        peer, header.getRowCount() > MAXIMUM_INTERACTIVE_ROW_COUNT ? Lane.BULK : Lane.INTERACTIVE)
                .readResult(header.getHandle());
        FrameCodec.Reader decoder = new FrameCodec.Reader();
        return new BatchSource() {
            @Override
            public @Nullable Batch readBatch() {
                ResultFrame frame = readMessage(peer, call);
                return frame == null ? null : decoder.readFrame(frame.getData().newInput());
            }

            @Override
            public void close() {
                call.cancel("the reader was closed", null);
            }
        };
    }

    private <T> @Nullable T readMessage(NodeInfo peer, BlockingClientCall<?, T> call) {
        while (true) {
            try {
                return call.read(NodeCalls.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                NodeCalls.checkRegistered(runtime.getMembership(), peer);
            } catch (InterruptedException interruption) {
                throw Concurrency.restoreInterrupt(interruption);
            } catch (StatusException failure) {
                throw RpcErrors.toSkyshardException(failure);
            }
        }
    }

    private ForwardingServiceGrpc.ForwardingServiceBlockingV2Stub createStub(NodeInfo peer, Lane lane) {
        return ForwardingServiceGrpc.newBlockingV2Stub(runtime.getChannels().getChannel(peer, lane));
    }
}

package org.skyshard.coordinator.forwarding;

import com.google.common.collect.Lists;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.coordinator.job.store.StoredTables;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.protocol.ForwardedQuery;
import org.skyshard.coordinator.protocol.ForwardedRequest;
import org.skyshard.coordinator.protocol.ForwardingServiceGrpc;
import org.skyshard.coordinator.protocol.ResultFrame;
import org.skyshard.coordinator.protocol.ResultHandle;
import org.skyshard.coordinator.protocol.ResultHeader;
import org.skyshard.coordinator.protocol.RowGroupRequest;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.StoredRowGroup;
import org.skyshard.executor.api.FrameCodec;

/** Obtains results from a {@link PeerService}. A wait fails with UNAVAILABLE when the peer answers no probe. Thread-safe. */
final class PeerClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Counters counters;
    private final RpcChannels channels;
    private final NodeHealth health;
    private final ForwardingBudget budget;

    PeerClient(Counters counters, RpcChannels channels, NodeHealth health, MemoryPool forwardingMemory) {
        budget = new ForwardingBudget(forwardingMemory);
        this.counters = counters;
        this.channels = channels;
        this.health = health;
    }

    QueryResult executeQuery(NodeInfo peer, QueryRequest request) {
        long uploadBytes = request.uploads().stream()
                .flatMap(table -> table.batches().stream())
                .mapToLong(Batches::getByteSize)
                .sum();
        try (AdmissionQueue.Ticket _ =
                budget.reserveBytes(request.user(), request.sql().length() + uploadBytes)) {
            return sendQuery(peer, request);
        }
    }

    private QueryResult sendQuery(NodeInfo peer, QueryRequest request) {
        ForwardedQuery.Builder query = ForwardedQuery.newBuilder()
                .setUser(request.user())
                .setSql(request.sql())
                .setIdempotencyKey(request.idempotencyKey())
                .setDefaultRelease(request.defaultRelease())
                .setRole(request.role().name())
                .addAllGroups(request.groups())
                .addAllUploads(Lists.transform(request.uploads(), StoredTables::encodeTable));
        request.rowLimit().ifPresent(query::setRowLimit);
        return openResult(peer, ForwardedRequest.newBuilder().setQuery(query).build());
    }

    QueryResult openJobResult(NodeInfo peer, String jobId) {
        return openResult(peer, ForwardedRequest.newBuilder().setJobId(jobId).build());
    }

    private QueryResult openResult(NodeInfo peer, ForwardedRequest request) {
        counters.getCounter("forwarded_requests").increment();
        BlockingClientCall<?, ResultHeader> call =
                createStub(peer, PriorityClass.INTERACTIVE).openResult(request);
        Runnable cancellation = () -> call.cancel("the result is no longer needed", null);
        try {
            ResultHeader header = readMessage(peer, call, QueryRouter.MAXIMUM_RESTART_AGE);
            if (header == null) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, peer.id() + " ended a forwarded request without a result");
            }
            return new StreamedResult(
                            header.getRelease(),
                            StoredTables.decodeColumns(header.getColumnsList()),
                            header.getRowCount(),
                            header.getOverflow(),
                            (firstRow, rowCount) -> new RowRangeSource(
                                    openRows(peer, header, firstRow, rowCount),
                                    header.hasHandle() ? 0 : firstRow,
                                    rowCount),
                            header.getHasRowGroups() ? createRowGroupSource(peer, header.getHandle()) : null,
                            cancellation)
                    .setByteCount(header.getByteCount());
        } catch (RuntimeException failure) {
            cancellation.run();
            throw failure;
        }
    }

    private RowGroupSource createRowGroupSource(NodeInfo peer, ResultHandle handle) {
        return new RowGroupSource() {
            @Override
            public List<StoredRowGroup> listRowGroups(long firstRow, long rowCount, int maximumCount) {
                RowGroupRequest request = RowGroupRequest.newBuilder()
                        .setHandle(handle.toBuilder().setFirstRow(firstRow).setRowCount(rowCount))
                        .setMaximumCount(maximumCount)
                        .build();
                return readSingleMessage(
                                peer, createStub(peer, PriorityClass.BULK).listRowGroups(request))
                        .getRowGroupsList();
            }

            @Override
            public void readRowGroup(StoredRowGroup rowGroup, byte[] target) {
                RowGroupRequest request = RowGroupRequest.newBuilder()
                        .setHandle(handle)
                        .setRowGroup(rowGroup)
                        .build();
                readSingleMessage(peer, createStub(peer, PriorityClass.BULK).readRowGroup(request))
                        .getData()
                        .copyTo(target, 0);
            }
        };
    }

    private <T> T readSingleMessage(NodeInfo peer, BlockingClientCall<?, T> call) {
        try {
            return Objects.requireNonNull(readMessage(peer, call, Duration.ZERO));
        } finally {
            call.cancel("the call has ended", null);
        }
    }

    /** Returns all rows of a result without a handle, and otherwise the range. */
    private BatchSource openRows(NodeInfo peer, ResultHeader header, long firstRow, long rowCount) {
        FrameCodec.Reader decoder = new FrameCodec.Reader();
        if (!header.hasHandle()) {
            Iterator<ResultFrame> frames = header.getFramesList().iterator();
            return () ->
                    frames.hasNext() ? decoder.readFrame(frames.next().getData().newInput()) : null;
        }
        BlockingClientCall<?, ResultFrame> call = createStub(peer, PriorityClass.BULK)
                .readResult(header.getHandle().toBuilder()
                        .setFirstRow(firstRow)
                        .setRowCount(rowCount)
                        .build());
        return new BatchSource() {
            @Override
            public @Nullable Batch readBatch() {
                ResultFrame frame = readMessage(peer, call, Duration.ZERO);
                return frame == null ? null : decoder.readFrame(frame.getData().newInput());
            }

            @Override
            public void close() {
                call.cancel("the reader was closed", null);
            }
        };
    }

    /** During {@code restartPeriod} a short silence ends the wait, and afterwards only the loss of the peer. */
    private <T> @Nullable T readMessage(NodeInfo peer, BlockingClientCall<?, T> call, Duration restartPeriod) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.read(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                health.requestProbe(peer.id());
                if (health.findSurvivingNode(peer.id()).isEmpty()
                        || (System.nanoTime() - startNanos < restartPeriod.toNanos()
                                && health.listSilentNodes(RouteSelector.SILENCE_TIMEOUT)
                                        .contains(peer.id()))) {
                    throw new SkyshardException(ErrorCode.UNAVAILABLE, "coordinator " + peer.id() + " does not answer");
                }
            } catch (InterruptedException interruption) {
                throw Concurrency.restoreInterrupt(interruption);
            } catch (StatusException failure) {
                throw RpcErrors.toSkyshardException(failure);
            }
        }
    }

    private ForwardingServiceGrpc.ForwardingServiceBlockingV2Stub createStub(
            NodeInfo peer, PriorityClass priorityClass) {
        return ForwardingServiceGrpc.newBlockingV2Stub(channels.getChannel(peer, priorityClass));
    }
}

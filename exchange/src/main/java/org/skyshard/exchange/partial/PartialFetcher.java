package org.skyshard.exchange.partial;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.ReadPartialsRequest;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.skyshard.executor.output.RoutedRowSource;

/** Fetches one partition of partial results from wherever they are: inline, on this node or on others. */
public final class PartialFetcher {
    /** Replaces a reset connection, but neither waits for a lost holder nor repeats a read that has timed out. */
    private static final RetryPolicy RESULT_POLICY = new RetryPolicy(TimeUnit.SECONDS.toNanos(10), 1, () -> {});

    private final Membership membership;
    private final String nodeId;
    private final RpcChannels channels;
    private final ReplicatedFiles replicatedFiles;
    private final QueryScopes scopes;
    private final int directHolderLimit;
    private final LongAdder relayedTransferCount;
    private final LongAdder routedRowCount;

    public PartialFetcher(
            NodeConfiguration configuration,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            ReplicatedFiles replicatedFiles,
            QueryScopes scopes) {
        this.nodeId = configuration.id();
        this.membership = membership;
        this.channels = channels;
        this.replicatedFiles = replicatedFiles;
        this.scopes = scopes;
        this.directHolderLimit = configuration.settings().getValue(NodeSettings.QUERY_DIRECT_PRODUCERS);
        this.relayedTransferCount = counters.getCounter("relayed_transfers");
        this.routedRowCount = counters.getCounter("routed_rows_received");
    }

    /** Returns one partition of the output of stage {@code stageId}, which is an input of the task; all its partitions if it coalesces its units. */
    public PartialReader openInput(TaskRequest request, int stageId, int partition, RetryPolicy policy) {
        return openInputShares(request, stageId, partition, policy, 1).getFirst();
    }

    /** As {@link #openInput}, divided between 1 to {@code maximumCount} readers that different threads may use. */
    public List<PartialReader> openInputShares(
            TaskRequest request, int stageId, int partition, RetryPolicy policy, int maximumCount) {
        String queryId = request.getQuery().getId();
        PartialList input = request.getInputsOrThrow(stageId);
        List<Integer> partitions = request.getCoalescesUnits()
                ? Ints.asList(UnitSets.decode(request.getUnits()).toArray())
                : List.of(partition);
        List<Transfer> transfers = new ArrayList<>(
                Transfer.planRelayed(input.getPartialsList(), directHolderLimit, nodeId, request.getStageTaskCount()));
        if (input.getPartitioned()) {
            // Otherwise all consumers would read from the same producer at the same time.
            Collections.rotate(
                    transfers,
                    Hashing.murmur3_32_fixed().hashUnencodedChars(nodeId).asInt());
        }
        Function<Transfer, FrameStream> openStream = transfer -> new ResumingFrames(
                transfer.partials(),
                openTransfer(queryId, transfer, partitions),
                partial -> openDirect(queryId, List.of(updateAddress(partial)), partitions),
                policy);
        int shareCount = Math.clamp(transfers.size(), 1, maximumCount);
        return IntStream.range(0, shareCount)
                .mapToObj(share -> transfers.subList(
                        transfers.size() * share / shareCount, transfers.size() * (share + 1) / shareCount))
                .map(share -> new PartialReader(new TransferSequence(share, openStream)))
                .toList();
    }

    /** Returns the rows of a synchronous result. It reads no replica, whose frames may have another order. */
    public PartialReader openResult(String queryId, List<Partial> partials) {
        List<Integer> partitions = List.of(0);
        List<Partial> originals = partials.stream()
                .map(partial -> partial.getReplicasCount() == 0
                        ? partial
                        : partial.toBuilder().clearReplicas().build())
                .toList();
        return new PartialReader(new TransferSequence(
                Transfer.planDirect(originals),
                transfer -> new ResumingFrames(
                        transfer.partials(),
                        openTransfer(queryId, transfer, partitions),
                        partial -> openDirect(queryId, List.of(partial), partitions),
                        RESULT_POLICY)));
    }

    /** A holder that has restarted may listen on another port. */
    private Partial updateAddress(Partial partial) {
        try {
            return membership
                    .findNode(partial.getHolderId())
                    .map(holder -> partial.toBuilder()
                            .setHolderAddress(holder.getAddress())
                            .build())
                    .orElse(partial);
        } catch (SkyshardException _) {
            return partial;
        }
    }

    /**
     * Returns the rows that the partials of a CHUNK output have for the task's chunks, each once. After an adoption, the task
     * has fewer chunks than the partials' {@code routed_chunks}.
     */
    public BatchSource openRoutedInput(TaskRequest request, int stageId, RetryPolicy policy) {
        String queryId = request.getQuery().getId();
        RoaringBitmap taskChunks = UnitSets.decode(request.getUnits());
        List<Transfer> transfers = request.getInputsOrThrow(stageId).getPartialsList().stream()
                .filter(partial -> RoaringBitmap.intersects(UnitSets.decode(partial.getRoutedChunks()), taskChunks))
                .map(partial -> new Transfer(List.of(partial), partial))
                .toList();
        FrameStream frames = new TransferSequence(transfers, transfer -> {
            List<Integer> chunks = Ints.asList(
                    RoaringBitmap.and(UnitSets.decode(transfer.contact().getRoutedChunks()), taskChunks)
                            .toArray());
            return new ResumingFrames(
                    transfer.partials(),
                    openTransfer(queryId, transfer, chunks),
                    partial -> openDirect(queryId, List.of(updateAddress(partial)), chunks),
                    policy);
        });
        return new RoutedRowSource(new PartialReader(frames), taskChunks::contains, routedRowCount::add);
    }

    /** Returns rows of a job's stored result. */
    public BatchSource openStoredRows(StoredRows rows) {
        return StoredRowReader.openRows(rows, replicatedFiles::openRange);
    }

    FrameStream openDirect(String queryId, List<Partial> partials, List<Integer> partitions) {
        return openSequence(queryId, Transfer.planDirect(partials), partitions);
    }

    /**
     * Returns the response to another node's request, which ends with the first failure. Its calls to other holders
     * belong to the request's gRPC context, and end with it.
     */
    public Iterator<Frames> serveRequest(ReadPartialsRequest request) {
        if (request.getWholeFiles()) {
            return PartialCopier.readFiles(scopes, request);
        }
        List<Partial> partials = request.getPartialsList();
        if (partials.stream().anyMatch(partial -> !partial.getHolderId().equals(nodeId))) {
            relayedTransferCount.increment();
        }
        FrameStream stream = openDirect(request.getQueryId(), partials, request.getPartitionsList());
        return new AbstractIterator<>() {
            private boolean failed;

            @Override
            protected @Nullable Frames computeNext() {
                Frames.Builder message = Frames.newBuilder();
                try {
                    ByteString frames = failed ? null : stream.readFrames();
                    if (frames == null) {
                        return endOfData();
                    }
                    message.setData(frames);
                } catch (RuntimeException e) {
                    failed = true;
                    message.setFailure(Failures.toMessage(SkyshardException.classify(e)));
                }
                return message.setPartialIndex(partials.indexOf(stream.getSource()))
                        .build();
            }
        };
    }

    private FrameStream openSequence(String queryId, List<Transfer> transfers, List<Integer> partitions) {
        return new TransferSequence(transfers, transfer -> openTransfer(queryId, transfer, partitions));
    }

    private FrameStream openTransfer(String queryId, Transfer transfer, List<Integer> partitions) {
        Partial contact = transfer.contact();
        String holderId = contact.getHolderId();
        if (holderId.isEmpty()) {
            return new LocalFrames(
                    contact,
                    () -> Iterators.transform(
                            partitions.iterator(),
                            partition -> contact.getInlinePartitionsOrDefault(partition, ByteString.EMPTY)));
        }
        if (holderId.equals(nodeId)) {
            return transfer.partials().size() > 1
                    ? openSequence(queryId, Transfer.planSeparate(transfer.partials()), partitions)
                    : new LocalFrames(contact, () -> readLocalFiles(queryId, contact, partitions));
        }
        return openRemote(
                transfer, ReadPartialsRequest.newBuilder().setQueryId(queryId).addAllPartitions(partitions));
    }

    RemoteFrames openRemote(Transfer transfer, ReadPartialsRequest.Builder request) {
        Partial contact = transfer.contact();
        return new RemoteFrames(
                transfer,
                TaskServiceGrpc.newBlockingV2Stub(channels.getChannel(
                                contact.getHolderId(), HostAndPort.fromString(contact.getHolderAddress())))
                        .readPartials(
                                request.addAllPartials(transfer.partials()).build()));
    }

    private Iterator<ByteString> readLocalFiles(String queryId, Partial partial, List<Integer> partitions) {
        return Iterators.concat(Iterators.transform(
                Partials.listFileNames(partial).iterator(),
                name -> scopes.readFile(queryId, name, file -> file.readPartitions(partitions))));
    }

    /** Joins small extents, since each result becomes one message. */
    private static final class LocalFrames implements FrameStream {
        private static final int MINIMUM_MESSAGE_BYTES = 128 << 10;

        /** Bounds the disk reads between two messages, which the reader's timeout must allow for. */
        private static final int MAXIMUM_EXTENT_COUNT = 32;

        private final Partial partial;
        private final Supplier<Iterator<ByteString>> frames;

        LocalFrames(Partial partial, Supplier<Iterator<ByteString>> openFrames) {
            this.partial = partial;
            this.frames = Suppliers.memoize(openFrames::get);
        }

        @Override
        public @Nullable ByteString readFrames() {
            Iterator<ByteString> extents = frames.get();
            if (!extents.hasNext()) {
                return null;
            }
            ByteString message = extents.next();
            for (int count = 1;
                    count < MAXIMUM_EXTENT_COUNT && message.size() < MINIMUM_MESSAGE_BYTES && extents.hasNext();
                    count++) {
                message = message.concat(extents.next());
            }
            return message;
        }

        @Override
        public Partial getSource() {
            return partial;
        }
    }
}

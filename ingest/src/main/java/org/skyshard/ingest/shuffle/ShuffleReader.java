package org.skyshard.ingest.shuffle;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BlockCodec;
import org.skyshard.ingest.proto.Block;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.FetchResponse;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.Producer;

/** Reads partitions of earlier phases' output from the workers that hold their accepted units. Thread-safe. */
public final class ShuffleReader {
    public interface BlockConsumer {
        /** The consumer may retain the rows. */
        void acceptBlock(int unit, Batch rows);
    }

    /** A requested page; {@code response} is null for this worker, whose pages are read on demand. */
    private record Fetch(
            Peer worker,
            List<Integer> units,
            FetchRequest request,
            @Nullable Future<FetchResponse> response) {}

    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int MAXIMUM_FETCH_COUNT = 4;

    private final NodeInfo localNode;
    private final RpcChannels channels;
    private final UnitStore store;
    private final PhaseContext context;
    private final Predicate<Peer> isLive;

    public ShuffleReader(
            NodeInfo localNode, RpcChannels channels, UnitStore store, PhaseContext context, Predicate<Peer> isLive) {
        this.localNode = localNode;
        this.channels = channels;
        this.store = store;
        this.context = context;
        this.isLive = isLive;
    }

    /**
     * Passes one partition of the units {@code [firstUnit, endUnit)} to the consumer. Units come in any order, but the
     * blocks of each are consecutive and in the order in which they were written.
     */
    public void readPartition(Phase phase, int firstUnit, int endUnit, int partition, BlockConsumer consumer) {
        List<Producer> producers = new ArrayList<>(context.getProducersList());
        producers.removeIf(producer -> producer.getPhase() != phase);
        // Consumers start at different producers.
        Collections.rotate(producers, HashCommon.mix(partition));
        Deque<Fetch> fetches = new ArrayDeque<>();
        try {
            for (Producer producer : producers) {
                int start = countUnitsBefore(producer, firstUnit);
                int end = countUnitsBefore(producer, endUnit);
                if (start < end) {
                    fetches.addLast(startFetch(
                            producer.getWorker(),
                            producer.getUnitsList().subList(start, end),
                            FetchRequest.newBuilder()
                                    .setKey(context.getKey().toBuilder().setPhase(phase))
                                    .addAllFingerprints(
                                            producer.getFingerprintsList().subList(start, end))
                                    .setPartition(partition)
                                    .build()));
                }
                while (fetches.size() >= MAXIMUM_FETCH_COUNT) {
                    consumePage(fetches, consumer);
                }
            }
            while (!fetches.isEmpty()) {
                consumePage(fetches, consumer);
            }
        } finally {
            fetches.stream().map(Fetch::response).filter(Objects::nonNull).forEach(response -> response.cancel(true));
        }
    }

    private static int countUnitsBefore(Producer producer, int unit) {
        int index = Collections.binarySearch(producer.getUnitsList(), unit);
        return index >= 0 ? index : -index - 1;
    }

    private Fetch startFetch(Peer worker, List<Integer> units, FetchRequest request) {
        return new Fetch(
                worker,
                units,
                request,
                worker.getId().equals(localNode.id())
                        ? null
                        : IngestGrpc.newFutureStub(channels.getChannel(Peers.toNodeInfo(worker), PriorityClass.BULK))
                                .withDeadlineAfter(FETCH_TIMEOUT)
                                .fetchBlocks(request));
    }

    private void consumePage(Deque<Fetch> fetches, BlockConsumer consumer) {
        FetchResponse response = RpcErrors.invokeCall(() -> waitForPage(fetches.getFirst()));
        Fetch fetch = fetches.removeFirst();
        if (response.getNextSlot() != 0) {
            fetches.addFirst(startFetch(
                    fetch.worker(),
                    fetch.units(),
                    fetch.request().toBuilder()
                            .setFirstIndex(response.getNextIndex())
                            .setFirstSlot(response.getNextSlot())
                            .build()));
        }
        for (Block block : response.getBlocksList()) {
            byte[] bytes = block.getRows().toByteArray();
            if (UnitFile.computeChecksum(ByteBuffer.wrap(bytes)) != block.getChecksum()) {
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA,
                        "checksum mismatch in a block from " + fetch.worker().getId());
            }
            consumer.acceptBlock(fetch.units().get(block.getUnitIndex()), BlockCodec.decode(bytes));
        }
    }

    private FetchResponse waitForPage(Fetch fetch) throws ExecutionException, InterruptedException {
        Future<FetchResponse> response = fetch.response();
        if (response == null) {
            return store.fetchBlocks(fetch.request());
        }
        while (true) {
            try {
                return response.get(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                if (!isLive.test(fetch.worker())) {
                    throw new SkyshardException(
                            ErrorCode.UNAVAILABLE, "worker " + fetch.worker().getId() + " has left the load", e);
                }
            }
        }
    }
}

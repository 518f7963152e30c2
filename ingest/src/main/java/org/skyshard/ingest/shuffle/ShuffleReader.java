package org.skyshard.ingest.shuffle;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.ingest.Peers;
import org.skyshard.ingest.proto.Block;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.FetchResponse;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.Producer;

/** Reads partitions of the previous phase's output from the workers that hold its accepted units. Thread-safe. */
public final class ShuffleReader {
    public interface BlockConsumer {
        /** See {@link Block#getSequence}. */
        void acceptBlock(long sequence, Batch rows);
    }

    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(2);

    private final NodeRuntime runtime;
    private final UnitStore store;
    private final PhaseKey key;
    private final List<Producer> producers;

    public ShuffleReader(NodeRuntime runtime, UnitStore store, PhaseContext context) {
        this.runtime = runtime;
        this.store = store;
        key = context.getKey().toBuilder().setPhase(context.getInputPhase()).build();
        producers = new ArrayList<>(context.getProducersList());
        // Consumers start at different producers.
        Collections.rotate(producers, runtime.getLocalNode().id().hashCode());
    }

    /** Passes every block of the partition to the consumer, in any order. */
    public void readPartition(long partition, BlockConsumer consumer) {
        for (Producer producer : producers) {
            FetchRequest.Builder request = FetchRequest.newBuilder()
                    .setKey(key)
                    .setUnits(producer.getUnits())
                    .setPartition(partition);
            FetchResponse response;
            do {
                response = fetchPage(producer.getWorker(), request.build());
                for (Block block : response.getBlocksList()) {
                    ByteBuffer bytes = block.getBatch().asReadOnlyByteBuffer();
                    if (UnitFile.computeChecksum(bytes) != block.getChecksum()) {
                        throw new SkyshardException(
                                ErrorCode.CORRUPT_DATA,
                                "checksum mismatch in a block from "
                                        + producer.getWorker().getId());
                    }
                    consumer.acceptBlock(block.getSequence(), BatchCodec.decode(bytes));
                }
                request.setFirstUnit(response.getNextUnit()).setFirstBlock(response.getNextBlock());
            } while (response.getHasMore());
        }
    }

    private FetchResponse fetchPage(Peer worker, FetchRequest request) {
        if (worker.getId().equals(runtime.getLocalNode().id())) {
            return store.fetchBlocks(request);
        }
        return RpcErrors.invokeCall(() -> Peers.createStub(runtime, Peers.toNodeInfo(worker))
                .withDeadlineAfter(FETCH_TIMEOUT)
                .fetchBlocks(request));
    }
}

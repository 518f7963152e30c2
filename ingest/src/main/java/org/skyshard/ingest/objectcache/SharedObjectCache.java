package org.skyshard.ingest.objectcache;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.ExecutorService;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.s3.RangeReader;
import org.skyshard.cluster.s3.S3Object;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.task.ExecutionThreads;
import org.skyshard.ingest.proto.ObjectBytes;
import org.skyshard.ingest.proto.ObjectRange;
import org.skyshard.ingest.shuffle.Peers;
import org.skyshard.storage.release.IdKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the three passes of a load download each byte once, although they read it on different workers. Rendezvous hashing assigns each block of an
 * object to one worker, which caches it. If that worker fails, the reader asks the store itself. Thread-safe.
 */
public final class SharedObjectCache implements RangeReader, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedObjectCache.class);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
    private static final int THREAD_COUNT = 32;

    /** A read of this byte of a block starts the downloads of the next blocks. Reads of a file's header end before it. */
    private static final int PREFETCH_OFFSET = 256 << 10;

    private static final int PREFETCHED_BLOCK_COUNT = 3;

    private final S3Store store = S3Store.getInstance();
    private final ExecutorService downloadExecutor = ExecutionThreads.createBulkPool("object-download", THREAD_COUNT);
    private final ExecutorService requestExecutor = ExecutionThreads.createBulkPool("object-request", THREAD_COUNT);

    /** Separate from {@link #requestExecutor}, because two workers' prefetches must not wait for each other. */
    private final ExecutorService prefetchExecutor = ExecutionThreads.createBulkPool("object-prefetch", 4);

    private final NodeInfo localNode;
    private final Membership membership;
    private final RpcChannels channels;
    private final BlockCache blocks;

    public SharedObjectCache(
            Settings settings, NodeInfo localNode, Membership membership, RpcChannels channels, FileStore files) {
        this.localNode = localNode;
        this.membership = membership;
        this.channels = channels;
        double spaceFraction = settings.getValue(NodeSettings.S3_CACHE_PERCENT) / 100;
        blocks = new BlockCache(
                store, files::createTemporaryPath, files::getAvailableBytes, spaceFraction, downloadExecutor);
        // The nodes of a warm-up share the process, but have no endpoint.
        if (spaceFraction > 0 && settings.findValue(NodeSettings.S3_ENDPOINT).isPresent()) {
            store.setCache(this);
        }
    }

    /** See {@link BlockCache#evictUnneededBlocks}. */
    public void evictUnneededBlocks(boolean isLoading) {
        blocks.evictUnneededBlocks(isLoading, IDLE_TIMEOUT);
    }

    @Override
    public void readRange(S3Object object, long offset, ByteBuffer target) throws IOException {
        for (long position = offset; target.hasRemaining(); ) {
            int blockOffset = (int) (position % BlockCache.BLOCK_BYTES);
            int byteCount =
                    Math.min(target.remaining(), Math.min(PREFERRED_RANGE_BYTES, BlockCache.BLOCK_BYTES - blockOffset));
            if (blockOffset <= PREFETCH_OFFSET && PREFETCH_OFFSET < blockOffset + byteCount) {
                for (long distance = 1; distance <= PREFETCHED_BLOCK_COUNT; distance++) {
                    prefetchBytes(object, position - blockOffset + distance * BlockCache.BLOCK_BYTES);
                }
            }
            readFromOwner(object, position, target.slice(target.position(), byteCount));
            target.position(target.position() + byteCount);
            position += byteCount;
        }
    }

    /** Answers the request of another worker. */
    public void sendRange(ObjectRange range, StreamObserver<ObjectBytes> observer) {
        requestExecutor.execute(() -> RpcErrors.sendResponse(observer, () -> {
            ByteBuffer bytes = ByteBuffer.allocate(range.getByteCount());
            blocks.readRange(
                    new S3Object(range.getLocation(), range.getObjectSize(), range.getEntityTag()),
                    range.getOffset(),
                    bytes);
            return ObjectBytes.newBuilder()
                    .setBytes(UnsafeByteOperations.unsafeWrap(bytes.array()))
                    .build();
        }));
    }

    @Override
    public void close() {
        prefetchExecutor.shutdownNow();
        requestExecutor.shutdownNow();
        downloadExecutor.shutdown();
    }

    @Override
    public void prefetchBytes(S3Object object, long offset) {
        if (offset < object.size()) {
            var _ = prefetchExecutor.submit(() -> {
                readFromOwner(object, offset, ByteBuffer.allocate(0));
                return null;
            });
        }
    }

    private void readFromOwner(S3Object object, long offset, ByteBuffer target) throws IOException {
        NodeInfo owner = findOwner(object, offset / BlockCache.BLOCK_BYTES);
        if (owner.id().equals(localNode.id())) {
            blocks.readRange(object, offset, target);
            return;
        }
        try {
            Peers.createStub(channels, owner)
                    .withDeadlineAfter(PEER_TIMEOUT)
                    .readObjectRange(ObjectRange.newBuilder()
                            .setLocation(object.location())
                            .setObjectSize(object.size())
                            .setEntityTag(object.entityTag())
                            .setOffset(offset)
                            .setByteCount(target.remaining())
                            .build())
                    .getBytes()
                    .copyTo(target);
        } catch (StatusRuntimeException e) {
            LOG.debug("worker {} did not send a range of {}: {}", owner.id(), object.location(), e.getMessage());
            store.readRange(object, offset, target);
        }
    }

    private NodeInfo findOwner(S3Object object, long blockIndex) {
        long blockHash = IdKeys.getKey(object.location().hashCode()) + blockIndex;
        return membership.getWorkers().stream()
                .max(Comparator.comparingLong(worker ->
                        IdKeys.getKey(IdKeys.getKey(blockHash) + worker.id().hashCode())))
                .orElse(localNode);
    }
}

package org.skyshard.ingest.objectcache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.s3.S3Object;
import org.skyshard.cluster.s3.S3Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of objects on one worker's disks. Evicts in LRU order: a frequency-based cache would keep finished blocks and drop new ones.
 * A block without space, or with a damaged file, is read from the store. Thread-safe.
 */
public final class BlockCache {
    public static final int BLOCK_BYTES = 4 << 20;

    /** In a smaller cache, the columns of a Parquet file would evict each other's blocks. */
    private static final long MINIMUM_CAPACITY_BYTES = 64L * BLOCK_BYTES;

    /** With the next constant, this limits the entries to a twentieth of the heap. */
    private static final int MINIMUM_ENTRY_WEIGHT = 256 << 10;

    private static final long MAXIMUM_CAPACITY_BYTES = 32 * Runtime.getRuntime().maxMemory();
    private static final Logger LOG = LoggerFactory.getLogger(BlockCache.class);

    private record Block(S3Object object, long start) {
        int getByteCount() {
            return (int) Math.min(BLOCK_BYTES, object.size() - start);
        }

        int getWeight() {
            return Math.max(MINIMUM_ENTRY_WEIGHT, getByteCount());
        }
    }

    private final S3Store store;
    private final Supplier<Path> createTemporaryPath;
    private final LongSupplier getAvailableBytes;
    private final double spaceFraction;
    private final Executor downloadExecutor;
    private final Map<Block, CompletableFuture<BlockFile>> files = new LinkedHashMap<>(16, 0.75f, true);
    private long totalWeight;
    private long capacityBytes;
    private volatile boolean isActive;
    private volatile long lastReadNanos;

    /** The cache takes at most {@code spaceFraction} of the space that would be available without it, as of the last {@link #evictUnneededBlocks}. */
    public BlockCache(
            S3Store store,
            Supplier<Path> createTemporaryPath,
            LongSupplier getAvailableBytes,
            double spaceFraction,
            Executor downloadExecutor) {
        this.store = store;
        this.createTemporaryPath = createTemporaryPath;
        this.getAvailableBytes = getAvailableBytes;
        this.spaceFraction = spaceFraction;
        this.downloadExecutor = downloadExecutor;
    }

    /**
     * Evicts blocks as the disks fill. Evicts all if nothing was read for {@code idleTimeout}, unless {@code isLoading}: a worker without
     * units does not know about the load whose blocks it caches.
     */
    public void evictUnneededBlocks(boolean isLoading, Duration idleTimeout) {
        if (isActive) {
            updateCapacity(isLoading || System.nanoTime() - lastReadNanos < idleTimeout.toNanos());
        }
    }

    private void updateCapacity(boolean isNeeded) {
        long availableBytes = isNeeded ? getAvailableBytes.getAsLong() : 0;
        synchronized (this) {
            long limit = Math.min(MAXIMUM_CAPACITY_BYTES, (long) ((availableBytes + totalWeight) * spaceFraction));
            capacityBytes = availableBytes == 0 || limit < MINIMUM_CAPACITY_BYTES ? 0 : limit;
            isActive = isNeeded;
            evictBlocks();
        }
    }

    /** The range is within one block. If it is empty, this only starts the block's download. */
    public void readRange(S3Object object, long offset, ByteBuffer target) throws IOException {
        lastReadNanos = System.nanoTime();
        if (!isActive) {
            updateCapacity(true);
        }
        Block block = new Block(object, offset / BLOCK_BYTES * BLOCK_BYTES);
        CompletableFuture<BlockFile> file = findOrDownloadBlock(block);
        if (file != null && target.hasRemaining()) {
            try {
                file.get().readRange((int) (offset - block.start()), target);
            } catch (InterruptedException e) {
                throw Concurrency.restoreInterrupt(e);
            } catch (ExecutionException | IOException e) {
                discardBlock(block, file);
                // After a failure of the store, the direct read gives the error.
                LOG.debug("cannot use the cached block {}: {}", block, e.getMessage());
            }
        }
        store.readRange(object, offset, target);
    }

    private synchronized @Nullable CompletableFuture<BlockFile> findOrDownloadBlock(Block block) {
        if (capacityBytes == 0) {
            return null;
        }
        CompletableFuture<BlockFile> file = files.get(block);
        if (file == null) {
            file = CompletableFuture.supplyAsync(() -> downloadBlock(block), downloadExecutor);
            files.put(block, file);
            totalWeight += block.getWeight();
            evictBlocks();
        }
        return file;
    }

    private BlockFile downloadBlock(Block block) {
        BlockFile file = new BlockFile(createTemporaryPath.get(), block.getByteCount());
        try {
            store.readRange(block.object(), block.start(), file.byteCount(), file::writeContents);
            return file;
        } catch (IOException | RuntimeException e) {
            deleteFile(file);
            throw new CompletionException(e);
        }
    }

    private void evictBlocks() {
        while (totalWeight > capacityBytes) {
            var eldest = files.entrySet().iterator().next();
            discardBlock(eldest.getKey(), eldest.getValue());
        }
    }

    private synchronized void discardBlock(Block block, CompletableFuture<BlockFile> file) {
        if (files.remove(block, file)) {
            totalWeight -= block.getWeight();
            var _ = file.thenAcceptAsync(BlockCache::deleteFile, downloadExecutor);
        }
    }

    /** A node also empties its temporary directory when it starts. */
    private static void deleteFile(BlockFile file) {
        var _ = file.path().toFile().delete();
    }
}

package org.skyshard.storage.parquet.directory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;

/** The verified directory blocks of all files. Eviction follows frequency, so a scan does not flush it. Thread-safe. */
public final class BlockCache {
    private static final int ENTRY_OVERHEAD_BYTES = 200;

    /** The location includes the checksum, so a block outlives the closing of its file but not a change to it. */
    record Key(String fileName, DirectoryBlock location) {}

    final Cache<Key, byte[]> blocks;

    public BlockCache(long capacityBytes) {
        blocks = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((Key _, byte[] block) -> block.length + ENTRY_OVERHEAD_BYTES)
                .executor(Runnable::run)
                .build();
    }

    public Cache<?, ?> getCache() {
        return blocks;
    }
}

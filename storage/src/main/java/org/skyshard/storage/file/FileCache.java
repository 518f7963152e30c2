package org.skyshard.storage.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.skyshard.storage.parquet.directory.BlockCache;
import org.skyshard.storage.proto.FileEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Caches open files with their directory roots, and directory blocks, each up to the capacity. Thread-safe. */
public final class FileCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileCache.class);
    /** Each file is one of the 65,530 mappings that Linux allows a process. 2,000 replicas are about 6,000 files. */
    private static final int MAX_FILE_COUNT = 16_384;
    /** Frees the disk space of a file that was deleted while it was being opened, and so missed its eviction. */
    private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

    private final Function<String, Path> pathResolver;
    private final Cache<String, OpenFile> files;
    private final BlockCache blockCache;

    public FileCache(Function<String, Path> pathResolver, long capacityBytes) {
        this.pathResolver = pathResolver;
        blockCache = new BlockCache(capacityBytes);
        long descriptorLimit =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        int minimumWeight =
                Math.clamp(capacityBytes / Math.min(MAX_FILE_COUNT, descriptorLimit / 2), 1, Integer.MAX_VALUE);
        files = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((String _, OpenFile file) ->
                        Math.max(minimumWeight, file.getEntry().getDirectoryLength()))
                .expireAfterAccess(IDLE_TIMEOUT)
                .scheduler(Scheduler.systemScheduler())
                .executor(Runnable::run)
                .removalListener(FileCache::closeFile)
                .build();
    }

    /** Returns the caches, weighted in bytes, so that a node can resize them. */
    public List<Cache<?, ?>> listCaches() {
        return List.of(files, blockCache.getCache());
    }

    BlockCache getBlockCache() {
        return blockCache;
    }

    public OpenFile openFile(String name, FileEntry entry, IoClass ioClass) {
        OpenFile cached = files.getIfPresent(name);
        if (cached != null && cached.getEntry().getChecksum() == entry.getChecksum()) {
            return cached;
        }
        // Opening outside the cache's locks keeps one slow read from delaying other files.
        try {
            OpenFile opened = new OpenFile(name, pathResolver.apply(name), entry, this, ioClass);
            files.put(name, opened);
            return opened;
        } catch (IOException e) {
            throw reportFailure(name, e);
        }
    }

    /** Evicts the file, so that the next read opens its repaired replacement, and returns the exception to throw. */
    SkyshardException reportFailure(String name, IOException cause) {
        if (cause instanceof ClosedByInterruptException) {
            // A worker that shuts down interrupts its reads, and another replica can take over.
            return new SkyshardException(ErrorCode.UNAVAILABLE, "interrupted while reading " + name, cause);
        }
        if (cause instanceof FileSystemException && !(cause instanceof NoSuchFileException)) {
            // For example too many open files, or no direct I/O on this file system: replacing the file would not help.
            return new SkyshardException(ErrorCode.UNAVAILABLE, "cannot open " + cause.getMessage(), cause);
        }
        files.invalidate(name);
        String problem = cause instanceof NoSuchFileException ? "missing" : String.valueOf(cause.getMessage());
        return new CorruptFileException(name, problem, cause);
    }

    public void evictFiles(String namePrefix) {
        files.asMap().keySet().removeIf(name -> name.startsWith(namePrefix));
    }

    @Override
    public void close() {
        files.invalidateAll();
    }

    private static void closeFile(@Nullable String name, @Nullable OpenFile file, RemovalCause cause) {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOGGER.warn("cannot close {} after removal cause {}", name, cause, e);
        }
    }
}

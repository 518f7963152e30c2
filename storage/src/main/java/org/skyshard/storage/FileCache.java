package org.skyshard.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cache of open files, bounded in both page directory bytes and file descriptors. Thread-safe. */
final class FileCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileCache.class);
    private static final int MAX_FILE_COUNT = 4096;
    /** An open file keeps its disk space after it is deleted. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private final Path root;
    private final Cache<String, OpenFile> files;

    FileCache(Path root, long capacityBytes) {
        this.root = root;
        int minimumWeight = (int) Math.max(1, capacityBytes / MAX_FILE_COUNT);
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

    OpenFile openFile(String name, FileEntry entry) {
        OpenFile cached = files.getIfPresent(name);
        if (cached != null && cached.getEntry().getChecksum() == entry.getChecksum()) {
            return cached;
        }
        // Opening outside the cache's locks keeps one slow read from delaying other files.
        try {
            OpenFile opened = new OpenFile(root.resolve(name), entry);
            files.put(name, opened);
            return opened;
        } catch (IOException e) {
            throw reportFailure(name, e);
        }
    }

    /** Evicts the file, so that the next read opens its repaired replacement, and returns the exception to throw. */
    SkyshardException reportFailure(String name, IOException cause) {
        if (cause instanceof ClosedByInterruptException) {
            return new SkyshardException(ErrorCode.CANCELLED, "interrupted while reading " + name, cause);
        }
        if (cause instanceof FileSystemException && !(cause instanceof NoSuchFileException)) {
            // For example too many open files, or no direct I/O on this file system: replacing the file would not help.
            return new SkyshardException(ErrorCode.UNAVAILABLE, "cannot open " + cause.getMessage(), cause);
        }
        files.invalidate(name);
        String problem = cause instanceof NoSuchFileException ? "missing" : String.valueOf(cause.getMessage());
        return new CorruptFileException(name, problem, cause);
    }

    void evictFiles(String namePrefix) {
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

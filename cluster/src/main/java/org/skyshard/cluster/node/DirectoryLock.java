package org.skyshard.cluster.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Prevents two processes from using one data directory. The operating system releases it when the process ends. */
public final class DirectoryLock {
    /** A killed process holds its lock until the kernel has released its memory. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private DirectoryLock() {}

    /** Creates and locks {@code directory}; fails with CONFLICT if another process holds the lock. */
    public static Subscription lockDirectory(Path directory) {
        try {
            Files.createDirectories(directory);
            FileChannel channel =
                    FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            for (long start = System.nanoTime();
                    channel.tryLock() == null;
                    Concurrency.sleepFor(Duration.ofMillis(50))) {
                if (System.nanoTime() - start > TIMEOUT.toNanos()) {
                    channel.close();
                    throw new SkyshardException(
                            ErrorCode.CONFLICT, "directory " + directory + " is in use by another process");
                }
            }
            return () -> closeChannel(channel);
        } catch (IOException failure) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "cannot use directory " + directory + ": " + failure, failure);
        }
    }

    private static void closeChannel(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}

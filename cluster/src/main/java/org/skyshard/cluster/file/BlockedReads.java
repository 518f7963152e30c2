package org.skyshard.cluster.file;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Bounds the threads that stay blocked in reads of hung files for other nodes. While a read has made no progress for the timeout,
 * further reads of its file are refused, and their callers use other replicas. Thread-safe.
 */
public final class BlockedReads {
    /** With this many hung files, all reads are refused. */
    static final int MAXIMUM_FILE_COUNT = 128;

    private final long timeoutNanos;
    private final Supplier<List<Path>> responsiveDirectories;
    private final LongSupplier nanoClock;
    private final Set<Read> reads = ConcurrentHashMap.newKeySet();

    /** Consecutive disk calls on one file. It must not span a wait for the network. */
    public final class Read implements AutoCloseable {
        private final String name;
        private final List<Path> directories = responsiveDirectories.get();
        private volatile long progressNanos = nanoClock.getAsLong();

        private Read(String name) {
            this.name = name;
        }

        public void recordProgress() {
            progressNanos = nanoClock.getAsLong();
        }

        /** A disk that has been marked as hung receives no further reads, and another disk may now have the file. */
        private boolean isBlocked(long nanos) {
            return nanos - progressNanos > timeoutNanos
                    && responsiveDirectories.get().containsAll(directories);
        }

        @Override
        public void close() {
            reads.remove(this);
        }
    }

    /** @param responsiveDirectories as {@link FileStore#listDataDirectories} */
    public BlockedReads(Duration timeout, Supplier<List<Path>> responsiveDirectories) {
        this(timeout, responsiveDirectories, System::nanoTime);
    }

    BlockedReads(Duration timeout, Supplier<List<Path>> responsiveDirectories, LongSupplier nanoClock) {
        this.timeoutNanos = timeout.toNanos();
        this.responsiveDirectories = responsiveDirectories;
        this.nanoClock = nanoClock;
    }

    /** Fails with UNAVAILABLE if the read is refused. */
    public Read beginRead(String name) {
        long nanos = nanoClock.getAsLong();
        Set<String> hungNames = reads.stream()
                .filter(read -> read.isBlocked(nanos))
                .map(read -> read.name)
                .collect(Collectors.toSet());
        if (hungNames.contains(name)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "an earlier read of file " + name + " has been blocked for disk.timeout");
        }
        if (hungNames.size() >= MAXIMUM_FILE_COUNT) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "earlier reads of " + hungNames.size() + " files have been blocked for disk.timeout");
        }
        Read read = new Read(name);
        reads.add(read);
        return read;
    }
}

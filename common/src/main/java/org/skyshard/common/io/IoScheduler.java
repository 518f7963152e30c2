package org.skyshard.common.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Decides when this process's requests to one disk start. It has no threads: callers block and do their own I/O, most
 * through {@link DiskFiles}. Reads and writes queue separately, since a disk may limit them separately. Thread-safe.
 */
public final class IoScheduler {
    /** Under the 254 memory pages above which a virtio disk splits a request into two operations. */
    public static final int MAXIMUM_REQUEST_BYTES = 896 << 10;

    private static final long CONTENTION_NANOS = 10_000_000_000L;
    private static final Map<Object, IoScheduler> SCHEDULERS_BY_DEVICE = new ConcurrentHashMap<>();

    /** One system call. */
    public interface Operation {
        long execute() throws IOException;
    }

    private final RequestQueue reads = new RequestQueue();
    private final RequestQueue writes = new RequestQueue();
    private final BusyTimer readTimer = new BusyTimer();
    private final AtomicLongArray byteCounts = new AtomicLongArray(IoClass.values().length);
    private final AtomicLongArray operationCounts = new AtomicLongArray(IoClass.values().length);
    private volatile long contendedUntilNanos = System.nanoTime();

    IoScheduler() {}

    /** Returns the scheduler of the device that holds an existing file or directory. */
    public static IoScheduler findScheduler(Path path) throws IOException {
        return SCHEDULERS_BY_DEVICE.computeIfAbsent(Files.getAttribute(path, "unix:dev"), _ -> new IoScheduler());
    }

    /** Passes on the name and source of each counter, summed over the disks. */
    public static void registerGauges(BiConsumer<String, LongSupplier> registry) {
        for (IoClass ioClass : IoClass.values()) {
            String prefix = "disk_" + ioClass.name().toLowerCase(Locale.ROOT);
            registry.accept(prefix + "_bytes", () -> sumSchedulers(scheduler -> scheduler.getByteCount(ioClass)));
            registry.accept(
                    prefix + "_operations", () -> sumSchedulers(scheduler -> scheduler.getOperationCount(ioClass)));
        }
        registry.accept(
                "disk_paced_bytes_per_second",
                () -> sumSchedulers(scheduler -> scheduler.reads.getPacedRates().bytes()));
        registry.accept(
                "disk_read_busy_nanos",
                () -> sumSchedulers(scheduler -> scheduler.readTimer.getBusyNanos(System.nanoTime())));
        registry.accept("disk_stalls", () -> sumSchedulers(scheduler -> scheduler.reads.getStallCount()));
    }

    /** Returns the rates of the paced disk with the most bytes. */
    public static PacedRates getPacedRates() {
        return SCHEDULERS_BY_DEVICE.values().stream()
                .map(scheduler -> scheduler.reads.getPacedRates())
                .max(Comparator.comparingLong(PacedRates::bytes))
                .orElse(PacedRates.NONE);
    }

    /** Lets each disk whose reads are paced far below the rates of the other workers try those. */
    public static void raiseAtypicalRates(PacedRates typical) {
        SCHEDULERS_BY_DEVICE.values().forEach(scheduler -> scheduler.reads.raiseIfAtypical(typical));
    }

    private static long sumSchedulers(ToLongFunction<IoScheduler> counter) {
        return SCHEDULERS_BY_DEVICE.values().stream().mapToLong(counter).sum();
    }

    /** Accounts for a lookup's read that missed the page cache. */
    public void recordLookup(long byteCount) {
        countRequest(IoClass.LOOKUP, byteCount);
        reads.recordLookup(byteCount);
    }

    public long getByteCount(IoClass ioClass) {
        return byteCounts.get(ioClass.ordinal());
    }

    public long getOperationCount(IoClass ioClass) {
        return operationCounts.get(ioClass.ordinal());
    }

    /** Returns whether lookups or scans have recently read the disk. Otherwise buffered I/O is left to the kernel. */
    boolean isContended() {
        return contendedUntilNanos - System.nanoTime() > 0;
    }

    /** Runs an operation that reads {@code byteCount} bytes from the disk, once it is its turn. */
    public long executeRead(IoClass ioClass, long byteCount, Operation operation) throws IOException {
        if (ioClass == IoClass.LOOKUP) {
            recordLookup(byteCount);
            return operation.execute();
        }
        readTimer.recordStart(System.nanoTime());
        try {
            return executeQueued(reads, ioClass, byteCount, operation);
        } finally {
            readTimer.recordEnd(System.nanoTime());
        }
    }

    long executeWrite(IoClass ioClass, long byteCount, Operation operation) throws IOException {
        return executeQueued(writes, ioClass, byteCount, operation);
    }

    private long executeQueued(RequestQueue queue, IoClass ioClass, long byteCount, Operation operation)
            throws IOException {
        countRequest(ioClass, byteCount);
        queue.startRequest(ioClass, byteCount);
        try {
            return operation.execute();
        } finally {
            queue.finishRequest(byteCount);
        }
    }

    private void countRequest(IoClass ioClass, long byteCount) {
        byteCounts.addAndGet(ioClass.ordinal(), byteCount);
        operationCounts.incrementAndGet(ioClass.ordinal());
        if (ioClass == IoClass.LOOKUP || ioClass == IoClass.SCAN || ioClass == IoClass.SCAN_DEMAND) {
            contendedUntilNanos = System.nanoTime() + CONTENTION_NANOS;
        }
    }
}

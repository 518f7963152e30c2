package org.skyshard.common.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures direct reads of 8 KiB, at 100 per second, beside 12 threads of larger ones. The first 3 s are not counted.
 * Arguments: FILE SECONDS scheduled|unscheduled MINIMUM_KIB MAXIMUM_KIB.
 */
final class DiskBenchmark {
    private static final int BLOCK_BYTES = 4096;
    private static final long SECOND = 1_000_000_000;

    private final Random random = new Random(1);
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder readCount = new LongAdder();
    private final long startNanos = System.nanoTime() + 3 * SECOND;

    void main(String[] arguments) throws IOException {
        int seconds = Integer.parseInt(arguments[1]);
        IoClass scanClass = arguments[2].equals("scheduled") ? IoClass.SCAN : IoClass.LOOKUP;
        int minimumBlocks = Integer.parseInt(arguments[3]) / 4;
        int maximumBlocks = Integer.parseInt(arguments[4]) / 4;
        long endNanos = startNanos + seconds * SECOND;
        Queue<Long> latencies = new ConcurrentLinkedQueue<>();
        try (ScheduledChannel file = DiskFiles.openDirectChannel(Path.of(arguments[0]), scanClass);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int thread = 0; thread < 12; thread++) {
                threads.execute(() -> {
                    ByteBuffer buffer = allocateBuffer(maximumBlocks);
                    while (System.nanoTime() < endNanos) {
                        readRandomRange(
                                file,
                                scanClass,
                                buffer.clear().limit(BLOCK_BYTES * random.nextInt(minimumBlocks, maximumBlocks + 1)));
                    }
                });
            }
            for (long next = System.nanoTime();
                    next < endNanos;
                    next += (long) (random.nextExponential() * SECOND / 100)) {
                LockSupport.parkNanos(next - System.nanoTime());
                threads.execute(() -> {
                    long sentNanos = System.nanoTime();
                    readRandomRange(file, IoClass.LOOKUP, allocateBuffer(2));
                    if (sentNanos > startNanos) {
                        latencies.add(System.nanoTime() - sentNanos);
                    }
                });
            }
        }
        List<Long> sorted = latencies.stream().sorted().toList();
        System.out.printf(
                "%.1f MiB/s, %d reads/s; lookup p50 %.1f, p90 %.1f, p99 %.1f, maximum %.1f ms%n",
                byteCount.sum() / 1048576.0 / seconds,
                readCount.sum() / seconds,
                sorted.get(sorted.size() / 2) / 1e6,
                sorted.get(sorted.size() * 9 / 10) / 1e6,
                sorted.get(sorted.size() * 99 / 100) / 1e6,
                sorted.getLast() / 1e6);
    }

    private static ByteBuffer allocateBuffer(long blockCount) {
        return Arena.ofAuto().allocate(blockCount * BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
    }

    private void readRandomRange(ScheduledChannel file, IoClass ioClass, ByteBuffer buffer) {
        try {
            int count = file.read(ioClass, buffer, random.nextLong(file.size() - buffer.limit()) & -BLOCK_BYTES);
            if (System.nanoTime() > startNanos) {
                byteCount.add(count);
                readCount.increment();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

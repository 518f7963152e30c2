package org.skyshard.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Asks the operating system to read the pages of a lookup in the background, so that they wait in the disk's queue
 * together instead of one after another. Advice costs a system call for each page, so it is given only while lookups
 * miss the page cache. Thread-safe.
 */
final class ReadAdvisor {
    /** Reading one cached page takes a few microseconds. */
    static final long SLOW_READ_NANOS = 100_000;

    static final long ACTIVE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Preemption slows an occasional cached read too, so advice starts after this many slow reads in a row. */
    static final int SLOW_READ_COUNT = 3;

    private final LongSupplier clock;

    /** An unsynchronized estimate. */
    private int slowReadCount;

    private volatile long activeUntilNanos;

    /** Links the C functions on first use. */
    private static final class NativeFunctions {
        static final int POSIX_MADV_WILLNEED = 3;
        static final MethodHandle ADVISE = link(
                "posix_madvise",
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
        static final MethodHandle GET_PAGE_SIZE = link("getpagesize", FunctionDescriptor.of(ValueLayout.JAVA_INT));

        private static MethodHandle link(String name, FunctionDescriptor descriptor) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
        }
    }

    /** @param clock returns monotonic nanoseconds */
    ReadAdvisor(LongSupplier clock) {
        this.clock = clock;
        activeUntilNanos = clock.getAsLong();
    }

    boolean isActive() {
        return activeUntilNanos - clock.getAsLong() > 0;
    }

    void recordRead(long nanos) {
        if (nanos < SLOW_READ_NANOS) {
            if (slowReadCount != 0) {
                slowReadCount = 0;
            }
        } else if (++slowReadCount >= SLOW_READ_COUNT || isActive()) {
            activeUntilNanos = clock.getAsLong() + ACTIVE_NANOS;
        }
    }

    /** Starts reading a range of a file's mapping into the page cache, and returns at once. */
    static void adviseRead(MemorySegment range) {
        try {
            long start = range.address() & -(int) NativeFunctions.GET_PAGE_SIZE.invokeExact();
            NativeFunctions.ADVISE.invokeExact(
                    start, range.address() + range.byteSize() - start, NativeFunctions.POSIX_MADV_WILLNEED);
        } catch (Throwable e) {
            throw new IllegalStateException("posix_madvise failed", e);
        } finally {
            Reference.reachabilityFence(range);
        }
    }
}

package org.skyshard.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;

/** Hints to the kernel's page cache. No result depends on them, so their errors are ignored. */
public final class PageCache {
    private static final int POSIX_MADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int O_RDONLY = 0;
    private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

    private static final MethodHandle ADVISE = linkFunction("posix_madvise", ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle ADVISE_FILE =
            linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
    private static final MethodHandle SYNC_RANGE =
            linkFunction("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle GET_PAGE_SIZE = linkFunction("getpagesize");
    private static final MethodHandle GET_USER_ID = linkFunction("geteuid");

    private PageCache() {}

    /**
     * Returns whether {@link MemorySegment#isLoaded} is accurate for {@code file}. Linux reports every page as resident if the
     * process neither owns the file nor may write it.
     */
    static boolean isResidencyVisible(Path file) {
        try {
            return Files.isWritable(file)
                    || (int) Files.getAttribute(file, "unix:uid") == (int) GET_USER_ID.invokeExact();
        } catch (IOException _) {
            return false;
        } catch (Throwable e) {
            throw convertFailure(e);
        }
    }

    /** Starts reading exactly a mapped range. A later read of it then triggers none of the kernel's read-ahead. */
    public static void adviseRead(MemorySegment range) {
        try {
            long start = range.address() & -(long) (int) GET_PAGE_SIZE.invokeExact();
            var _ = (int) ADVISE.invokeExact(
                    MemorySegment.ofAddress(start), range.address() + range.byteSize() - start, POSIX_MADV_WILLNEED);
        } catch (Throwable e) {
            throw convertFailure(e);
        }
    }

    /**
     * Writes a range's dirty pages and waits for them, without the journal commit of an fsync. It uses a descriptor of
     * its own, so the writer's fsync still reports a failed write.
     *
     * @param evicts whether the written pages then leave the cache
     */
    static void writeBack(Path path, long offset, long length, boolean evicts) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                var _ = (int) SYNC_RANGE.invokeExact(descriptor, offset, length, SYNC_FILE_RANGE_WRITE_AND_WAIT);
                if (evicts) {
                    var _ = (int) ADVISE_FILE.invokeExact(descriptor, offset, length, POSIX_FADV_DONTNEED);
                }
                var _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw convertFailure(e);
        }
    }

    private static Error convertFailure(Throwable failure) {
        return failure instanceof Error error ? error : new LinkageError("a call of the C library failed", failure);
    }

    /** A function that the platform lacks, as macOS lacks sync_file_range, does nothing. */
    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT, parameters);
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, descriptor))
                .orElseGet(() -> MethodHandles.empty(descriptor.toMethodType()));
    }
}

package org.skyshard.common.io;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Frees the threads that write to a disk once it is marked as hung, so that a worker keeps them for its other disks. A blocked system call
 * cannot be interrupted, so each write to a registered disk runs on a second thread, which stays behind. Thread-safe.
 */
public final class HungDisks {
    private static final long CHECK_INTERVAL_MILLIS = 100;
    private static final Map<Path, BooleanSupplier> HANG_CHECKS_BY_DIRECTORY = new ConcurrentHashMap<>();
    private static final ScopedValue<Boolean> IS_WRITER = ScopedValue.newInstance();

    /** Each caller has its own writer, because a thread inherits the operating-system priority of its creator. */
    private static final ThreadLocal<ExecutorService> WRITERS = ThreadLocal.withInitial(() -> new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("disk-writer").factory()));

    /** System calls without a result. */
    public interface Write {
        void execute() throws IOException;
    }

    private HungDisks() {}

    /** {@code directory} is absolute and normalized. */
    public static void registerDisk(Path directory, BooleanSupplier isHung) {
        HANG_CHECKS_BY_DIRECTORY.put(directory, isHung);
    }

    public static void unregisterDisk(Path directory) {
        HANG_CHECKS_BY_DIRECTORY.remove(directory);
    }

    /**
     * Runs {@code call}, and fails if the disk of {@code path} is marked as hung before it returns. The call then continues, so it must not
     * write to the caller's memory, and the caller must discard what it has written.
     */
    public static <T> T executeCall(Path path, LoadCalls.Call<T> call) throws IOException {
        if (HANG_CHECKS_BY_DIRECTORY.isEmpty() || IS_WRITER.isBound()) {
            return call.execute();
        }
        // One data directory can be mounted inside another.
        BooleanSupplier isHung = HANG_CHECKS_BY_DIRECTORY.entrySet().stream()
                .filter(entry -> path.startsWith(entry.getKey()))
                .max(Comparator.comparing(Map.Entry::getKey))
                .map(Map.Entry::getValue)
                .orElse(null);
        return isHung == null
                ? call.execute()
                : awaitCall(path, WRITERS.get().submit(() -> executeInline(call::execute)), isHung);
    }

    /** Runs {@code work} with all its writes on the calling thread, for a caller that watches that thread. */
    public static <T> T executeInline(Callable<T> work) throws Exception {
        return ScopedValue.where(IS_WRITER, true).call(work::call);
    }

    /** As {@link #executeCall}. */
    public static void executeWrite(Path path, Write write) throws IOException {
        var _ = executeCall(path, () -> {
            write.execute();
            return path;
        });
    }

    /** As {@link Files#deleteIfExists}, through {@link #executeCall}. */
    public static void deleteFile(Path path) throws IOException {
        executeWrite(path, () -> Files.deleteIfExists(path));
    }

    /** Ignores interrupts until the call has ended, as a system call does, so that a cancelled task still deletes its files before it ends. */
    private static <T> T awaitCall(Path path, Future<T> call, BooleanSupplier isHung) throws IOException {
        while (call.isDone() || !isHung.getAsBoolean()) {
            try {
                return Objects.requireNonNull(
                        Uninterruptibles.getUninterruptibly(call, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
            } catch (TimeoutException _) {
                // The disk may have been marked meanwhile.
            } catch (ExecutionException failure) {
                Throwable cause = Objects.requireNonNull(failure.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IllegalStateException(cause);
            }
        }
        throw new IOException("the disk of " + path + " hangs");
    }
}

package org.skyshard.common.io;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The system calls of loads that have not returned. A load's units have no deadline, so a worker uses this to notice a file that
 * hangs on a disk that otherwise responds. Thread-safe.
 */
public final class LoadCalls {
    private static final Set<PendingCall> PENDING_CALLS = ConcurrentHashMap.newKeySet();

    /** One system call. */
    public interface Call<T> {
        T execute() throws IOException;
    }

    private static final class PendingCall {
        final Path path;
        final long startNanos = System.nanoTime();

        PendingCall(Path path) {
            this.path = path;
        }
    }

    private LoadCalls() {}

    /** Runs a call on {@code path}, and tracks it if {@code ioClass} is LOAD. */
    public static <T> T executeCall(IoClass ioClass, Path path, Call<T> call) throws IOException {
        if (ioClass != IoClass.LOAD) {
            return call.execute();
        }
        PendingCall pending = new PendingCall(path);
        PENDING_CALLS.add(pending);
        try {
            return call.execute();
        } finally {
            finishCall(pending);
        }
    }

    private static void finishCall(PendingCall call) {
        PENDING_CALLS.remove(call);
    }

    /** Returns the files with a call that began at least {@code timeout} ago. */
    public static List<Path> listHungFiles(Duration timeout) {
        return PENDING_CALLS.stream()
                .filter(call -> System.nanoTime() - call.startNanos >= timeout.toNanos())
                .map(call -> call.path)
                .toList();
    }
}

package org.skyshard.cluster.rpc;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** Platform threads for the methods that access a disk in a service that runs on virtual threads, whose carriers a hung disk would occupy. */
public final class DiskBoundCalls {
    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("disk-call-", 0).factory());

    private DiskBoundCalls() {}

    /** As {@link RpcErrors#sendResponse}, but returns at once. */
    public static <T> void sendResponse(StreamObserver<T> observer, Callable<T> handler) {
        THREADS.execute(() -> RpcErrors.sendResponse(observer, handler));
    }

    /** Runs {@code call} on a platform thread and waits for it. Like a system call, it ignores interrupts. */
    public static <T> T executeCall(Callable<T> call) throws IOException {
        FutureTask<T> task = new FutureTask<>(call);
        THREADS.execute(task);
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNull(failure.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }

    /** Runs {@code action} on a platform thread, and returns at once. */
    public static void startAction(Runnable action) {
        THREADS.execute(action);
    }

    /** Returns an executor for the successive steps of one call. */
    public static Executor createSequentialExecutor() {
        return MoreExecutors.newSequentialExecutor(THREADS);
    }
}

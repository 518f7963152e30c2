package org.skyshard.cluster.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Platform threads for the methods that access a disk in a service that runs on virtual threads, whose carriers a hung disk would occupy. */
public final class DiskBoundCalls {
    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("disk-call-", 0).factory());

    private DiskBoundCalls() {}

    /** As {@link RpcErrors#sendResponse}, but returns at once. */
    public static <T> void sendResponse(StreamObserver<T> observer, Callable<T> handler) {
        THREADS.execute(() -> RpcErrors.sendResponse(observer, handler));
    }

    /** Returns an executor for the successive steps of one call. */
    public static Executor createSequentialExecutor() {
        return MoreExecutors.newSequentialExecutor(THREADS);
    }
}

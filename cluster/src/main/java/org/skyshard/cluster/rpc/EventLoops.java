package org.skyshard.cluster.rpc;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.ThreadFactory;
import org.skyshard.cluster.concurrent.EssentialThreadError;

/** Creates the Netty event loops of a process, which are never shut down. */
final class EventLoops {
    private EventLoops() {}

    /** Netty catches an error of a loop and ends its thread for good, so that end is an {@link EssentialThreadError}. */
    static EventLoopGroup createGroup(ThreadFactory threadFactory) {
        ThreadFactory essentialFactory = loop -> threadFactory.newThread(() -> EssentialThreadError.runEssential(() -> {
            loop.run();
            throw new IllegalStateException(
                    "the event loop " + Thread.currentThread().getName() + " has ended");
        }));
        return new MultiThreadIoEventLoopGroup(essentialFactory, NioIoHandler.newFactory());
    }
}

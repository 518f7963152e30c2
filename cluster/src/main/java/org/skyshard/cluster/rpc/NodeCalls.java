package org.skyshard.cluster.rpc;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Blocking calls whose duration is unknown, and which therefore end when their target leaves the membership. */
public final class NodeCalls {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private NodeCalls() {}

    /** Runs a blocking RPC to {@code node}, and cancels it with UNAVAILABLE if that process is no longer registered. */
    public static <T> T callWhileRegistered(Membership membership, NodeInfo node, Callable<T> call) {
        return callWhileAvailable(() -> checkRegistered(membership, node), call);
    }

    /** Runs a blocking RPC, and cancels it when {@code availabilityCheck}, which is polled, throws. */
    public static <T> T callWhileAvailable(Runnable availabilityCheck, Callable<T> call) {
        FutureTask<T> task = new FutureTask<>(call);
        Thread.startVirtualThread(task);
        return waitWhileAvailable(availabilityCheck, task);
    }

    /** As {@link #callWhileAvailable}, for a call that has started, and which needs no thread. */
    public static <T> T waitWhileAvailable(Runnable availabilityCheck, Future<T> task) {
        try {
            while (true) {
                try {
                    return task.get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    availabilityCheck.run();
                }
            }
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } catch (ExecutionException failure) {
            throw RpcErrors.toSkyshardException(failure);
        } finally {
            task.cancel(true);
        }
    }

    public static void checkRegistered(Membership membership, NodeInfo node) {
        if (membership
                .findNode(node.id())
                .filter(current -> current.incarnation() == node.incarnation())
                .isEmpty()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "node " + node.id() + " is no longer registered");
        }
    }
}

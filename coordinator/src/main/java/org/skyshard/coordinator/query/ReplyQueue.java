package org.skyshard.coordinator.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.CoarseTimer;

/** A queue for one consumer, whose short timeouts have the precision of the {@link CoarseTimer}. */
final class ReplyQueue<T> {
    private static final long MAXIMUM_SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Queue<T> replies = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Thread consumer;

    void addReply(T reply) {
        replies.add(reply);
        LockSupport.unpark(consumer);
    }

    /** Returns null if the queue is still empty after the timeout. */
    @Nullable
    T pollReply(long timeoutNanos) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        consumer = Thread.currentThread();
        try {
            for (long remainingNanos = timeoutNanos;
                    !Thread.interrupted();
                    remainingNanos = deadlineNanos - System.nanoTime()) {
                T reply = replies.poll();
                if (reply != null || remainingNanos <= 0) {
                    return reply;
                } else if (timeoutNanos > MAXIMUM_SHORT_TIMEOUT_NANOS) {
                    LockSupport.parkNanos(this, remainingNanos);
                } else {
                    CoarseTimer.parkUntil(this, deadlineNanos);
                }
            }
            throw new InterruptedException();
        } finally {
            consumer = null;
        }
    }

    List<T> drainReplies() {
        List<T> drained = new ArrayList<>();
        for (T reply = replies.poll(); reply != null; reply = replies.poll()) {
            drained.add(reply);
        }
        return drained;
    }
}

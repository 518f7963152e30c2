package org.skyshard.coordinator.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.EssentialThreadError;

/**
 * A queue for one consumer, whose short timeouts may end 2 ms late. A virtual thread's own timeout wakes the JDK's timer thread when it is
 * set and again when it is cancelled, which costs a lookup as much as its reply. Here one thread checks all deadlines periodically.
 */
final class ReplyQueue<T> {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAXIMUM_SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Queue<T> replies = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Thread consumer;
    private volatile long deadlineNanos;

    void addReply(T reply) {
        replies.add(reply);
        LockSupport.unpark(consumer);
    }

    /** Returns null if the queue is still empty after the timeout. */
    @Nullable
    T pollReply(long timeoutNanos) throws InterruptedException {
        deadlineNanos = System.nanoTime() + timeoutNanos;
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
                    DeadlineMonitor.parkConsumer(this);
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

    private static final class DeadlineMonitor {
        private static final Set<ReplyQueue<?>> QUEUES = ConcurrentHashMap.newKeySet();

        /** False from the start of a tick until a consumer parks. After a whole tick without any, the thread sleeps. */
        private static volatile boolean used;

        private static volatile boolean sleeping;
        private static final Thread THREAD = Thread.ofPlatform()
                .daemon()
                .name("reply-deadlines")
                .start(() -> EssentialThreadError.runEssential(DeadlineMonitor::runTicks));

        static void parkConsumer(ReplyQueue<?> queue) {
            QUEUES.add(queue);
            used = true;
            if (sleeping) {
                LockSupport.unpark(THREAD);
            }
            LockSupport.park(queue);
            QUEUES.remove(queue);
        }

        private static void runTicks() {
            while (true) {
                used = false;
                LockSupport.parkNanos(TICK_NANOS);
                try {
                    QUEUES.forEach(ReplyQueue::wakeIfOverdue);
                } catch (OutOfMemoryError _) {
                    // The next tick tries again.
                }
                sleeping = !used;
                if (sleeping && QUEUES.isEmpty()) {
                    LockSupport.park();
                }
                sleeping = false;
            }
        }
    }

    private void wakeIfOverdue() {
        if (System.nanoTime() - deadlineNanos >= 0) {
            LockSupport.unpark(consumer);
        }
    }
}

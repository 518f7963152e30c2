package org.skyshard.cluster.metadata;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The transactions that the other members have committed, and that wait for this member's disk. ZooKeeper keeps them in the heap
 * without a limit. Thread-safe.
 */
final class LogBacklog {
    /** ZooKeeper retains about three times the serialized size, and {@link HeapQuota} may leave only 15% of the heap free. */
    private static final int HEAP_DIVISOR = 32;

    private static final int REQUEST_OVERHEAD_BYTES = 400;

    /** A burst of large transactions on a working disk is no reason to leave the quorum. */
    private static final Duration MINIMUM_DELAY = Duration.ofSeconds(2);

    private record Transaction(long zxid, long byteCount, long commitNanos) {}

    private final Deque<Transaction> transactions = new ArrayDeque<>();
    private final long maximumBytes;
    private long byteCount;
    private volatile boolean exceeded;

    LogBacklog(long heapBytes) {
        maximumBytes = heapBytes / HEAP_DIVISOR;
    }

    synchronized void addTransaction(long zxid, int serializedBytes, long syncedZxid, long nanos) {
        transactions.add(new Transaction(zxid, (long) serializedBytes + REQUEST_OVERHEAD_BYTES, nanos));
        byteCount += transactions.getLast().byteCount();
        while (!transactions.isEmpty() && transactions.getFirst().zxid() <= syncedZxid) {
            byteCount -= transactions.removeFirst().byteCount();
        }
        if (byteCount > maximumBytes && nanos - transactions.getFirst().commitNanos() > MINIMUM_DELAY.toNanos()) {
            exceeded = true;
        }
    }

    /** Returns whether the member must end its role. It stays true until {@link #clearTransactions}. */
    boolean isExceeded() {
        return exceeded;
    }

    /** Called after the end of a role, which has written the log. */
    synchronized void clearTransactions() {
        transactions.clear();
        byteCount = 0;
        exceeded = false;
    }
}

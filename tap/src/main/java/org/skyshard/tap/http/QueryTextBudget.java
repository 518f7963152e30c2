package org.skyshard.tap.http;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.memory.MemoryPool;

/**
 * Bounds the texts that synchronous queries hold until their end, also while they are queued. A text in a body is read only
 * once it fits. One in a URL is in memory already, so it cannot wait. Thread-safe.
 */
public final class QueryTextBudget {
    /** A shorter text is not reserved: its connection needs as much. */
    private static final int SLOT_BYTES = 16 << 10;

    private static final int MAX_SHORT_BYTES = 256 << 10;
    private static final int MAX_MEDIUM_BYTES = 1280 << 10;

    /** A URL is in the parser's buffer, in two forms of the URI, and decoded. */
    private static final int URL_COPY_COUNT = 4;

    private static final int TOTAL_QUEUE_WEIGHT = 43;

    private final AdmissionQueue shortBodies;
    private final AdmissionQueue mediumBodies;
    private final AdmissionQueue longBodies;
    private final AdmissionQueue urls;

    public QueryTextBudget(MemoryPool pool) {
        shortBodies = createQueue(pool, 5);
        mediumBodies = createQueue(pool, 8);
        longBodies = createQueue(pool, 10);
        urls = createQueue(pool, 20);
    }

    private static AdmissionQueue createQueue(MemoryPool pool, int weight) {
        return AdmissionQueue.createWithHeadroom(
                pool.createPartition(pool.getMaximumBytes() * weight / TOTAL_QUEUE_WEIGHT), SLOT_BYTES);
    }

    /** Blocks until the text fits. Returns null for one that needs no reservation. */
    AdmissionQueue.@Nullable Ticket reserveBody(String user, long byteCount) {
        if (byteCount < SLOT_BYTES) {
            return null;
        }
        AdmissionQueue.Ticket ticket = (byteCount <= MAX_SHORT_BYTES
                        ? shortBodies
                        : byteCount <= MAX_MEDIUM_BYTES ? mediumBodies : longBodies)
                .enqueueWeighted(user, Math.toIntExact(byteCount / SLOT_BYTES));
        try {
            ticket.awaitAdmission();
        } catch (InterruptedException e) {
            ticket.close();
            throw SkyshardException.classify(e);
        }
        return ticket;
    }

    /** Returns a ticket that may not be admitted, or null for a URL that needs no reservation. */
    AdmissionQueue.@Nullable Ticket requestUrl(String user, int length) {
        return length < SLOT_BYTES ? null : urls.enqueueWeighted(user, URL_COPY_COUNT * length / SLOT_BYTES);
    }
}

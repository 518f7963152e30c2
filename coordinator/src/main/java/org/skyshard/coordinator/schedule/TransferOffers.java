package org.skyshard.coordinator.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Limits the offers and transfers of all scans of one coordinator, which would otherwise each repeat the others'. Thread-safe. */
final class TransferOffers {
    /** A transfer starts a task in every scan. These limit such tasks to 500 per second, after a burst of 2,000. */
    private static final long NANOS_PER_TRANSFER_TASK = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long TRANSFER_BURST_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** After this time, the scans have a task on a peer that has received chunks. */
    private static final long RESERVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Key(String passKey, String workerId) {}

    private record Reservation(long endNanos, int offerCount) {}

    private final Map<Key, Long> nextOfferNanos = new HashMap<>();
    private final Map<Key, Reservation> reservations = new HashMap<>();
    private long sweepNanos;

    /** When the transfer budget is full again. */
    private long budgetRefillNanos = Long.MIN_VALUE;

    synchronized void chargeTransferTask(long nanos) {
        budgetRefillNanos = Math.max(budgetRefillNanos, nanos) + NANOS_PER_TRANSFER_TASK;
    }

    synchronized boolean hasTransferBudget(long nanos) {
        return budgetRefillNanos < nanos + TRANSFER_BURST_NANOS;
    }

    /** Returns the share of the burst that recent transfers have used; over 1 if there is no budget. */
    synchronized double getUsedBudgetShare(long nanos) {
        return (double) (Math.max(budgetRefillNanos, nanos) - nanos) / TRANSFER_BURST_NANOS;
    }

    synchronized boolean isOfferDue(String passKey, String workerId, long nanos) {
        return nanos - nextOfferNanos.getOrDefault(new Key(passKey, workerId), nanos) >= 0;
    }

    /** The late worker gets no further offer for the pass within {@code intervalNanos}. */
    synchronized void recordOffer(String passKey, String workerId, long nanos, long intervalNanos) {
        nextOfferNanos.put(new Key(passKey, workerId), nanos + intervalNanos);
        if (Math.abs(nanos - sweepNanos) > SWEEP_INTERVAL_NANOS) {
            sweepNanos = nanos;
            nextOfferNanos.values().removeIf(dueNanos -> nanos - dueNanos >= 0);
            reservations.values().removeIf(reservation -> nanos - reservation.endNanos >= 0);
        }
    }

    /** Records that an offer names the peer, and returns the number of other recent offers that do. */
    synchronized int reservePeer(String passKey, String peerId, long nanos) {
        return reservations.merge(
                                new Key(passKey, peerId),
                                new Reservation(nanos + RESERVATION_NANOS, 1),
                                (earlier, fresh) -> nanos - earlier.endNanos >= 0
                                        ? fresh
                                        : new Reservation(earlier.endNanos, earlier.offerCount + 1))
                        .offerCount
                - 1;
    }
}

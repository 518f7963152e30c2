package org.skyshard.tap.http;

import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.exchange.AdmissionQueue;

/** Disconnects a client that has stopped sending its body, if another request waits for the body's memory. */
final class StalledBodies {
    private StalledBodies() {}

    /** Close the result when the body has been read. */
    static Subscription watchBody(Request request, BufferBudget.Reservation reservation, Duration timeout) {
        return reservation.holdsMemory() ? watchBody(request, reservation::isContended, timeout) : () -> {};
    }

    /** As above, for the memory of a query's text. {@code ticket} is null if that needs no reservation. */
    static Subscription watchText(Request request, AdmissionQueue.@Nullable Ticket ticket, Duration timeout) {
        return ticket == null ? () -> {} : watchBody(request, ticket::isContended, timeout);
    }

    private static Subscription watchBody(Request request, BooleanSupplier isContended, Duration timeout) {
        AtomicLong checkedBytes = new AtomicLong(Request.getContentBytesRead(request));
        Future<?> checks = ForkJoinPool.commonPool()
                .scheduleWithFixedDelay(
                        () -> {
                            long byteCount = Request.getContentBytesRead(request);
                            if (checkedBytes.getAndSet(byteCount) == byteCount && isContended.getAsBoolean()) {
                                request.getConnectionMetaData()
                                        .getConnection()
                                        .getEndPoint()
                                        .close(new TimeoutException(
                                                "the client sent nothing for " + timeout.toSeconds() + " s"));
                            }
                        },
                        timeout.toNanos(),
                        timeout.toNanos(),
                        TimeUnit.NANOSECONDS);
        return () -> checks.cancel(false);
    }
}

package org.skyshard.tap.http;

import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.server.Request;
import org.skyshard.cluster.concurrent.Subscription;

/** Disconnects a client that has stopped sending its body, if another request waits for the body's memory. */
final class StalledBodies {
    private StalledBodies() {}

    /** Close the result when the body has been read. */
    static Subscription watchBody(Request request, BufferBudget.Reservation reservation, Duration timeout) {
        if (!reservation.holdsMemory()) {
            return () -> {};
        }
        AtomicLong checkedBytes = new AtomicLong(Request.getContentBytesRead(request));
        Future<?> checks = ForkJoinPool.commonPool()
                .scheduleWithFixedDelay(
                        () -> {
                            long byteCount = Request.getContentBytesRead(request);
                            if (checkedBytes.getAndSet(byteCount) == byteCount && reservation.isContended()) {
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

package org.skyshard.tap.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.http.HttpStatus;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.coordinator.api.OverloadException;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.VoTableDocument;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.monitoring.QueryEvent;

/**
 * Answers the requests that an overloaded coordinator refuses. A refusal costs a seventh of a lookup, so those beyond a rate are briefly delayed:
 * clients that repeat a refused request at once would otherwise use up the processors. Thread-safe.
 */
final class RefusalSender {
    private static final int REFUSALS_PER_CORE_SECOND = 1000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private static final Duration EXCESS_DELAY = Duration.ofMillis(100);

    private final OverloadException overload = new OverloadException();
    private final byte[] document =
            VoTableDocument.formatError(overload.getMessage()).getBytes(StandardCharsets.UTF_8);
    private final long intervalNanos;

    /** A token bucket without a lock, on which thousands of virtual threads would queue. */
    private final AtomicLong nextTokenNanos = new AtomicLong(System.nanoTime());

    RefusalSender(int coreCount) {
        intervalNanos = SECOND_NANOS / REFUSALS_PER_CORE_SECOND / coreCount;
    }

    void sendRefusal(HttpCall call, QueryEvent event) throws IOException {
        event.setFailure(overload);
        call.discardBody();
        long nanos = System.nanoTime();
        long tokenNanos = nextTokenNanos.getAndUpdate(
                next -> next > nanos ? next : Math.max(next, nanos - SECOND_NANOS) + intervalNanos);
        if (tokenNanos > nanos) {
            Concurrency.sleepFor(EXCESS_DELAY);
        }
        call.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
        call.setHeader(TapHeaders.ERROR_CODE, overload.getCode().name());
        call.setHeader("Retry-After", "1");
        call.sendBytes(ResultFormat.VOTABLE.getMediaType(), ByteBuffer.wrap(document));
    }
}

package org.skyshard.benchmark;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;

/** Spreads requests over the coordinators and, as a load balancer would, passes an unavailable one over. Thread-safe. */
final class Coordinators implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final List<TapClient> clients;
    private final AtomicInteger nextClient = new AtomicInteger();
    private final LongAdder retryCount = new LongAdder();

    Coordinators(List<String> urls) {
        clients = urls.stream().map(TapClient::new).toList();
    }

    /** Tries each coordinator once, and then again until {@code retryTimeout} has passed since the first failure. */
    <T> T sendRequest(Duration retryTimeout, Function<TapClient, T> request) {
        int first = nextClient.getAndIncrement();
        long deadline = 0;
        for (int attempt = 0; ; attempt++) {
            try {
                return request.apply(clients.get(Math.floorMod(first + attempt, clients.size())));
            } catch (SkyshardException e) {
                deadline = attempt == 0 ? System.nanoTime() + retryTimeout.toNanos() : deadline;
                boolean triedAll = (attempt + 1) % clients.size() == 0;
                if (e.getCode() != ErrorCode.UNAVAILABLE || triedAll && System.nanoTime() - deadline >= 0) {
                    throw e;
                }
                retryCount.increment();
                if (triedAll) {
                    LockSupport.parkNanos(RETRY_DELAY.toNanos());
                }
            }
        }
    }

    long getRetryCount() {
        return retryCount.sum();
    }

    @Override
    public void close() {
        clients.forEach(TapClient::close);
    }
}

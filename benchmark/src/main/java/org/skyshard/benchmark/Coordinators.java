package org.skyshard.benchmark;

import com.google.common.collect.Maps;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;

/** Spreads requests over the coordinators and, as a load balancer would, passes an unavailable one over. Thread-safe. */
final class Coordinators implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** Each request to a lost machine waits for the timeout of its connection, so it is tried last for this long. */
    private static final Duration AVOIDANCE_DURATION = Duration.ofMinutes(1);

    private final List<TapClient> clients;
    private final Map<TapClient, Long> timeoutNanos = new ConcurrentHashMap<>();
    private final AtomicInteger nextClient = new AtomicInteger();
    private final LongAdder retryCount = new LongAdder();

    Coordinators(List<String> urls) {
        TapClient first = new TapClient(urls.getFirst());
        clients = Stream.concat(Stream.of(first), urls.stream().skip(1).map(first::createPeerClient))
                .toList();
    }

    /** Tries each coordinator once, and then again until {@code retryTimeout} has passed since the first failure. */
    <T> T sendRequest(Duration retryTimeout, Function<TapClient, T> request) {
        List<TapClient> order = new ArrayList<>(clients);
        Collections.rotate(order, -Math.floorMod(nextClient.getAndIncrement(), clients.size()));
        long nanos = System.nanoTime();
        Set<TapClient> avoided =
                Set.copyOf(Maps.filterValues(timeoutNanos, time -> nanos - time < AVOIDANCE_DURATION.toNanos())
                        .keySet());
        order.sort(Comparator.comparing(avoided::contains));
        long deadline = 0;
        for (int attempt = 0; ; attempt++) {
            TapClient client = order.get(attempt % order.size());
            try {
                return request.apply(client);
            } catch (SkyshardException e) {
                if (e.getCause() instanceof SocketTimeoutException) {
                    timeoutNanos.put(client, System.nanoTime());
                }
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

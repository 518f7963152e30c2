package org.skyshard.testing.scale;

import com.google.common.base.Ascii;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.storage.release.IdKeys;

/** Open-loop lookups through TAP: four by ID for each cone. Latency counts from the scheduled start. */
final class LookupLoad implements AutoCloseable {
    /** Bounds this JVM's sockets while lookups wait for workers that are down. */
    private static final int MAXIMUM_CONNECTION_COUNT = 2000;

    private final Semaphore connections = new Semaphore(MAXIMUM_CONNECTION_COUNT);
    private final List<TapClient> clients;
    private final WorkerFleet fleet;
    private final Queue<Double> latencyMillis = new ConcurrentLinkedQueue<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final LongAdder wrongAnswerCount = new LongAdder();
    private final Thread arrivals;
    private volatile boolean closed;

    LookupLoad(List<TapClient> clients, WorkerFleet fleet, int lookupsPerSecond) {
        this.clients = clients;
        this.fleet = fleet;
        arrivals = Thread.ofPlatform().daemon().name("lookup-arrivals").start(() -> startLookups(lookupsPerSecond));
    }

    private void startLookups(int lookupsPerSecond) {
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long sequence = 0; !closed; sequence++) {
                long scheduledNanos = startNanos + TimeUnit.SECONDS.toNanos(sequence) / lookupsPerSecond;
                while (scheduledNanos - System.nanoTime() > 0) {
                    LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                }
                TapClient client = clients.get((int) (sequence % clients.size()));
                threads.execute(() -> runLookup(client, scheduledNanos));
            }
        }
    }

    private void runLookup(TapClient client, long scheduledNanos) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        connections.acquireUninterruptibly();
        try {
            boolean correct = random.nextInt(5) == 0
                    ? searchCone(client, random.nextDouble(360), random.nextDouble(-80, 80))
                    : findObject(client, random.nextLong(1L << 40));
            wrongAnswerCount.add(correct ? 0 : 1);
            latencyMillis.add((System.nanoTime() - scheduledNanos) / 1e6);
        } catch (SkyshardException e) {
            failures.add(e.getCode() + ": " + e.getMessage());
        } finally {
            connections.release();
        }
    }

    private boolean findObject(TapClient client, long id) {
        return client.fetchRows("SELECT object_id, ra, dec FROM object WHERE object_id = " + id).stream()
                .map(row -> String.valueOf(row.getFirst()))
                .toList()
                .equals(List.of(Integer.toString(fleet.locateKey(IdKeys.getKey(id)))));
    }

    private static boolean searchCone(TapClient client, double ra, double dec) {
        return !client.fetchRows(String.format(
                        Locale.ROOT,
                        "SELECT object_id, ra, dec FROM object WHERE CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', %f, %f, 0.005)) = 1",
                        ra,
                        dec))
                .isEmpty();
    }

    long getWrongAnswerCount() {
        return wrongAnswerCount.sum();
    }

    /** Describes the lookups that have ended since the last call. */
    String drainSummary() {
        List<Double> latencies = drainQueue(latencyMillis);
        List<String> messages = drainQueue(failures);
        return latencies.size() + " lookups"
                + (latencies.isEmpty()
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                ", p50 %.0f ms, p99 %.0f ms",
                                Quantiles.median().compute(latencies),
                                Quantiles.percentiles().index(99).compute(latencies)))
                + (messages.isEmpty()
                        ? ""
                        : ", " + messages.size() + " failed (" + Ascii.truncate(messages.getFirst(), 120, "...") + ")");
    }

    private static <T> List<T> drainQueue(Queue<T> queue) {
        return Stream.generate(queue::poll).takeWhile(Objects::nonNull).toList();
    }

    @Override
    public void close() {
        closed = true;
        Uninterruptibles.joinUninterruptibly(arrivals);
    }
}

package org.skyshard.testing.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.ProcessCluster;

/** Sends requests to the running coordinators in turn, and repeats only those whose coordinator was killed meanwhile. */
final class FailoverClient implements AutoCloseable {
    private final ProcessCluster cluster;
    private final List<TapClient> clients;
    /** For each coordinator, the number of its kills and completed restarts, which is odd while it is down. */
    private final AtomicIntegerArray stateChanges;

    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger repeatedRequestCount = new AtomicInteger();

    FailoverClient(ProcessCluster cluster, int coordinatorCount) {
        this.cluster = cluster;
        clients = IntStream.range(0, coordinatorCount)
                .mapToObj(index -> new TapClient(cluster.getUrl(index)))
                .toList();
        stateChanges = new AtomicIntegerArray(coordinatorCount);
    }

    List<? extends List<?>> executeQuery(TapQuery query) {
        return sendRequest(client -> client.executeQuery(query).readCsvRows());
    }

    /** Runs {@code query} as a job, which must complete even if its coordinator is killed. */
    List<? extends List<?>> executeJob(TapQuery query) {
        String jobId = sendRequest(client -> client.submitJob(query));
        var _ = sendRequest(client -> client.waitForJob(jobId)).checkCompleted();
        return sendRequest(client -> client.openResult(jobId).readCsvRows());
    }

    void restartCoordinator(int index) throws IOException {
        stateChanges.incrementAndGet(index);
        cluster.killNodes("coordinator-" + index);
        cluster.restartNodes("coordinator-" + index);
        stateChanges.incrementAndGet(index);
    }

    int getRepeatedRequestCount() {
        return repeatedRequestCount.get();
    }

    @Override
    public void close() {
        clients.forEach(TapClient::close);
    }

    private <T> T sendRequest(Function<TapClient, T> request) {
        while (true) {
            int index = requestCount.getAndIncrement() % clients.size();
            int changeCount = stateChanges.get(index);
            try {
                if (changeCount % 2 == 0) {
                    return request.apply(clients.get(index));
                }
            } catch (SkyshardException | UncheckedIOException failure) {
                if (stateChanges.get(index) == changeCount) {
                    throw failure;
                }
                repeatedRequestCount.incrementAndGet();
            }
        }
    }
}

package org.skyshard.cli.warmup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;

/** Generates small releases in a cluster, and runs rounds of concurrent jobs and lookups on them. */
public final class SampleWorkload {
    private static final int JOBS_PER_ROUND = 48;
    private static final int LOOKUP_THREAD_COUNT = 3;
    private static final int LOOKUPS_PER_THREAD = 100;
    private static final List<String> JOB_FORMATS = List.of("parquet", "parquet", "parquet", "votable", "csv");
    private static final List<String> LOOKUP_FORMATS = List.of("csv", "votable");

    private record Release(String name, List<Map<String, String>> objects) {}

    private final RandomGenerator random = new SplittableRandom(1);
    private final SampleQueries generator = new SampleQueries(random);
    private final List<Release> releases = new ArrayList<>();
    private final TapClient client;
    private int roundCount;

    /** A worker gets short and long light curves. A coordinator's code runs once for each query, so it gets few rows. */
    public SampleWorkload(TapClient client, NodeRole role) throws IOException {
        this.client = client;
        if (role == NodeRole.WORKER) {
            publishRelease("warm_up_narrow", 16_000, 25, 10_000, false);
            publishRelease("warm_up_deep", 500, 600, 60_000, true);
        } else {
            publishRelease("warm_up_small", 300, 10, 200, false);
        }
    }

    private void publishRelease(
            String name, int objectCount, double detectionsPerObject, int visitCount, boolean isDeep) {
        // The dense region gives neighbor joins their pairs.
        List<Double> denseRegion = List.of(30.0, -20.0, 0.1, 2.5 * objectCount);
        ReleaseClient releaseClient = new ReleaseClient(client);
        var _ = releaseClient.generateRelease(
                new GenerateRequest(
                        name,
                        objectCount,
                        null,
                        detectionsPerObject,
                        visitCount,
                        null,
                        denseRegion,
                        false,
                        isDeep,
                        new LoadOptions(1, null, 0)),
                _ -> {});
        releaseClient.publishRelease(name);
        releases.add(new Release(
                name,
                client.fetchRows("SELECT TOP 500 object_id, ra, dec FROM object ORDER BY object_id").stream()
                        .map(row -> Map.of(
                                "object_id",
                                requireNonNull(row.get(0)),
                                "ra",
                                requireNonNull(row.get(1)),
                                "dec",
                                requireNonNull(row.get(2))))
                        .toList()));
    }

    /** Returns the row count of all results, or throws the failure of a query. */
    public long runRound() {
        Release release = releases.get(roundCount++ % releases.size());
        List<LongSupplier> tasks = new ArrayList<>();
        for (int index = 0; index < JOBS_PER_ROUND; index++) {
            TapQuery query = new TapQuery(generator.generateScan(release.name()), chooseElement(JOB_FORMATS));
            tasks.add(() -> runJob(query));
        }
        for (int index = 0; index < LOOKUP_THREAD_COUNT; index++) {
            List<TapQuery> queries = Stream.generate(() -> new TapQuery(
                            generator.generateLookup(release.name(), chooseElement(release.objects())),
                            chooseElement(LOOKUP_FORMATS)))
                    .limit(LOOKUPS_PER_THREAD)
                    .toList();
            tasks.add(() -> queries.stream()
                    .mapToLong(query -> readResult(client.executeQuery(query)))
                    .sum());
        }
        return Concurrency.mapInParallel(tasks, LongSupplier::getAsLong).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private long runJob(TapQuery query) {
        String jobId = client.submitJob(query);
        client.waitForJob(jobId).checkCompleted();
        long rowCount = readResult(client.openResult(jobId));
        client.deleteJob(jobId);
        return rowCount;
    }

    private static long readResult(TapResult result) {
        try (result) {
            result.body().transferTo(OutputStream.nullOutputStream());
            return result.rowCount();
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.testing.ProcessCluster;

/**
 * Measures the work that a fault late in six jobs repeats. It counts the chunks that the workers execute, and compares that
 * count and the answers with those of a run without faults.
 */
final class RepeatedWorkRun implements AutoCloseable {
    static final int WORKER_COUNT = 4;
    private static final double FAULT_POSITION = 0.85;
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final List<String> TWO_PASS_QUERIES = List.of(
            "SELECT detection_id, psf_flux FROM detection ORDER BY psf_flux, detection_id",
            // With three percentiles or fewer, sampled brackets would make the second pass unnecessary.
            "SELECT MEDIAN(psf_flux), MEDIAN(mjd), PERCENTILE_CONT(0.1) WITHIN GROUP (ORDER BY psf_flux), PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY mjd) FROM detection",
            "SELECT COUNT(*), SUM(d.psf_flux - s.mean) FROM detection d JOIN (SELECT visit_id, AVG(psf_flux) AS mean FROM detection GROUP BY visit_id) s ON d.visit_id = s.visit_id WHERE d.psf_flux > s.mean");
    private static final List<String> ONE_PASS_QUERIES = List.of(
            "SELECT MOD(detection_id, 100003) AS k, COUNT(*), SUM(psf_flux) FROM detection GROUP BY k",
            "SELECT detection_id, visit_id, mjd, psf_flux, FLOOR(RAND(7) * 1000) FROM detection",
            "SELECT COUNT(*), SUM(a.psf_flux), SUM(b.mjd) FROM detection a JOIN detection b ON a.detection_id = b.detection_id + 1");

    /** The names of {@link #TWO_PASS_QUERIES} and then {@link #ONE_PASS_QUERIES}. */
    private static final List<String> QUERY_KINDS =
            List.of("sort", "median", "two-pass join", "aggregate", "extraction", "exchange join");

    enum Scenario {
        NONE,
        DESTROYED_WORKER,
        REPLACED_DISK,
        PAUSED_WORKER,
        RESTARTED_WORKER,
        DAMAGED_PARTIALS,
        KILLED_COORDINATOR,
        COORDINATOR_OUTAGE,
        QUORUM_OUTAGE,
        ROLLING_RESTART,
        CLUSTER_RESTART
    }

    /** In percent of the job's last pass. {@code victimPercent} is what the faulty worker had executed, in all passes, before the fault. */
    record JobWork(String kind, double repeatedPercent, double victimPercent) {}

    record Measurement(
            Scenario scenario, List<JobWork> jobs, long seconds, List<Answer> answers, Map<String, Long> jobCounters) {
        private double getLimitPercent(JobWork job) {
            return scenario == Scenario.DESTROYED_WORKER
                            || scenario == Scenario.REPLACED_DISK
                            || scenario == Scenario.DAMAGED_PARTIALS
                    ? job.victimPercent() + 2
                    : 5;
        }

        boolean exceedsLimit() {
            return jobs.stream().anyMatch(job -> job.repeatedPercent() > getLimitPercent(job));
        }

        @Override
        public String toString() {
            return "%s in %d s: repeated %s; %s"
                    .formatted(
                            scenario,
                            seconds,
                            jobs.stream()
                                    .map(job -> "%s %.1f%% (limit %.0f%%)"
                                            .formatted(job.kind(), job.repeatedPercent(), getLimitPercent(job)))
                                    .collect(Collectors.joining(", ")),
                            jobCounters);
        }
    }

    private final ProcessCluster cluster;
    private final List<TapClient> clients;
    private final Duration outage;
    private final ExecutionLog executions;
    private final List<Long> plannedCounts;
    private final long chunkCount;
    private final long lastPassExecutionCount;

    /** {@code outage} is the duration of the two outage scenarios. */
    RepeatedWorkRun(Path directory, long objectCount, long chunkBytes, Duration outage, Map<String, String> settings)
            throws IOException {
        this.outage = outage;
        Map<String, String> allSettings =
                new HashMap<>(Map.of("planner.exchange_bytes", "1m", "repair.delay", "1h", "log.level", "debug"));
        allSettings.putAll(settings);
        cluster = ProcessCluster.startCluster(directory, 1, 2, WORKER_COUNT, allSettings);
        clients = List.of(new TapClient(cluster.getUrl(0)), new TapClient(cluster.getUrl(1)));
        ReleaseClient releases = new ReleaseClient(clients.getFirst());
        releases.generateRelease(
                GenerateRequest.createDefault("dr1", objectCount, new LoadOptions(3, chunkBytes, null)), _ -> {});
        releases.publishRelease("dr1");
        chunkCount = countPlannedChunks(ONE_PASS_QUERIES.get(1));
        lastPassExecutionCount = TWO_PASS_QUERIES.size() * chunkCount
                + ONE_PASS_QUERIES.stream().mapToLong(this::countPlannedChunks).sum();
        plannedCounts = Stream.concat(TWO_PASS_QUERIES.stream(), ONE_PASS_QUERIES.stream())
                .map(this::countPlannedChunks)
                .toList();
        executions = new ExecutionLog(cluster);
    }

    private long countPlannedChunks(String sql) {
        return Pattern.compile("chunks=(\\d+) of")
                .matcher(clients.getFirst().fetchRows("EXPLAIN " + sql).toString())
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    Measurement measureScenario(Scenario scenario) throws IOException {
        // The pauses recur, so they begin with the pass.
        return measureFaults(scenario == Scenario.PAUSED_WORKER ? 0.1 : FAULT_POSITION, List.of(scenario));
    }

    /** Injects the faults one after another, from {@code position} in the last pass. A pause recurs only if it is the last fault. */
    Measurement measureFaults(double position, List<Scenario> faults) throws IOException {
        long startNanos = System.nanoTime();
        long startCount = executions.countExecutions();
        String victimId = faults.getLast() == Scenario.DAMAGED_PARTIALS ? "worker-1" : "worker-0";
        long firstPassEnd =
                startCount + plannedCounts.stream().mapToLong(Long::longValue).sum() - lastPassExecutionCount;
        List<String> jobIds = new ArrayList<>(submitJobs(TWO_PASS_QUERIES));
        waitUntil(() -> executions.countExecutions() >= firstPassEnd);
        jobIds.addAll(submitJobs(ONE_PASS_QUERIES));
        waitUntil(() -> executions.countExecutions() >= firstPassEnd + position * lastPassExecutionCount);
        Multiset<String> victimCounts = executions.countByQuery(victimId::equals);
        for (Scenario fault : faults) {
            injectFault(fault, () -> fault != faults.getLast() || haveEnded(jobIds));
        }
        waitUntil(() -> haveEnded(jobIds));
        long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        cluster.restartNodes();
        waitUntil(() -> readCounters().findValues("chunk_executions").size() == WORKER_COUNT);
        Multiset<String> counts = executions.countByQuery(_ -> true);
        List<JobWork> jobs = new ArrayList<>();
        for (int index = 0; index < jobIds.size(); index++) {
            double percentPerChunk = 100.0 / (index < TWO_PASS_QUERIES.size() ? chunkCount : plannedCounts.get(index));
            long repeatedCount = counts.count(jobIds.get(index)) - plannedCounts.get(index);
            clients.getLast().getJob(jobIds.get(index)).checkCompleted();
            assertThat(repeatedCount).as("logged minus planned executions").isNotNegative();
            jobs.add(new JobWork(
                    QUERY_KINDS.get(index),
                    percentPerChunk * repeatedCount,
                    percentPerChunk * victimCounts.count(jobIds.get(index))));
        }
        return new Measurement(
                faults.getLast(),
                jobs,
                seconds,
                jobIds.stream()
                        .map(id -> readAnswer(id, id.equals(jobIds.getFirst())))
                        .toList(),
                sumJobCounters(jobIds));
    }

    private void injectFault(Scenario scenario, BooleanSupplier haveEnded) throws IOException {
        switch (scenario) {
            case NONE -> {}
            case DESTROYED_WORKER, REPLACED_DISK -> {
                cluster.wipeNode("worker-0");
                if (scenario == Scenario.REPLACED_DISK) {
                    cluster.restartNodes();
                }
            }
            case PAUSED_WORKER -> {
                Concurrency.sleepFor(Duration.ofSeconds(5));
                do {
                    cluster.pauseNode("worker-0");
                    Concurrency.sleepFor(Duration.ofSeconds(9));
                    cluster.resumeNode("worker-0");
                } while (!Concurrency.waitUntil(haveEnded, Duration.ofSeconds(19)));
            }
            case RESTARTED_WORKER -> {
                cluster.killNodes("worker-0");
                cluster.restartNodes();
            }
            case DAMAGED_PARTIALS ->
                NodeDisks.flipBits(
                        cluster.getNode("worker-1").getDataDirectory().resolve("partials"), new Random(1));
            case KILLED_COORDINATOR -> cluster.killNodes("coordinator-0");
            case COORDINATOR_OUTAGE, QUORUM_OUTAGE -> {
                cluster.killNodes(cluster.listNodeIds(
                                scenario == Scenario.QUORUM_OUTAGE ? NodeRole.METADATA : NodeRole.COORDINATOR)
                        .toArray(String[]::new));
                Concurrency.sleepFor(outage);
                cluster.restartNodes();
            }
            case ROLLING_RESTART -> {
                for (NodeRole role : List.of(NodeRole.METADATA, NodeRole.WORKER, NodeRole.COORDINATOR)) {
                    for (String nodeId : cluster.listNodeIds(role)) {
                        cluster.stopNodes(nodeId);
                        cluster.restartNodes();
                    }
                }
            }
            case CLUSTER_RESTART -> {
                cluster.killAllNodes();
                cluster.restartNodes();
            }
        }
    }

    /** Runs copies of the catalog-wide median at once, and returns their distinct answers. */
    Set<Answer> runMedians(int jobCount) {
        List<String> jobIds =
                submitJobs(Collections.nCopies(jobCount, "SELECT MEDIAN(psf_flux), MEDIAN(mjd) FROM detection"));
        waitUntil(() -> haveEnded(jobIds));
        return jobIds.stream().map(id -> readAnswer(id, false)).collect(Collectors.toSet());
    }

    ProcessCluster getCluster() {
        return cluster;
    }

    private List<String> submitJobs(List<String> queries) {
        return queries.stream()
                .map(sql -> clients.getFirst().submitJob(new TapQuery(sql, "csv")))
                .toList();
    }

    private boolean haveEnded(List<String> jobIds) {
        return jobIds.stream().allMatch(id -> clients.getLast().getJob(id).isFinal());
    }

    private Answer readAnswer(String jobId, boolean ordered) {
        clients.getLast().getJob(jobId).checkCompleted();
        Answer.Builder answer = new Answer.Builder(ordered);
        clients.getLast().openResult(jobId).forEachCsvRow(answer::addRow);
        return answer.build();
    }

    private Map<String, Long> sumJobCounters(List<String> jobIds) throws IOException {
        Map<String, Long> sums = new TreeMap<>();
        for (String jobId : jobIds) {
            RunRecord.JSON
                    .readTree(clients.getLast().getText("/tap/async/" + jobId + "/progress"))
                    .path("counters")
                    .properties()
                    .forEach(counter ->
                            sums.merge(counter.getKey(), counter.getValue().asLong(), Long::sum));
        }
        sums.keySet().removeIf(name -> name.endsWith("_millis"));
        return sums;
    }

    JsonNode readCounters() throws IOException {
        return RunRecord.JSON.readTree(clients.getLast().getText("/admin/counters"));
    }

    /** A coordinator answers UNAVAILABLE until it has reconnected to the quorum. */
    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT)
                .pollInterval(POLL_INTERVAL)
                .pollInSameThread()
                .ignoreExceptionsMatching(failure ->
                        failure instanceof SkyshardException error && error.getCode() == ErrorCode.UNAVAILABLE)
                .until(condition);
    }

    @Override
    public void close() {
        clients.forEach(TapClient::close);
        cluster.close();
    }
}

package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every benchmark template on a cluster, and has DuckDB check the answers. */
class SurveyDayTest {
    private static final Path VERIFIER = Path.of("../benchmark/tools/verify_answers.py");

    @TempDir
    Path directory;

    @Test
    void everyTemplateIsAnsweredCorrectlyAndAWrongResultIsFound() throws Exception {
        Path run = directory.resolve("run");
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 2, Map.of())) {
            String url = cluster.getUrl(0);
            runCommand(
                    "release generate dr1 --objects 4000 --orphans --replication 2 --chunk-size 500000 --publish --url "
                            + url);
            JsonNode report = new ObjectMapper()
                    .readTree(runCommand(
                            "benchmark --scans 320 --templates all --rate 10 --duration 5 --warmup 0 --seed 1 --json --url "
                                    + url,
                            "--output",
                            run.toString()));
            assertThat(report.get("scans_per_hour").asDouble()).isPositive();
            assertThat(report.get("compared_scan_count").asInt()).isEqualTo(176);
            assertThat(report.get("counters").get("cpu_nanos").asLong()).isPositive();
            JsonNode breakdown = report.get("time_breakdown");
            assertThat(breakdown.at("/scan_classes/detection/tail/count").asInt())
                    .isPositive();
            assertThat(breakdown.get("workers"))
                    .hasSize(2)
                    .anyMatch(worker -> worker.get("last_scan_count").asInt() > 0);
            assertThat(runCommand("query --url " + url, "EXPLAIN ANALYZE SELECT MAX(psf_flux + mjd) FROM detection"))
                    .containsPattern("Slowest workers: worker-\\d at [\\d.]+ s, worker-\\d at");
        }
        assertThat(verifyAnswers(run)).endsWith(": 0 wrong\nstatus 0");
        Path first = run.resolve("results/0.parquet");
        Files.write(first, Files.readAllBytes(run.resolve("results/1.parquet")));
        assertThat(verifyAnswers(run)).endsWith(": 1 wrong\nstatus 1");
    }

    /** The duration continues the schedule after the list, until each template has been submitted. */
    @Test
    void answersAndReportsSelectiveQueries() throws Exception {
        Path run = directory.resolve("run");
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 1, Map.of())) {
            String url = cluster.getUrl(0);
            runCommand(
                    "release generate dr1 --objects 4000 --replication 1 --chunk-size 500000 --publish --url " + url);
            JsonNode report = new ObjectMapper()
                    .readTree(runCommand(
                            "benchmark --selective --scans 1 --rate 0 --duration 16 --warmup 0 --seed 1 --json --url "
                                    + url,
                            "--output",
                            run.toString()));
            assertThat(report.get("scan_count").asInt()).isEqualTo(1);
            assertThat(report.get("scan_classes").fieldNames())
                    .toIterable()
                    .contains("selective_join", "one_visit", "one_night", "robust_statistic", "uploaded_ids");
        }
        assertThat(verifyAnswers(run)).endsWith("7 scans and 0 interactive answers checked: 0 wrong\nstatus 0");
    }

    @Test
    void drawsColumnVariantsOfAReleaseWithAReservedName() throws Exception {
        Path run = directory.resolve("run");
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 1, Map.of())) {
            String url = cluster.getUrl(0);
            runCommand("release generate full --wide --objects 200 --replication 1 --publish --url " + url);
            runCommand(
                    "benchmark --scans 20 --rate 0 --warmup 0 --alone none --seed 1 --url " + url,
                    "--output",
                    run.toString());
        }
        assertThat(Files.readString(run.resolve("scans.jsonl"))).containsPattern("_v\\d");
    }

    private static String runCommand(String words, String... moreArguments) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
        arguments.addAll(List.of(moreArguments));
        ProcessCluster.CommandResult result = ProcessCluster.runCommand(arguments.toArray(String[]::new));
        assertThat(result.exitStatus()).as(result.toString()).isZero();
        return result.output();
    }

    private String verifyAnswers(Path run) throws IOException, InterruptedException {
        String python = System.getenv().getOrDefault("SKYSHARD_TEST_PYTHON", "python3");
        String data = directory.resolve("cluster").toString();
        Process process = new ProcessBuilder(
                        python,
                        VERIFIER.toString(),
                        run.toString(),
                        "--one-per-template",
                        "--threads",
                        "2",
                        "--data",
                        data)
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8) + "status "
                + process.waitFor();
    }
}

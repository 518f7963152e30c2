package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cli.cluster.LocalCluster;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.ProcessCluster;

/** Users without a quota create jobs until they are refused, on a metadata member with a heap of 96 MB. */
class MetadataCapacityTest {
    private static final List<String> USERS = List.of("first", "second", "third", "modest");
    private static final String LONG_QUERY = "QUERY=SELECT+1+--" + "x".repeat(15_000);
    private static final String REFUSAL = "share of the metadata members";

    private final HttpClient http = HttpClient.newHttpClient();
    private ProcessCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        String accounts = USERS.stream()
                .map(name -> "- {name: %s, token_sha256: '%s'}\n"
                        .formatted(name, Hashing.sha256().hashString(name, StandardCharsets.UTF_8)))
                .collect(Collectors.joining("", "users:\n", ""));
        Path configuration = Files.writeString(directory.resolve("http.yaml"), accounts);
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 1, 1, 1, Map.of("http.configuration", configuration.toString()));
        cluster.stopNodes("metadata-0");
        ClusterLayout layout = ClusterLayout.findLayout(cluster.getDirectory()).orElseThrow();
        LocalCluster smallHeap = new LocalCluster(
                cluster.getDirectory(),
                new ClusterLayout(
                        layout.formatVersion(),
                        layout.metadataAddresses(),
                        1,
                        1,
                        layout.httpPort(),
                        layout.workerCores(),
                        layout.workerMemoryBytes(),
                        layout.coordinatorMemoryBytes(),
                        layout.settings(),
                        List.of("-Xmx96m", "-XX:InitialHeapSize=32m", "-XX:NewSize=24m", "-XX:G1HeapRegionSize=1m")));
        smallHeap.startNodes(List.of(smallHeap.getNode("metadata-0")), _ -> {});
    }

    @AfterEach
    void stopCluster() {
        http.close();
        cluster.close();
    }

    @Test
    void refusesOnlyTheUsersWhoFillTheHeap() {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> sendForm("modest", "", "QUERY=SELECT+1").statusCode() == 303);
        String smallJobId = getJobId(sendForm("third", "", "QUERY=SELECT+1"));
        Queue<String> jobIds = createJobsUntilRefusal("first");
        assertThat(jobIds).hasSizeGreaterThan(1500);
        assertThat(createJobsUntilRefusal("second")).hasSizeGreaterThan(400);
        assertThat(createJobsUntilRefusal("third")).hasSizeGreaterThan(100);
        assertThat(sendForm("third", "/" + smallJobId + "/parameters", LONG_QUERY)
                        .body())
                .contains(REFUSAL);

        try (TapClient client = new TapClient(cluster.getUrl(0), Credentials.createBearer("modest"))) {
            String jobId = client.submitJob(new TapQuery("SELECT 7", "csv"));
            client.waitForJob(jobId).checkCompleted();
            assertThat(client.openResult(jobId).readCsvRows()).contains(List.of("7"));
        }
        assertThat(sendForm("first", "/" + jobIds.remove(), "ACTION=DELETE").statusCode())
                .isEqualTo(303);
    }

    private Queue<String> createJobsUntilRefusal(String user) {
        Queue<String> jobIds = new ConcurrentLinkedQueue<>();
        List<String> errors = Concurrency.mapInParallel(Collections.nCopies(16, user), _ -> {
            while (true) {
                HttpResponse<String> response = sendForm(user, "", LONG_QUERY);
                if (response.statusCode() != 303) {
                    return response.body();
                }
                jobIds.add(getJobId(response));
            }
        });
        assertThat(errors).allSatisfy(error -> assertThat(error).contains(REFUSAL));
        return jobIds;
    }

    private static String getJobId(HttpResponse<String> response) {
        return response.headers().firstValue("Location").orElseThrow().replaceFirst(".*/", "");
    }

    private HttpResponse<String> sendForm(String user, String path, String form) {
        try {
            return http.send(
                    HttpRequest.newBuilder(URI.create(cluster.getUrl(0) + "/tap/async" + path))
                            .headers(
                                    "Authorization",
                                    "Bearer " + user,
                                    "Content-Type",
                                    "application/x-www-form-urlencoded")
                            .POST(HttpRequest.BodyPublishers.ofString(form))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        } catch (IOException | InterruptedException failure) {
            throw SkyshardException.classify(failure);
        }
    }
}

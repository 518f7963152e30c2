package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.tap.http.RequestParameters;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RequestMemoryTest extends ServerFixture {
    /** Each result has 50 MB, which no socket buffers. */
    @ParameterizedTest
    @CsvSource({"500, 100", "50, 1000", "5, 10000"})
    void endsAStalledResultOfFewValuesWhoseMemoryAnotherNeeds(int batchCount, int valueLength) throws Exception {
        startServer("download_memory_bytes: 1\nidle_timeout_seconds: 80");
        FakeResult batch = SampleResults.createSingleColumn(
                DataType.VARCHAR,
                Collections.nCopies(1000, "x".repeat(valueLength)).toArray());
        backend.results.put(
                "text",
                new FakeResult(
                        batch.columns(),
                        Collections.nCopies(batchCount, batch.batches().getFirst())));
        try (TapResult stalled = client.executeQuery(new TapQuery("text", "csv"))) {
            assertThat(client.fetchRows("one")).hasSize(1);
            try (TapResult queued = client.executeQuery(new TapQuery("text", "csv"))) {
                assertThat(queued.body().transferTo(OutputStream.nullOutputStream()))
                        .isEqualTo(2 + 1000L * batchCount * (valueLength + 1));
            }
            assertThatThrownBy(() -> stalled.body().transferTo(OutputStream.nullOutputStream()))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void readsACompressedUploadWhileAnotherQueryHoldsItsUpload() throws Exception {
        startServer("max_upload_bytes: " + Runtime.getRuntime().maxMemory());
        Path heldFile = Files.writeString(directory.resolve("held.csv"), "id\n" + "9007199254740993\n".repeat(300_000));
        CompletableFuture<?> blocked = CompletableFuture.runAsync(
                () -> client.executeQuery(new TapQuery("block", "csv").withUpload("ids", heldFile))
                        .close());
        await().atMost(Duration.ofMinutes(1)).until(() -> backend.blockedCount.get() == 1);
        Path file = directory.resolve("ids.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(("id\n" + "9007199254740993\n".repeat(60_000)).getBytes(UTF_8));
        }
        assertThat(client.executeQuery(new TapQuery("upload", "csv").withUpload("ids", file))
                        .readCsvRows())
                .hasSize(60_000);
        backend.unblockLatch.countDown();
        blocked.get();
    }

    /** The server sends "100 Continue" when it begins to read a body, which is after the reservation. */
    @Test
    void queuesLargeFormsBeyondAnEighthOfTheHeap() throws Exception {
        startServer(null);
        int fittingCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 8 / RequestParameters.MAX_TEXT_BYTES);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() <= fittingCount) {
                sockets.add(openSocket("POST /tap/sync HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                        + "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: "
                        + RequestParameters.MAX_TEXT_BYTES + "\r\n\r\n"));
            }
            await().during(Duration.ofSeconds(1))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(countAnswered(sockets)).isBetween(1, fittingCount));
            String query = "x".repeat(500_000);
            backend.results.put(query, backend.results.get("one"));
            assertThat(client.fetchRows(query)).hasSize(1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void readsFormsWhileEarlierQueriesRun() throws Exception {
        startServer(null);
        String form = "QUERY=block&unknown=" + "x".repeat(1 << 20);
        long queryCount = Math.min(400, Runtime.getRuntime().maxMemory() / 16 / form.length());
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < queryCount) {
                sockets.add(openSocket("POST /tap/sync HTTP/1.1\r\nHost: localhost\r\n"
                        + "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: " + form.length()
                        + "\r\n\r\n" + form));
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> backend.blockedCount.get() == queryCount);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void readsNoMoreFormsThanRunningQueriesMayHold() throws Exception {
        startServer(null);
        String form = "QUERY=block&unknown=" + "x".repeat(8 << 20);
        int fittingCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 8 / form.length());
        List<Future<HttpResponse<String>>> responses = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                while (responses.size() < fittingCount + 5) {
                    responses.add(executor.submit(() -> sendPost("/tap/sync", form)));
                }
                await().during(Duration.ofSeconds(3))
                        .atMost(Duration.ofMinutes(1))
                        .untilAsserted(() -> assertThat(backend.blockedCount.get())
                                .isBetween(fittingCount * 3 / 4 - 1, fittingCount * 3 / 4 + 1));
                assertThat(client.fetchRows("one")).hasSize(1);
            } finally {
                backend.unblockLatch.countDown();
            }
            for (Future<HttpResponse<String>> response : responses) {
                assertThat(response.get().statusCode()).isEqualTo(200);
            }
        }
    }

    @Test
    void readsNoMoreSubmissionsThanFitWhileTheStoreIsSlow() throws Exception {
        startServer(null);
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        jobs.storeAvailable = new CompletableFuture<>();
        String form = "QUERY=one&unknown=" + "x".repeat(8 << 20);
        int fittingCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 16 / form.length());
        List<Future<HttpResponse<String>>> responses = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                while (responses.size() < fittingCount + 5) {
                    responses.add(executor.submit(() -> sendPost("/tap/async", form)));
                }
                await().during(Duration.ofSeconds(3))
                        .atMost(Duration.ofMinutes(1))
                        .untilAsserted(
                                () -> assertThat(jobs.submissionCount.get()).isBetween(1, fittingCount));
            } finally {
                jobs.storeAvailable.complete(null);
            }
            for (Future<HttpResponse<String>> response : responses) {
                assertThat(response.get().statusCode()).isEqualTo(303);
            }
        }
    }

    /** The server sends "100 Continue" when it begins to read a body, which is after the reservation. */
    @Test
    void queuesMultipartBodiesThatItKeepsInMemory() throws Exception {
        startServer(null);
        int bodyBytes = 256 << 10;
        int fittingCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 10 / 2 / bodyBytes);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < fittingCount + 5) {
                sockets.add(openSocket("POST /tap/sync HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                        + "Content-Type: multipart/form-data; boundary=b\r\nContent-Length: " + bodyBytes
                        + "\r\n\r\n"));
            }
            await().during(Duration.ofSeconds(2))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(countAnswered(sockets)).isBetween(1, fittingCount));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void queuesChangesOfAPendingJobWithALongQuery() throws Exception {
        startServer(null);
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        jobs.abbreviates = true;
        String query = "x".repeat(8 << 20);
        sendPost("/tap/async", "QUERY=" + query);
        jobs.submissionCount.set(0);
        jobs.storeAvailable = new CompletableFuture<>();
        int fittingCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 8 / 5 / query.length());
        List<Future<HttpResponse<String>>> responses = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                while (responses.size() < fittingCount + 5) {
                    responses.add(executor.submit(
                            () -> sendPost("/tap/async/job1/executionduration", "EXECUTIONDURATION=5")));
                }
                await().during(Duration.ofSeconds(1))
                        .atMost(Duration.ofMinutes(1))
                        .untilAsserted(
                                () -> assertThat(jobs.submissionCount.get()).isBetween(1, fittingCount));
            } finally {
                jobs.storeAvailable.complete(null);
            }
            for (Future<HttpResponse<String>> response : responses) {
                assertThat(response.get().statusCode()).isEqualTo(303);
            }
        }
    }

    @Test
    void holdsNoStoredRequestWhileAMultipartUpdateWaitsForItsText() throws Exception {
        startServer(null);
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        jobs.abbreviates = true;
        String query = "x".repeat(8 << 20);
        sendPost("/tap/async", "QUERY=" + query);
        jobs.submissionCount.set(0);
        jobs.storeAvailable = new CompletableFuture<>();
        int textCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 16 / query.length());
        String body = "--b\r\nContent-Disposition: form-data; name=\"QUERY\"\r\n\r\n" + query + "\r\n--b--\r\n";
        List<Socket> sockets = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int index = 0; index < textCount; index++) {
                    var _ = executor.submit(() -> sendPost("/tap/async", "QUERY=" + query));
                }
                await().atMost(Duration.ofMinutes(1)).until(() -> jobs.submissionCount.get() >= textCount * 3 / 4 - 1);
                while (sockets.size() < textCount / 2) {
                    sockets.add(openSocket("POST /tap/async/job1/parameters HTTP/1.1\r\nHost: localhost\r\n"
                            + "Content-Type: multipart/form-data; boundary=b\r\nContent-Length: " + body.length()
                            + "\r\n\r\n" + body));
                }
                assertThat(executor.submit(() ->
                                sendPost("/tap/async/job1/phase", "PHASE=ABORT").statusCode()))
                        .succeedsWithin(Duration.ofMinutes(1))
                        .isEqualTo(303);
            } finally {
                jobs.storeAvailable.complete(null);
                for (Socket socket : sockets) {
                    socket.close();
                }
            }
        }
    }

    @Test
    void refusesLongUrlsBeyondAQuarterOfTheHeap() throws Exception {
        startServer(null);
        String request =
                "GET /tap/sync?QUERY=block&unknown=" + "x".repeat(250_000) + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
        List<Socket> sockets = new ArrayList<>();
        try {
            while (backend.blockedCount.get() == sockets.size()) {
                assertThat((long) sockets.size() * request.length())
                        .isLessThan(Runtime.getRuntime().maxMemory() / 16);
                sockets.add(openSocket(request));
                await().pollDelay(Duration.ZERO)
                        .pollInterval(Duration.ofMillis(1))
                        .atMost(Duration.ofMinutes(1))
                        .until(() -> backend.blockedCount.get() == sockets.size()
                                || sockets.getLast().getInputStream().available() > 0);
            }
            assertThat(sockets).hasSizeGreaterThan(100);
            assertThat(sockets.getLast().getInputStream().readNBytes(12))
                    .asString()
                    .isEqualTo("HTTP/1.1 503");
            assertThat(client.fetchRows("one")).hasSize(1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** The server asks a client for its body after the reservation. These clients never send one. */
    @Test
    void disconnectsAStalledSenderWhoseMemoryAnotherNeeds() throws Exception {
        startServer("idle_timeout_seconds: 200");
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() <= Runtime.getRuntime().maxMemory() / 8 / 3 / RequestParameters.MAX_TEXT_BYTES) {
                sockets.add(openSocket("POST /tap/async HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                        + "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: "
                        + RequestParameters.MAX_TEXT_BYTES + "\r\n\r\n"));
            }
            await().atMost(Duration.ofMinutes(2)).until(() -> countAnswered(sockets) == sockets.size());
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** Such a body needs no buffer from the budget, but its text is reserved. */
    @Test
    void disconnectsAStalledSenderOfASmallMultipartQuery() throws Exception {
        startServer("idle_timeout_seconds: 200");
        int length = 256 << 10;
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() <= Runtime.getRuntime().maxMemory() / 10 / (2L * length)) {
                sockets.add(openSocket("POST /tap/sync HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                        + "Content-Type: multipart/form-data; boundary=b\r\nContent-Length: " + length + "\r\n\r\n"));
            }
            await().atMost(Duration.ofMinutes(2)).until(() -> countAnswered(sockets) == sockets.size());
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** The clients read nothing, and no socket buffers the whole document. */
    @ParameterizedTest
    @ValueSource(strings = {"", "/parameters", "/parameters/query"})
    void queuesTheDocumentsOfAJobWithALongQuery(String suffix) throws Exception {
        startServer("idle_timeout_seconds: 100000");
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        jobs.abbreviates = true;
        String query = "x".repeat(15 << 20);
        String path = URI.create(sendPost("/tap/async", "QUERY=" + query)
                                .headers()
                                .firstValue("Location")
                                .orElseThrow())
                        .getPath()
                + suffix;
        assertThat(sendGet(path).body().contains(query)).isTrue();
        jobs.parameterReadCount.set(0);
        int fittingCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 8 / query.length());
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < fittingCount + 5) {
                sockets.add(openSocket("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n"));
            }
            await().during(Duration.ofSeconds(1))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> assertThat(jobs.parameterReadCount.get()).isBetween(1, fittingCount));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static int countAnswered(List<Socket> sockets) throws IOException {
        int count = 0;
        for (Socket socket : sockets) {
            count += Integer.signum(socket.getInputStream().available());
        }
        return count;
    }
}

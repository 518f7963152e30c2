package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;

class SyncQueryTest extends ServerFixture {
    @BeforeEach
    void startServer() throws Exception {
        startServer("max_upload_bytes: 100000\nmax_upload_rows: 3\n");
    }

    @Test
    void ignoresParameterCaseAndUnknownParameters() throws Exception {
        HttpResponse<String> response = sendPost(
                "/tap/sync?lang=ADQL-2.0",
                "Query=one&REQUEST=doQuery&PHASE=RUN&tapclient=x&responseFormat=CSV&MaxRec=7");
        assertThat(response.body()).isEqualTo("x\n9007199254740993\n");
        assertThat(response.headers().firstValue("Skyshard-Release")).hasValue("dr1");
        assertThat(response.headers().firstValue("Content-Length")).isPresent();
        assertThat(backend.lastRequest.rowLimit()).hasValue(7);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "QUERY=one&LANG=SQL|400|unsupported LANG 'SQL'",
                "LANG=ADQL|400|QUERY is missing",
                "QUERY=one&QUERY=two|400|QUERY has several different values",
                "QUERY=one&MAXREC=-1|400|MAXREC must be an integer",
                "QUERY=one&FORMAT=pdf|400|unsupported RESPONSEFORMAT 'pdf'",
                "QUERY=%zz|400|cannot read the request's parameters",
                "QUERY=%3C/INFO%3E%3Cscript%3E%01&FORMAT=csv|400|cannot parse </INFO><script>",
                "QUERY=unavailable|503|chunks 3, 8",
                "QUERY=one&UPLOAD=t,http://example.invalid/t.vot|400|does not fetch URLs",
                "QUERY=one&UPLOAD=t,param:missing|400|part named 'missing'"
            })
    void reportsErrorsAsVoTables(String form, int expectedStatus, String expectedMessage) throws Exception {
        HttpResponse<String> response = sendPost("/tap/sync", form);
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(evaluateXPath(response.body(), "//INFO[@name='QUERY_STATUS'][@value='ERROR']"))
                .contains(expectedMessage);
    }

    @Test
    void marksOverflowOnlyIfRowsWereRemovedOrTheLimitIsZero() throws Exception {
        FakeResult sample = SampleResults.createRandom(2, 1);
        backend.results.put("cut", new FakeResult(sample.columns(), sample.batches(), true, false));
        assertThat(sendGet("/tap/sync?QUERY=one&MAXREC=1").body()).doesNotContain("OVERFLOW");
        assertThat(evaluateXPath(
                        sendGet("/tap/sync?QUERY=cut&MAXREC=2").body(), "//TABLE/following-sibling::INFO/@value"))
                .isEqualTo("OVERFLOW");
        assertThat(sendGet("/tap/sync?QUERY=one&MAXREC=0").body()).contains("OVERFLOW", "<FIELD", "nrows=\"0\"");
    }

    @Test
    void refusesQueriesOnlyWhileOverloaded() throws Exception {
        backend.overloaded = true;
        HttpResponse<String> response = sendPost("/tap/sync", "QUERY=one");
        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
        assertThatThrownBy(() -> client.fetchRows("one"))
                .hasMessageContaining("this coordinator is overloaded")
                .matches(error -> ((SkyshardException) error).getCode() == ErrorCode.RESOURCE_EXHAUSTED);
        assertThat(backend.lastRequest).isNull();
        backend.overloaded = false;
        assertThat(client.fetchRows("one")).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "FAIL57", withExceptions = AssertionError.class)
    void queuesAScanWhileLookupsAreRefused() throws Exception {
        backend.results.put("SELECT COUNT(*) FROM detection", backend.results.get("one"));
        backend.overloaded = true;
        assertThat(sendPost("/tap/sync", "QUERY=SELECT+COUNT(*)+FROM+detection").statusCode())
                .isEqualTo(200);
    }

    /** wget accepts an orderly close within a chunk as the end of the body, but not one between two chunks. */
    @Test
    void neverEndsAnIncompleteChunkWithAnOrderlyClose() throws Exception {
        FakeResult rows = SampleResults.createSingleColumn(
                DataType.BIGINT, Collections.nCopies(4096, Long.MAX_VALUE).toArray());
        backend.results.put(
                "large",
                new FakeResult(
                        rows.columns(),
                        Collections.nCopies(10_000, rows.batches().getFirst())));
        try (Socket socket = openSocket("GET /tap/sync?QUERY=large&FORMAT=csv HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
            // The server's write is most likely blocked after this second.
            await().atMost(Duration.ofMinutes(1))
                    .during(Duration.ofSeconds(1))
                    .until(() -> socket.getInputStream().available() > 0);
            server.close();
            server = null;
            assertThat(countMissingChunkBytes(socket)).isZero();
        }
    }

    /** Returns 0 if the connection is reset, or is closed between two chunks. */
    private static int countMissingChunkBytes(Socket socket) throws IOException {
        String response;
        try {
            response = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        } catch (SocketException _) {
            return 0;
        }
        int chunkEnd = response.indexOf("\r\n\r\n") + 2;
        for (int sizeEnd; (sizeEnd = response.indexOf("\r\n", chunkEnd + 2)) >= 0; ) {
            chunkEnd = sizeEnd + 2 + Integer.parseInt(response.substring(chunkEnd + 2, sizeEnd), 16);
        }
        return Math.max(0, chunkEnd - response.length());
    }

    @Test
    void echoesTheRequestedMediaType() throws Exception {
        assertThat(sendGet("/tap/sync?QUERY=one&FORMAT=text/xml").headers().firstValue("Content-Type"))
                .hasValue("text/xml");
        assertThat(sendGet("/tap/sync?QUERY=one&FORMAT=application/x-votable+xml;serialization=tabledata")
                        .body())
                .contains("<TD>9007199254740993</TD>");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "votable", "votable/td"})
    void breaksTheConnectionWhenReadingFails(String format) {
        addFailingResult(100_000);
        try (TapResult result = client.executeQuery(new TapQuery("failing", format))) {
            assertThatThrownBy(() -> result.body().readAllBytes()).isInstanceOf(IOException.class);
        } catch (SkyshardException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void reportsAnEarlyReadFailureWithAnErrorStatus() {
        addFailingResult(10);
        assertThatThrownBy(() -> client.fetchRows("failing")).hasMessage("result part 7 is unreachable");
    }

    @Test
    void executesAQueryAgainWhoseResultIsLostBeforeTheResponse() {
        backend.queuedResults.add(new FakeResult(backend.results.get("one").getColumns(), List.of(), true, true));
        try (TapResult result = client.executeQuery(new TapQuery("one", "csv"))) {
            assertThat(result.overflow()).isFalse();
            assertThat(result.readCsvRows()).containsExactly(List.of("9007199254740993"));
        }
        assertThat(backend.queuedResults).isEmpty();
    }

    @Test
    void makesTruncationDetectableWithoutKeepAlive() throws Exception {
        addFailingResult(100_000);
        assertThat(readResponse("GET /tap/sync?QUERY=failing HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"))
                .contains("Transfer-Encoding: chunked", "value=\"ERROR\">result part 7")
                .doesNotEndWith("0\r\n\r\n");
        assertThat(readResponse("GET /tap/sync?QUERY=failing HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 503");
    }

    @Test
    void refusesToResumeAResult() throws Exception {
        assertThat(List.of(
                        sendGet("/tap/sync?QUERY=one", "Range", "bytes=100-"),
                        sendGet("/tap/sync?QUERY=one", "Range", "bytes=0-"),
                        sendGet("/tap/sync?QUERY=one", "Range", "bytes=100-", "If-Range", "\"tag\"")))
                .extracting(HttpResponse::statusCode)
                .containsExactly(409, 200, 200);
    }

    @Test
    void cancelsTheQueryOfADisconnectedClient() throws Exception {
        try (Socket _ = openSocket("GET /tap/sync?QUERY=block HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
            await().until(() -> backend.blockedCount.get() == 1);
        }
        await().until(() -> backend.blockedCount.get() == 0);
    }

    @Test
    void closesTheConnectionAfterAnErrorIfAPipelinedRequestHasLostBytes() throws Exception {
        backend.results.put("one", new FakeResult(backend.results.get("one").getColumns(), List.of(), false, true));
        String request = "GET /tap/sync?QUERY=block HTTP/1.1\r\nHost: localhost\r\n\r\n";
        try (Socket socket = openSocket(request)) {
            await().until(() -> backend.blockedCount.get() == 1);
            socket.getOutputStream().write("GET /tap/availability HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
            // The monitor has polled every connection between two detected disconnections.
            for (int round = 0; round < 3; round++) {
                try (Socket _ = openSocket(request)) {
                    await().until(() -> backend.blockedCount.get() == 2);
                }
                await().until(() -> backend.blockedCount.get() == 1);
            }
            backend.unblockLatch.countDown();
            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .startsWith("HTTP/1.1 503")
                    .containsOnlyOnce("HTTP/1.")
                    .contains("Connection: close");
        }
    }

    @Test
    void answersAQueryThatOutlastsTheIdleTimeout() throws Exception {
        server.close();
        startServer("idle_timeout_seconds: 1");
        CompletableFuture<List<List<String>>> rows = CompletableFuture.supplyAsync(() -> client.fetchRows("block"));
        await().until(() -> backend.blockedCount.get() == 1);
        for (int round = 0; round < 2; round++) {
            try (Socket idle = openSocket("")) {
                assertThat(idle.getInputStream().read()).isEqualTo(-1);
            }
        }
        backend.unblockLatch.countDown();
        assertThat(rows.get()).hasSize(1);
    }

    @Test
    void reportsTheErrorOfAQueryThatOutlastsTheIdleTimeout() throws Exception {
        server.close();
        startServer("idle_timeout_seconds: 1");
        backend.results.put("one", new FakeResult(backend.results.get("one").getColumns(), List.of(), false, true));
        CompletableFuture<List<List<String>>> rows = CompletableFuture.supplyAsync(() -> client.fetchRows("block"));
        await().until(() -> backend.blockedCount.get() == 1);
        for (int round = 0; round < 2; round++) {
            try (Socket idle = openSocket("")) {
                assertThat(idle.getInputStream().read()).isEqualTo(-1);
            }
        }
        backend.unblockLatch.countDown();
        assertThatThrownBy(rows::get).hasRootCauseMessage("result part 7 is unreachable");
    }

    @Test
    void redirectsALongUrlUnlessClientsWouldRefuseTheHeader() throws Exception {
        backend.redirectUrl = "http://peer.invalid";
        String path = "/tap/sync?QUERY=" + "x".repeat(50_000);
        HttpResponse<String> response = sendGet(path);
        assertThat(response.statusCode()).isEqualTo(307);
        assertThat(response.headers().firstValue("Location")).hasValue(backend.redirectUrl + path + "&redirected=true");
        assertThat(sendGet("/tap/sync?QUERY=one&unknown=" + "x".repeat(200_000)).statusCode())
                .isEqualTo(200);
    }

    @Test
    void endsAStalledDownloadWhoseMemoryAnotherNeeds() throws Exception {
        server.close();
        startServer("download_memory_bytes: 1\nidle_timeout_seconds: 80");
        FakeResult sample = SampleResults.createRandom(10_000, 1);
        backend.results.put(
                "large",
                new FakeResult(
                        sample.columns(),
                        Collections.nCopies(60, sample.batches()).stream()
                                .flatMap(List::stream)
                                .toList()));
        try (TapResult stalled = client.executeQuery(new TapQuery("large", "votable/td"))) {
            assertThat(client.fetchRows("one")).hasSize(1);
            try (TapResult queued = client.executeQuery(new TapQuery("large", "fits"))) {
                assertThat(queued.body().transferTo(OutputStream.nullOutputStream()) % 2880)
                        .isZero();
            }
            assertThatThrownBy(() -> stalled.body().transferTo(OutputStream.nullOutputStream()))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void readsAnUploadThatExpandsBeyondItsEstimate() throws Exception {
        server.close();
        startServer("max_upload_bytes: 20000000");
        Path file = directory.resolve("ids.csv.gz");
        TapQuery query = new TapQuery("upload", "csv").withUpload("ids", file);
        writeCompressedIds(file, 500_000);
        assertThat(client.executeQuery(query).readCsvRows()).hasSize(500_000);
        writeCompressedIds(file, 3_000_000);
        assertThatThrownBy(() -> client.executeQuery(query)).hasMessageContaining("limit of 20000000 decoded bytes");
    }

    @Test
    void readsUploadsWithoutTemporaryFiles() throws Exception {
        server.close();
        startServer(null);
        Files.delete(directory.resolve("uploads"));
        for (int rowCount : new int[] {2, 30_000}) {
            Path file = Files.writeString(directory.resolve("ids.csv"), "id\n" + "9007199254740993\n".repeat(rowCount));
            assertThat(client.executeQuery(new TapQuery("upload", "csv").withUpload("ids", file))
                            .readCsvRows())
                    .hasSize(rowCount);
        }
    }

    private static void writeCompressedIds(Path file, int rowCount) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(("id\n" + "9007199254740993\n".repeat(rowCount)).getBytes(ISO_8859_1));
        }
    }

    @Test
    void namesItsOwnDiskIfItCannotStoreAnUpload() throws Exception {
        server.close();
        startServer(null);
        Files.delete(directory.resolve("uploads"));
        Files.createFile(directory.resolve("uploads"));
        Path file = Files.writeString(directory.resolve("ids.csv"), "id\n" + "9007199254740993\n".repeat(30_000));
        assertThatThrownBy(() -> client.executeQuery(new TapQuery("upload", "csv").withUpload("ids", file)))
                .hasMessageContaining("disk cannot store the upload")
                .hasFieldOrPropertyWithValue("code", ErrorCode.RESOURCE_EXHAUSTED);
    }

    @Test
    void readsUploadsAndEnforcesTheirLimits() throws Exception {
        Path file = Files.writeString(directory.resolve("targets.csv"), "id,name\n1,\"a,b\"\n9007199254740993,c\n");
        TapQuery query = new TapQuery("upload", "csv").withUpload("targets", file);
        assertThat(client.executeQuery(query).readCsvRows())
                .containsExactly(List.of("1", "a,b"), List.of("9007199254740993", "c"));
        assertThat(backend.lastRequest.uploads().getFirst().schema().name()).isEqualTo("TAP_UPLOAD.targets");
        assertThatThrownBy(() -> client.executeQuery(query.withUpload("more", file)))
                .hasMessageContaining("max_upload_rows");
        Files.writeString(file, "id\n" + "1\n".repeat(2_000_000));
        assertThatThrownBy(() -> client.executeQuery(query)).hasMessageContaining("max_upload_bytes");
        assertThat(directory.resolve("uploads")).isEmptyDirectory();
    }

    private void addFailingResult(int rowCount) {
        FakeResult sample = SampleResults.createRandom(rowCount, 1);
        backend.results.put("failing", new FakeResult(sample.columns(), sample.batches(), false, true));
    }

    private String readResponse(String request) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (Socket socket = openSocket(request)) {
            socket.getInputStream().transferTo(bytes);
        } catch (SocketException _) {
            // A reset is one way to break the connection.
        }
        String text = bytes.toString(ISO_8859_1);
        return text.length() < 2000 ? text : text.substring(0, 1000) + text.substring(text.length() - 1000);
    }
}

package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadThreadTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void accessesTheFilesOfARequestOnlyOnPlatformThreads(
            boolean isChunked, boolean isValidQuery, @TempDir Path outputDirectory) throws Exception {
        startServer(null);
        String query = isValidQuery ? "upload" + " ".repeat(20_000) : "x".repeat(20_000);
        String part = "--b\r\nContent-Disposition: form-data; name=\"%s\"\r\n\r\n%s\r\n";
        byte[] body = (part.formatted("QUERY", query)
                        + part.formatted("UPLOAD", "a,param:file")
                        + part.formatted("file", "id\n" + "123456789\n".repeat(100_000))
                        + "--b--\r\n")
                .getBytes(StandardCharsets.UTF_8);
        Path recordingFile = outputDirectory.resolve("files.jfr");

        try (Recording recording = new Recording();
                HttpClient http = HttpClient.newHttpClient()) {
            recording.enable("jdk.FileWrite").withThreshold(Duration.ZERO);
            recording.enable("jdk.FileRead").withThreshold(Duration.ZERO);
            recording.start();
            HttpRequest request = HttpRequest.newBuilder(URI.create(server.getUrl() + "/tap/sync"))
                    .header("Content-Type", "multipart/form-data; boundary=b")
                    .POST(
                            isChunked
                                    ? BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))
                                    : BodyPublishers.ofByteArray(body))
                    .build();
            HttpResponse<String> response = http.send(request, BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response::body).isEqualTo(isValidQuery ? 200 : 400);
            assertThat(response.body()).contains(isValidQuery ? "<FIELD" : "cannot parse xxx");
            assertThat(backend.lastRequest.uploads()).hasSize(1);
            recording.dump(recordingFile);
        }

        List<RecordedEvent> events = RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> String.valueOf(event.getString("path")).startsWith(directory.toString()))
                .toList();
        assertThat(events).isNotEmpty();
        assertThat(events.stream()
                        .filter(event -> event.getThread().isVirtual())
                        .limit(1))
                .isEmpty();
    }
}

package org.skyshard.tap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.xml.sax.InputSource;

/** A server on a free loopback port, over a fake backend. */
abstract class ServerFixture {
    @TempDir
    Path directory;

    final FakeBackend backend = new FakeBackend();
    TapServer server;
    TapClient client;

    private final HttpClient httpClient = HttpClient.newHttpClient();
    private final List<TapClient> clients = new ArrayList<>();

    void startServer(String configuration) throws IOException {
        Path file = configuration == null ? null : Files.writeString(directory.resolve("http.yaml"), configuration);
        server = new TapServer(
                new TapOptions("127.0.0.1", 0, directory, file),
                backend,
                new CoordinatorMemory(Runtime.getRuntime().maxMemory(), new Settings(Map.of())),
                List.of());
        client = createClient(Credentials.NONE);
    }

    @AfterEach
    void stopServer() {
        clients.forEach(TapClient::close);
        httpClient.shutdownNow();
        if (server != null) {
            server.close();
        }
    }

    TapClient createClient(Credentials credentials) {
        clients.add(new TapClient(server.getUrl(), credentials));
        return clients.getLast();
    }

    HttpResponse<String> sendGet(String path, String... headers) throws Exception {
        return httpClient.send(createRequest(path, headers).build(), BodyHandlers.ofString());
    }

    HttpResponse<byte[]> fetchBytes(String path, String... headers) throws Exception {
        return httpClient.send(createRequest(path, headers).build(), BodyHandlers.ofByteArray());
    }

    HttpResponse<String> sendPost(String path, String form, String... headers) throws Exception {
        return httpClient.send(
                createRequest(path, headers)
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(BodyPublishers.ofString(form))
                        .build(),
                BodyHandlers.ofString());
    }

    /** Sends raw request text, for the headers and versions that HttpClient cannot send. */
    Socket openSocket(String request) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(server.getUrl()).getPort());
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    static String evaluateXPath(String document, String expression) throws Exception {
        return XPathFactory.newInstance()
                .newXPath()
                .evaluate(
                        expression,
                        DocumentBuilderFactory.newInstance()
                                .newDocumentBuilder()
                                .parse(new InputSource(new StringReader(document))));
    }

    private HttpRequest.Builder createRequest(String path, String[] headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(server.getUrl() + path));
        return headers.length == 0 ? request : request.headers(headers);
    }
}

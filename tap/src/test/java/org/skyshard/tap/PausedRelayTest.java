package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.TapQuery;

class PausedRelayTest extends ServerFixture {
    /** Below the relay's read timeout of one minute. */
    private static final Duration TIMEOUT = Duration.ofSeconds(50);

    @Test
    void sendsItsOwnFileOnceAPausedPeerHasLeft() throws Exception {
        startServer(null);
        assertThat(downloadThroughPeer(_ -> backend.nodes = List.of())).startsWith("SIMPLE");
    }

    /** The read timeout is a tenth of the idle timeout. */
    @Test
    void waitsForHeadersBeyondTheReadTimeout() throws Exception {
        startServer("idle_timeout_seconds: 20");
        assertThat(downloadThroughPeer(socket -> {
                    Thread.sleep(3000);
                    socket.getOutputStream()
                            .write("HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\nrelayed"
                                    .getBytes(StandardCharsets.UTF_8));
                }))
                .isEqualTo("relayed");
    }

    private String downloadThroughPeer(ThrowingConsumer<Socket> peerAction) throws Exception {
        backend.results.put("rows", SampleResults.createRandom(3, 5));
        client.submitJob(new TapQuery("rows", "csv"));
        try (ServerSocket peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                HttpClient httpClient = HttpClient.newHttpClient()) {
            peer.setSoTimeout((int) TIMEOUT.toMillis());
            String url = "http://127.0.0.1:" + peer.getLocalPort();
            backend.nodes =
                    List.of(new NodeInfo("old", NodeRole.COORDINATOR, 1, "127.0.0.1", 1, "rack", 1, 1, url, 1, ""));
            backend.outdatedCoordinators = backend.nodes;
            ((FakeJobService) backend.getJobService()).excludesOutdatedCoordinators = false;
            ((FakeJobService) backend.getJobService()).spansUpgrade = true;

            CompletableFuture<HttpResponse<String>> response = httpClient.sendAsync(
                    HttpRequest.newBuilder(URI.create(server.getUrl() + "/tap/async/job1/results/result?FORMAT=fits"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            try (Socket socket = peer.accept()) {
                peerAction.accept(socket);
                return response.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).body();
            }
        }
    }
}

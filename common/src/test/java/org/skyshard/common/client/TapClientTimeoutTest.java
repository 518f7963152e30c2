package org.skyshard.common.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TapClientTimeoutTest {
    private HttpServer server;
    private TapClient client;

    @AfterEach
    void stopServer() {
        client.close();
        server.stop(0);
    }

    @Test
    void failsIfTheCoordinatorIsSilent() throws IOException {
        startServer(_ -> false, Duration.ofMillis(100));
        assertThatThrownBy(() -> client.openResult("1")).hasMessageContaining("timed out");
        assertThatThrownBy(() -> client.openResultPart("1", "part", "csv", Duration.ofMillis(100)))
                .hasMessageContaining("timed out");
        assertThatThrownBy(() -> client.listJobs(1)).hasMessageContaining("timed out");
        assertThatThrownBy(() -> client.sendJson("GET", "/admin/releases", "")).hasMessageContaining("timed out");
    }

    @Test
    void repeatsAQueuedDownloadWhileTheCoordinatorAnswers() throws IOException {
        AtomicInteger downloadCount = new AtomicInteger();
        startServer(path -> path.equals("/health") || downloadCount.incrementAndGet() > 1, Duration.ofSeconds(5));
        try (TapResult result = client.openResult("1")) {
            assertThat(result.rowCount()).isEqualTo(7);
        }
    }

    @Test
    void repeatsAQueuedPartDownloadWhileTheCoordinatorAnswers() throws IOException {
        AtomicInteger downloadCount = new AtomicInteger();
        startServer(path -> path.equals("/health") || downloadCount.incrementAndGet() > 4, Duration.ofMinutes(1));
        try (TapResult result = client.openResultPart("1", "part", "csv", Duration.ofMillis(200))) {
            assertThat(result.rowCount()).isEqualTo(7);
        }
    }

    @Test
    void failsIfASynchronousResultStalls() throws IOException {
        startServer(_ -> false, Duration.ofMillis(100));
        server.createContext("/tap/sync", exchange -> {
            exchange.getResponseHeaders().add(TapHeaders.ROW_COUNT, "7");
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('n');
            exchange.getResponseBody().flush();
        });
        try (TapResult result = client.executeQuery(new TapQuery("SELECT 1", "csv"))) {
            assertThatThrownBy(() -> result.body().readAllBytes()).hasMessageContaining("timed out");
        }
    }

    @Test
    void repeatsAStatementWithItsKeyAfterALostResponse() throws IOException {
        startServer(_ -> false, Duration.ofMinutes(1));
        List<String> keys = new CopyOnWriteArrayList<>();
        server.createContext("/tap/sync", exchange -> {
            try (exchange) {
                keys.add(exchange.getRequestHeaders().getFirst(TapHeaders.IDEMPOTENCY_KEY));
                exchange.getResponseHeaders().add(TapHeaders.ROW_COUNT, "0");
                if (keys.size() > 1) {
                    exchange.sendResponseHeaders(keys.size() == 3 ? 502 : 200, -1);
                }
            }
        });
        client.executeQuery(new TapQuery("DROP TABLE mydb.t", "csv")).close();
        client.executeQuery(new TapQuery("DROP TABLE mydb.t", "csv")).close();
        assertThat(keys).containsExactly(keys.getFirst(), keys.getFirst(), keys.getLast(), keys.getLast());
        assertThat(keys.getFirst()).isNotEqualTo(keys.getLast());
    }

    private void startServer(Predicate<String> isAnswered, Duration timeout) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            if (isAnswered.test(exchange.getRequestURI().getPath())) {
                try (exchange) {
                    exchange.getResponseHeaders().add(TapHeaders.ROW_COUNT, "7");
                    exchange.sendResponseHeaders(200, -1);
                }
            }
        });
        server.start();
        client = new TapClient("http://127.0.0.1:" + server.getAddress().getPort(), Credentials.NONE, timeout);
    }
}

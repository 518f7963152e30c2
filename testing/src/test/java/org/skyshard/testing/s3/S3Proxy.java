package org.skyshard.testing.s3;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;

/** Forwards requests to an {@link S3Server}, counts the bytes of objects, and injects faults. */
final class S3Proxy implements AutoCloseable {
    enum Fault {
        NONE,
        THROTTLING,
        INTERNAL_ERROR,
        DISCONNECTION,
        TRUNCATED_BODY,
        /** Half of the body, and then nothing. */
        STALLED_BODY,
        SLOW_REPLY,
        /** One bit of the reply's body differs. */
        DAMAGED_BODY
    }

    record Request(String method, String target) {
        boolean isObjectRead() {
            return method.equals("GET") && !target.contains("list-type=");
        }
    }

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final CloseableHttpClient client =
            HttpClients.createMinimal(PoolingHttpClientConnectionManagerBuilder.create()
                    .setMaxConnPerRoute(256)
                    .setMaxConnTotal(256)
                    .build());
    private final HttpServer server;
    private final int storePort;
    private final AtomicLong objectByteCount = new AtomicLong();
    private volatile Function<Request, Fault> faults = _ -> Fault.NONE;

    S3Proxy(int storePort) throws IOException {
        this(storePort, "127.0.0.1", null);
    }

    /** Serves HTTPS unless {@code sslContext} is null. */
    S3Proxy(int storePort, String loopbackHost, @Nullable SSLContext sslContext) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        this.storePort = storePort;
        InetSocketAddress address = new InetSocketAddress(loopbackHost, 0);
        server = sslContext == null ? HttpServer.create(address, 256) : HttpsServer.create(address, 256);
        if (server instanceof HttpsServer secureServer) {
            secureServer.setHttpsConfigurator(new HttpsConfigurator(sslContext));
        }
        server.setExecutor(executor);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    String getUrl() {
        return (server instanceof HttpsServer ? "https" : "http") + "://"
                + server.getAddress().getHostString() + ":"
                + server.getAddress().getPort();
    }

    /** Also resets {@link #getObjectByteCount}. */
    void setFaults(Function<Request, Fault> newFaults) {
        faults = newFaults;
        objectByteCount.set(0);
    }

    long getObjectByteCount() {
        return objectByteCount.get();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        Request request = new Request(
                exchange.getRequestMethod(), exchange.getRequestURI().toString());
        Fault fault = faults.apply(request);
        try (exchange) {
            switch (fault) {
                case THROTTLING -> sendError(exchange, 503, "SlowDown");
                case INTERNAL_ERROR -> sendError(exchange, 500, "InternalError");
                case DISCONNECTION -> {}
                default -> forwardRequest(exchange, request, fault);
            }
        }
    }

    private void forwardRequest(HttpExchange exchange, Request request, Fault fault) throws IOException {
        HttpHost store = new HttpHost("127.0.0.1", storePort);
        BasicClassicHttpRequest forwarded = new BasicClassicHttpRequest(request.method(), store, request.target());
        // The signature covers the header Host.
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (!name.equalsIgnoreCase("Content-Length") && !name.equalsIgnoreCase("Expect")) {
                forwarded.setHeader(name, values.getFirst());
            }
        });
        if (request.method().equals("PUT") || request.method().equals("POST")) {
            forwarded.setEntity(new ByteArrayEntity(exchange.getRequestBody().readAllBytes(), null));
        }
        if (fault == Fault.SLOW_REPLY) {
            Concurrency.sleepFor(Duration.ofMillis(700));
        }
        byte[] body;
        try (ClassicHttpResponse response = client.executeOpen(store, forwarded, null)) {
            body = response.getEntity() == null ? new byte[0] : EntityUtils.toByteArray(response.getEntity());
            for (Header header : response.getHeaders()) {
                if (!Set.of("Transfer-Encoding", "Connection").contains(header.getName())) {
                    exchange.getResponseHeaders().set(header.getName(), header.getValue());
                }
            }
            exchange.sendResponseHeaders(response.getCode(), body.length == 0 ? -1 : body.length);
        }
        objectByteCount.addAndGet(request.isObjectRead() ? body.length : 0);
        if (body.length > 0) {
            body[body.length / 2] ^= (byte) (fault == Fault.DAMAGED_BODY ? 1 : 0);
            boolean isPartial = fault == Fault.TRUNCATED_BODY || fault == Fault.STALLED_BODY;
            exchange.getResponseBody().write(body, 0, isPartial ? body.length / 2 : body.length);
            exchange.getResponseBody().flush();
        }
        if (fault == Fault.STALLED_BODY) {
            Concurrency.sleepFor(Duration.ofDays(1));
        }
    }

    private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
        byte[] body = ("<Error><Code>" + code + "</Code></Error>").getBytes(StandardCharsets.UTF_8);
        boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
        exchange.sendResponseHeaders(status, hasBody ? body.length : -1);
        if (hasBody) {
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() throws IOException {
        server.stop(0);
        executor.shutdownNow();
        client.close();
    }
}

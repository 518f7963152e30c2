package org.skyshard.tap;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.concurrent.Executors;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.security.TlsSettings;

/** The Jetty server: platform threads select, and each request runs on a virtual thread or on another of those. */
final class HttpListener implements AutoCloseable {
    private static final int MAX_REQUEST_HEADER_BYTES = 256 << 10;

    private final Server server;
    private final FailStopConnector connector;
    private final SocketFactory ownClientSockets;

    HttpListener(
            TapOptions options,
            @Nullable TlsSettings tlsSettings,
            Duration idleTimeout,
            boolean usesVirtualThreads,
            Handler handler) {
        QueuedThreadPool threadPool = new QueuedThreadPool(64, 4);
        threadPool.setName("http");
        threadPool.setReservedThreads(0);
        if (usesVirtualThreads) {
            threadPool.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        }
        server = new Server(threadPool);
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(MAX_REQUEST_HEADER_BYTES);
        // A redirect repeats the request's query string.
        http.setMaxResponseHeaderSize(HttpCall.MAX_REPEATED_QUERY_LENGTH + http.getResponseHeaderSize());
        // Clients that are given URL/tap/ request /tap//sync.
        http.setUriCompliance(UriCompliance.DEFAULT.with("tap", UriCompliance.Violation.AMBIGUOUS_EMPTY_SEGMENT));
        // The cache of parsed header fields takes 100 kB for each connection.
        http.setHeaderCacheSize(0);
        SslContextFactory.Server tls = null;
        if (tlsSettings != null && options.configurationFile() != null) {
            Path baseDirectory = options.configurationFile().toAbsolutePath().resolveSibling("");
            tls = tlsSettings.createContextFactory(baseDirectory);
            http.addCustomizer(new SecureRequestCustomizer(false));
        }
        int selectorCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
        connector = new FailStopConnector(
                server, 1, selectorCount, AbstractConnectionFactory.getFactories(tls, new HttpConnectionFactory(http)));
        if (!usesVirtualThreads) {
            connector.usePoolThreads();
        }
        connector.setHost(options.host());
        connector.setPort(options.port());
        connector.setAcceptQueueSize(4096);
        connector.setIdleTimeout(idleTimeout.toMillis());
        server.addConnector(connector);
        server.setHandler(handler);
        try {
            server.start();

            ownClientSockets = tls == null ? SocketFactory.getDefault() : createClientSockets(tls.getKeyStore());
        } catch (Exception e) {
            close();
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "cannot serve HTTP on " + options.host() + ":" + options.port() + ": "
                            + (e.getCause() == null ? e : e.getCause()).getMessage(),
                    e);
        }
    }

    /** Refuses a proxy, or an address beyond loopback, unless users authenticate, over TLS here or at the proxy. */
    static void checkAddress(String host, TapConfiguration configuration, boolean hasCredentials) {
        if (configuration.publicUrl() != null && !hasCredentials) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "refusing to serve public_url " + configuration.publicUrl()
                            + " without credentials, because every caller of the proxy would be an operator:"
                            + " set users or oidc in the HTTP configuration file, and allow_anonymous for public queries");
        }
        try {
            if (InetAddress.getByName(host).isLoopbackAddress()) {
                return;
            }
        } catch (UnknownHostException e) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "unknown host " + host, e);
        }
        String prefix = "refusing to serve HTTP on " + host + ", which is not a loopback address, without ";
        if (!hasCredentials) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, prefix + "credentials: set users or oidc in the HTTP configuration file");
        }
        if (configuration.tls() == null && configuration.publicUrl() == null) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    prefix + "TLS: set tls, or the public_url of a proxy, in the HTTP configuration file");
        }
    }

    /** Returns sockets that trust only the server's own certificate. */
    private static SocketFactory createClientSockets(KeyStore serverKeys) throws GeneralSecurityException {
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(serverKeys);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    /** Requests a public route from this server, on a new connection. */
    void requestOwnHealth() throws IOException {
        try (Socket socket = ownClientSockets.createSocket(connector.getHost(), getPort())) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream()
                    .write("GET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    int getPort() {
        return connector.getLocalPort();
    }

    @Override
    public void close() {
        try {
            server.stop();
        } catch (Exception e) {
            throw SkyshardException.classify(e);
        }
    }
}

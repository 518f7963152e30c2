package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpVersion;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.ssl.SSLContexts;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Sends HTTP requests on the calling thread, over pooled connections, without retries or redirects. Thread-safe.
 * The JDK's client passes every 16 KiB between threads, which limits a download to about 200 MB/s.
 */
final class HttpTransport implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    /**
     * The check of an inactive connection can miss that it is closed: it times out without reading if its thread is preempted for a millisecond. No coordinator
     * restarts faster than this timeout.
     */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    private static final int BUFFER_BYTES = 64 << 10;

    /** A response whose body the caller must close. Closing it before its end closes the connection. */
    record Response(URI uri, ClassicHttpResponse head, InputStream body) {
        int getStatus() {
            return head.getCode();
        }

        /** Returns an empty string if the header is absent. */
        String getHeader(String name) {
            Header header = head.getFirstHeader(name);
            return header == null ? "" : header.getValue();
        }

        /** Returns true if the whole body has arrived, so that no read can block. */
        boolean isBuffered() {
            try {
                return head.getEntity() != null && head.getEntity().getContentLength() == body.available();
            } catch (IOException e) {
                throw convertFailure(uri, e);
            }
        }

        /** Reads and closes the body. */
        String readText() {
            try (body) {
                return new String(body.readAllBytes(), UTF_8);
            } catch (IOException e) {
                throw convertFailure(uri, e);
            }
        }
    }

    private final CloseableHttpClient httpClient;

    /** @param trustedCertificates a PEM file that replaces the JDK's certificate authorities */
    HttpTransport(@Nullable Path trustedCertificates) {
        this(trustedCertificates, CONNECT_TIMEOUT, IDLE_TIMEOUT);
    }

    HttpTransport(@Nullable Path trustedCertificates, Duration connectTimeout, Duration idleTimeout) {
        SSLContext customContext =
                trustedCertificates == null ? null : Credentials.createSslContext(trustedCertificates);
        // The default context takes long to load, and most local commands need none.
        Supplier<TlsSocketStrategy> tls = Suppliers.memoize(() -> new DefaultClientTlsStrategy(
                customContext == null ? SSLContexts.createSystemDefault() : customContext,
                HostnameVerificationPolicy.BOTH,
                new DefaultHostnameVerifier()));
        httpClient = HttpClients.createMinimal(PoolingHttpClientConnectionManagerBuilder.create()
                .setTlsSocketStrategy((socket, host, port, attachment, context) ->
                        tls.get().upgrade(socket, host, port, attachment, context))
                .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                        .http1Config(
                                Http1Config.custom().setBufferSize(BUFFER_BYTES).build())
                        .build())
                .setDefaultTlsConfig(TlsConfig.custom()
                        .setHandshakeTimeout(Timeout.of(connectTimeout.multipliedBy(3)))
                        .build())
                .setPoolConcurrencyPolicy(PoolConcurrencyPolicy.LAX)
                .setMaxConnPerRoute(Integer.MAX_VALUE)
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(Timeout.of(connectTimeout))
                        .setIdleTimeout(Timeout.of(idleTimeout))
                        .setValidateAfterInactivity(TimeValue.ofMilliseconds(500))
                        .build())
                .build());
    }

    /** @param timeout the longest silence of the server, or zero for no limit */
    Response sendRequest(
            String method,
            URI uri,
            @Nullable String authorization,
            @Nullable String idempotencyKey,
            @Nullable HttpEntity entity,
            Duration timeout) {
        HttpUriRequestBase request = new HttpUriRequestBase(method, uri);
        request.setConfig(
                RequestConfig.custom().setResponseTimeout(Timeout.of(timeout)).build());
        request.setEntity(entity);
        if (authorization != null) {
            request.setHeader("Authorization", authorization);
        }
        if (idempotencyKey != null) {
            request.setHeader(TapHeaders.IDEMPOTENCY_KEY, idempotencyKey);
        }
        try {
            ClassicHttpResponse response = httpClient.executeOpen(HttpHost.create(uri), request, null);
            if (hasTruncatedHeaders(response)) {
                request.cancel();
                throw new IOException("the connection was closed within the response's headers");
            }
            InputStream content = response.getEntity() == null
                    ? InputStream.nullInputStream()
                    : response.getEntity().getContent();
            return new Response(uri, response, new FilterInputStream(content) {
                // The library's own close would download the rest. At the end of the body, the connection is back in
                // the pool.
                @Override
                public void close() {
                    request.cancel();
                }
            });
        } catch (IOException e) {
            throw convertFailure(uri, e);
        }
    }

    /** The library takes the end of the stream for the end of the headers, whose last one gives the end of the body. */
    private static boolean hasTruncatedHeaders(ClassicHttpResponse response) {
        return response.getEntity() != null
                && HttpVersion.HTTP_1_1.equals(response.getVersion())
                && Stream.of("Content-Length", "Transfer-Encoding", "Connection")
                        .noneMatch(response::containsHeader);
    }

    private static SkyshardException convertFailure(URI uri, IOException failure) {
        if (Thread.currentThread().isInterrupted()) {
            return new SkyshardException(ErrorCode.CANCELLED, "interrupted", failure);
        }
        String cause = failure instanceof ConnectException
                ? "cannot connect"
                : String.valueOf(Throwables.getRootCause(failure).getMessage());
        return new SkyshardException(
                ErrorCode.UNAVAILABLE,
                "request to " + uri.getScheme() + "://" + uri.getAuthority() + " failed: " + cause,
                failure);
    }

    /** Also breaks the connections that are in use. */
    @Override
    public void close() {
        httpClient.close(CloseMode.IMMEDIATE);
    }
}

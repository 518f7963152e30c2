package org.skyshard.common.client;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;

/** Reads links from the workers, without credentials, over a bounded number of active connections. Thread-safe. */
final class LinkFetcher implements AutoCloseable {
    /** More transfers only lengthen the queue of the client's network link, which its other requests use too. */
    private static final int CONNECTION_COUNT = 8;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
    /** Below the idle timeout of the workers. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(100);

    private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(30);

    private final HttpTransport transport;
    private final boolean requiresTls;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            CONNECTION_COUNT, Thread.ofPlatform().name("link-", 0).daemon().factory());
    private final Map<String, Long> failureNanosByUrl = new ConcurrentHashMap<>();

    /** With {@code requiresTls}, only https links are followed. */
    LinkFetcher(@Nullable Path trustedCertificates, boolean requiresTls) {
        this.requiresTls = requiresTls;
        transport = new HttpTransport(trustedCertificates, CONNECT_TIMEOUT, IDLE_TIMEOUT);
    }

    /** The result has the verified bytes from the first replica that sends them. */
    Future<ByteBuffer> startFetch(ResultSegment.Link link) {
        return threads.submit(() -> fetchBytes(link));
    }

    private ByteBuffer fetchBytes(ResultSegment.Link link) throws IOException {
        IOException failure = new IOException("none of the workers " + link.baseUrls() + " has sent a segment");
        for (String baseUrl : link.baseUrls()) {
            try {
                if (isUsable(baseUrl)) {
                    return fetchReplica(baseUrl, link);
                }
            } catch (ProtocolException e) {
                failure.addSuppressed(e);
            } catch (IOException | SkyshardException e) {
                failureNanosByUrl.put(baseUrl, System.nanoTime());
                failure.addSuppressed(e);
            }
        }
        throw failure;
    }

    private boolean isUsable(String baseUrl) {
        Long failureNanos = failureNanosByUrl.get(baseUrl);
        return (!requiresTls || baseUrl.startsWith("https://"))
                && (failureNanos == null || System.nanoTime() - failureNanos > AVOIDANCE_DURATION.toNanos());
    }

    /** A ProtocolException concerns only this link, and not the worker. */
    private ByteBuffer fetchReplica(String baseUrl, ResultSegment.Link link) throws IOException {
        HttpTransport.Response response =
                transport.sendRequest("GET", URI.create(baseUrl + link.target()), null, null, null, SILENCE_TIMEOUT);
        if (response.getStatus() != 200) {
            throw new ProtocolException(baseUrl + " has answered " + response.getStatus() + ": " + response.readText());
        }
        try (InputStream body = response.body()) {
            byte[] bytes = new byte[link.byteCount()];
            ByteStreams.readFully(body, bytes);
            CRC32C checksum = new CRC32C();
            checksum.update(bytes);
            if (body.read() >= 0 || (int) checksum.getValue() != link.checksum()) {
                throw new ProtocolException(
                        "the segment from " + baseUrl + " has another length or checksum than its link");
            }
            return ByteBuffer.wrap(bytes);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow().forEach(fetch -> ((Future<?>) fetch).cancel(false));
        transport.close();
    }
}

package org.skyshard.tap.protocol;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import javax.net.ssl.HttpsURLConnection;
import org.eclipse.jetty.http.HttpStatus;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.security.PeerVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a result file with the bytes of a coordinator of an earlier version. Such a coordinator continues any partial download
 * with its own encoding, so no client may get the start of another while it can read the result. Thread-safe.
 *
 * @param readTimeout bounds each read of the body. The headers of a range can take a pass over the whole result.
 */
public record DownloadRelay(TapBackend backend, PeerVerifier verifier, Duration readTimeout) {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadRelay.class);

    /** Stops a loop if the peer's URL leads to an upgraded coordinator. */
    private static final String RELAYED_HEADER = "Skyshard-Relayed";

    private static final List<String> REQUEST_HEADERS = List.of("Authorization", "Range", "If-Range");
    private static final List<String> RESPONSE_HEADERS = List.of(
            "Content-Type",
            "Content-Length",
            "Content-Range",
            "Content-Disposition",
            "Accept-Ranges",
            "ETag",
            "Location",
            "Retry-After",
            "WWW-Authenticate",
            TapHeaders.RELEASE,
            TapHeaders.ROW_COUNT,
            TapHeaders.OVERFLOW,
            TapHeaders.ERROR_CODE);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MEMBERSHIP_POLL_INTERVAL = Duration.ofMillis(200);
    private static final int BUFFER_BYTES = 64 << 10;

    /** Returns true if the job's files in {@code format} are those of an outdated coordinator. */
    boolean isRequired(String jobId, ResultFormat format) {
        return !ResultIdentity.isStable(format)
                && !backend.listOutdatedCoordinators().isEmpty()
                && backend.getJobService().mayHaveEarlierEncoding(jobId)
                && !backend.getJobService().excludesOutdatedCoordinators(jobId);
    }

    /** Returns false if no outdated coordinator answers. If only its certificate prevents the relay, redirects a client that can follow. */
    boolean tryRelay(HttpCall call, ResultFile file) throws IOException {
        if (call.getHeader(RELAYED_HEADER) != null) {
            return false;
        }
        String unverifiedUrl = null;
        for (NodeInfo peer : backend.listOutdatedCoordinators()) {
            if (backend.listNodes().contains(peer)) {
                HttpURLConnection connection;
                try {
                    connection = sendRequest(call, file, peer);
                } catch (IOException | GeneralSecurityException e) {
                    LOG.info("cannot relay the result of job {} from {}: {}", file.jobId(), peer.url(), e.getMessage());
                    if (e instanceof CertificateException) {
                        unverifiedUrl = peer.url().replaceFirst("/+$", "");
                    }
                    continue;
                }
                try {
                    copyResponse(connection, call, peer);
                    return true;
                } finally {
                    connection.disconnect();
                }
            }
        }
        if (unverifiedUrl != null && call.canRedirectToServer()) {
            call.redirectToServer(unverifiedUrl, null);
            return true;
        }
        return false;
    }

    private HttpURLConnection sendRequest(HttpCall call, ResultFile file, NodeInfo peer)
            throws IOException, GeneralSecurityException {
        String url = peer.url().replaceFirst("/+$", "") + call.getPath() + "?RESPONSEFORMAT="
                + URLEncoder.encode(file.format().getMediaType(), StandardCharsets.UTF_8)
                + (call.getParameters().getValue("RESULT_ID") == null ? "" : "&RESULT_ID=" + file.endMillis());
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestMethod(call.getMethod());
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        connection.setRequestProperty(RELAYED_HEADER, "true");
        for (String name : REQUEST_HEADERS) {
            Optional.ofNullable(call.getHeader(name)).ifPresent(value -> connection.setRequestProperty(name, value));
        }
        boolean needsLength = !call.supportsChunks() && call.getHeader("Range") == null;
        if (needsLength) {
            // An HTTP/1.0 client detects a truncated body only by its Content-Length, which a range has.
            connection.setRequestProperty("Range", "bytes=0-");
        }
        var _ = waitForPeer(peer, ChronoUnit.FOREVER.getDuration(), () -> {
            if (connection instanceof HttpsURLConnection secured) {
                verifier.connectVerified(secured);
            }
            return connection.getResponseCode();
        });
        return connection;
    }

    private int readBody(InputStream body, byte[] buffer, NodeInfo peer) throws IOException {
        try {
            return waitForPeer(peer, readTimeout, () -> body.read(buffer));
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    /** A paused peer accepts the connection, so the wait for {@code read} also ends when that peer leaves the cluster. */
    private int waitForPeer(NodeInfo peer, Duration timeout, Callable<Integer> read)
            throws IOException, GeneralSecurityException {
        FutureTask<Integer> request = new FutureTask<>(read);
        Stopwatch stopwatch = Stopwatch.createStarted();
        Thread thread = Thread.startVirtualThread(request);
        try {
            while (!thread.join(MEMBERSHIP_POLL_INTERVAL)) {
                if (backend.listNodes().stream()
                        .noneMatch(node -> node.id().equals(peer.id()) && node.incarnation() == peer.incarnation())) {
                    throw new IOException(peer.id() + " has left the cluster before it answered");
                }
                if (stopwatch.elapsed().compareTo(timeout) > 0) {
                    throw new SocketTimeoutException(peer.id() + " sent nothing for " + timeout.toSeconds() + " s");
                }
            }
            return request.get();
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfInstanceOf(cause, GeneralSecurityException.class);
            throw SkyshardException.classify(cause);
        } catch (InterruptedException e) {
            throw SkyshardException.classify(e);
        } finally {
            // The interrupt of a virtual thread closes the socket on which it blocks.
            request.cancel(true);
        }
    }

    private void copyResponse(HttpURLConnection connection, HttpCall call, NodeInfo peer) throws IOException {
        int status = connection.getResponseCode();
        String entityTag = connection.getHeaderField("ETag");
        if (entityTag != null && !ResultIdentity.checkIfMatch(call, entityTag)) {
            return;
        }
        boolean isWholeFile = status == HttpStatus.PARTIAL_CONTENT_206 && call.getHeader("Range") == null;
        call.setStatus(isWholeFile ? HttpStatus.OK_200 : status);
        for (String name : RESPONSE_HEADERS) {
            Optional.ofNullable(connection.getHeaderField(name)).ifPresent(value -> call.setHeader(name, value));
        }
        if (isWholeFile) {
            call.removeHeader("Content-Range");
        }
        long sentByteCount = 0;
        try (InputStream body = status < HttpStatus.BAD_REQUEST_400
                ? connection.getInputStream()
                : Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int length = readBody(body, buffer, peer); length >= 0; length = readBody(body, buffer, peer)) {
                call.writeBody(ByteBuffer.wrap(buffer, 0, length), false);
                sentByteCount += length;
            }
        }
        if (!call.getMethod().equals("HEAD") && sentByteCount < connection.getContentLengthLong()) {
            throw new IOException("the relayed file ended after " + sentByteCount + " of "
                    + connection.getContentLengthLong() + " bytes");
        }
        call.writeBody(ByteBuffer.allocate(0), true);
    }
}

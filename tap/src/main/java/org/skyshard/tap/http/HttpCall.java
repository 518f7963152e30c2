package org.skyshard.tap.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Strings;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.StandardSocketOptions;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.IO;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.tap.security.User;

/** One request and its response, for one thread. Writes block. The status is 200 unless it is set. */
public final class HttpCall {
    public static final String TEXT_TYPE = "text/plain;charset=utf-8";
    public static final String XML_TYPE = "text/xml;charset=utf-8";

    private static final long MAX_DISCARDED_BYTES = 1L << 30;

    /** Python's HTTP client refuses a header line above 64 KiB. */
    public static final int MAX_REPEATED_QUERY_LENGTH = 60_000;

    private static final int MAX_REDIRECT_QUERY_LENGTH = 6000;
    private static final String REDIRECT_MARKER = "redirected=true";

    /** Under this prefix, every TAP route challenges a caller without credentials. STILTS and TOPCAT send them only then. */
    private static final String AUTHENTICATED_PREFIX = "/auth";

    private final Request request;
    private final Response response;
    private final RequestSettings settings;
    private final List<BufferBudget.Reservation> reservations = new ArrayList<>(0);
    private final List<AdmissionQueue.Ticket> textTickets = new ArrayList<>(0);
    private LongFunction<AdmissionQueue.@Nullable Ticket> textReservation = _ -> null;
    private Map<String, String> pathParameters = Map.of();
    private @Nullable RequestParameters parameters;
    private @Nullable User user;
    private volatile boolean bodyStarted;
    private volatile boolean hasDiscardedInput;
    private volatile boolean resetsOnClose;

    /** Whether the body is chunked, and its last write has succeeded. */
    private volatile boolean isBetweenChunks;

    private volatile Runnable lastWriteListener = () -> {};

    HttpCall(Request request, Response response, RequestSettings settings) {
        this.request = request;
        this.response = response;
        this.settings = settings;
    }

    public Path getTemporaryDirectory() {
        return settings.temporaryDirectory();
    }

    public String getMethod() {
        return request.getMethod();
    }

    public String getPath() {
        String path =
                Request.getPathInContext(request).substring(getPathPrefix().length());
        return path.startsWith("/tap//") ? path.replaceFirst("//", "/") : path;
    }

    public boolean requiresCredentials() {
        return !getPathPrefix().isEmpty();
    }

    private String getPathPrefix() {
        return Request.getPathInContext(request).startsWith(AUTHENTICATED_PREFIX + "/tap/") ? AUTHENTICATED_PREFIX : "";
    }

    /** Returns the URL, without a final slash, under which the client reaches this server. */
    public String getBaseUrl() {
        String serverUrl = settings.publicUrl() != null
                ? settings.publicUrl().toString().replaceFirst("/+$", "")
                : request.getHttpURI().getScheme() + "://"
                        + request.getHttpURI().getAuthority();
        return serverUrl + getPathPrefix();
    }

    public String getClientAddress() {
        return Request.getRemoteAddr(request);
    }

    /** Combines repeated lines, as RFC 9110, section 5.3 does. */
    public @Nullable String getHeader(String name) {
        HttpFields headers = request.getHeaders();
        return headers.contains(name) ? String.join(", ", headers.getValuesList(name)) : null;
    }

    /** Returns the caller of a route that is not PUBLIC. */
    public UserRole getUserRole() {
        return getUser().operator() ? UserRole.OPERATOR : getUser().isAnonymous() ? UserRole.ANONYMOUS : UserRole.USER;
    }

    public User getUser() {
        return Objects.requireNonNull(user, "a PUBLIC route has no user");
    }

    /** Returns the decoded path segment that matched {@code {name}} in the route's pattern. */
    public String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    /**
     * Makes the request hold memory for its parameters until the route handler returns. Call it before {@link #getParameters}.
     * Returns false if there is none for its URL.
     */
    public boolean tryRetainText(QueryTextBudget budget) {
        String name = getUser().name();
        textReservation = byteCount -> {
            AdmissionQueue.Ticket bodyTicket = budget.reserveBody(name, byteCount);
            Optional.ofNullable(bodyTicket).ifPresent(textTickets::add);
            return bodyTicket;
        };
        AdmissionQueue.Ticket ticket = budget.requestUrl(
                name, Strings.nullToEmpty(request.getHttpURI().getQuery()).length());
        if (ticket == null) {
            return true;
        } else if (ticket.isAdmitted()) {
            return textTickets.add(ticket);
        }
        ticket.close();
        return false;
    }

    public RequestParameters getParameters() {
        if (parameters == null) {
            parameters = new RequestParameters(
                    request, settings, user == null ? User.ANONYMOUS_NAME : user.name(), textReservation);
        }
        return parameters;
    }

    /** Returns the request body as a stream of any length. */
    public InputStream openBody() {
        return Content.Source.asInputStream(request);
    }

    /** Parses the request body with {@link Json#MAPPER}. */
    public <T> T readJson(Class<T> type) throws IOException {
        try {
            return Json.MAPPER.readValue(ByteStreams.limit(openBody(), RequestParameters.MAX_TEXT_BYTES), type);
        } catch (JsonProcessingException e) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "invalid JSON body: " + e.getOriginalMessage(), e);
        }
    }

    public int getStatus() {
        return response.getStatus() == 0 ? HttpStatus.OK_200 : response.getStatus();
    }

    public void setStatus(int status) {
        response.setStatus(status);
    }

    public void setHeader(String name, String value) {
        response.getHeaders().put(name, value);
    }

    public void removeHeader(String name) {
        response.getHeaders().remove(name);
    }

    /** Returns whether {@link #writeBody} has been called, with or without success. */
    public boolean hasStartedBody() {
        return bodyStarted;
    }

    public void sendJson(Object value) throws IOException {
        sendBytes("application/json", ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(value)));
    }

    public void sendText(String text) throws IOException {
        sendText(TEXT_TYPE, text);
    }

    public void sendText(String contentType, String text) throws IOException {
        sendBytes(contentType, ByteBuffer.wrap(text.getBytes(UTF_8)));
    }

    public void sendXml(String document) throws IOException {
        sendText(XML_TYPE, document);
    }

    /** Sends the headers and the whole body in one write. */
    public void sendBytes(String contentType, ByteBuffer body) throws IOException {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
        writeBody(body, true);
    }

    /** Answers 303 with a path under the base URL. */
    public void sendRedirect(String path) throws IOException {
        setStatus(HttpStatus.SEE_OTHER_303);
        response.getHeaders().put(HttpHeader.LOCATION, getBaseUrl() + path);
        writeBody(BufferUtil.EMPTY_BUFFER, true);
    }

    /**
     * Returns whether the client can repeat this request on another coordinator. Clients send no credentials to another
     * server, browsers confine scripts to their origin, and behind a public URL they may reach no single coordinator. A
     * request is redirected once at most.
     */
    public boolean canRedirectToServer() {
        String query = Strings.nullToEmpty(request.getHttpURI().getQuery());
        return settings.publicUrl() == null
                && getHeader("Authorization") == null
                && getHeader("Origin") == null
                && query.length() <= MAX_REPEATED_QUERY_LENGTH
                && !query.endsWith(REDIRECT_MARKER);
    }

    /**
     * Sends the client to the same path under {@code baseUrl}. If {@code parameters} can replace the body and fit a URL, the
     * status is 303, which all TAP clients follow. Otherwise it is 307, after which some clients send the body again.
     */
    public void redirectToServer(String baseUrl, @Nullable Map<String, String> parameters) throws IOException {
        String encoded = parameters == null
                ? ""
                : parameters.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
                        .collect(Collectors.joining("&"));
        boolean replacesBody = parameters != null && encoded.length() <= MAX_REDIRECT_QUERY_LENGTH;
        String query = replacesBody ? encoded : request.getHttpURI().getQuery();
        setStatus(replacesBody ? HttpStatus.SEE_OTHER_303 : HttpStatus.TEMPORARY_REDIRECT_307);
        response.getHeaders()
                .put(
                        HttpHeader.LOCATION,
                        baseUrl + getPath() + "?" + (query == null ? "" : query + "&") + REDIRECT_MARKER);
        writeBody(BufferUtil.EMPTY_BUFFER, true);
    }

    /** Sends part of the body. The response is complete only after a last write, or when the handler returns. */
    public void writeBody(ByteBuffer bytes, boolean last) throws IOException {
        bodyStarted = true;
        if (!last
                && !response.isCommitted()
                && supportsChunks()
                && !response.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
            // For a request with "Connection: close", Jetty would otherwise end the body by closing the connection,
            // and a truncated body would look complete.
            response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
        }
        long contentLength = response.getHeaders().getLongField(HttpHeader.CONTENT_LENGTH);
        boolean completesBody = last || Response.getContentBytesWritten(response) + bytes.remaining() == contentLength;
        if (completesBody) {
            lastWriteListener.run();
        }
        isBetweenChunks = false;
        if (!completesBody && !resetsOnClose) {
            setResetOnClose(true);
        } else if (completesBody && resetsOnClose) {
            // A reset would discard the bytes that the kernel has not sent, so it ends just before the last one.
            int headLength = Math.max(0, bytes.remaining() - 1);
            Content.Sink.write(response, false, bytes.slice(bytes.position(), headLength));
            bytes.position(bytes.position() + headLength);
            setResetOnClose(false);
        }
        Content.Sink.write(response, last, bytes);
        isBetweenChunks = contentLength < 0 && supportsChunks();
    }

    /**
     * Python's {@code http.client} accepts an orderly close before the end of a Content-Length, and wget one within a chunk. The option
     * outlasts a crash.
     */
    private void setResetOnClose(boolean resets) throws IOException {
        resetsOnClose = resets;
        getSocket().setOption(StandardSocketOptions.SO_LINGER, resets ? 0 : -1);
    }

    /**
     * Resets the connection if the body is incomplete. Jetty would end TLS in an orderly way. Between two chunks, every client notices an
     * orderly close, which also delivers the format's error marker.
     */
    void resetIncompleteBody() {
        try {
            if (resetsOnClose && isBetweenChunks) {
                setResetOnClose(false);
            } else if (resetsOnClose) {
                IO.close(getSocket());
            }
        } catch (IOException _) {
            // The socket is closed already.
        }
    }

    /** Ends a body whose handler has returned without a last write. */
    void finishBody() throws IOException {
        if (resetsOnClose && !response.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
            writeBody(BufferUtil.EMPTY_BUFFER, true);
        }
    }

    private SocketChannel getSocket() {
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        return ((SocketChannelEndPoint) (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint))
                .getChannel();
    }

    /** The listener runs, on any thread and possibly twice, before the write after which the client has the whole response. */
    public void setLastWriteListener(Runnable listener) {
        lastWriteListener = listener;
    }

    /** Returns false for HTTP/1.0, whose clients detect a truncated body only by its Content-Length. */
    public boolean supportsChunks() {
        return request.getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_1_0;
    }

    /** Returns an unbuffered stream for the body. Closing it does not end the response, so a failure still breaks it. */
    public OutputStream openResponse(String contentType) {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                writeBody(ByteBuffer.wrap(bytes, offset, length), false);
            }
        };
    }

    /**
     * Returns true if the client has closed the connection. Call it only after reading the request and before starting
     * the response; another thread may call it in that interval.
     */
    boolean isDisconnected() {
        try {
            int byteCount = request.getConnectionMetaData()
                    .getConnection()
                    .getEndPoint()
                    .fill(BufferUtil.allocate(1));
            if (byteCount > 0) {
                // That byte began a pipelined request, which the client repeats when this connection closes.
                hasDiscardedInput = true;
                response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
            }
            return byteCount < 0;
        } catch (IOException e) {
            return true;
        }
    }

    /** Clears the status and the headers, except one that closes a connection whose next request has lost bytes. */
    void resetResponse() {
        response.reset();
        if (hasDiscardedInput) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
    }

    /** Reads the rest of the request: most clients do not read an early error response before they finish sending. */
    public void discardBody() {
        if (!hasDiscardedInput
                && request.getLength() != 0
                && request.getLength() <= MAX_DISCARDED_BYTES
                && getHeader("Expect") == null) {
            try {
                ByteStreams.exhaust(ByteStreams.limit(openBody(), MAX_DISCARDED_BYTES + 1));
            } catch (IOException | RuntimeException _) {
                // A broken or abandoned body must not replace the error that the caller reports.
                response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
            }
        }
    }

    String getHost() {
        return Request.getServerName(request);
    }

    void setPathParameters(Map<String, String> pathParameters) {
        this.pathParameters = pathParameters;
    }

    void setUser(User user) {
        this.user = user;
    }

    /** Holds a reservation until the route handler returns. */
    public void retainReservation(BufferBudget.Reservation reservation) {
        reservations.add(reservation);
    }

    void releaseResources() {
        reservations.forEach(BufferBudget.Reservation::close);
        textTickets.forEach(AdmissionQueue.Ticket::close);
        if (parameters != null) {
            parameters.releaseParts();
        }
    }
}

package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.HttpTransport.Response;

/**
 * A client of one coordinator. Thread-safe; calls block, and interrupting a virtual thread cancels its request. A failure is a
 * SkyshardException with the server's code and message, or UNAVAILABLE for a transport error. A queued download is retried, and
 * so is a job creation, CREATE TABLE or DROP TABLE whose response was lost.
 */
public final class TapClient implements AutoCloseable {

    private static final Duration JOB_REQUEST_TIMEOUT = Duration.ofSeconds(90);

    /** The default of the server's idle_timeout_seconds. */
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(10);

    private static final Pattern JOB_LOCATION = Pattern.compile("[^?#]*(/tap/async(/[^/?#]+)?)");

    /** Also matches some queries, whose repetition is harmless. */
    private static final Pattern TABLE_CHANGE =
            Pattern.compile("\\b(?:CREATE|DROP|INSERT|GRANT|REVOKE)\\b", Pattern.CASE_INSENSITIVE);

    private final String baseUrl;
    private final Credentials credentials;
    private final HttpTransport transport;
    /** Created by the first link, and shared with the clients of {@link #createPeerClient}. */
    private final Supplier<LinkFetcher> links;
    /** Set once this client has created {@link #links}. */
    private volatile @Nullable LinkFetcher ownLinks;

    private final Duration downloadTimeout;

    /** Uses the credentials of {@link Credentials#readEnvironment}. */
    public TapClient(String baseUrl) {
        this(baseUrl, Credentials.readEnvironment());
    }

    /** The base URL is a coordinator's, with or without {@code /tap}. */
    public TapClient(String baseUrl, Credentials credentials) {
        this(baseUrl, credentials, DOWNLOAD_TIMEOUT);
    }

    TapClient(String baseUrl, Credentials credentials, Duration downloadTimeout) {
        this(baseUrl, credentials, downloadTimeout, null);
    }

    private TapClient(
            String baseUrl,
            Credentials credentials,
            Duration downloadTimeout,
            @Nullable Supplier<LinkFetcher> sharedLinks) {
        this.downloadTimeout = downloadTimeout;
        if (!baseUrl.matches("https?://[^\\s/?#]+(/[^\\s?#]*)?")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "invalid URL '" + baseUrl + "': expected http(s)://HOST:PORT");
        }
        this.baseUrl = baseUrl.replaceFirst("(?<!/)(/tap)?/*$", "");
        this.credentials = credentials;
        transport = new HttpTransport(credentials.trustedCertificates());
        links = sharedLinks != null
                ? sharedLinks
                : Suppliers.memoize(() -> {
                    LinkFetcher fetcher =
                            new LinkFetcher(credentials.trustedCertificates(), baseUrl.startsWith("https://"));
                    ownLinks = fetcher;
                    return fetcher;
                });
    }

    /** Returns a client of another coordinator, which uses this one's credentials and, until this one is closed, its connections to the workers. */
    public TapClient createPeerClient(String peerUrl) {
        return new TapClient(peerUrl, credentials, downloadTimeout, links);
    }

    public String getBaseUrl() {
        return baseUrl;
    }

    /** Runs a synchronous query, and returns its rows as text. See {@link TapResult#forEachCsvRow}. */
    public List<List<@Nullable String>> fetchRows(String sql) {
        return executeQuery(new TapQuery(sql, "csv")).readCsvRows();
    }

    /** Runs a synchronous query, and returns when the response headers arrive. */
    public TapResult executeQuery(TapQuery query) {
        return mayChangeTable(query)
                ? RequestRepeater.sendWithRetries(key -> executeQuery(query, key))
                : executeQuery(query, null);
    }

    public static boolean mayChangeTable(TapQuery query) {
        String sql = Ascii.toUpperCase(Objects.toString(query.parameters().get("QUERY"), ""));
        return Stream.of("CREATE", "DROP", "INSERT", "GRANT", "REVOKE").anyMatch(sql::contains)
                && TABLE_CHANGE.matcher(sql).find();
    }

    /** Sends the request once. The caller may repeat it with the same {@code idempotencyKey}, through any coordinator. */
    public TapResult executeQuery(TapQuery query, @Nullable String idempotencyKey) {
        Response response = transport.sendRequest(
                "POST",
                URI.create(baseUrl + "/tap/sync"),
                credentials.authorization(),
                idempotencyKey,
                query.createBody(),
                Duration.ZERO);
        if (response.getStatus() == 303 || response.getStatus() == 307) {
            // The coordinator is cut off from the cluster. The other one gets no credentials.
            var _ = response.readText();
            URI location = response.uri().resolve(response.getHeader("Location"));
            response = (response.getStatus() == 303
                    ? transport.sendRequest("GET", location, null, null, null, Duration.ZERO)
                    : transport.sendRequest("POST", location, null, idempotencyKey, query.createBody(), Duration.ZERO));
        }
        return createResult(checkStatus(
                response.isBuffered()
                        ? response
                        : new Response(
                                response.uri(),
                                response.head(),
                                new ReadTimeoutInputStream(response.body(), downloadTimeout))));
    }

    /** Creates and starts a job, and returns its ID, which is then durable. */
    public String submitJob(TapQuery query) {
        return RequestRepeater.sendWithRetries(key -> submitJob(query, key));
    }

    /** Sends the request once. The caller may repeat it with the same {@code idempotencyKey}, through any coordinator. */
    public String submitJob(TapQuery query, String idempotencyKey) {
        String location = readJobLocation(checkStatus(transport.sendRequest(
                "POST",
                URI.create(baseUrl + "/tap/async"),
                credentials.authorization(),
                idempotencyKey,
                query.withParameter("PHASE", "RUN").createBody(),
                Duration.ZERO)));
        return location.substring(location.lastIndexOf('/') + 1);
    }

    public JobSummary getJob(String jobId) {
        return waitForPhaseChange(jobId, Duration.ZERO);
    }

    /** Returns when the phase changes or is final, or after the timeout (whole seconds; the server caps it at 60). */
    public JobSummary waitForPhaseChange(String jobId, Duration timeout) {
        return JobSummary.parseJob(XmlDocuments.parseDocument(
                sendJobRequest("GET", jobId, timeout.isZero() ? "" : "?WAIT=" + timeout.toSeconds(), null), "job"));
    }

    /** Returns when the job's phase is final. */
    public JobSummary waitForJob(String jobId) {
        JobSummary job;
        do {
            job = waitForPhaseChange(jobId, Duration.ofSeconds(30));
        } while (!job.isFinal());
        return job;
    }

    /** Returns the caller's newest jobs, newest first. */
    public List<JobSummary> listJobs(int limit) {
        return JobSummary.parseList(XmlDocuments.parseDocument(getText("/tap/async?LAST=" + limit), "jobs"));
    }

    /** Opens a completed job's result in the format that the job requested. */
    public TapResult openResult(String jobId) {
        return openFile(getJobPath(jobId) + "/results/result", downloadTimeout);
    }

    public TapResult openResult(String jobId, String format) {
        return openFile(
                getJobPath(jobId) + "/results/result?RESPONSEFORMAT=" + URLEncoder.encode(format, UTF_8),
                downloadTimeout);
    }

    /** Returns the JSON form of a completed job's {@link ResultPartList}. */
    public String getPartListJson(String jobId, String format) {
        return sendJobRequest(
                "GET", jobId, "/results/parts?LINKS=true&RESPONSEFORMAT=" + URLEncoder.encode(format, UTF_8), null);
    }

    /** @param timeout the longest silence within the body; before the headers, the interval of checks that the server still answers */
    public TapResult openResultPart(String jobId, String partName, String format, Duration timeout) {
        return openResultPart(jobId, null, partName, format, timeout);
    }

    /** Fails with CONFLICT if {@code resultId}, from a {@link ResultPartList}, is not that of the job's current result. */
    public TapResult openResultPart(
            String jobId, @Nullable String resultId, String partName, String format, Duration timeout) {
        String path = getJobPath(jobId) + "/results/parts/" + URLEncoder.encode(partName, UTF_8) + "?RESPONSEFORMAT="
                + URLEncoder.encode(format, UTF_8)
                + (resultId == null ? "" : "&RESULT_ID=" + URLEncoder.encode(resultId, UTF_8));
        return openFile(path, timeout);
    }

    /** Opens a result file. If the coordinator offers links, its stored row groups come from the workers. */
    private TapResult openFile(String path, Duration timeout) {
        String prefix = path + (path.contains("?") ? "&" : "?") + "LINKS=";
        Response response = sendGet(prefix + canRenewLinks(), timeout);
        if (!response.getHeader("Content-Type").equals(ResultSegment.MEDIA_TYPE)) {
            return createResult(response);
        }
        String fileTag = response.getHeader(TapHeaders.FILE_TAG);
        InputStream body = new SegmentInputStream(
                response.body(),
                (offset, allowsLinks) -> continueFile(prefix + allowsLinks + "&OFFSET=" + offset, fileTag, timeout),
                link -> links.get().startFetch(link),
                this::canRenewLinks);
        return createResult(new Response(response.uri(), response.head(), body));
    }

    /** A renewal is a new request. The margin covers the longest pause of a reader that a coordinator allows by default. */
    private boolean canRenewLinks() {
        return !credentials.expiresBefore(Instant.now().plus(DOWNLOAD_TIMEOUT));
    }

    private InputStream continueFile(String path, String expectedTag, Duration timeout) throws IOException {
        try {
            Response response = sendGet(path, timeout);
            String fileTag = response.getHeader(TapHeaders.FILE_TAG);
            if (!fileTag.equals(expectedTag)) {
                response.body().close();
                throw new IOException(
                        "the result has changed during its download: tag=" + fileTag + ", expected=" + expectedTag);
            }
            return response.body();
        } catch (SkyshardException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    public void abortJob(String jobId) {
        var _ = readJobLocation(sendRequest(
                "POST",
                getJobPath(jobId) + "/phase",
                TapQuery.createForm(Map.of("PHASE", "ABORT")),
                JOB_REQUEST_TIMEOUT));
    }

    public void deleteJob(String jobId) {
        var _ = readJobLocation(sendRequest("DELETE", getJobPath(jobId), null, JOB_REQUEST_TIMEOUT));
    }

    /** Returns the body of a GET request for a path such as {@code /admin/counters}. */
    public String getText(String path) {
        return sendRequest("GET", path, null, Comparators.min(JOB_REQUEST_TIMEOUT, downloadTimeout))
                .readText();
    }

    /** Returns the body of a GET request, which the caller must close. Reading a truncated one throws. */
    public InputStream openStream(String path) {
        return sendGet(path).body();
    }

    /** Sends a JSON body, which may be empty, and returns the response body. */
    public String sendJson(String method, String path, String json) {
        return sendRequest(
                        method,
                        path,
                        new StringEntity(json, ContentType.APPLICATION_JSON),
                        method.equals("GET") ? downloadTimeout : Duration.ZERO)
                .readText();
    }

    @Override
    public void close() {
        transport.close();
        Optional.ofNullable(ownLinks).ifPresent(LinkFetcher::close);
    }

    private static String getJobPath(String jobId) {
        // These would select the list of jobs, or another endpoint.
        if (jobId.matches("\\.{0,2}")) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "'" + jobId + "' is not a job ID");
        }
        return "/tap/async/" + URLEncoder.encode(jobId, UTF_8);
    }

    private String sendJobRequest(String method, String jobId, String suffix, @Nullable HttpEntity body) {
        return sendRequest(method, getJobPath(jobId) + suffix, body, JOB_REQUEST_TIMEOUT)
                .readText();
    }

    private Response sendGet(String path) {
        return sendGet(path, downloadTimeout);
    }

    /** A download can queue for the coordinator's memory, so it is repeated after a timeout if the coordinator still answers. */
    private Response sendGet(String path, Duration timeout) {
        while (true) {
            try {
                return sendRequest("GET", path, null, timeout);
            } catch (SkyshardException e) {
                if (!(e.getCause() instanceof SocketTimeoutException)
                        || e.getCause() instanceof ConnectTimeoutException) {
                    throw e;
                }
                var _ = getText("/health");
            }
        }
    }

    private Response sendRequest(String method, String path, @Nullable HttpEntity body, Duration timeout) {
        return checkStatus(transport.sendRequest(
                method, URI.create(baseUrl + path), credentials.authorization(), null, body, timeout));
    }

    private static TapResult createResult(Response response) {
        Long rowCount = Longs.tryParse(response.getHeader(TapHeaders.ROW_COUNT));
        if (rowCount == null) {
            var _ = response.readText();
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "the response from " + response.uri() + " is not a result: it lacks the header "
                            + TapHeaders.ROW_COUNT);
        }
        return new TapResult(
                response.getHeader(TapHeaders.RELEASE),
                rowCount,
                !response.getHeader(TapHeaders.OVERFLOW).isEmpty(),
                response.body());
    }

    /** Returns the Location with which UWS confirms a change. */
    private static String readJobLocation(Response response) {
        var _ = response.readText();
        if (!confirmsJobChange(response)) {
            throw createStatusError(response);
        }
        return response.getHeader("Location");
    }

    /** A proxy's redirect leads to the request's own path on another server, or to a login page. */
    private static boolean confirmsJobChange(Response response) {
        Matcher location = JOB_LOCATION.matcher(response.getHeader("Location"));
        return response.getStatus() == 303
                && location.matches()
                && !response.uri().getRawPath().endsWith(location.group(1));
    }

    /** Returns a response that reports success, and otherwise throws the server's error. */
    private static Response checkStatus(Response response) {
        if (response.getStatus() / 100 == 2 || confirmsJobChange(response)) {
            return response;
        }
        String body = response.readText();
        ErrorCode code = Enums.getIfPresent(ErrorCode.class, response.getHeader(TapHeaders.ERROR_CODE))
                .orNull();
        if (code == null) {
            throw createStatusError(response);
        }
        boolean isXml = response.getHeader("Content-Type").contains("xml");
        throw new SkyshardException(
                code, isXml ? XmlDocuments.getText(XmlDocuments.parseDocument(body), "INFO") : body.strip());
    }

    private static SkyshardException createStatusError(Response response) {
        String location = response.getHeader("Location");
        String message = "HTTP status " + response.getStatus() + " from " + response.uri()
                + (location.isEmpty() ? "" : ", which redirects to " + location);
        return response.getStatus() == 502 || response.getStatus() == 504
                ? new SkyshardException(
                        ErrorCode.UNAVAILABLE, message, new IOException("the proxy received no response"))
                : new SkyshardException(ErrorCode.UNAVAILABLE, message);
    }
}

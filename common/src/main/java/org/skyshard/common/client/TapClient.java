package org.skyshard.common.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A client of one coordinator. Thread-safe; calls block, and interrupting one cancels its request. A failure is a
 * SkyshardException with the server's code and message, or UNAVAILABLE for a transport error. Nothing is retried.
 */
public final class TapClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration JOB_REQUEST_TIMEOUT = Duration.ofSeconds(90);

    private final String baseUrl;
    private final Credentials credentials;
    private final HttpClient httpClient;

    /** Uses the credentials of {@link Credentials#readEnvironment}. */
    public TapClient(String baseUrl) {
        this(baseUrl, Credentials.readEnvironment());
    }

    /** The base URL is a coordinator's, with or without {@code /tap}. */
    public TapClient(String baseUrl, Credentials credentials) {
        if (!baseUrl.matches("https?://[^\\s/?#]+(/[^\\s?#]*)?")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "invalid URL '" + baseUrl + "': expected http(s)://HOST:PORT");
        }
        this.baseUrl = baseUrl.replaceFirst("(?<!/)(/tap)?/*$", "");
        this.credentials = credentials;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        if (credentials.trustedCertificates() != null) {
            builder.sslContext(Credentials.createSslContext(credentials.trustedCertificates()));
        }
        httpClient = builder.build();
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
        HttpResponse<InputStream> response = sendRequest(query.setBody(createRequest("/tap/sync")));
        if (response.statusCode() == 303 || response.statusCode() == 307) {
            // The coordinator is cut off from the cluster. The other one gets no credentials.
            readText(response);
            HttpRequest.Builder request = HttpRequest.newBuilder(response.uri()
                    .resolve(response.headers().firstValue("Location").orElseThrow()));
            response = sendRequest(response.statusCode() == 303 ? request : query.setBody(request));
        }
        return createResult(response);
    }

    /** Creates and starts a job, and returns its ID, which is then durable. */
    public String submitJob(TapQuery query) {
        HttpResponse<InputStream> response =
                sendRequest(query.withParameter("PHASE", "RUN").setBody(createRequest("/tap/async")));
        readText(response);
        String location = response.headers().firstValue("Location").orElseThrow();
        return location.substring(location.lastIndexOf('/') + 1);
    }

    public JobSummary getJob(String jobId) {
        return waitForPhaseChange(jobId, Duration.ZERO);
    }

    /** Returns when the phase changes or is final, or after the timeout (whole seconds; the server caps it at 60). */
    public JobSummary waitForPhaseChange(String jobId, Duration timeout) {
        HttpRequest.Builder request = createJobRequest(jobId, timeout.isZero() ? "" : "?WAIT=" + timeout.toSeconds());
        return JobSummary.parseJob(XmlDocuments.parseDocument(readText(sendRequest(request))));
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
        return JobSummary.parseList(XmlDocuments.parseDocument(getText("/tap/async?LAST=" + limit)));
    }

    /** Opens a completed job's result in the format that the job requested. */
    public TapResult openResult(String jobId) {
        return createResult(sendRequest(createRequest(getJobPath(jobId) + "/results/result")));
    }

    public TapResult openResult(String jobId, String format) {
        return createResult(sendRequest(createRequest(
                getJobPath(jobId) + "/results/result?RESPONSEFORMAT=" + URLEncoder.encode(format, UTF_8))));
    }

    public void abortJob(String jobId) {
        readText(sendRequest(TapQuery.setFormBody(createJobRequest(jobId, "/phase"), Map.of("PHASE", "ABORT"))));
    }

    public void deleteJob(String jobId) {
        readText(sendRequest(createJobRequest(jobId, "").DELETE()));
    }

    /** Returns the body of a GET request for a path such as {@code /admin/counters}. */
    public String getText(String path) {
        return readText(sendRequest(createRequest(path)));
    }

    /** Sends a JSON body, which may be empty, and returns the response body. */
    public String sendJson(String method, String path, String json) {
        return readText(sendRequest(createRequest(path)
                .header("Content-Type", "application/json")
                .method(method, BodyPublishers.ofString(json))));
    }

    /** Starts a GET request with the credentials, for {@link #sendRequest}. */
    public HttpRequest.Builder createRequest(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path));
        return credentials.authorization() == null
                ? request
                : request.header("Authorization", credentials.authorization());
    }

    /** Returns a response with a status below 400, whose body the caller must close. Redirects are not followed. */
    public HttpResponse<InputStream> sendRequest(HttpRequest.Builder request) {
        HttpResponse<InputStream> response;
        try {
            response = httpClient.send(request.build(), BodyHandlers.ofInputStream());
        } catch (IOException e) {
            throw createTransportError(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw SkyshardException.classify(e);
        }
        if (response.statusCode() >= 400) {
            throw readError(response);
        }
        return response;
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private static String getJobPath(String jobId) {
        return "/tap/async/" + URLEncoder.encode(jobId, UTF_8);
    }

    private HttpRequest.Builder createJobRequest(String jobId, String suffix) {
        return createRequest(getJobPath(jobId) + suffix).timeout(JOB_REQUEST_TIMEOUT);
    }

    private static TapResult createResult(HttpResponse<InputStream> response) {
        HttpHeaders headers = response.headers();
        return new TapResult(
                headers.firstValue(TapHeaders.RELEASE).orElse(""),
                headers.firstValueAsLong(TapHeaders.ROW_COUNT).orElse(-1),
                headers.firstValue(TapHeaders.OVERFLOW).isPresent(),
                response.body());
    }

    private String readText(HttpResponse<InputStream> response) {
        try (InputStream body = response.body()) {
            return new String(body.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw createTransportError(e);
        }
    }

    private SkyshardException readError(HttpResponse<InputStream> response) {
        String body = readText(response);
        String codeName = response.headers().firstValue(TapHeaders.ERROR_CODE).orElse("");
        ErrorCode code = Enums.getIfPresent(ErrorCode.class, codeName).orNull();
        if (code == null) {
            return new SkyshardException(
                    ErrorCode.UNAVAILABLE, "HTTP status " + response.statusCode() + " from " + response.uri());
        }
        boolean isXml = response.headers().firstValue("Content-Type").orElse("").contains("xml");
        return new SkyshardException(
                code, isXml ? XmlDocuments.getText(XmlDocuments.parseDocument(body), "INFO") : body.strip());
    }

    private SkyshardException createTransportError(IOException failure) {
        String cause = failure instanceof java.net.ConnectException
                ? "cannot connect"
                : String.valueOf(Throwables.getRootCause(failure).getMessage());
        return new SkyshardException(ErrorCode.UNAVAILABLE, "request to " + baseUrl + " failed: " + cause, failure);
    }
}

package org.skyshard.tap.protocol;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapHeaders;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.ResultStatus;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.coordinator.api.TapParameters;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.DisconnectMonitor;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;
import org.skyshard.tap.link.LinkIssuer;
import org.skyshard.tap.monitoring.QueryEvent;

/** Serves a job's result: as TAP's single file, and as extensions in parts and as a preview. A request's format overrides the job's. */
public final class ResultRoutes implements Routes {
    private static final String RESULTS_PATTERN = "/tap/async/{id}/results";

    private interface Download {
        void sendResponse() throws IOException;
    }

    private final TapBackend backend;
    private final ProtocolContext context;
    private final JobAccess jobs;
    private final DisconnectMonitor disconnectMonitor;

    public ResultRoutes(TapBackend backend, ProtocolContext context, DisconnectMonitor disconnectMonitor) {
        this.disconnectMonitor = disconnectMonitor;
        this.backend = backend;
        this.context = context;
        jobs = new JobAccess(backend.getJobService());
    }

    @Override
    public void addRoutes(Router router) {
        router.addRoute(
                "GET",
                RESULTS_PATTERN + "/result",
                Access.USER,
                call -> context.recorder()
                        .recordEvent(QueryEvent.Kind.DOWNLOAD, call, event -> sendResult(call, event)));
        router.addRoute(
                "GET",
                "/tap/async/{id}/preview",
                Access.USER,
                call -> context.recorder()
                        .recordEvent(QueryEvent.Kind.DOWNLOAD, call, event -> sendPreview(call, event)));
        router.addRoute("GET", RESULTS_PATTERN + "/parts", Access.USER, this::sendPartList);
        router.addRoute(
                "GET",
                RESULTS_PATTERN + "/parts/{name}",
                Access.USER,
                call -> context.recorder().recordEvent(QueryEvent.Kind.DOWNLOAD, call, event -> sendPart(call, event)));
    }

    private void sendResult(HttpCall call, QueryEvent event) throws IOException {
        event.setJobId(call.getPathParameter("id"));
        JobStatus job = getCompletedJob(call);
        ResultFormat format = selectFormat(
                call, QueryParameters.parseParameters(job.parameters()).format());
        sendFile(call, event, job.id(), createFile(job, ResultPart.WHOLE_RESULT, format));
    }

    /** A job may complete at any time, so the preview of a completed job is its result. */
    private void sendPreview(HttpCall call, QueryEvent event) throws IOException {
        event.setJobId(call.getPathParameter("id"));
        JobStatus job = jobs.completeOptions(jobs.getOwnJob(call));
        String user = call.getUser().name();
        context.quotas().beginSyncQuery(user);
        try (QueryResult result = openPreview(call, job)) {
            ResultFormat format = selectFormat(
                    call, QueryParameters.parseParameters(job.parameters()).format());
            call.setHeader("Cache-Control", "no-store");
            call.setHeader(
                    TapHeaders.COMPLETED_FRACTION,
                    result.getCompletedFraction().isEmpty() ? "1.0" : ResultStatus.formatCompletedFraction(result));
            event.setResult(result, context.resultSender().sendResult(call, result, format));
        } finally {
            context.quotas().endSyncQuery(user);
        }
    }

    private QueryResult openPreview(HttpCall call, JobStatus job) throws IOException {
        JobService service = backend.getJobService();
        OptionalLong rowLimit = TapParameters.parseRowLimit(QueryParameters.selectParameters(call.getParameters()));
        QueryResult result;
        try {
            result = disconnectMonitor.runWhileConnected(call, () -> service.openPreview(job.id()));
        } catch (SkyshardException failure) {
            if (service.getJob(job.id()).phase() != JobPhase.COMPLETED) {
                throw failure;
            }
            result = openResult(job);
        }
        return rowLimit.orElse(Long.MAX_VALUE) >= result.getRowCount()
                ? result
                : new StreamedResult(
                                result.getRelease(),
                                result.getColumns(),
                                rowLimit.getAsLong(),
                                true,
                                result::openRows,
                                result::close)
                        .setCompletedFraction(result.getCompletedFraction());
    }

    private void sendPart(HttpCall call, QueryEvent event) throws IOException {
        event.setJobId(call.getPathParameter("id"));
        JobStatus job = getCompletedJob(call);
        String name = call.getPathParameter("name");
        int dotIndex = name.indexOf('.');
        Supplier<SkyshardException> notFound = () -> new SkyshardException(
                ErrorCode.NOT_FOUND, "job " + job.id() + " has no part '" + name + "': results/parts lists the names");
        ResultPart part =
                ResultPart.parseName(name.substring(0, Math.max(0, dotIndex))).orElseThrow(notFound);
        ResultFormat format = selectFormat(
                call, ResultFormat.findByExtension(name.substring(dotIndex + 1)).orElseThrow(notFound));
        sendFile(call, event, part.formatName(), createFile(job, part, format));
    }

    private void sendFile(HttpCall call, QueryEvent event, String baseName, ResultFile file) throws IOException {
        if (!ResultIdentity.checkIfMatch(call, file.formatEntityTag())) {
            return;
        }
        ResultIdentity.checkRequest(call, file, backend.getJobService());
        call.setHeader(
                "Content-Disposition",
                "attachment; filename=\"" + baseName + "." + file.format().getFileExtension() + "\"");
        sendOrForward(call, () -> {
            try (QueryResult result = file.openResult()) {
                event.setResult(result, sendFileOrSegments(call, file, result));
            }
        });
    }

    /** LINKS=true allows segments with links, and OFFSET continues a download as segments. */
    private long sendFileOrSegments(HttpCall call, ResultFile file, QueryResult result) throws IOException {
        String offset = call.getParameters().getValue("OFFSET");
        if (offset != null && !offset.matches("\\d{1,18}")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "OFFSET is '" + offset + "'; expected a number of bytes");
        }
        Optional<RowGroupSource> rowGroups = Optional.ofNullable(result.getRowGroups());
        Optional<LinkIssuer> issuer = Boolean.parseBoolean(call.getParameters().getValue("LINKS"))
                        && file.format() == ResultFormat.PARQUET
                        && rowGroups.isPresent()
                ? backend.findLinkIssuer()
                : Optional.empty();
        return call.getMethod().equals("HEAD") || (issuer.isEmpty() && offset == null)
                ? context.resultSender().sendFile(call, file, result)
                : context.resultSender()
                        .sendSegments(
                                call,
                                file,
                                result,
                                offset == null ? 0 : Long.parseLong(offset),
                                rowGroup -> issuer.flatMap(links -> rowGroups
                                        .flatMap(source -> source.findFile(rowGroup))
                                        .flatMap(part -> links.createLink(part, rowGroup))));
    }

    /** The failed reads of a download may be what shows that this coordinator is cut off. */
    private void sendOrForward(HttpCall call, Download download) throws IOException {
        boolean wasForwarding = backend.getQueryService().isForwarding();
        try {
            download.sendResponse();
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()
                    || call.hasStartedBody()
                    || wasForwarding
                    || !backend.getQueryService().isForwarding()) {
                throw e;
            }
            download.sendResponse();
        }
    }

    private void sendPartList(HttpCall call) throws IOException {
        JobStatus job = getCompletedJob(call);
        ResultFormat format = selectFormat(call, ResultFormat.PARQUET);
        String query = "?" + ResultIdentity.formatParameters(getEndMillis(job))
                + (ResultFormat.findByExtension(format.getFileExtension()).orElseThrow() == format
                        ? ""
                        : "&RESPONSEFORMAT=" + URLEncoder.encode(format.getMediaType(), StandardCharsets.UTF_8));
        List<String> baseUrls = listBaseUrls(call);
        int partCount = format == ResultFormat.PARQUET
                        && Boolean.parseBoolean(call.getParameters().getValue("LINKS"))
                        && backend.findLinkIssuer().isPresent()
                ? ResultPart.chooseMinimumCount(job.expandedByteCount(), job.rowCount())
                : ResultPart.chooseCount(job.expandedByteCount(), job.rowCount());
        sendOrForward(call, () -> {
            try (QueryResult result = openResult(job)) {
                List<ResultPartList.Part> parts = new ArrayList<>();
                for (int index = 0; index < partCount; index++) {
                    ResultPart part = new ResultPart(index + 1, partCount);
                    String name = part.formatName() + "." + format.getFileExtension();
                    String url = baseUrls.get(index % baseUrls.size()) + UwsDocuments.getJobPath(job)
                            + "/results/parts/" + name + query;
                    parts.add(new ResultPartList.Part(name, url, part.getRowCount(result.getRowCount())));
                }
                call.sendJson(new ResultPartList(
                        Long.toString(getEndMillis(job)),
                        result.getRelease(),
                        result.getRowCount(),
                        result.isOverflow(),
                        parts));
            }
        });
    }

    /** A client that did not use a coordinator's own URL is behind a proxy or a tunnel, and may reach no other. */
    private List<String> listBaseUrls(HttpCall call) {
        List<String> urls = new ArrayList<>(backend.listNodes().stream()
                .map(NodeInfo::url)
                .filter(url -> !url.isEmpty())
                .toList());
        int ownIndex = urls.indexOf(call.getBaseUrl());
        if (ownIndex < 0) {
            return List.of(call.getBaseUrl());
        }
        Collections.rotate(urls, -ownIndex);
        return urls;
    }

    private static long getEndMillis(JobStatus job) {
        return Objects.requireNonNullElse(job.endTime(), Instant.EPOCH).toEpochMilli();
    }

    private ResultFile createFile(JobStatus job, ResultPart part, ResultFormat format) {
        return new ResultFile(job.id(), getEndMillis(job), part, format, () -> openResult(job));
    }

    private QueryResult openResult(JobStatus job) {
        return ZeroLimitResult.applyLimit(
                backend.getQueryService()
                        .openResultOnPeer(job.id())
                        .orElseGet(() -> backend.getJobService().openResult(job.id())),
                QueryParameters.parseParameters(job.parameters()).rowLimit());
    }

    private static ResultFormat selectFormat(HttpCall call, ResultFormat defaultFormat) {
        String name = QueryParameters.selectParameters(call.getParameters()).get("RESPONSEFORMAT");
        return name == null ? defaultFormat : ResultFormat.parseName(name);
    }

    private JobStatus getCompletedJob(HttpCall call) {
        JobStatus job = jobs.getOwnJob(call);
        if (job.phase() != JobPhase.COMPLETED) {
            throw new SkyshardException(
                    ErrorCode.NOT_FOUND,
                    "job " + job.id() + " is " + job.phase() + " and has no result"
                            + (job.error() == null ? "" : ": " + job.error().getMessage()));
        }
        return jobs.completeOptions(job);
    }
}

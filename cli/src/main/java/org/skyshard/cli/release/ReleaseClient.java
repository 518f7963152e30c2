package org.skyshard.cli.release;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.RequestRepeater;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.archive.ArchiveStatus;
import org.skyshard.coordinator.archive.ArchivedRelease;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.coordinator.release.LoadStatus;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.coordinator.release.ReleaseService;
import org.skyshard.coordinator.release.RestoreRequest;
import org.skyshard.tap.admin.ReleaseRoutes;
import org.skyshard.tap.http.Json;

/** A client of one coordinator's release API. Thread-safe; failures are those of {@link TapClient}. */
public final class ReleaseClient implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Omits unset fields, because a coordinator refuses a request with a field that it does not know. */
    private static final ObjectMapper REQUEST_MAPPER = Json.MAPPER
            .copy()
            .setDefaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS));

    private final TapClient client;

    public ReleaseClient(String url) {
        this(new TapClient(url));
    }

    /** Closing this client closes {@code client}. */
    public ReleaseClient(TapClient client) {
        this.client = client;
    }

    /** Loads files, and returns once the release is staged. */
    public LoadStatus loadRelease(LoadRequest request, Consumer<LoadStatus> progressListener) {
        return waitForLoad(sendRequest("POST", "/admin/loads", request, LoadStatus.class), progressListener);
    }

    /** Generates a catalog, and returns once the release is staged. */
    public LoadStatus generateRelease(GenerateRequest request, Consumer<LoadStatus> progressListener) {
        return waitForLoad(sendRequest("POST", "/admin/generations", request, LoadStatus.class), progressListener);
    }

    /** Copies a release to {@code url}, and returns the URL's normal form once the archive is verified. */
    public String archiveRelease(String name, String url, Consumer<ArchiveStatus> progressListener) {
        String path = getPath(name) + "/archive";
        ArchiveStatus status =
                sendRequest("POST", path, new ReleaseRoutes.ArchiveRequest(url, null), ArchiveStatus.class);
        String normalUrl = status.url();
        while (status.state() == ArchiveStatus.State.RUNNING && status.url().equals(normalUrl)) {
            progressListener.accept(status);
            status = pollStatus(path, ArchiveStatus.class, "the archive");
        }
        if (!status.url().equals(normalUrl)) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT, "another command archives " + name + " in " + status.url() + " instead");
        }
        if (status.errorCode() != null) {
            throw new SkyshardException(status.errorCode(), status.message());
        }
        return normalUrl;
    }

    /** Returns the releases at {@code url} in the order of their restore; all of them if {@code selectors} is empty. */
    public List<ArchivedRelease> listArchivedReleases(String url, List<String> selectors) {
        return List.of(sendRequest(
                "POST",
                "/admin/archive-listings",
                new ReleaseRoutes.ArchiveRequest(url, selectors),
                ArchivedRelease[].class));
    }

    /** Restores one release, and returns once it is staged. */
    public LoadStatus restoreRelease(RestoreRequest request, Consumer<LoadStatus> progressListener) {
        return waitForLoad(sendRequest("POST", "/admin/restores", request, LoadStatus.class), progressListener);
    }

    /** Returns once each chunk has the new number of replicas, or one in each live failure domain. Surplus replicas are deleted later. */
    public ReleaseService.Replication setReplication(String name, int replicationFactor, Runnable progressListener) {
        String path = getPath(name) + "/replication";
        ReleaseService.Replication replication =
                sendRequest("POST", path, replicationFactor, ReleaseService.Replication.class);
        while (replication.replicas() < replication.attainableReplicas()
                || replication.replicas() > replication.factor()) {
            progressListener.run();
            replication = pollStatus(path, ReleaseService.Replication.class, "the change");
        }
        return replication;
    }

    public List<ReleaseStatus> listReleases() {
        return List.of(sendRequest("GET", "/admin/releases", null, ReleaseStatus[].class));
    }

    public ReleaseContents.Summary getSummary(String name) {
        return sendRequest("GET", getPath(name), null, ReleaseContents.Summary.class);
    }

    public List<ReleaseContents.Chunk> listChunks(String name) {
        return List.of(sendRequest("GET", getPath(name) + "/chunks", null, ReleaseContents.Chunk[].class));
    }

    public void publishRelease(String name) {
        var _ = sendRequest("POST", getPath(name) + "/publish", null, Object[].class);
    }

    /** {@code readers} has the names of groups, or only {@code PUBLIC}. */
    public void setReaders(String name, List<String> readers) {
        var _ = sendRequest("POST", getPath(name) + "/readers", readers, Object[].class);
    }

    /** Returns one line for each problem. */
    public List<String> verifyRelease(String name) {
        return sendRequest("POST", getPath(name) + "/verify", null, ReleaseRoutes.Verification.class)
                .problems();
    }

    /** Returns false if the release is deleted only after the queries that use it. */
    public boolean dropRelease(String name) {
        return sendRequest("DELETE", getPath(name), null, ReleaseRoutes.Deletion.class)
                .deleted();
    }

    /** As {@link #dropRelease}, but fails with CONFLICT if {@code version} has become current, or its name was reused. */
    public boolean dropOldVersion(ReleaseStatus version) {
        String path =
                getPath(version.name()) + "?unless_current=true&manifest_hash=" + encodeSegment(version.manifestHash());
        return sendRequest("DELETE", path, null, ReleaseRoutes.Deletion.class).deleted();
    }

    ReleaseContents.Export planExport(String name) {
        return sendRequest("GET", getPath(name) + "/export", null, ReleaseContents.Export.class);
    }

    InputStream openFile(String name, ReleaseContents.ExportFile file) {
        return client.openStream(getPath(name) + "/export/" + encodeSegment(file.table()) + "/" + file.chunk());
    }

    @Override
    public void close() {
        client.close();
    }

    private LoadStatus waitForLoad(LoadStatus initialStatus, Consumer<LoadStatus> progressListener) {
        LoadStatus status = initialStatus;
        while (status.state() == LoadStatus.State.RUNNING) {
            progressListener.accept(status);
            status = pollStatus(
                    "/admin/loads/" + encodeSegment(status.release()) + "?coordinator="
                            + encodeSegment(Strings.nullToEmpty(status.coordinator())),
                    LoadStatus.class,
                    "the load");
        }
        if (status.errorCode() != null) {
            throw new SkyshardException(status.errorCode(), status.message());
        }
        return status;
    }

    private <T> T pollStatus(String path, Class<T> statusType, String operation) {
        try {
            Thread.sleep(POLL_INTERVAL);
            return sendRequest("GET", path, null, statusType);
        } catch (InterruptedException | SkyshardException e) {
            SkyshardException failure = SkyshardException.classify(e);
            throw new SkyshardException(
                    failure.getCode(),
                    failure.getMessage() + "; " + operation
                            + " continues in the cluster: repeat the command, with any coordinator, to wait for it",
                    e);
        }
    }

    private <T> T sendRequest(String method, String path, @Nullable Object body, Class<T> responseType) {
        try {
            String json = body == null ? "" : REQUEST_MAPPER.writeValueAsString(body);
            Supplier<String> request = () -> client.sendJson(method, path, json);
            return Json.REPLY_READER
                    .forType(responseType)
                    .readValue(method.equals("GET") ? RequestRepeater.readWithRetries(request) : request.get());
        } catch (JsonProcessingException e) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "unexpected response from " + client.getBaseUrl() + path + ": " + e.getOriginalMessage(),
                    e);
        }
    }

    private static String getPath(String name) {
        return "/admin/releases/" + encodeSegment(name);
    }

    private static String encodeSegment(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}

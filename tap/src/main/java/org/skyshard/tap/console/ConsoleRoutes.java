package org.skyshard.tap.console;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.tap.backend.PublishedReleases;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;
import org.skyshard.tap.protocol.ExampleGenerator;
import org.skyshard.tap.protocol.JobAccess;
import org.skyshard.tap.protocol.QueryExample;
import org.skyshard.tap.security.User;

/** The console's static files, and the JSON endpoints under {@code /api}. The console runs queries through TAP. */
public final class ConsoleRoutes implements Routes {
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html;charset=utf-8",
            "css", "text/css;charset=utf-8",
            "js", "text/javascript;charset=utf-8",
            "svg", "image/svg+xml");

    private record Catalog(
            User user,
            @Nullable String currentRelease,
            List<String> releases,
            List<PublishedSchema> schemas,
            List<QueryExample> examples,
            String personalTablesHash) {}

    private record Status(
            User user,
            @Nullable String currentRelease,
            List<String> releases,
            List<String> manifestHashes,
            List<String> problems) {}

    private record TableHash(String name, String hash) {}

    private record Health(long coordinatorCount, long workerCount, TapBackend.ReplicaHealth replicas) {}

    private final TapBackend backend;
    private final JobAccess jobs;
    private final Cache<String, SkyRaster> rastersByManifestHash =
            Caffeine.newBuilder().maximumSize(8).build();

    public ConsoleRoutes(TapBackend backend) {
        this.backend = backend;
        jobs = new JobAccess(backend.getJobService());
    }

    @Override
    public void addRoutes(Router router) {
        router.addRoute("GET", "/", Access.PUBLIC, call -> sendFile(call, "index.html"));
        router.addRoute("GET", "/tap", Access.PUBLIC, call -> call.sendRedirect("/"));
        router.addRoute("GET", "/console/{file}", Access.PUBLIC, call -> sendFile(call, call.getPathParameter("file")));
        router.addRoute("GET", "/api/status", Access.USER, this::sendStatus);
        router.addRoute("GET", "/api/catalog", Access.USER, this::sendCatalog);
        router.addRoute(
                "GET",
                "/api/personal-tables/hash",
                Access.USER,
                call -> call.sendJson(hashTables(jobs.listPersonalTables(call))));
        router.addRoute(
                "GET",
                "/api/personal-tables/hashes",
                Access.USER,
                call -> call.sendJson(jobs.listPersonalTables(call).stream()
                        .map(table -> new TableHash(table.name(), hashTables(List.of(table))))
                        .toList()));
        router.addRoute("GET", "/api/releases/{name}/sky-map", Access.USER, call -> {
            ReleaseSchema release = getRelease(call);
            call.sendJson(rastersByManifestHash.get(
                    release.manifestHash(), _ -> SkyRaster.projectChunks(backend.listChunks(release.name()))));
        });
        router.addRoute(
                "GET",
                "/api/releases/{name}/health",
                Access.USER,
                call -> call.sendJson(new Health(
                        countNodes(NodeRole.COORDINATOR),
                        countNodes(NodeRole.WORKER),
                        backend.getReplicaHealth(getRelease(call).name()))));
        router.addRoute(
                "GET",
                "/api/jobs",
                Access.USER,
                call -> call.sendJson(jobs.listOwnJobs(call).stream()
                        .map(job -> JobView.describeJob(job, removeChunkList(jobs.findProgress(job))))
                        .toList()));
        router.addRoute("GET", "/api/jobs/{id}", Access.USER, call -> {
            JobStatus job = jobs.getOwnJob(call);
            call.sendJson(JobView.describeJob(job, jobs.findProgress(job)));
        });
        router.addRoute(
                "GET",
                "/tap/async/{id}/progress",
                Access.USER,
                call -> call.sendJson(
                        backend.getJobService().getProgress(jobs.getOwnJob(call).id())));
    }

    private void sendStatus(HttpCall call) throws IOException {
        PublishedReleases releases = backend.getReleases(call.getUser());
        call.sendJson(new Status(
                call.getUser(),
                releases.currentName(),
                releases.listNames(),
                releases.releases().stream().map(ReleaseSchema::manifestHash).toList(),
                backend.findReadinessProblems()));
    }

    /** The parameter RELEASE selects the first schema and the subject of the examples. */
    private void sendCatalog(HttpCall call) throws IOException {
        PublishedReleases releases = backend.getReleases(call.getUser());
        String requestedName = call.getParameters().getValue("RELEASE");
        PublishedReleases selection = releases.findRelease(requestedName).isPresent()
                ? new PublishedReleases(releases.releases(), requestedName)
                : releases;
        List<TableSchema> personalTables = jobs.listPersonalTables(call);
        call.sendJson(new Catalog(
                call.getUser(),
                releases.currentName(),
                releases.listNames(),
                selection.describeSchemas(personalTables),
                ExampleGenerator.createExamples(backend, selection),
                hashTables(personalTables)));
    }

    private static String hashTables(List<TableSchema> tables) {
        return Hashing.sha256().hashUnencodedChars(tables.toString()).toString();
    }

    private ReleaseSchema getRelease(HttpCall call) {
        String name = call.getPathParameter("name");
        return backend.getReleases(call.getUser())
                .findRelease(name)
                .orElseThrow(() -> new SkyshardException(ErrorCode.NOT_FOUND, "unknown release " + name));
    }

    private long countNodes(NodeRole role) {
        return backend.listNodes().stream().filter(node -> node.role() == role).count();
    }

    private static @Nullable JobProgress removeChunkList(@Nullable JobProgress progress) {
        return progress == null
                ? null
                : new JobProgress(
                        progress.queuePosition(),
                        progress.completedUnitCount(),
                        progress.plannedUnitCount(),
                        progress.estimatedCompletion(),
                        progress.waitReason(),
                        List.of(),
                        progress.counters());
    }

    private static void sendFile(HttpCall call, String name) throws IOException {
        String contentType = CONTENT_TYPES.get(name.replaceFirst("^[a-z-]+\\.", ""));
        try (InputStream file = contentType == null ? null : ConsoleRoutes.class.getResourceAsStream(name)) {
            if (contentType == null || file == null) {
                throw new SkyshardException(ErrorCode.NOT_FOUND, "unknown path " + call.getPath());
            }
            call.setHeader("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'");
            call.setHeader("Cache-Control", "no-cache");
            call.sendBytes(contentType, ByteBuffer.wrap(file.readAllBytes()));
        }
    }
}

package org.skyshard.tap.admin;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.release.DropCondition;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.coordinator.release.LoadStatusRouter;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.coordinator.release.ReleaseService;
import org.skyshard.coordinator.release.RestoreRequest;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** The HTTP API for releases; docs/loading.md lists it. */
public final class ReleaseRoutes implements Routes {
    public record Verification(List<String> problems) {}

    /** {@code deleted} is false while queries still use the release. */
    public record Deletion(boolean deleted) {}

    /** {@code releases} selects among those of an archive that is listed. */
    public record ArchiveRequest(
            @Nullable String url, @Nullable List<String> releases) {}

    private interface JsonHandler {
        Object handleCall(HttpCall call) throws IOException;
    }

    private final ReleaseService releases;
    private final LoadStatusRouter statuses;

    public ReleaseRoutes(ReleaseService releases, LoadStatusRouter statuses) {
        this.releases = releases;
        this.statuses = statuses;
    }

    @Override
    public void addRoutes(Router router) {
        addRoute(
                router,
                "POST",
                "/admin/loads",
                call -> statuses.markLocal(releases.startLoad(readBody(call, LoadRequest.class))));
        addRoute(
                router,
                "POST",
                "/admin/generations",
                call -> statuses.markLocal(releases.startGeneration(readBody(call, GenerateRequest.class))));
        addRoute(
                router,
                "GET",
                "/admin/loads/{name}",
                call -> statuses.fetchStatus(getName(call), call.getParameters().getValue("COORDINATOR")));
        addRoute(router, "GET", "/admin/releases", _ -> releases.listReleases());
        addRoute(router, "GET", "/admin/releases/{name}", call -> readContents(call, ReleaseContents::getSummary));
        addRoute(
                router,
                "GET",
                "/admin/releases/{name}/chunks",
                call -> readContents(call, ReleaseContents::listChunks));
        addRoute(
                router,
                "GET",
                "/admin/releases/{name}/export",
                call -> readContents(call, ReleaseContents::planExport));
        addRoute(
                router,
                "POST",
                "/admin/releases/{name}/archive",
                call -> releases.startArchive(
                        getName(call), readBody(call, ArchiveRequest.class).url()));
        addRoute(
                router,
                "GET",
                "/admin/releases/{name}/archive",
                call -> releases.getArchives().getStatus(getName(call)));
        addRoute(router, "POST", "/admin/archive-listings", call -> {
            ArchiveRequest request = readBody(call, ArchiveRequest.class);
            return releases.getArchives()
                    .listReleases(request.url(), Objects.requireNonNullElse(request.releases(), List.of()));
        });
        addRoute(
                router,
                "POST",
                "/admin/restores",
                call -> statuses.markLocal(releases.startRestore(readBody(call, RestoreRequest.class))));
        addRoute(router, "POST", "/admin/releases/{name}/replication", call -> {
            releases.setReplication(getName(call), readBody(call, Integer.class));
            return releases.getReplication(getName(call));
        });
        addRoute(router, "GET", "/admin/releases/{name}/replication", call -> releases.getReplication(getName(call)));
        addRoute(router, "POST", "/admin/releases/{name}/readers", call -> {
            releases.setReaders(getName(call), Arrays.asList(readBody(call, String[].class)));
            return releases.listReleases();
        });
        addRoute(router, "POST", "/admin/releases/{name}/publish", call -> {
            releases.publishRelease(getName(call));
            return releases.listReleases();
        });
        addRoute(
                router,
                "POST",
                "/admin/releases/{name}/verify",
                call -> new Verification(releases.verifyRelease(getName(call))));
        addRoute(
                router,
                "DELETE",
                "/admin/releases/{name}",
                call -> new Deletion(releases.dropRelease(getName(call), readDropCondition(call))));
        router.addRoute("GET", "/admin/releases/{name}/export/{table}/{chunk}", Access.OPERATOR, this::sendFile);
    }

    private void sendFile(HttpCall call) throws IOException {
        int chunk = Objects.requireNonNullElse(Ints.tryParse(call.getPathParameter("chunk")), -1);
        try (ReleaseContents contents = releases.openRelease(getName(call));
                InputStream file = contents.openFile(call.getPathParameter("table"), chunk)) {
            file.transferTo(call.openResponse("application/vnd.apache.parquet"));
        }
    }

    private Object readContents(HttpCall call, Function<ReleaseContents, Object> reader) {
        try (ReleaseContents contents = releases.openRelease(getName(call))) {
            return reader.apply(contents);
        }
    }

    private static <T> T readBody(HttpCall call, Class<T> type) throws IOException {
        return Optional.ofNullable(call.readJson(type))
                .orElseThrow(() -> new SkyshardException(ErrorCode.INVALID_INPUT, "the JSON body is null"));
    }

    private static DropCondition readDropCondition(HttpCall call) throws IOException {
        String unlessCurrent = Objects.requireNonNullElse(call.getParameters().getValue("UNLESS_CURRENT"), "false");
        if (!unlessCurrent.matches("(?i)true|false")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "UNLESS_CURRENT must be true or false, but is '" + unlessCurrent + "'");
        }
        return new DropCondition(call.getParameters().getValue("MANIFEST_HASH"), Boolean.parseBoolean(unlessCurrent));
    }

    private static String getName(HttpCall call) {
        return call.getPathParameter("name");
    }

    private static void addRoute(Router router, String method, String pattern, JsonHandler handler) {
        router.addRoute(method, pattern, Access.OPERATOR, call -> call.sendJson(handler.handleCall(call)));
    }
}

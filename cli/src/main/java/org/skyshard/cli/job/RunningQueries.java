package org.skyshard.cli.job;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.skyshard.cli.terminal.ByteSizeConverter;
import org.skyshard.cli.terminal.TextTable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.api.RunningQueryService.Listing;
import org.skyshard.coordinator.api.RunningQueryService.RunningQuery;
import org.skyshard.tap.http.Json;

/** The operator's requests for the queries of all users. */
record RunningQueries(TapClient client) {
    private static final int MAXIMUM_QUERY_LENGTH = 100;

    /** Returns true if {@code failure} means that the caller lacks the right. */
    static boolean isRefusal(SkyshardException failure) {
        return failure.getCode() == ErrorCode.FORBIDDEN || failure.getCode() == ErrorCode.UNAUTHENTICATED;
    }

    Listing fetchListing() throws IOException {
        return Json.REPLY_READER.readValue(client.getText("/admin/queries"), Listing.class);
    }

    void cancelQuery(String queryId) {
        String response = client.sendJson(
                "POST", "/admin/queries/" + URLEncoder.encode(queryId, StandardCharsets.UTF_8) + "/cancel", "");
        if (!response.strip().equals("cancelled")) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    client.getBaseUrl() + " did not confirm the cancellation of query " + queryId);
        }
    }

    static void printListing(Listing listing) {
        TextTable.printRows(
                List.of("ID", "KIND", "USER", "PHASE", "AGE", "PROCESSOR TIME", "READ", "QUERY"),
                listing.queries().stream().map(RunningQueries::formatRow).toList(),
                System.out);
        listing.unreachableCoordinators()
                .forEach(
                        id -> System.err.println("warning: " + id + " does not answer, so its queries are not listed"));
    }

    private static List<String> formatRow(RunningQuery query) {
        return List.of(
                query.id(),
                query.kind(),
                query.user(),
                query.phase().name(),
                formatDuration(Duration.ofMillis(query.ageMillis())),
                formatDuration(Duration.ofNanos(query.cost().processorNanos())),
                ByteSizeConverter.formatBytes(query.cost().bytesRead()),
                Ascii.truncate(query.query(), MAXIMUM_QUERY_LENGTH, "..."));
    }

    private static String formatDuration(Duration duration) {
        return String.format(
                Locale.ROOT, "%d:%02d:%02d", duration.toHours(), duration.toMinutesPart(), duration.toSecondsPart());
    }
}

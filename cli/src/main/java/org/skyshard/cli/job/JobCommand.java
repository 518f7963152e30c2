package org.skyshard.cli.job;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.query.ConnectionOptions;
import org.skyshard.cli.query.JobWaiter;
import org.skyshard.cli.query.OutputOptions;
import org.skyshard.cli.terminal.TextTable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.api.RunningQueryService.Listing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skyshard job}. */
@Command(name = "job", mixinStandardHelpOptions = true, description = "Manage your asynchronous queries.")
public final class JobCommand {
    static final class JobArgument {
        @Parameters(paramLabel = "ID", description = "A job's ID, or its URL as TAP clients show it.")
        private String idOrUrl = "";

        String getJobId() {
            return idOrUrl.replaceFirst("^https?://.*/async/([^/]+).*", "$1");
        }
    }

    static final class DirectoryOptions {
        @Option(
                names = {"-d", "--output-directory"},
                paramLabel = "DIRECTORY",
                description =
                        "Download the result in parts (default format: parquet) through all coordinators. The files appear in this new or empty directory only once all are complete; repeat the command to continue after a failure.")
        private @Nullable Path outputDirectory;

        @Option(names = "--connections", paramLabel = "N", description = "Parts to download at once; default: 8.")
        private @Nullable Integer connectionCount;
    }

    @Command(
            name = "list",
            mixinStandardHelpOptions = true,
            description = "List your jobs, newest first. An operator also sees all running queries.")
    void listJobs(
            @Mixin ConnectionOptions connection,
            @Option(names = "--limit", paramLabel = "N", description = "Default: 100.") @Nullable Integer limit,
            @Option(
                            names = "--running",
                            description = "List only the running queries of all users, with their costs (operators).")
                    boolean listsRunning)
            throws IOException {
        if (listsRunning && limit != null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "--limit and --running exclude each other");
        }
        try (TapClient client = connection.createClient()) {
            if (listsRunning) {
                RunningQueries.printListing(new RunningQueries(client).fetchListing());
                return;
            }
            List<List<String>> rows = client.listJobs(Objects.requireNonNullElse(limit, 100)).stream()
                    .map(job -> List.of(job.id(), job.phase(), job.creationTime(), job.runId()))
                    .toList();
            TextTable.printRows(List.of("ID", "PHASE", "CREATED", "RUN ID"), rows, System.out);
            printOtherQueries(client, rows.stream().map(List::getFirst).collect(Collectors.toSet()));
        }
    }

    /** Prints the running queries if the caller is an operator, and some are not among {@code listedIds}. */
    private static void printOtherQueries(TapClient client, Set<String> listedIds) throws IOException {
        try {
            Listing listing = new RunningQueries(client).fetchListing();
            if (!listing.unreachableCoordinators().isEmpty()
                    || listing.queries().stream().anyMatch(query -> !listedIds.contains(query.id()))) {
                System.out.println();
                RunningQueries.printListing(listing);
            }
        } catch (SkyshardException e) {
            // A coordinator that is not upgraded yet answers NOT_FOUND.
            if (!RunningQueries.isRefusal(e) && e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
    }

    @Command(name = "status", mixinStandardHelpOptions = true, description = "Show a job's phase and progress.")
    void printStatus(@Mixin ConnectionOptions connection, @Mixin JobArgument argument) {
        try (TapClient client = connection.createClient()) {
            JobSummary job = client.getJob(argument.getJobId());
            printField("id", job.id());
            printField("phase", JobWaiter.describeProgress(job));
            printField("created", job.creationTime());
            printField("release", job.release());
            printField("rows", job.phase().equals("COMPLETED") ? Long.toString(job.rowCount()) : "");
            printField("error", job.error() == null ? "" : job.error().getMessage());
            printField("query", Ascii.truncate(job.query(), 2000, "..."));
        }
    }

    @Command(name = "result", mixinStandardHelpOptions = true, description = "Wait for a job and write its result.")
    void writeResult(
            @Mixin ConnectionOptions connection,
            @Mixin OutputOptions output,
            @Mixin DirectoryOptions parts,
            @Mixin JobArgument argument)
            throws IOException, InterruptedException {
        if (parts.connectionCount != null && parts.outputDirectory == null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "--connections requires --output-directory");
        }
        int connectionCount = Objects.requireNonNullElse(parts.connectionCount, 8);
        if (connectionCount < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "--connections must be at least 1, but is " + connectionCount);
        }
        if (parts.outputDirectory != null) {
            PartDownloader downloader =
                    new PartDownloader(argument.getJobId(), output.getPartFormat(), parts.outputDirectory);
            try (TapClient client = connection.createClient()) {
                JobWaiter.waitForCompletion(client, argument.getJobId());
                ResultPartList list = downloader.downloadParts(client, connectionCount);
                OutputOptions.printSummary(list.release(), list.rowCount(), list.overflow());
            }
            return;
        }
        String format = output.getResponseFormat();
        try (TapClient client = connection.createClient()) {
            JobWaiter.waitForCompletion(client, argument.getJobId());
            output.writeResult(_ -> client.openResult(argument.getJobId(), format), false);
        }
    }

    @Command(
            name = "cancel",
            mixinStandardHelpOptions = true,
            description = "Abort a job that has not finished. An operator can cancel any job or synchronous query.")
    void cancelJob(@Mixin ConnectionOptions connection, @Mixin JobArgument argument) {
        try (TapClient client = connection.createClient()) {
            try {
                client.abortJob(argument.getJobId());
            } catch (SkyshardException e) {
                cancelAsOperator(client, argument.getJobId(), e);
                return;
            }
            System.out.println("job " + argument.getJobId() + " is "
                    + client.getJob(argument.getJobId()).phase());
        }
    }

    @Command(name = "delete", mixinStandardHelpOptions = true, description = "Delete a job and its result.")
    void deleteJob(@Mixin ConnectionOptions connection, @Mixin JobArgument argument) {
        try (TapClient client = connection.createClient()) {
            client.deleteJob(argument.getJobId());
            System.out.println("job " + argument.getJobId() + " is deleted");
        }
    }

    /** Throws {@code ownerFailure}, the failure of the owner's request, unless an operator's request can replace it. */
    private static void cancelAsOperator(TapClient client, String queryId, SkyshardException ownerFailure) {
        if (ownerFailure.getCode() != ErrorCode.FORBIDDEN && ownerFailure.getCode() != ErrorCode.NOT_FOUND) {
            throw ownerFailure;
        }
        try {
            new RunningQueries(client).cancelQuery(queryId);
        } catch (SkyshardException e) {
            throw RunningQueries.isRefusal(e) ? ownerFailure : e;
        }
        System.out.println("query " + queryId + " is ABORTED");
    }

    private static void printField(String name, String value) {
        if (!value.isEmpty()) {
            System.out.printf("%-8s %s%n", name + ":", TextTable.formatValue(value));
        }
    }
}

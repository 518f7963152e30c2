package org.skyshard.cli.job;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.query.ConnectionOptions;
import org.skyshard.cli.query.JobWaiter;
import org.skyshard.cli.query.OutputOptions;
import org.skyshard.cli.query.TextTable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapClient;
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
        private int connectionCount = 8;
    }

    @Command(name = "list", mixinStandardHelpOptions = true, description = "List your jobs, newest first.")
    void listJobs(
            @Mixin ConnectionOptions connection,
            @Option(names = "--limit", paramLabel = "N", defaultValue = "100", description = "Default: 100.")
                    int limit) {
        try (TapClient client = connection.createClient()) {
            List<List<String>> rows = client.listJobs(limit).stream()
                    .map(job -> List.of(job.id(), job.phase(), job.creationTime(), job.runId()))
                    .toList();
            TextTable.printRows(List.of("ID", "PHASE", "CREATED", "RUN ID"), rows, System.out);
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
        if (parts.connectionCount < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "--connections must be at least 1, but is " + parts.connectionCount);
        }
        if (parts.outputDirectory != null) {
            PartDownloader downloader =
                    new PartDownloader(argument.getJobId(), output.getPartFormat(), parts.outputDirectory);
            try (TapClient client = connection.createClient()) {
                JobWaiter.waitForCompletion(client, argument.getJobId());
                ResultPartList list = downloader.downloadParts(client, parts.connectionCount);
                OutputOptions.printSummary(list.release(), list.rowCount(), list.overflow());
            }
            return;
        }
        String format = output.getResponseFormat();
        try (TapClient client = connection.createClient()) {
            JobWaiter.waitForCompletion(client, argument.getJobId());
            output.writeResult(client.openResult(argument.getJobId(), format));
        }
    }

    @Command(name = "cancel", mixinStandardHelpOptions = true, description = "Abort a job that has not finished.")
    void cancelJob(@Mixin ConnectionOptions connection, @Mixin JobArgument argument) {
        try (TapClient client = connection.createClient()) {
            client.abortJob(argument.getJobId());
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

    private static void printField(String name, String value) {
        if (!value.isEmpty()) {
            System.out.printf("%-8s %s%n", name + ":", TextTable.formatValue(value));
        }
    }
}

package org.skyshard.cli.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.skyshard.benchmark.BenchmarkOptions;
import org.skyshard.benchmark.BenchmarkOptions.SoloRuns;
import org.skyshard.benchmark.BenchmarkOptions.TemplateSet;
import org.skyshard.benchmark.BenchmarkReport;
import org.skyshard.benchmark.SurveyDay;
import org.skyshard.cli.terminal.Terminal;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code skyshard benchmark}. */
@Command(
        name = "benchmark",
        sortOptions = false,
        description = {
            "Run the survey day: concurrent full scans beside interactive queries, on a generated release.",
            "The exit status is not zero if a query fails or a built-in check finds a wrong answer."
        })
public final class BenchmarkCommand implements Callable<Integer> {
    private static final int MIX_SIZE = 80;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:SKYSHARD_URL}",
            required = true,
            description = "Coordinators' base URLs, which are used in turn; default: SKYSHARD_URL.")
    private List<String> urls = new ArrayList<>();

    @Option(names = "--short", description = "Default to 80 scans and 100 interactive queries per second.")
    private boolean shortRun;

    @Option(names = "--scans", paramLabel = "N", description = "The length of the scan list; default: 240.")
    private @Nullable Integer scanCount;

    @Option(names = "--concurrency", paramLabel = "N", description = "Scans in flight; default: 80.")
    private int concurrency = MIX_SIZE;

    @Option(names = "--rate", paramLabel = "N", description = "Interactive queries per second; default: 500.")
    private @Nullable Double rate;

    @Option(names = "--max-radius", paramLabel = "ARCSEC", description = "Of interactive regions; default: 360.")
    private double maximumRadiusArcsec = 360;

    @Option(
            names = "--classes",
            paramLabel = "CLASS",
            split = ",",
            description =
                    "Run only these scans of the list (object, detection, join, visit_join, neighbor) or only these"
                            + " interactive"
                            + " queries (id_row, id_list, id_light_curve, cone, polygon, region_join, replicated).")
    private List<String> classes = new ArrayList<>();

    @Option(names = "--lookups-only", description = "Run interactive queries without scans; default duration: 30 s.")
    private boolean lookupsOnly;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Keep interactive traffic up at least this long.")
    private @Nullable Integer durationSeconds;

    @Option(
            names = "--templates",
            paramLabel = "SET",
            description = "main (default), held-out, science, science-held-out or all.")
    private String templates = "main";

    @Option(names = "--no-extractions", description = "Leave the large extractions out of the mix.")
    private boolean noExtractions;

    @Option(
            names = "--selective",
            description = "Also submit a selective join, a visit, a night, robust statistics or uploaded IDs every 2 s,"
                    + " and report their waits.")
    private boolean selective;

    @Option(
            names = "--alone",
            paramLabel = "SCANS",
            description =
                    "The scans to repeat one at a time, for slowdowns: templates (default; one of each), all or none.")
    private String soloRuns = "templates";

    @Option(names = "--warmup", paramLabel = "N", description = "Scans before the measurement; default: 80.")
    private int warmupScanCount = MIX_SIZE;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the constants and the order; default: random.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--output",
            paramLabel = "DIRECTORY",
            description = "An empty directory for the queries, results and report; default: a new temporary one.")
    private @Nullable Path outputDirectory;

    @Option(names = "--no-guards", description = "Print no verdicts on latency and slowdown.")
    private boolean noGuards;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BenchmarkOptions options = createOptions();
        BenchmarkReport report;
        try {
            report = SurveyDay.runBenchmark(options, Terminal::showProgress);
        } finally {
            Terminal.showProgress("");
        }
        System.out.print(json ? report.toJson() : report.toText(!noGuards));
        System.err.println("The queries, results and report are in " + options.outputDirectory());
        if (!report.isValid()) {
            System.err.println("The run is invalid: a query failed or gave a wrong answer.");
        }
        return report.isValid() ? 0 : 1;
    }

    private BenchmarkOptions createOptions() throws IOException {
        return new BenchmarkOptions(
                urls,
                lookupsOnly ? 0 : Objects.requireNonNullElse(scanCount, shortRun ? MIX_SIZE : 3 * MIX_SIZE),
                concurrency,
                Set.copyOf(classes),
                parseChoice("--templates", templates, TemplateSet.values()),
                !noExtractions,
                selective,
                Objects.requireNonNullElse(rate, shortRun ? 100.0 : 500.0),
                maximumRadiusArcsec / 3600,
                Duration.ofSeconds(Objects.requireNonNullElse(durationSeconds, lookupsOnly ? 30 : 0)),
                warmupScanCount,
                parseChoice("--alone", soloRuns, SoloRuns.values()),
                seed,
                outputDirectory != null ? outputDirectory : Files.createTempDirectory("skyshard-benchmark-"));
    }

    private static <T extends Enum<T>> T parseChoice(String option, String text, T[] choices) {
        List<String> names = Arrays.stream(choices)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .toList();
        if (!names.contains(text)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, option + " is " + text + ", expected one of " + String.join(", ", names));
        }
        return choices[names.indexOf(text)];
    }
}

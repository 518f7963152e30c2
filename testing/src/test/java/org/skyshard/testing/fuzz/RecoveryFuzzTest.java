package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs selective scans, joins and queries that keep rows as jobs, with lowered thresholds, while workers and coordinators are killed
 * and one worker's files are damaged. Rounds follow one another until the faults have hit each moment that thresholds.txt names.
 */
class RecoveryFuzzTest {
    static final String WORKLOAD = "recovery";
    /** No round starts later. The faults come at fixed intervals, so a faster machine needs more rounds. */
    private static final Duration ROUND_START_TIMEOUT = Duration.ofMinutes(14);

    private static final String STOP_FILE = "stop";

    @TempDir
    Path directory;

    @Test
    void answersDespiteFaultsOnBothSidesOfEachChoice() throws IOException, InterruptedException {
        ThresholdBuild build = new ThresholdBuild(Threshold.readThresholds(), directory);
        Process process = build.startProcess(FuzzerProcess.class, directory.toString());
        try {
            for (List<String> reported = List.of(); !process.waitFor(1, TimeUnit.SECONDS); ) {
                List<String> uncrossed = build.listUncrossed(WORKLOAD);
                if (!uncrossed.equals(reported)) {
                    System.out.println("not crossed: " + uncrossed);
                    reported = uncrossed;
                }
                if (uncrossed.isEmpty()) {
                    Files.writeString(directory.resolve(STOP_FILE), "");
                }
            }
        } finally {
            process.destroy();
        }

        assertThat(process.exitValue())
                .as("the exit status; the output has the minimized queries")
                .isZero();
        assertThat(build.listUncrossed(WORKLOAD))
                .as("choices of which the run reached at most one side")
                .isEmpty();
    }

    static final class FuzzerProcess {
        private static final List<Fuzzer.Generator> GENERATORS = List.of(
                RepeatedReadGenerator::generateQuery,
                RepeatedReadGenerator::generateQuery,
                PathQueryGenerator::generateSelectiveQuery,
                PathQueryGenerator::generateSelectiveQuery,
                PathQueryGenerator::generateQuery);

        private FuzzerProcess() {}

        /** The argument is a directory for the cluster. */
        public static void main(String[] arguments) throws Exception {
            Path directory = Path.of(arguments[0]);
            FuzzOptions options = FuzzOptions.readProperties(10, 1, 200);
            FuzzCatalog catalog = new FuzzCatalog(options.firstSeed(), 40, 200);
            catalog.addFootprints();
            int chunkBytes = ClusterShape.pick(options.firstSeed(), catalog).chunkBytes();
            try (ReferenceDatabase reference = ReferenceDatabase.openDuckDb(catalog, true);
                    ClusterEngine cluster = new ClusterEngine(
                            directory, new ClusterShape(3, chunkBytes, 4096, 200_000_000, true, 150_000), false, 2)) {
                cluster.loadWithAppend(catalog, reference, chunkBytes);
                cluster.startRecoveryFaults();
                Stopwatch stopwatch = Stopwatch.createStarted();
                for (int round = 0;
                        round < options.roundCount()
                                || (stopwatch.elapsed().compareTo(ROUND_START_TIMEOUT) < 0
                                        && !Files.exists(directory.resolve(STOP_FILE)));
                        round++) {
                    new Fuzzer(
                                    options.selectRound(options.firstSeed() + round),
                                    (_, _, _) -> cluster.createView(),
                                    System.out)
                            .verifyGeneratorRounds(
                                    (tables, choices) ->
                                            choices.pickElement(GENERATORS).generateQuery(tables, choices),
                                    _ -> catalog);
                }
            }
        }
    }
}

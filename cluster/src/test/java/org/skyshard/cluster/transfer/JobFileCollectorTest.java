package org.skyshard.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.JobFileReport;
import org.skyshard.cluster.proto.JobFileVerdict;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class JobFileCollectorTest {
    private static final String NAME = "jobs/a/result-1/part";
    private static final Duration DELETION_DELAY = Duration.ofMinutes(10);

    @TempDir
    Path directory;

    private final List<JobFileReport> reports = new ArrayList<>();
    private Function<JobFileReport, JobFileVerdict> classifier = _ -> JobFileVerdict.getDefaultInstance();
    private LocalFileStore store;
    private JobFileCollector collector;
    private int workerCount = 3;
    private long nanos;

    @BeforeEach
    void createCollector() {
        store = new LocalFileStore(directory, 0);
        collector = new JobFileCollector(
                store,
                DELETION_DELAY,
                () -> workerCount,
                report -> {
                    reports.add(report.build());
                    return classifier.apply(report.build());
                },
                () -> nanos);
    }

    private void runRounds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            collector.collectFiles();
            nanos += TimeUnit.SECONDS.toNanos(1);
        }
    }

    private static JobFileVerdict classifyAsSurplus(JobFileReport report) {
        return report.getExpiredNamesCount() == 0
                ? JobFileVerdict.newBuilder().addSurplusNames(NAME).build()
                : JobFileVerdict.newBuilder().addObsoleteNames(NAME).build();
    }

    @Test
    void deletesNothingWithoutAnAnswerAndRemovesEmptyDirectories() {
        runRounds(1);
        store.writeFile(NAME, new byte[1]);
        store.writeFile("jobs/b/upload/kept", new byte[1]);
        classifier = _ -> {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no quorum");
        };
        runRounds(60);
        assertThat(store.containsFile(NAME)).isTrue();

        classifier = _ -> JobFileVerdict.newBuilder().addObsoleteNames(NAME).build();
        runRounds(10);
        assertThat(store.listDirectory("jobs")).containsExactly("b");
    }

    @Test
    void restartsTheDeletionDelayIfARepairAdoptsTheReplicaDuringTheReport() {
        FileInfo file = store.writeFile(NAME, new byte[1]);
        classifier = report -> {
            if (report.getExpiredNamesCount() > 0) {
                store.syncFiles(List.of(file));
            }
            return classifyAsSurplus(report);
        };
        while (reports.stream().allMatch(report -> report.getExpiredNamesCount() == 0)) {
            runRounds(1);
        }
        assertThat(Duration.ofNanos(nanos)).isGreaterThan(DELETION_DELAY);

        classifier = JobFileCollectorTest::classifyAsSurplus;
        runRounds(599);
        assertThat(store.containsFile(NAME)).isTrue();
        runRounds(1300);
        assertThat(store.containsFile(NAME)).isFalse();
    }

    @Test
    void reportsAFileThatArrivesDuringAReport() {
        store.writeFile(NAME, new byte[1]);
        classifier = _ -> {
            store.writeFile(NAME + "-late", new byte[1]);
            return JobFileVerdict.newBuilder().addObsoleteNames(NAME).build();
        };
        runRounds(2);
        assertThat(reports.getLast().getNamesList()).containsExactly(NAME + "-late");
    }

    @Test
    void limitsTheReportsOfALargeCluster() throws IOException {
        workerCount = 450;
        for (int index = 0; index < 1000; index++) {
            Files.createFile(Files.createDirectories(store.resolvePath("jobs/" + index + "/result-1"))
                    .resolve("part"));
        }
        runRounds(900);
        assertThat(reports.stream().mapToInt(JobFileReport::getNamesCount).sum())
                .isBetween(400, 464);
        runRounds(1500);
        assertThat(reports)
                .hasSize(16)
                .flatMap(JobFileReport::getNamesList)
                .hasSize(1000)
                .doesNotHaveDuplicates();
    }
}

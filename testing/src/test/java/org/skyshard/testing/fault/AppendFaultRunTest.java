package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A fault run with {@code --append --omit-keys}, which needs no root and fits two cores. It does not check latency. */
class AppendFaultRunTest {
    private static final Duration SHORT = Duration.ofSeconds(2);
    private static final List<FaultInjector.Step> STEPS = List.of(
            new FaultInjector.Step(Fault.Kind.KILL, List.of("worker-2", "coordinator-1"), SHORT),
            new FaultInjector.Step(Fault.Kind.STALE_FILES, List.of("worker-0"), SHORT),
            new FaultInjector.Step(Fault.Kind.SWAPPED_FILES, List.of("worker-3"), SHORT));

    /** The record and the logs are the only evidence of a violation. */
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsEveryPromise() throws Exception {
        LoadSettings settings = new LoadSettings();
        settings.objectCount = 2000;
        settings.scanClientCount = 1;
        settings.tableClientCount = 1;
        settings.appendsRows = true;
        settings.omitsKeys = true;
        RunRecord record = FaultCommand.recordLocalRun(
                directory, FaultCommand.CLUSTER_SETTINGS, settings, null, _ -> STEPS, Duration.ofHours(1));
        List<Violation> violations = Checker.findViolations(record, false);
        System.out.println(Checker.formatReport(record, violations));
        assertThat(violations).isEmpty();
        assertThat(record.faults()).hasSameSizeAs(STEPS);
        assertThat(record.listEvents(Request.Operation.PUBLISH))
                .as("generation 2 is the first append")
                .anyMatch(event ->
                        event.request().generation() == 2 && event.reply().equals(Reply.SUCCESS));
    }
}

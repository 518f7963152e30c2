package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A fault run that needs no root and fits two cores. It does not check latency. */
class ShortFaultRunTest {
    private static final Duration SHORT = Duration.ofSeconds(2);
    private static final List<FaultInjector.Step> STEPS = List.of(
            new FaultInjector.Step(Fault.Kind.KILL, List.of("worker-1", "coordinator-0"), SHORT),
            new FaultInjector.Step(Fault.Kind.PAUSE, List.of("worker-2"), Duration.ofSeconds(8)),
            new FaultInjector.Step(Fault.Kind.EMPTY_DISK, List.of("metadata-0"), SHORT),
            new FaultInjector.Step(Fault.Kind.FLIPPED_BYTES, List.of("worker-0"), SHORT),
            new FaultInjector.Step(Fault.Kind.OLD_DISK, List.of("worker-3"), SHORT),
            new FaultInjector.Step(Fault.Kind.CLUSTER_RESTART, List.of(), SHORT));

    /** The record and the logs are the only evidence of a violation. */
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsEveryPromise() throws Exception {
        LoadSettings settings = new LoadSettings();
        settings.tableClientCount = 1;
        RunRecord record = FaultCommand.recordLocalRun(
                directory, FaultCommand.CLUSTER_SETTINGS, settings, null, _ -> STEPS, Duration.ofHours(1));
        List<Violation> violations = Checker.findViolations(record, false);
        System.out.println(Checker.formatReport(record, violations));
        assertThat(violations).isEmpty();
        assertThat(record.faults()).hasSameSizeAs(STEPS);
    }
}

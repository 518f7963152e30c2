package org.skyshard.worker.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.plan.QueryPlan;
import org.skyshard.storage.release.ReleaseManifest;

class SampleRunnerTest {
    @Test
    void everyWarmUpQueryReturnsRows(@TempDir Path directory) throws IOException {
        ReleaseManifest manifest = SampleRelease.writeRelease(directory);
        List<QueryPlan> plans = SamplePlanner.planQueries(manifest);
        try (SampleRunner runner = new SampleRunner(directory, manifest)) {
            List<Integer> rowCounts = runner.executePlans(plans);
            assertThat(rowCounts).hasSizeGreaterThan(30).allMatch(rowCount -> rowCount > 0);
            assertThat(runner.executePlans(plans)).isEqualTo(rowCounts);
        }
    }
}

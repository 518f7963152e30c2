package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.testing.ProcessCluster;

/** Uploads and loads random tables from astropy, pandas, pyarrow and STILTS. ROUND_TRIP_SEED selects other tables. */
class RoundTripTest {
    @Test
    void returnsEveryWrittenValue(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 1, Map.of())) {
            Programs programs = new Programs(directory, Map.of("SKYSHARD_URL", cluster.getUrl(0)));
            assertThat(programs.runPythonTests("test_round_trip.py").getSuccessfulOutput())
                    .contains("\nOK");
            assertThat(programs.runPythonTests("test_light_curves.py").getSuccessfulOutput())
                    .contains("\nOK");
            assertThat(programs.runPythonTests("test_frames.py").getSuccessfulOutput())
                    .contains("\nOK");
            assertThat(programs.runPythonTests("test_footprints.py").getSuccessfulOutput())
                    .contains("\nOK");
            // test_footprints.py has published ivoa.ObsCore.
            assertThat(programs.runStilts("taplint", "tapurl=" + cluster.getUrl(0) + "/tap", "stages=TMS CAP MDQ OBS")
                            .getSuccessfulOutput())
                    .contains("ivoa.ObsCore columns: 30/30 required")
                    .doesNotContainPattern("[EWF]-(OBS-|CAP-|.*ivoa\\.)");
        }
    }
}

package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;

/** Queries whose spill files or partial results exceed {@code query.disk_quota}, on real processes. */
class DiskQuotaTest {
    private static final String QUOTA_MESSAGE = "query.disk_quota=1048576";

    private static ProcessCluster cluster;
    private static TapClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = ProcessCluster.startCluster(
                directory, 1, 1, 2, Map.of("query.disk_quota", "1m", "query.scan_memory", "2m"));
        client = new TapClient(cluster.getUrl(0));
        var _ = ProcessCluster.runCommand(
                        "release", "generate", "dr1", "--url", cluster.getUrl(0), "--objects", "20000", "--publish")
                .getSuccessfulOutput();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT detection_id, ra, dec FROM detection",
                "SELECT detection_id, ra, dec FROM detection ORDER BY psf_flux",
                "SELECT MAX(n) FROM (SELECT COUNT(*) AS n FROM detection GROUP BY ra, dec) AS s"
            })
    void failsOnlyTheQueryAndNamesTheSetting(String sql) {
        assertThatThrownBy(() -> client.fetchRows(sql))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED))
                .hasMessageContaining(QUOTA_MESSAGE);

        var job = client.waitForJob(client.submitJob(new TapQuery(sql, "csv")));
        assertThat(job.phase()).isEqualTo("ERROR");
        assertThat(job.error()).hasMessageContaining(QUOTA_MESSAGE);

        assertThat(client.fetchRows("SELECT COUNT(*) FROM object WHERE ra + dec > -100"))
                .containsExactly(List.of("20000"));
    }
}

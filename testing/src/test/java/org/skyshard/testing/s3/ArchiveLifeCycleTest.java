package org.skyshard.testing.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.SkyshardException;

class ArchiveLifeCycleTest {
    private static final String URL = "s3://" + S3Server.BUCKET + "/hollis";
    private static final String PHOTOZ_JOIN = "SELECT SUM(p.z) FROM v1.object AS o JOIN pz.photoz AS p ON p.id = o.id";
    private static final int PHOTOZ_SUM = 2 * ArchivedCluster.ROWS_PER_VERSION;

    @TempDir
    Path directory;

    private final AtomicInteger checkCount = new AtomicInteger();
    private volatile boolean allowsUnavailableChunks;
    private volatile boolean isStopped;

    @Test
    void survivesTheLossOfTwoWorkersWithOneReplicaAndRestoresIntoASmallerCluster() throws Exception {
        try (S3Server store = new S3Server(directory.resolve("store"))) {
            String endpoint = "http://127.0.0.1:" + store.getPort();
            try (ArchivedCluster cluster = new ArchivedCluster(directory.resolve("first"), endpoint, 1, 5)) {
                cluster.loadVersion("v", 0, null);
                cluster.loadVersion("v", 1, null);
                cluster.releases.dropRelease("v0");
                cluster.loadValueAddedCatalog("pz", "v1");
                cluster.loadCatalog("gaia");
                var _ = cluster.runReleaseCommand("archive", "gaia", URL).getSuccessfulOutput();
                cluster.releases.dropRelease("gaia");
                List<CompletableFuture<Void>> clients = Stream.generate(() ->
                                CompletableFuture.runAsync(() -> sendQueries(cluster), Thread::startVirtualThread))
                        .limit(2)
                        .toList();
                try {
                    lowerReplicationAndDestroyWorkers(cluster);
                } finally {
                    isStopped = true;
                }
                clients.forEach(CompletableFuture::join);
                assertThat(checkCount).hasPositiveValue();
                cluster.releases.setReaders("v1", List.of("collaboration"));
            }

            try (ArchivedCluster cluster = new ArchivedCluster(directory.resolve("second"), endpoint, 1, 2)) {
                assertThat(cluster.runReleaseCommand("restore", URL, "--release=pz,gaia", "--publish")
                                .getSuccessfulOutput())
                        .contains("Published v1", "Published pz", "Published gaia");
                checkAnswers(cluster);
                cluster.checkValue("SELECT COUNT(*) FROM gaia.source WHERE dec > 10", ArchivedCluster.ROWS_PER_VERSION);
                assertThat(ReleaseStatus.selectReadable(cluster.releases.listReleases(), Set.of()))
                        .extracting(ReleaseStatus::name)
                        .containsExactly("gaia");
                assertThat(cluster.awaitHealth()).containsPattern("pz +verified");
            }
        }
    }

    private void lowerReplicationAndDestroyWorkers(ArchivedCluster cluster) throws IOException {
        var _ = cluster.runReleaseCommand("archive", "v1", URL).getSuccessfulOutput();
        assertThat(cluster.runReleaseCommand("set", "v1", "--replication=1").errorOutput())
                .contains("skyshard release archive pz URL");
        var _ = cluster.runReleaseCommand("archive", "pz", URL).getSuccessfulOutput();
        var _ = cluster.runReleaseCommand("set", "v1", "--replication=1").getSuccessfulOutput();
        cluster.awaitReplicaCount(1);
        var _ = cluster.awaitHealth();

        allowsUnavailableChunks = true;
        cluster.processes.wipeNode("worker-0");
        cluster.processes.wipeNode("worker-3");
        var _ = cluster.awaitHealth();
        checkAnswers(cluster);
        var _ = cluster.releases.setReplication("v1", 3, () -> {});
        cluster.awaitReplicaCount(3);
    }

    private void sendQueries(ArchivedCluster cluster) {
        while (!isStopped) {
            try {
                checkAnswers(cluster);
                checkCount.incrementAndGet();
            } catch (SkyshardException failure) {
                if (!allowsUnavailableChunks || !failure.getMessage().contains("no reachable replica of chunks [")) {
                    throw failure;
                }
            }
        }
    }

    private static void checkAnswers(ArchivedCluster cluster) {
        cluster.checkVersion("v", 1);
        cluster.checkValue(PHOTOZ_JOIN, PHOTOZ_SUM);
    }
}

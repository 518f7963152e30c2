package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;

/** A named pipe without a reader replaces the file of a member's probe, whose write then blocks in the kernel. */
class HungMemberDiskTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private static Path blockProbe(ProcessCluster cluster, int index) throws IOException, InterruptedException {
        Path probeDirectory = Files.createDirectories(
                cluster.getNode("metadata-" + index).getDataDirectory().resolve("skyshard-probe/tmp"));
        Path pipe = probeDirectory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        return Files.move(pipe, probeDirectory.resolve("skyshard-probe"), StandardCopyOption.ATOMIC_MOVE);
    }

    private static List<MemberPhase> fetchPhases(ProcessCluster cluster) {
        try (MemberClient client =
                new MemberClient(MemberAddress.parseAddresses(cluster.getMetadataAddresses()), null)) {
            return client.fetchStates(TIMEOUT).stream()
                    .map(MemberState::getPhase)
                    .toList();
        }
    }

    private static String runStatus(ProcessCluster cluster) throws IOException {
        ProcessCluster.CommandResult result =
                ProcessCluster.runCommand("metadata", "status", "--dir=" + cluster.getDirectory());
        return result.output() + result.errorOutput();
    }

    @Test
    void reportsStalledMemberAsUnreachableUntilItsDiskResponds() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of("disk.timeout", "1h"))) {
            int index = fetchPhases(cluster).indexOf(MemberPhase.MEMBER_PHASE_FOLLOWING);
            Path pipe = blockProbe(cluster, index);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(runStatus(cluster))
                            .contains("unreachable", "metadata-" + index + " is waiting: a write to"));

            // Opening the pipe for both directions releases the blocked writer.
            try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                await().atMost(TIMEOUT)
                        .until(() -> fetchPhases(cluster).get(index) == MemberPhase.MEMBER_PHASE_FOLLOWING);
            }
        }
    }

    @Test
    void replacesLeaderWhoseDiskHangsAndReadmitsItWhileAnotherMemberIsDown() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of("disk.timeout", "30s"))) {
            int index = fetchPhases(cluster).indexOf(MemberPhase.MEMBER_PHASE_LEADING);

            Path pipe = blockProbe(cluster, index);

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(fetchPhases(cluster).indexOf(MemberPhase.MEMBER_PHASE_LEADING))
                            .isNotIn(-1, index));

            cluster.killNodes("metadata-" + (index + 1) % 3);
            try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw");
                    ZooKeeperStore store =
                            new ZooKeeperStore(cluster.getMetadataAddresses().split(",", -1)[index], TIMEOUT, null)) {
                await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
            }
        }
    }
}

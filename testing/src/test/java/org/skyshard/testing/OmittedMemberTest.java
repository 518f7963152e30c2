package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.MemberState;

/** A forced start omits a metadata member that is paused, and that then continues without a restart. */
class OmittedMemberTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Set<MemberPhase> SERVING_PHASES =
            Set.of(MemberPhase.MEMBER_PHASE_LEADING, MemberPhase.MEMBER_PHASE_FOLLOWING);

    private static void awaitPhases(ProcessCluster cluster, Set<MemberPhase> phases, Integer... indexes) {
        try (MemberClient client =
                new MemberClient(MemberAddress.parseAddresses(cluster.getMetadataAddresses()), null)) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(client.fetchStates(Duration.ofSeconds(2)))
                            .satisfies(states -> assertThat(indexes)
                                    .allMatch(index ->
                                            phases.contains(states.get(index).getPhase()))));
        }
    }

    private static void forceStart(ProcessCluster cluster, int firstIndex, int secondIndex) throws IOException {
        cluster.launchNodes("metadata-" + firstIndex, "metadata-" + secondIndex);
        awaitPhases(cluster, Set.of(MemberPhase.MEMBER_PHASE_WAITING), firstIndex, secondIndex);
        ProcessCluster.runCommand("metadata", "force-start", "--dir=" + cluster.getDirectory())
                .getSuccessfulOutput();
        awaitPhases(cluster, SERVING_PHASES, firstIndex, secondIndex);
    }

    private static ZooKeeperStore connectToMember(ProcessCluster cluster, int index) {
        ZooKeeperStore store =
                new ZooKeeperStore(cluster.getMetadataAddresses().split(",")[index], Duration.ofSeconds(30), null);
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
        return store;
    }

    /** With {@code hasFastClock}, the omitted member has the higher epoch, from an earlier forced start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsLogAndCopiesTheLeaders(boolean hasFastClock, @TempDir Path directory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of())) {
            awaitPhases(cluster, SERVING_PHASES, 0, 1, 2);
            connectToMember(cluster, 2).close();
            cluster.killNodes("coordinator-0", "worker-0", "metadata-2");
            if (hasFastClock) {
                for (String id : List.of("metadata-0", "metadata-1")) {
                    cluster.killNodes(id);
                    Files.writeString(
                            cluster.getNode(id).getDataDirectory().resolve("current/version-2/acceptedEpoch"),
                            Integer.toString(1 << 30));
                }
                forceStart(cluster, 0, 1);
            }
            cluster.pauseNode("metadata-0");
            cluster.wipeNode("metadata-1");
            forceStart(cluster, 1, 2);
            try (ZooKeeperStore store = connectToMember(cluster, 1)) {
                store.commit(new MetadataOperation.Create("/test/new", new byte[0]));
            }

            cluster.resumeNode("metadata-0");

            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(cluster.getNode("metadata-0")
                                    .getDataDirectory()
                                    .resolve("replaced"))
                            .isDirectoryRecursivelyContaining("glob:**/log.*"));
            try (ZooKeeperStore store = connectToMember(cluster, 0)) {
                assertThat(store.listChildren("/test")).containsExactly("new");
            }
        }
    }

    /** The epochs of two forced starts within seconds are as close as those of two elections. */
    @Test
    void restartsWithAllMembersAfterItHasRejoined(@TempDir Path directory) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of());
                MemberClient client =
                        new MemberClient(MemberAddress.parseAddresses(cluster.getMetadataAddresses()), null)) {
            awaitPhases(cluster, SERVING_PHASES, 0, 1, 2);
            cluster.killNodes("coordinator-0", "worker-0", "metadata-0", "metadata-1", "metadata-2");
            forceStart(cluster, 0, 1);
            cluster.pauseNode("metadata-0");
            cluster.killNodes("metadata-1");
            forceStart(cluster, 1, 2);
            cluster.resumeNode("metadata-0");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(client.fetchStates(Duration.ofSeconds(2)).stream()
                                    .map(MemberState::getForceId)
                                    .distinct())
                            .hasSize(1)
                            .doesNotContain(0L));
            cluster.killNodes("metadata-0", "metadata-1", "metadata-2");
            cluster.launchNodes("metadata-0", "metadata-1", "metadata-2");
            awaitPhases(cluster, SERVING_PHASES, 0, 1, 2);
        }
    }
}

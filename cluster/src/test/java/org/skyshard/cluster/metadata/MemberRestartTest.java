package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.server.quorum.Learner;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.proto.QuorumFlag;

/** Member 2 is down, members 0 and 1 acknowledge a write and stop, and member 1 returns with an old or empty disk. */
class MemberRestartTest extends MemberFixture {
    private void acknowledgeWriteAndLoseDisk(boolean restoreOldCopy) throws IOException {
        Path memberDirectory = configureMember(1).dataDirectory();
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(1, "/jobs/old");
        assertThat(listJobs(2)).containsExactly("old");
        copyTree(memberDirectory.resolve("current"), directory.resolve("old-copy"));
        members.remove(2).close();
        createEntry(0, "/jobs/new");
        stopAllMembers();
        LocalFileStore.deleteTree(memberDirectory);
        if (restoreOldCopy) {
            Files.move(
                    directory.resolve("old-copy"),
                    Files.createDirectories(memberDirectory).resolve("current"));
        }
    }

    @Test
    void unguardedZooKeeperLosesAcknowledgedWrite() throws IOException {
        acknowledgeWriteAndLoseDisk(true);
        try (EmbeddedZooKeeper _ = new EmbeddedZooKeeper(
                        configureMember(1), configureMember(1).dataDirectory().resolve("current"));
                EmbeddedZooKeeper _ = new EmbeddedZooKeeper(
                        configureMember(2), configureMember(2).dataDirectory().resolve("current"))) {
            assertThat(listJobs(1)).containsExactly("old");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForNewestLog(boolean restoreOldCopy) throws IOException {
        acknowledgeWriteAndLoseDisk(restoreOldCopy);
        startMembers(1, 2);
        await().during(Duration.ofSeconds(2))
                .until(() -> members.values().stream()
                        .allMatch(member -> member.getState().getPhase() == MemberPhase.MEMBER_PHASE_WAITING));
        startMembers(0);
        awaitQuorum();
        for (int index = 0; index < 3; index++) {
            assertThat(listJobs(index)).containsExactly("new", "old");
        }
    }

    @Test
    void treatsALogWithMissingTransactionsAsDamaged() throws IOException {
        addresses = MemberAddress.allocateLocalAddresses(1);
        for (String path : List.of("/jobs/first", "/jobs/second", "/jobs/third")) {
            startMembers(0);
            awaitQuorum();
            createEntry(0, path);
            stopAllMembers();
        }
        MemberStorage storage = new MemberStorage(configureMember(0).dataDirectory());
        assertThat(storage.recoverState().getDamaged()).isFalse();

        // The second epoch's log and snapshots.
        try (var files = Files.newDirectoryStream(storage.getDataDirectory().resolve("version-2"), "*.2????????")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        assertThat(storage.recoverState().getDamaged()).isTrue();
        assertThat(storage.recoverState().getLastZxid() >> 32).isEqualTo(1);
        assertThat(storage.recoverState().getEpoch()).isEqualTo(1);
        startMembers(0);
        awaitWaitReason(0, "empty or damaged");
    }

    /** ZooKeeper reads these options once, so they must be set before it loads the classes. */
    @Test
    void closesQuorumSocketsWithoutWaitingForBlockedWrites() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        assertThat(Learner.closeSocketAsync).isTrue();
        assertThat(LearnerHandler.closeSocketAsync).isTrue();
    }

    @Test
    void neverReadsASetFlagAsUnset() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        try (MemberClient client = new MemberClient(MemberAddress.parseAddresses(addresses), null)) {
            QuorumFlags flags = new QuorumFlags(client);
            QuorumFlag flag =
                    await().atMost(TIMEOUT).until(flags::createFlag, created -> created.getIncarnationsCount() == 3);
            members.remove(2).close();
            assertThat(flags.readFlag(flag)).isEqualTo(QuorumFlags.Value.UNSET);
            assertThat(flags.setFlag(flag)).isTrue();
            assertThat(flags.readFlag(flag)).isEqualTo(QuorumFlags.Value.SET);

            members.remove(1).close();
            assertThat(flags.readFlag(flag)).isEqualTo(QuorumFlags.Value.UNKNOWN);
            assertThatThrownBy(flags::createFlag).hasMessageContaining("no majority");
            members.remove(0).close();
            startMembers(0, 1, 2);
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> flags.createFlag().getIncarnationsCount() == 3);
            assertThat(flags.readFlag(flag)).isEqualTo(QuorumFlags.Value.UNKNOWN);
        }
    }

    @Test
    void startsWithoutLostMemberOnlyWhenForced() throws IOException {
        acknowledgeWriteAndLoseDisk(false);
        startMembers(0, 1);
        try (MemberClient client = new MemberClient(MemberAddress.parseAddresses(addresses), null)) {
            client.forceStart();
        }
        awaitQuorum();
        assertThat(listJobs(1)).containsExactly("new", "old");
    }

    @Test
    void restartsInTurnWhileOneMemberIsDown() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        members.remove(2).close();
        // Whichever leads, both the leader and the follower restart.
        for (int round = 0; round < 2; round++) {
            createEntry(0, "/jobs/" + round);
            MemberPhase phase = round % 2 == 0 ? MemberPhase.MEMBER_PHASE_LEADING : MemberPhase.MEMBER_PHASE_FOLLOWING;
            int index = members.get(0).getState().getPhase() == phase ? 0 : 1;
            members.remove(index).close();
            startMembers(index);
            awaitQuorum();
        }
        assertThat(listJobs(1)).containsExactly("0", "1");
    }

    @Test
    void replacesMemberAtNewAddress() throws IOException {
        acknowledgeWriteAndLoseDisk(false);
        String[] memberAddresses = addresses.split(",");
        memberAddresses[1] = MemberAddress.allocateLocalAddresses(1);
        addresses = String.join(",", memberAddresses);
        startMembers(0, 1, 2);
        awaitQuorum();
        assertThat(listJobs(1)).containsExactly("new", "old");
    }

    @Test
    void replacesMemberAndRestoresBackup() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(0, "/jobs/first");
        members.remove(1).close();
        LocalFileStore.deleteTree(configureMember(1).dataDirectory());
        createEntry(0, "/jobs/second");
        startMembers(1);
        awaitQuorum();
        assertThat(listJobs(1)).containsExactly("first", "second");

        Path backup = directory.resolve("backup.zip");
        try (MemberClient client = new MemberClient(MemberAddress.parseAddresses(addresses), null);
                OutputStream output = Files.newOutputStream(backup)) {
            client.writeBackup(output);
        }
        createEntry(0, "/jobs/third");
        stopAllMembers();
        MemberStorage storage = new MemberStorage(configureMember(2).dataDirectory());
        assertThatThrownBy(() -> storage.restoreBackup(backup)).hasMessageContaining("restore into an empty directory");
        for (int index = 0; index < 3; index++) {
            LocalFileStore.deleteTree(configureMember(index).dataDirectory());
        }
        storage.restoreBackup(backup);
        startMembers(0, 1, 2);
        awaitQuorum();
        assertThat(listJobs(0)).containsExactly("first", "second");
    }
}

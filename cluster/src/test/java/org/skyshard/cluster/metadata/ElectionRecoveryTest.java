package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.MemberPhase;

/** Elections among members that have restarted, or whose links have failed. */
class ElectionRecoveryTest extends MemberFixture {
    private void acknowledgeWriteWithoutLastMember() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(2, "/jobs/old");
        members.remove(2).close();
        createEntry(0, "/jobs/new");
    }

    /** Keeps a member's peer out of elections while the member answers polls, as if only its ZooKeeper ports were cut off. */
    private static final class BlockedElection implements AutoCloseable {
        private final MetadataMember member;

        BlockedElection(MetadataMember member) {
            this.member = member;
            member.setPeerSuspended(true);
            await().atMost(TIMEOUT)
                    .until(() -> requireNonNull(member.getZooKeeper()).isElecting());
        }

        @Override
        public void close() {
            member.setPeerSuspended(false);
        }
    }

    @Test
    void emptiedMemberRejectsStaleLeaderAfterOrderlyShutdown() throws IOException {
        acknowledgeWriteWithoutLastMember();
        members.remove(1).close();
        LocalFileStore.deleteTree(configureMember(1).dataDirectory());
        try (BlockedElection _ = new BlockedElection(members.get(0))) {
            startMembers(1);
            await().atMost(TIMEOUT).until(() -> members.get(1).getZooKeeper() != null);
            EmbeddedZooKeeper emptied = requireNonNull(members.get(1).getZooKeeper());
            try (EmbeddedZooKeeper _ = new EmbeddedZooKeeper(
                    configureMember(2), configureMember(2).dataDirectory().resolve("current"))) {
                await().atMost(TIMEOUT).until(() -> emptied.hasRejectedLeader() || emptied.hasServed());
                assertThat(emptied.hasServed()).isFalse();
            }
        }
        awaitQuorum();
        assertThat(listJobs(1)).containsExactly("new", "old");
    }

    @Test
    void usesAFinalPositionForOneProcessOnly() throws IOException {
        acknowledgeWriteWithoutLastMember();
        members.remove(1).close();
        try (BlockedElection _ = new BlockedElection(members.get(0))) {
            startMembers(1);
            await().atMost(TIMEOUT).until(() -> members.get(1).getZooKeeper() != null);
            members.remove(1).close();
            startMembers(1);
            awaitWaitReason(1, "no answer from metadata-2");
        }
    }

    @Test
    void joinsAnElectionWhoseVotersDoNotReachEachOther() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(0, "/jobs/old");
        try (BlockedElection _ = new BlockedElection(members.get(0))) {
            members.remove(1).close();
            await().atMost(TIMEOUT)
                    .until(() -> members.get(2).getState().getPhase() == MemberPhase.MEMBER_PHASE_ELECTING);
            startMembers(1);
            await().atMost(TIMEOUT).until(members.get(1)::isServing);
            assertThat(listJobs(1)).containsExactly("old");
        }
    }

    @Test
    void replacesAnElectionConnectionThatDeliversNothing() throws IOException {
        Path data = Files.createDirectories(getVersionDirectory(2)).resolveSibling("");
        Files.createFile(data.resolve("initialize"));
        int electionPort = configureMember(0).getOwnAddress().clientPort() + 2;
        try (ServerSocket silentMember = new ServerSocket(electionPort, 50, InetAddress.getLoopbackAddress());
                EmbeddedZooKeeper _ = new EmbeddedZooKeeper(configureMember(2), data)) {
            silentMember.setSoTimeout((int) TIMEOUT.toMillis());
            try (Socket first = silentMember.accept();
                    Socket second = silentMember.accept()) {
                assertThat(second.getPort()).isNotEqualTo(first.getPort());
            }
        }
    }
}

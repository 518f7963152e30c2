package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.file.LocalFileStore;

/** A member wins an election, but its only voter stops before it connects. The third member has a newer log, and so votes for itself. */
class AbandonedLeaderTest extends MemberFixture {
    /** Below ZooKeeper's {@code initLimit} of 60 s. */
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(50);

    @Test
    void formsAQuorumWithAnotherMemberBeforeTheInitLimit() throws Exception {
        try (EmbeddedZooKeeper elected = new EmbeddedZooKeeper(configureMember(2), createDataDirectory(2))) {
            voteWithoutFollowing(0);
            Path newerData = createDataDirectory(1);
            for (String name : List.of(QuorumPeer.CURRENT_EPOCH_FILENAME, QuorumPeer.ACCEPTED_EPOCH_FILENAME)) {
                Files.writeString(getVersionDirectory(1).resolve(name), "5");
            }
            try (EmbeddedZooKeeper other = new EmbeddedZooKeeper(configureMember(1), newerData)) {
                await().atMost(ELECTION_TIMEOUT).until(() -> elected.hasServed() && other.hasServed());
            }
        }
    }

    @Test
    void takesNoSnapshotOfALogThatNoQuorumHasAccepted() throws Exception {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(2, "/jobs/last");
        stopAllMembers();
        LocalFileStore.deleteTree(configureMember(0).dataDirectory());
        List<Path> snapshots = listFiles(2, "snapshot");
        try (EmbeddedZooKeeper _ =
                new EmbeddedZooKeeper(configureMember(2), getVersionDirectory(2).resolveSibling(""))) {
            voteWithoutFollowing(0);
        }
        assertThat(listFiles(2, "snapshot")).isEqualTo(snapshots);
    }

    private void voteWithoutFollowing(int index) throws Exception {
        Map<Long, QuorumPeer.QuorumServer> servers = new HashMap<>();
        for (MemberAddress address : MemberAddress.parseAddresses(addresses)) {
            long id = address.index() + 1L;
            servers.put(id, new QuorumPeer.QuorumServer(id, address.formatQuorumAddress()));
        }
        File data = createDataDirectory(index).toFile();
        int clientPort = configureMember(index).getOwnAddress().clientPort();
        AtomicBoolean hasVoted = new AtomicBoolean();
        QuorumPeer voter = new QuorumPeer(servers, data, data, clientPort, 3, index + 1, 250, 240, 12, 8) {
            @Override
            protected Follower makeFollower(FileTxnSnapLog log) throws IOException {
                hasVoted.set(true);
                throw new IOException("this member never connects to the leader");
            }
        };
        voter.initialize();
        voter.start();
        try {
            await().atMost(TIMEOUT).untilTrue(hasVoted);
            // The elected member may still be waiting for better votes.
            Thread.sleep(1000);
        } finally {
            voter.shutdown();
        }
    }

    private Path createDataDirectory(int index) throws IOException {
        Path data = Files.createDirectories(getVersionDirectory(index)).resolveSibling("");
        Files.createFile(data.resolve("initialize"));
        return data;
    }
}

package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.proto.MemberPhase;

class SnapshotScheduleTest extends MemberFixture {
    private final int previousSnapCount = SyncRequestProcessor.getSnapCount();

    @AfterEach
    void restoreSnapCount() {
        SyncRequestProcessor.setSnapCount(previousSnapCount);
    }

    /** HANG40. A snapshot locks each node of the tree, so it cannot finish while the test holds the lock of one. */
    @Test
    void electsALeaderWhileSnapshotsAreBlocked() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(0, "/jobs/locked");
        members.keySet().forEach(index -> assertThat(listJobs(index)).contains("locked"));
        int leaderIndex = members.keySet().stream()
                .filter(index -> members.get(index).getState().getPhase() == MemberPhase.MEMBER_PHASE_LEADING)
                .findFirst()
                .orElseThrow();
        int followerIndex = (leaderIndex + 1) % 3;
        List<DataNode> nodes = List.of(findLockedNode(followerIndex), findLockedNode((leaderIndex + 2) % 3));
        synchronized (nodes.getFirst()) {
            synchronized (nodes.getLast()) {
                members.remove(leaderIndex).close();
                createEntry(followerIndex, "/jobs/later");
            }
        }
        assertThat(listJobs(followerIndex)).contains("locked", "later");
    }

    @Test
    void countsTheTransactionsOfEarlierRunsTowardASnapshot() throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        try (ZooKeeperStore store = connectToMember(0)) {
            for (int index = 0; index < 250; index++) {
                store.commit(new MetadataOperation.Create("/jobs/" + index, new byte[0]));
            }
        }
        members.keySet().forEach(index -> assertThat(listJobs(index)).hasSize(250));
        stopAllMembers();
        int snapshotCount = listFiles(0, "snapshot").size();
        SyncRequestProcessor.setSnapCount(200);
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(0, "/jobs/last");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listFiles(0, "snapshot")).hasSizeGreaterThan(snapshotCount));
    }

    private DataNode findLockedNode(int index) {
        return requireNonNull(members.get(index).getZooKeeper()).getTree().getNode("/jobs/locked");
    }
}

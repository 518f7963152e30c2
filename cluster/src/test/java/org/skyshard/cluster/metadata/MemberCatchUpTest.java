package org.skyshard.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.skyshard.cluster.metadata.MetadataOperation.ANY_VERSION;
import static org.skyshard.cluster.metadata.SnapshotReplayTest.describeEntries;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.proto.MemberPhase;

/** A restarted follower loads a fuzzy snapshot from the leader, and replays transactions whose effects it may already contain. */
class MemberCatchUpTest extends MemberFixture {
    private static final int RESTART_COUNT = 3;
    private static final int WRITER_COUNT = 4;

    /** Large enough that transactions overlap the serialization of the snapshot. */
    private static final int ENTRY_COUNT = 20_000;

    private static final int BATCH_SIZE = 1000;

    /** Entries change in sequence, since a second change before the comparison could repair a divergent entry. */
    private final AtomicInteger nextEntryIndex = new AtomicInteger();

    @Test
    void followerThatCatchesUpUnderWritesHasTheLeadersTree() throws Exception {
        startMembers(0, 1, 2);
        awaitQuorum();
        int leaderIndex = members.keySet().stream()
                .filter(index -> members.get(index).getState().getPhase() == MemberPhase.MEMBER_PHASE_LEADING)
                .findFirst()
                .orElseThrow();
        try (ZooKeeperStore store = connectToMember(leaderIndex)) {
            for (int startIndex = 0; startIndex < ENTRY_COUNT; startIndex += BATCH_SIZE) {
                store.commit(IntStream.range(startIndex, startIndex + BATCH_SIZE)
                        .<MetadataOperation>mapToObj(
                                index -> new MetadataOperation.Create("/entries/" + index, new byte[0]))
                        .toList());
            }
        }
        for (int restartIndex = 0; restartIndex < RESTART_COUNT; restartIndex++) {
            int followerIndex = (leaderIndex + 1 + restartIndex % 2) % 3;
            restartUnderWrites(followerIndex, leaderIndex, restartIndex);
            assertEqualTrees(getTree(followerIndex), getTree(leaderIndex));
        }
    }

    private DataTree getTree(int index) {
        return requireNonNull(members.get(index).getZooKeeper()).getTree();
    }

    private void restartUnderWrites(int followerIndex, int leaderIndex, long seed) throws Exception {
        AtomicBoolean isStopped = new AtomicBoolean();
        List<Future<?>> writers = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
            for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
                String leasePath = "/leases/" + writerIndex;
                Random random = new Random(seed * WRITER_COUNT + writerIndex);
                writers.add(executor.submit(() -> {
                    while (!isStopped.get()) {
                        changeEntriesInNewSession(leaderIndex, leasePath, random);
                    }
                }));
            }
            try {
                members.remove(followerIndex).close();
                startMembers(followerIndex);
                awaitQuorum();
            } finally {
                isStopped.set(true);
            }
        }
        for (Future<?> writer : writers) {
            writer.get();
        }
    }

    private void changeEntriesInNewSession(int memberIndex, String leasePath, Random random) {
        try (ZooKeeperStore store = connectToMember(memberIndex)) {
            // The end of the session deletes this entry.
            var _ = store.createEphemeral(leasePath, new byte[0]);
            for (int changeIndex = 0; changeIndex < 50; changeIndex++) {
                String path = "/entries/" + nextEntryIndex.getAndIncrement() % ENTRY_COUNT;
                byte[] data = Ints.toByteArray(random.nextInt());
                if (store.getValue(path + "/child").isPresent()) {
                    store.commit(new MetadataOperation.Delete(path + "/child", ANY_VERSION));
                } else if (random.nextBoolean()) {
                    store.commit(List.of(
                            new MetadataOperation.Update(path, data, ANY_VERSION),
                            new MetadataOperation.Update(leasePath, data, ANY_VERSION)));
                } else {
                    store.commit(List.of(
                            new MetadataOperation.Delete(path, ANY_VERSION),
                            new MetadataOperation.Create(path, data),
                            new MetadataOperation.Create(path + "/child", data)));
                }
            }
        }
    }

    private static void assertEqualTrees(DataTree actual, DataTree expected) {
        await().atMost(TIMEOUT).until(() -> actual.lastProcessedZxid == expected.lastProcessedZxid);
        MapDifference<String, String> difference =
                Maps.difference(describeReplicatedEntries(actual), describeReplicatedEntries(expected));
        assertThat(difference.areEqual()).as("%s", difference).isTrue();
        assertThat(actual.getNodeCount()).isEqualTo(expected.getNodeCount());
        assertThat(actual.getTreeDigest()).isEqualTo(expected.getTreeDigest());
        assertThat(getEphemeralPaths(actual)).isEqualTo(getEphemeralPaths(expected));
    }

    private static Map<String, String> describeReplicatedEntries(DataTree tree) {
        Map<String, String> entries = describeEntries(tree, "");
        // Each member writes this entry locally, with its own modification time.
        entries.remove(ZooDefs.CONFIG_NODE);
        return entries;
    }

    private static Map<Long, Set<String>> getEphemeralPaths(DataTree tree) {
        return Maps.filterValues(tree.getEphemerals(), paths -> !paths.isEmpty());
    }
}

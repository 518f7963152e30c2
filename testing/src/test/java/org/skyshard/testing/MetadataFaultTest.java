package org.skyshard.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.registry.NodeRegistration;
import org.skyshard.common.SkyshardException;

/**
 * Kills random sets of metadata members under a stream of writes. In each round one of them returns with an empty or
 * old disk, and often another is killed again while they restart. {@code -Dskyshard.rounds=N} lengthens the run.
 */
class MetadataFaultTest {
    private static final int ROUND_COUNT = Integer.getInteger("skyshard.rounds", 3);
    private static final int MEMBER_COUNT = Integer.getInteger("skyshard.members", 3);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Random random = new Random(Long.getLong("skyshard.seed", 1));
    private final Set<String> acknowledgedNames = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean finished = new AtomicBoolean();

    @TempDir
    Path directory;

    private static void copyTree(Path source, Path destination) throws IOException {
        LocalFileStore.deleteTree(destination);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        }
    }

    private void writeEntries(ZooKeeperStore store) {
        for (int number = 0; !finished.get(); number++) {
            try {
                store.commit(new MetadataOperation.Create("/entries/" + number, new byte[0]));
                acknowledgedNames.add(Integer.toString(number));
            } catch (SkyshardException _) {
                // An unacknowledged write may or may not survive.
            }
            Concurrency.sleepFor(Duration.ofMillis(5));
        }
    }

    private void awaitWrites() {
        int previousCount = acknowledgedNames.size();
        await().atMost(TIMEOUT).until(() -> acknowledgedNames.size() > previousCount + 20);
    }

    private void injectFaults(ProcessCluster cluster, boolean worstCase) throws IOException {
        List<String> memberIds = new ArrayList<>(cluster.listNodeIds(NodeRole.METADATA));
        Collections.shuffle(memberIds, random);
        int minoritySize = MEMBER_COUNT / 2;
        String damagedId = memberIds.get(minoritySize);
        if (worstCase) {
            // A minority misses some writes, and one more member then forgets them. Together they are a quorum.
            cluster.killNodes(memberIds.subList(0, minoritySize).toArray(String[]::new));
            awaitWrites();
        }
        cluster.killNodes(memberIds.stream()
                .filter(id -> worstCase || id.equals(damagedId) || random.nextBoolean())
                .toArray(String[]::new));
        Path dataDirectory = cluster.getNode(damagedId).getDataDirectory();
        Path oldCopy = directory.resolve("old-" + damagedId);
        if (Files.exists(oldCopy) && random.nextBoolean()) {
            copyTree(oldCopy, dataDirectory);
        } else {
            copyTree(dataDirectory, oldCopy);
            cluster.wipeNode(damagedId);
        }
        if (worstCase) {
            cluster.launchNodes(memberIds.subList(0, minoritySize + 1).toArray(String[]::new));
            // Gives them time to elect a leader, which they must not do.
            Concurrency.sleepFor(Duration.ofSeconds(4));
        }
        CompletableFuture<Void> secondKill = CompletableFuture.completedFuture(null);
        if (random.nextBoolean()) {
            String memberId = memberIds.get(random.nextInt(MEMBER_COUNT));
            secondKill = CompletableFuture.runAsync(
                    () -> cluster.killNodes(memberId),
                    CompletableFuture.delayedExecutor(random.nextInt(4000), TimeUnit.MILLISECONDS));
        }
        cluster.launchNodes();
        secondKill.join();
        cluster.restartNodes();
        awaitWrites();
    }

    /** The file size limit fails writes to the log, as a full disk does, but admits snapshots, which stay small. */
    @Test
    void exitsWhenItsTransactionLogCannotBeWritten() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of());
                ZooKeeperStore store =
                        new ZooKeeperStore(cluster.getMetadataAddresses(), Duration.ofSeconds(10), null)) {
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
            store.commit(new MetadataOperation.Create("/entry", new byte[0]));
            failLogWritesUntilExit(cluster, store, 0);
            await().atMost(Duration.ofSeconds(30)).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);

            // Unlike a crash, this exit lets the member vote again while metadata-0 stays down.
            for (MemberPhase phase : List.of(MemberPhase.MEMBER_PHASE_LEADING, MemberPhase.MEMBER_PHASE_FOLLOWING)) {
                try (MemberClient client =
                        new MemberClient(MemberAddress.parseAddresses(cluster.getMetadataAddresses()), null)) {
                    int index = client.fetchStates(TIMEOUT).get(1).getPhase() == phase ? 1 : 2;
                    failLogWritesUntilExit(cluster, store, index);
                    cluster.launchNodes("metadata-" + index);
                }
                await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
            }
        }
    }

    private static void failLogWritesUntilExit(ProcessCluster cluster, ZooKeeperStore store, int index)
            throws IOException, InterruptedException {
        long pid =
                cluster.getNode("metadata-" + index).findProcess().orElseThrow().pid();
        assertThat(new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=100000")
                        .start()
                        .waitFor())
                .isZero();
        await().atMost(Duration.ofSeconds(30))
                .ignoreExceptionsInstanceOf(SkyshardException.class)
                .until(() -> {
                    boolean hasExited =
                            cluster.getNode("metadata-" + index).findProcess().isEmpty();
                    if (!hasExited) {
                        store.commit(new MetadataOperation.Update(
                                "/entry", new byte[10_000], MetadataOperation.ANY_VERSION));
                    }
                    return hasExited;
                });
    }

    /** The crashed member cannot prove that its disk is current; see journal/bugs/k11-restart-while-a-member-is-down.md. */
    @Test
    @ExpectedToFail(value = "K11", withExceptions = AssertionError.class)
    void resumesAfterACrashWhileAnotherMemberIsDown() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.startCluster(directory, 3, 1, 1, Map.of());
                MemberClient client =
                        new MemberClient(MemberAddress.parseAddresses(cluster.getMetadataAddresses()), null)) {
            cluster.killNodes("metadata-2", "metadata-1");
            cluster.launchNodes("metadata-1");
            assertThat(Concurrency.waitUntil(
                            () -> Set.of(MemberPhase.MEMBER_PHASE_FOLLOWING, MemberPhase.MEMBER_PHASE_LEADING)
                                    .contains(client.fetchStates(Duration.ofSeconds(1))
                                            .get(1)
                                            .getPhase()),
                            Duration.ofSeconds(15)))
                    .isTrue();
        }
    }

    @Test
    void losesNoAcknowledgedWrite() throws IOException {
        try (ProcessCluster cluster =
                        ProcessCluster.startCluster(directory.resolve("cluster"), MEMBER_COUNT, 1, 1, Map.of());
                ZooKeeperStore store = new ZooKeeperStore(
                        cluster.getMetadataAddresses(), ZooKeeperStore.DEFAULT_SESSION_TIMEOUT, null);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            executor.execute(() -> writeEntries(store));
            try {
                awaitWrites();
                for (int round = 0; round < ROUND_COUNT; round++) {
                    injectFaults(cluster, round % 2 == 0);
                }
            } finally {
                finished.set(true);
            }
            for (String address : cluster.getMetadataAddresses().split(",")) {
                try (ZooKeeperStore member =
                        new ZooKeeperStore(address, ZooKeeperStore.DEFAULT_SESSION_TIMEOUT, null)) {
                    Set<String> missingNames = new HashSet<>(acknowledgedNames);
                    await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(member::awaitWriteBarrier);
                    member.listChildren("/entries").forEach(missingNames::remove);
                    assertThat(missingNames).as("writes missing on %s", address).isEmpty();
                }
            }
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(NodeRegistration.listNodeIds(store))
                            .containsExactly("coordinator-0", "worker-0"));
            System.out.println(acknowledgedNames.size() + " acknowledged writes survived " + ROUND_COUNT + " rounds");
        }
    }
}

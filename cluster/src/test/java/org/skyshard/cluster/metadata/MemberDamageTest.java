package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.MemberState;
import org.skyshard.common.SkyshardException;

/** Damages the files of stopped members. */
class MemberDamageTest extends MemberFixture {
    private static final int SECTOR_BYTES = 512;
    private static final String LARGE_ENTRY = "/jobs/unsynced";

    private final int previousSnapCount = SyncRequestProcessor.getSnapCount();

    @AfterEach
    void restoreSnapCount() {
        SyncRequestProcessor.setSnapCount(previousSnapCount);
    }

    private void startSingleMember() throws IOException {
        addresses = MemberAddress.allocateLocalAddresses(1);
        startMembers(0);
        awaitQuorum();
    }

    private MemberState recoverState(int index) throws IOException {
        return new MemberStorage(configureMember(index).dataDirectory()).recoverState();
    }

    private void createLargeEntry(int index) {
        try (ZooKeeperStore store = connectToMember(index)) {
            byte[] data = new byte[20 * SECTOR_BYTES];
            new Random(1).nextBytes(data);
            store.commit(new MetadataOperation.Create(LARGE_ENTRY, data));
        }
    }

    /** Leaves the large entry's record without one of its sectors, and as the last record unless {@code keepsLaterRecords}. */
    private void tearLargeEntry(int index, boolean keepsLaterRecords) throws IOException {
        Path log = listFiles(index, "log").getLast();
        int offset = findText(log, LARGE_ENTRY);
        zeroBytes(log, offset + SECTOR_BYTES, SECTOR_BYTES);
        if (!keepsLaterRecords) {
            // The record ends with its ACL, its digest and the end byte.
            String contents = Files.readString(log, StandardCharsets.ISO_8859_1);
            int endOffset = contents.indexOf("B\0\0\0\0", contents.indexOf("anyone", offset)) + 1;
            zeroBytes(log, endOffset, Integer.MAX_VALUE);
        }
    }

    private void writeOnTwoMembersAndTearTheirLogs(boolean keepsLaterRecords) throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(2, "/jobs/old");
        members.remove(2).close();
        createEntry(0, "/jobs/new");
        createLargeEntry(0);
        stopAllMembers();
        tearLargeEntry(0, keepsLaterRecords);
        tearLargeEntry(1, keepsLaterRecords);
        startMembers(0, 1, 2);
    }

    @Test
    void tornLastRecordCostsOnlyThatRecord() throws IOException {
        writeOnTwoMembersAndTearTheirLogs(false);
        awaitQuorum();
        assertThat(listJobs(2)).containsExactly("new", "old");
    }

    @Test
    void waitsIfAMajorityHasAGapAndKeepsItsFiles() throws IOException {
        writeOnTwoMembersAndTearTheirLogs(true);
        awaitWaitReason(2, "metadata-0 and metadata-1, a majority, are empty or damaged");
        forceStart();
        assertThat(listJobs(2)).containsExactly("new", "old");
        assertThat(configureMember(0).dataDirectory().resolve("damaged"))
                .isDirectoryRecursivelyContaining("glob:**/log.*");
    }

    /** A power failure may leave any subset of the sectors that were written after the last sync. */
    @Test
    void keepsSyncedPrefixOfLogWhoseLastSectorsWereWrittenOutOfOrder() throws IOException {
        startSingleMember();
        List<String> names = LongStream.range(100, 140).mapToObj(Long::toString).toList();
        try (ZooKeeperStore store = connectToMember(0)) {
            names.forEach(name -> store.commit(new MetadataOperation.Create("/jobs/" + name, new byte[100])));
        }
        stopAllMembers();
        Path log = listFiles(0, "log").getLast();
        int endOffset = findText(log, "/jobs/" + names.getLast()) + 2 * SECTOR_BYTES;
        try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
            channel.truncate(endOffset);
        }
        Path original = configureMember(0).dataDirectory();
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            Path copy = directory.resolve("copy-" + seed);
            copyTree(original, copy);
            int syncedCount = 1 + random.nextInt(names.size() - 1);
            for (int offset = findText(log, "/jobs/" + names.get(syncedCount)); offset < endOffset; ) {
                int length = SECTOR_BYTES - offset % SECTOR_BYTES;
                if (random.nextBoolean()) {
                    zeroBytes(copy.resolve(original.relativize(log)), offset, length);
                }
                offset += length;
            }

            MemberState state = new MemberStorage(copy).recoverState();

            StoreImage image = new StoreImage(copy.resolve("current"));
            Set<String> recoveredNames = image.getTree().getNode("/jobs").getChildren();
            assertThat(recoveredNames)
                    .as("seed %d", seed)
                    .hasSizeGreaterThanOrEqualTo(syncedCount)
                    .containsExactlyInAnyOrderElementsOf(names.subList(0, recoveredNames.size()));
            assertThat(image.getLastZxid()).isEqualTo(state.getLastZxid());
            assertThat(image.isDamaged())
                    .as("records remain after the gap with seed %d", seed)
                    .isFalse();
        }
    }

    @Test
    void keepsChildOfDirectoryThatWasRecreatedDuringASnapshot() throws IOException {
        startSingleMember();
        createEntry(0, "/jobs");
        long snapshotStartZxid = members.get(0).getState().getLastZxid();
        try (ZooKeeperStore store = connectToMember(0)) {
            store.commit(new MetadataOperation.Delete("/jobs", MetadataOperation.ANY_VERSION));
        }
        createEntry(0, "/jobs/first");
        stopAllMembers();
        Path dataDirectory = configureMember(0).dataDirectory().resolve("current");
        StoreImage image = new StoreImage(dataDirectory);
        image.getTree().lastProcessedZxid = snapshotStartZxid;
        image.saveSnapshot(dataDirectory);

        startMembers(0);
        awaitQuorum();

        assertThat(listJobs(0)).containsExactly("first");
    }

    @Test
    void reopensDataThatAnEarlierVersionQuarantined() throws IOException {
        startSingleMember();
        createEntry(0, "/jobs/old");
        createLargeEntry(0);
        stopAllMembers();
        tearLargeEntry(0, false);
        Path root = configureMember(0).dataDirectory();
        Files.move(
                root.resolve("current"),
                Files.createDirectory(root.resolve("damaged"))
                        .resolve(UUID.randomUUID().toString()));
        startMembers(0);
        awaitQuorum();
        assertThat(listJobs(0)).containsExactly("old");
    }

    @Test
    void detectsMissingEndOfAnEpoch() throws IOException {
        startSingleMember();
        try (ZooKeeperStore store = connectToMember(0)) {
            store.commit(new MetadataOperation.Create("/jobs/first", new byte[0]));
            store.commit(new MetadataOperation.Create("/jobs/second", new byte[0]));
        }
        stopAllMembers();
        startMembers(0);
        awaitQuorum();
        createEntry(0, "/jobs/third");
        stopAllMembers();
        Files.delete(listFiles(0, "snapshot").getLast());
        Path log = listFiles(0, "log").getFirst();
        zeroBytes(log, findText(log, "/jobs/second"), Integer.MAX_VALUE);
        startMembers(0);
        awaitWaitReason(0, "empty or damaged");
        forceStart();
        assertThat(listJobs(0)).containsExactly("first");
    }

    /** ZooKeeper compares no digest until it has replayed the transaction that ended a snapshot taken under writes. */
    @Test
    void detectsGapAfterSnapshotTakenUnderWrites() throws IOException {
        startSingleMember();
        createEntry(0, "/jobs/first");
        createEntry(0, "/jobs/second");
        stopAllMembers();
        Path dataDirectory = configureMember(0).dataDirectory().resolve("current");
        StoreImage image = new StoreImage(dataDirectory);
        long lastZxid = image.getLastZxid();
        // The snapshot is named by the zxid at which it began, and has the digest of the zxid at which it ended.
        image.getTree().lastProcessedZxid = (1L << 32) + 2;
        image.saveSnapshot(dataDirectory);
        assertThat(recoverState(0).getLastZxid()).isEqualTo(lastZxid);
        startMembers(0);
        awaitQuorum();
        createEntry(0, "/jobs/third");
        stopAllMembers();
        Files.delete(listFiles(0, "snapshot").getLast());
        Path log = listFiles(0, "log").getFirst();
        zeroBytes(log, findText(log, "/jobs/second"), 64);

        MemberState state = recoverState(0);
        assertThat(state.getDamaged()).isTrue();
        assertThat(state.getLastZxid()).isLessThan(lastZxid);
        assertThat(state.getEpoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"currentEpoch=5", "currentEpoch=\u00b1", "acceptedEpoch=0", "acceptedEpoch="})
    void ignoresDamagedEpochFile(String assignment) throws IOException {
        startMembers(0, 1, 2);
        awaitQuorum();
        createEntry(2, "/jobs/old");
        members.remove(2).close();
        createEntry(0, "/jobs/new");
        stopAllMembers();
        String[] parts = assignment.split("=", 2);
        Files.writeString(getVersionDirectory(2).resolve(parts[0]), parts[1], StandardCharsets.ISO_8859_1);
        startMembers(0, 1, 2);
        awaitQuorum();
        assertThat(listJobs(2)).containsExactly("new", "old");
    }

    @Test
    void backupIncludesWritesThatTheLeadersDamagedLogLacks() throws IOException {
        startSingleMember();
        createEntry(0, "/jobs/first");
        createEntry(0, "/jobs/second");
        Path log = listFiles(0, "log").getLast();
        zeroBytes(log, findText(log, "/jobs/first"), SECTOR_BYTES);
        restoreSingleMember(writeBackup());
        assertThat(listJobs(0)).containsExactly("first", "second");
    }

    @Test
    void backupUnderWritesIsConsistentAndRejectsTruncation() throws IOException {
        startSingleMember();
        Set<String> expectedNames;
        Path backup;
        try (EntryWriter writer = new EntryWriter()) {
            writer.awaitWrites(300);
            expectedNames = Set.copyOf(writer.acknowledgedNames);
            backup = writeBackup();
        }
        restoreSingleMember(backup);
        assertThat(listJobs(0)).containsAll(expectedNames);

        try (FileChannel channel = FileChannel.open(backup, StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() / 2);
        }
        assertThatThrownBy(() -> new MemberStorage(directory.resolve("other")).restoreBackup(backup))
                .hasMessageContaining("is damaged");
    }

    private void restoreSingleMember(Path backup) throws IOException {
        stopAllMembers();
        LocalFileStore.deleteTree(configureMember(0).dataDirectory());
        new MemberStorage(configureMember(0).dataDirectory()).restoreBackup(backup);
        startMembers(0);
        awaitQuorum();
    }

    /** {@code -Dskyshard.seeds=N} runs more seeds. */
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("skyshard.seeds", 2));
    }

    /** In each round one member is outdated, and another returns with a damaged directory, so that one intact copy remains. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesNoAcknowledgedWriteToRandomDamage(long seed) throws IOException {
        Random random = new Random(seed);
        SyncRequestProcessor.setSnapCount(60);
        startMembers(0, 1, 2);
        awaitQuorum();
        Set<String> acknowledgedNames;
        try (EntryWriter writer = new EntryWriter()) {
            acknowledgedNames = writer.acknowledgedNames;
            for (int round = 0; round < 5; round++) {
                int damagedIndex = random.nextInt(3);
                writer.awaitWrites(1 + random.nextInt(60));
                members.remove(damagedIndex).close();
                Path oldCopy = directory.resolve("old-" + round);
                copyTree(configureMember(damagedIndex).dataDirectory(), oldCopy);
                startMembers(damagedIndex);
                awaitQuorum();
                writer.awaitWrites(1 + random.nextInt(60));
                members.remove((damagedIndex + 1 + random.nextInt(2)) % 3).close();
                writer.awaitWrites(1 + random.nextInt(100));
                stopAllMembers();
                damageDirectory(damagedIndex, (int) ((seed + round) % 5), oldCopy, random);
                startMembers(0, 1, 2);
                awaitQuorum();
            }
        }
        for (int index = 0; index < 3; index++) {
            Set<String> missingNames = new HashSet<>(acknowledgedNames);
            listJobs(index).forEach(missingNames::remove);
            assertThat(missingNames)
                    .as("writes missing on member %d with seed %d", index, seed)
                    .isEmpty();
        }
    }

    private void damageDirectory(int index, int kind, Path oldCopy, Random random) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String prefix : List.of("log", "snapshot")) {
            listFiles(index, prefix).reversed().stream().limit(2).forEach(files::add);
        }
        Path file = files.get(random.nextInt(files.size()));
        String contents = Files.readString(file, StandardCharsets.ISO_8859_1);
        int offset = random.nextInt(1 + Math.max(contents.lastIndexOf("/jobs"), 0));
        switch (kind) {
            case 0 -> zeroBytes(file, offset - offset % SECTOR_BYTES, SECTOR_BYTES);
            case 1 -> zeroBytes(file, offset, Integer.MAX_VALUE);
            case 2 -> Files.delete(file);
            case 3 -> {
                LocalFileStore.deleteTree(configureMember(index).dataDirectory());
                Files.move(oldCopy, configureMember(index).dataDirectory());
            }
            default -> {
                files.add(getVersionDirectory(index).resolve("currentEpoch"));
                for (Path flippedFile : files) {
                    byte[] bytes = Files.readAllBytes(flippedFile);
                    bytes[random.nextInt(Math.min(bytes.length, offset + 1))] ^= (byte) (1 << random.nextInt(8));
                    Files.write(flippedFile, bytes);
                }
            }
        }
    }

    /** Creates entries in the background, and records the acknowledged ones. */
    private final class EntryWriter implements AutoCloseable {
        final Set<String> acknowledgedNames = ConcurrentHashMap.newKeySet();
        private final ZooKeeperStore store = new ZooKeeperStore(addresses, Duration.ofSeconds(30), null);
        private final AtomicBoolean finished = new AtomicBoolean();
        private final CompletableFuture<Void> completion;

        EntryWriter() {
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
            completion = CompletableFuture.runAsync(this::writeEntries, Thread.ofPlatform()::start);
        }

        void awaitWrites(int count) {
            int expectedCount = acknowledgedNames.size() + count;
            assertThat(Concurrency.waitUntil(() -> acknowledgedNames.size() >= expectedCount, TIMEOUT))
                    .isTrue();
        }

        private void writeEntries() {
            for (int number = 0; !finished.get(); number++) {
                try {
                    store.commit(new MetadataOperation.Create("/jobs/" + number, new byte[0]));
                    acknowledgedNames.add(Integer.toString(number));
                } catch (SkyshardException _) {
                    // An unacknowledged write may or may not survive.
                }
            }
        }

        @Override
        public void close() {
            finished.set(true);
            completion.join();
            store.close();
        }
    }
}

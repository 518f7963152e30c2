package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.proto.MemberPhase;

/** Three metadata members in this process, unless a test changes {@code addresses}. */
abstract class MemberFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    String addresses = MemberAddress.allocateLocalAddresses(3);
    final Map<Integer, MetadataMember> members = new HashMap<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopAllMembers() {
        members.values().forEach(MetadataMember::close);
        members.clear();
    }

    MemberConfiguration configureMember(int index) {
        return MemberConfiguration.createLocal(addresses, index, directory.resolve("member-" + index));
    }

    void startMembers(int... indexes) throws IOException {
        for (int index : indexes) {
            members.put(index, new MetadataMember(configureMember(index)));
        }
    }

    void awaitQuorum() {
        await().atMost(TIMEOUT).until(() -> members.values().stream().allMatch(MetadataMember::isServing));
    }

    ZooKeeperStore connectToMember(int index) {
        ZooKeeperStore store = new ZooKeeperStore(addresses.split(",")[index], Duration.ofSeconds(10), null);
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(store::awaitWriteBarrier);
        return store;
    }

    void createEntry(int index, String path) {
        try (ZooKeeperStore store = connectToMember(index)) {
            store.commit(new MetadataOperation.Create(path, new byte[0]));
        }
    }

    List<String> listJobs(int index) {
        try (ZooKeeperStore store = connectToMember(index)) {
            return store.listChildren("/jobs");
        }
    }

    static void copyTree(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        }
    }

    Path getVersionDirectory(int index) {
        return configureMember(index).dataDirectory().resolve("current/version-2");
    }

    /** Returns the member's log or snapshot files, oldest first. */
    List<Path> listFiles(int index, String prefix) {
        return Util.sortDataDir(getVersionDirectory(index).toFile().listFiles(), prefix, true).stream()
                .filter(file -> file.getName().startsWith(prefix + "."))
                .map(File::toPath)
                .toList();
    }

    static int findText(Path file, String text) throws IOException {
        return Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(text);
    }

    static void zeroBytes(Path file, long offset, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate((int) Math.min(length, channel.size() - offset)), offset);
        }
    }

    void awaitWaitReason(int index, String text) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(members.get(index).getState().getWaitReason())
                        .contains(text));
        assertThat(members.get(index).getState().getPhase()).isEqualTo(MemberPhase.MEMBER_PHASE_WAITING);
    }

    MemberClient openClient() {
        return new MemberClient(MemberAddress.parseAddresses(addresses), null);
    }

    void forceStart() {
        try (MemberClient client = openClient()) {
            client.forceStart();
        }
        awaitQuorum();
    }

    Path writeBackup() throws IOException {
        Path backup = directory.resolve("backup.zip");
        try (MemberClient client = openClient();
                OutputStream output = Files.newOutputStream(backup)) {
            client.writeBackup(output);
        }
        return backup;
    }
}

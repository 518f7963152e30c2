package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.ReadPartialsRequest;

class PartialDirectoriesTest {
    private static final QueryKey JOB =
            QueryKey.newBuilder().setId("job").setEpoch(1).build();

    @Test
    void spreadsPartialsOverAllDisksAndFindsThemAfterARestart(@TempDir Path directory) {
        List<Path> disks = List.of(directory.resolve("main"), directory.resolve("extra"));
        QueryScope scope = openScopes(disks, 1).addTask(JOB, false, () -> {});
        List<String> names = new ArrayList<>();
        // The disks have equal free space, so one stays empty with a probability of 2^-63.
        for (int index = 0; index < 64; index++) {
            try (PartialWriter writer = new PartialWriter(scope, 1, false)) {
                writer.writeFrames(0, ByteString.copyFromUtf8("rows " + index), 1, 0);
                names.add(writer.seal(Partial.newBuilder(), 0).getName());
            }
        }
        assertThat(disks)
                .allSatisfy(
                        disk -> assertThat(disk.resolve("partials/async/job")).isNotEmptyDirectory());

        QueryScopes restarted = openScopes(disks, 2);
        for (int index = 0; index < names.size(); index++) {
            assertThat(restarted
                            .getFile(JOB.getId(), names.get(index))
                            .readPartition(0)
                            .next()
                            .toStringUtf8())
                    .isEqualTo("rows " + index);
        }
        restarted.release(JOB);
        assertThat(disks)
                .allSatisfy(disk -> assertThat(disk.resolve("partials/async")).isEmptyDirectory());
    }

    @Test
    void keepsACoordinatorsOutputInMemoryWhileItsDiskIsFull(@TempDir Path directory) {
        QueryScopes scopes = openScopes(List.of(directory), 1, NodeRole.COORDINATOR, Long.MAX_VALUE);
        QueryScope scope = scopes.addTask(JOB, false, () -> {});
        List<ByteString> frames = IntStream.range(0, 20)
                .mapToObj(index ->
                        ByteString.copyFromUtf8(Character.toString('a' + index).repeat(1 << 20)))
                .toList();
        try (PartialWriter writer = new PartialWriter(scope, 2, false)) {
            frames.forEach(frame -> writer.writeFrames(1, frame, 1, 0));
            String name = writer.seal(Partial.newBuilder(), 0).getName();
            assertThat(scopes.getFile(JOB.getId(), name).readPartition(1))
                    .toIterable()
                    .isEqualTo(frames);
        }
        assertThat(directory.resolve("partials")).doesNotExist();
        assertThat(scopes.getReservedMemoryBytes()).isEqualTo(20 << 20);

        try (PartialWriter writer = new PartialWriter(scope, 2, false)) {
            assertThatThrownBy(() -> Collections.nCopies(200, frames.getFirst())
                            .forEach(frame -> writer.writeFrames(0, frame, 1, 0)))
                    .hasMessageContaining("does not fit in its memory");
        }
        assertThat(scopes.getReservedMemoryBytes()).isEqualTo(20 << 20);
    }

    @Test
    void keepsACoordinatorsOutputInMemoryIfItCannotCreateAFile(@TempDir Path directory) throws IOException {
        QueryScopes scopes = openScopes(List.of(directory), 1, NodeRole.COORDINATOR, 0);
        Files.createFile(directory.resolve("partials"));
        ByteString frame = ByteString.copyFromUtf8("a".repeat(2 << 20));
        try (PartialWriter writer = new PartialWriter(scopes.addTask(JOB, false, () -> {}), 1, false)) {
            writer.writeFrames(0, frame, 1, 0);
            String name = writer.seal(Partial.newBuilder(), 0).getName();
            assertThat(scopes.getFile(JOB.getId(), name).readPartition(0))
                    .toIterable()
                    .containsExactly(frame);
        }
    }

    /** The opening of a named pipe blocks until it has a writer. */
    @Test
    void refusesFurtherReadsOfAHungPartial(@TempDir Path directory) throws Exception {
        QueryScopes scopes = openScopes(List.of(directory), 1, NodeRole.WORKER, 0, Map.of("disk.timeout", "1ms"));
        ReadPartialsRequest.Builder request =
                ReadPartialsRequest.newBuilder().setQueryId(JOB.getId()).addPartitions(0);
        try (PartialWriter writer = new PartialWriter(scopes.addTask(JOB, false, () -> {}), 1, false)) {
            writer.writeFrames(0, ByteString.copyFromUtf8("rows"), 1, 0);
            request.addPartials(writer.seal(Partial.newBuilder(), 0));
        }
        Path pipe =
                scopes.getFile(JOB.getId(), request.getPartials(0).getName()).path();
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        PartialFetcher fetcher = new PartialFetcher(
                NodeConfiguration.createLocal("node-0", NodeRole.WORKER, directory, "", new Settings(Map.of())),
                new Counters(),
                null,
                null,
                null,
                scopes);
        Callable<Frames> read = () -> fetcher.serveRequest(request.build()).next();
        Thread blockedThread = Thread.ofPlatform().daemon().start(new FutureTask<>(read));
        try {
            assertThat(Concurrency.waitUntil(
                            () -> Arrays.stream(blockedThread.getStackTrace())
                                    .anyMatch(frame -> frame.getMethodName().equals("openChannel")),
                            Duration.ofSeconds(30)))
                    .isTrue();
            Concurrency.sleepFor(Duration.ofMillis(2));

            FutureTask<Frames> repeatedRead = new FutureTask<>(read);
            Thread.ofPlatform().daemon().start(repeatedRead);

            assertThat(repeatedRead).succeedsWithin(Duration.ofSeconds(30));
            assertThat(repeatedRead.get().getFailure().getCode()).isEqualTo("UNAVAILABLE");
        } finally {
            while (!blockedThread.join(Duration.ofMillis(10))) {
                new RandomAccessFile(pipe.toFile(), "rw").close();
            }
        }
    }

    static QueryScopes openScopes(List<Path> disks, long incarnation) {
        return openScopes(disks, incarnation, NodeRole.WORKER, 0);
    }

    private static QueryScopes openScopes(List<Path> disks, long incarnation, NodeRole role, long reservedBytes) {
        return openScopes(disks, incarnation, role, reservedBytes, Map.of());
    }

    private static QueryScopes openScopes(
            List<Path> disks, long incarnation, NodeRole role, long reservedBytes, Map<String, String> settings) {
        NodeConfiguration configuration =
                NodeConfiguration.createLocal("node-0", role, disks.getFirst(), "", new Settings(settings));
        return new QueryScopes(
                configuration,
                new WorkerMemory(configuration).tasks,
                new NodeInfo("node-0", role, incarnation, "127.0.0.1", 0, "", 2, 0, ""),
                null,
                null,
                new LocalFileStore(
                        Lists.transform(disks, disk -> new DataDirectory(disk).prepareDirectories()), reservedBytes));
    }
}

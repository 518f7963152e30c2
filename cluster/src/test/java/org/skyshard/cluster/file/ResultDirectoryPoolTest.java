package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.concurrent.Concurrency;

class ResultDirectoryPoolTest {
    private static final String OLD_NAME = "jobs/old/result-1/first";
    private static final String NEW_NAME = "jobs/new/result-2/second";
    private static final byte[] OLD_DATA = {1, 2, 3};
    private static final byte[] NEW_DATA = {4};

    @TempDir
    private Path directory;

    private Path poolDirectory;
    private LocalFileStore store;

    @BeforeEach
    void writeOldResult() {
        poolDirectory = directory.resolve(ResultDirectoryPool.DIRECTORY_NAME);
        store = new LocalFileStore(directory, 0);
        store.writeUnreferencedFile(OLD_NAME, OLD_DATA);
    }

    @Test
    void reusesTheEmptiedTreeOfADeletedJob() {
        store.deleteByPrefix("jobs/old");
        assertThat(store.listDirectory("jobs")).isEmpty();
        assertThat(poolDirectory.resolve("1/result-1/first")).isEmptyFile();
        store.writeUnreferencedFile(NEW_NAME, NEW_DATA);
        assertThat(poolDirectory).isEmptyDirectory();
        LocalFileStore reopened = new LocalFileStore(directory, 0);
        assertThat(reopened.listDirectory("jobs/new")).containsExactly("result-2");
        assertThat(reopened.listFiles("jobs")).containsExactly(NEW_NAME);
        assertThat(reopened.resolvePath(NEW_NAME)).hasBinaryContent(NEW_DATA);
    }

    @Test
    void keepsTheBytesOfAnOpenReader() throws IOException {
        try (InputStream reader = Files.newInputStream(store.resolvePath(OLD_NAME))) {
            store.deleteByPrefix("jobs/old");
            store.writeUnreferencedFile(NEW_NAME, NEW_DATA);
            assertThat(reader.readAllBytes()).isEqualTo(OLD_DATA);
        }
        assertThat(store.listFiles("jobs")).containsExactly(NEW_NAME);
    }

    @Test
    void passesNoOtherFileToTheNextJob() {
        store.writeFile("jobs/old/upload/table", OLD_DATA);
        store.deleteByPrefix("jobs/old");
        store.writeUnreferencedFile(NEW_NAME, NEW_DATA);
        assertThat(store.listFiles("jobs")).containsExactly(NEW_NAME);
    }

    @Test
    void keepsTheOtherFilesOfTheNextJob() {
        store.deleteByPrefix("jobs/old");
        store.writeFile("jobs/new/upload/table", OLD_DATA);
        store.writeUnreferencedFile(NEW_NAME, NEW_DATA);
        assertThat(store.listFiles("jobs")).containsExactly(NEW_NAME, "jobs/new/upload/table");
    }

    @Test
    void writesAfterTheLossOfThePool() throws IOException {
        store.deleteByPrefix("jobs/old");
        LocalFileStore.deleteTree(poolDirectory);
        store.writeUnreferencedFile(NEW_NAME, NEW_DATA);
        assertThat(store.resolvePath(NEW_NAME)).hasBinaryContent(NEW_DATA);
    }

    @Test
    void boundsThePoolAndDeletesItAtTheNextStart() throws IOException {
        var _ = Concurrency.mapInParallel(
                IntStream.rangeClosed(0, ResultDirectoryPool.MAXIMUM_POOLED_COUNT)
                        .boxed()
                        .toList(),
                index -> store.writeUnreferencedFile("jobs/" + index + "/result-1/part", NEW_DATA));
        store.listDirectory("jobs").forEach(jobId -> store.deleteByPrefix("jobs/" + jobId));
        assertThat(store.listDirectory("jobs")).isEmpty();
        assertThat(MoreFiles.listFiles(poolDirectory)).hasSize(ResultDirectoryPool.MAXIMUM_POOLED_COUNT);
        var _ = new LocalFileStore(directory, 0);
        assertThat(poolDirectory).doesNotExist();
    }

    @Test
    void keepsRetainedResultsDuringConcurrentWritesAndDeletions() {
        Map<String, byte[]> expected = new HashMap<>(Map.of(OLD_NAME, OLD_DATA));
        Concurrency.mapInParallel(IntStream.range(0, 8).boxed().toList(), this::writeAndDeleteResults)
                .forEach(expected::putAll);
        assertThat(store.listFiles("jobs")).containsExactlyInAnyOrderElementsOf(expected.keySet());
        expected.forEach((name, data) -> assertThat(store.resolvePath(name)).hasBinaryContent(data));
    }

    /** Returns the retained results. Two threads delete each other one, like a request and a sweep. */
    private Map<String, byte[]> writeAndDeleteResults(int seed) {
        Random random = new Random(seed);
        Map<String, byte[]> retained = new HashMap<>();
        for (int index = 0; index < 50; index++) {
            String jobId = seed + "-" + index;
            String name = "jobs/" + jobId + "/result-" + random.nextInt(2) + "/part-" + jobId;
            byte[] data = new byte[random.nextInt(10_000)];
            random.nextBytes(data);
            store.writeUnreferencedFile(name, data);
            if (random.nextInt(4) == 0) {
                retained.put(name, data);
            } else {
                CompletableFuture<Void> deletion =
                        CompletableFuture.runAsync(() -> store.deleteByPrefix("jobs/" + jobId));
                store.deleteByPrefix("jobs/" + jobId);
                deletion.join();
            }
        }
        return retained;
    }
}

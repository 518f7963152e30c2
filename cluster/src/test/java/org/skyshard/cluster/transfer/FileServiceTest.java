package org.skyshard.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.rpc.BlockService;

class FileServiceTest {
    private static final Duration DISK_TIMEOUT = Duration.ofMillis(1);
    private static final Duration TEST_TIMEOUT = Duration.ofSeconds(30);

    /** The opening of a named pipe blocks until it has a writer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesFurtherReadsOfAHungFile(boolean verifiesContent, @TempDir Path directory) throws Exception {
        LocalFileStore store = new LocalFileStore(directory, 0);
        FileService service = new FileService(store, null, Duration.ZERO, DISK_TIMEOUT, () -> false, _ -> {});
        FileInfo healthyFile = store.writeFile("jobs/1/result/healthy", new byte[10]);
        FileInfo hungFile = store.writeFile("jobs/1/result/hung", new byte[10]);
        Path pipe = store.resolvePath(hungFile.name());
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Thread blockedThread = Thread.ofPlatform()
                .daemon()
                .start(new FutureTask<>(() -> countSentBytes(service, hungFile, verifiesContent)));
        try {
            await().atMost(TEST_TIMEOUT)
                    .until(() -> Arrays.stream(blockedThread.getStackTrace())
                            .anyMatch(frame -> frame.getMethodName().equals("openChannel")
                                    && frame.getClassName().endsWith("DiskFiles")));
            Concurrency.sleepFor(DISK_TIMEOUT.multipliedBy(2));

            FutureTask<Integer> repeatedRead =
                    new FutureTask<>(() -> countSentBytes(service, hungFile, verifiesContent));
            Thread.ofPlatform().daemon().start(repeatedRead);

            assertThat(repeatedRead)
                    .failsWithin(TEST_TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("has been blocked for disk.timeout");
            assertThat(store.listDirectory("jobs/1")).as("no damage marker").containsExactly("result");
            assertThat(countSentBytes(service, healthyFile, verifiesContent)).isEqualTo(10);
        } finally {
            while (!blockedThread.join(Duration.ofMillis(10))) {
                new RandomAccessFile(pipe.toFile(), "rw").close();
            }
        }
        var _ = store.writeFile(hungFile.name(), new byte[10]);
        assertThat(countSentBytes(service, hungFile, verifiesContent)).isEqualTo(10);
    }

    private static int countSentBytes(FileService service, FileInfo file, boolean verifiesContent) throws IOException {
        ReadFileRequest.Builder request =
                ReadFileRequest.newBuilder().setName(file.name()).setLength(file.sizeBytes());
        if (verifiesContent) {
            request.setExpected(file.toMessage());
        }
        AtomicInteger byteCount = new AtomicInteger();
        service.sendBlocks(
                request.build().toByteString(),
                new byte[BlockService.BLOCK_OFFSET + BlockService.MAXIMUM_BLOCK_BYTES],
                (count, _) -> byteCount.addAndGet(count));
        return byteCount.get();
    }
}

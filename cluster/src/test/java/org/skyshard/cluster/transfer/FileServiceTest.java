package org.skyshard.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.MoreCollectors;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.rpc.BlockService;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;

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

    /** A directory with an entry takes the place of the temporary file, so that its deletion fails as on a failed disk. */
    @Test
    void reportsTheErrorOfAWriteWhoseCleanupFailsToo(@TempDir Path directory) throws IOException {
        FileService service = new FileService(
                new LocalFileStore(directory, 0), null, Duration.ZERO, DISK_TIMEOUT, () -> false, _ -> {});
        AtomicReference<Throwable> reportedFailure = new AtomicReference<>();
        StreamObserver<FileBlock> receiver = service.putFile(new StreamObserver<>() {
            @Override
            public void onNext(FileReferenceMessage file) {}

            @Override
            public void onError(Throwable failure) {
                reportedFailure.set(failure);
            }

            @Override
            public void onCompleted() {}
        });
        FileBlock block = FileBlocks.wrapBytes(new byte[10], 0, 10);
        List<Path> earlierFiles = listFiles(directory);
        receiver.onNext(block.toBuilder().setName("jobs/1/result/part").build());
        Path temporaryFile = listFiles(directory).stream()
                .filter(file -> !earlierFiles.contains(file))
                .collect(MoreCollectors.onlyElement());
        Files.delete(temporaryFile);
        Files.createDirectories(temporaryFile.resolve("entry"));

        receiver.onNext(block.toBuilder().setChecksum(~block.getChecksum()).build());

        assertThat(RpcErrors.toSkyshardException(reportedFailure.get()).getCode())
                .isEqualTo(ErrorCode.CORRUPT_DATA);
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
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

package org.skyshard.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IoSchedulerTest {
    private static final int REQUEST_BYTES = IoScheduler.MAXIMUM_REQUEST_BYTES;

    private final RequestQueue queue = new RequestQueue();
    private final List<IoClass> startOrder = new CopyOnWriteArrayList<>();

    @Test
    void contendedDiskReturnsTheWrittenBytes(@TempDir Path directory) throws IOException {
        IoScheduler scheduler = IoScheduler.findScheduler(directory);
        scheduler.recordLookup(1);
        byte[] expected = new byte[3 * REQUEST_BYTES + 77];
        new Random(1).nextBytes(expected);
        Path path = directory.resolve("file");
        try (FileChannel file =
                DiskFiles.openChannel(path, IoClass.LOAD, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(expected, 0, 1000));
            file.write(ByteBuffer.wrap(expected, 1000, expected.length - 1000), 1000);
            file.force(false);
        }
        assertThat(scheduler.getOperationCount(IoClass.LOAD)).isEqualTo(3);
        try (InputStream input = DiskFiles.newInputStream(path, IoClass.RESULT)) {
            assertThat(input.read()).isEqualTo(expected[0] & 0xFF);
            assertThat(input.readAllBytes()).isEqualTo(Arrays.copyOfRange(expected, 1, expected.length));
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    @Test
    void heavierClassOvertakesQueuedRequests() throws Exception {
        fillQueue();
        List<FutureTask<?>> requests = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            requests.add(enqueueRequest(index < 4 ? IoClass.SCRUB : IoClass.SCAN));
        }
        queue.finishRequest(REQUEST_BYTES);
        for (FutureTask<?> request : requests) {
            request.get();
        }
        assertThat(startOrder.subList(5, 8)).containsOnly(IoClass.SCRUB);
    }

    @Test
    void interruptedRequestLeavesTheQueue() throws Exception {
        fillQueue();
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> queue.startRequest(IoClass.SCAN, 1)).isInstanceOf(ClosedByInterruptException.class);
        assertThat(Thread.interrupted()).isTrue();
        FutureTask<?> next = enqueueRequest(IoClass.SCAN);
        queue.finishRequest(REQUEST_BYTES);
        next.get();
        assertThat(startOrder).containsExactly(IoClass.SCAN);
    }

    private void fillQueue() throws IOException {
        queue.startRequest(IoClass.LOAD, REQUEST_BYTES);
        queue.startRequest(IoClass.LOAD, REQUEST_BYTES);
    }

    private FutureTask<?> enqueueRequest(IoClass ioClass) {
        FutureTask<?> request = new FutureTask<>(() -> {
            queue.startRequest(ioClass, REQUEST_BYTES);
            startOrder.add(ioClass);
            queue.finishRequest(REQUEST_BYTES);
            return null;
        });
        Thread thread = Thread.ofPlatform().daemon().start(request);
        await().pollInterval(Duration.ofMillis(1)).until(() -> thread.getState() == Thread.State.WAITING);
        return request;
    }
}

package org.skyshard.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.node.NodeRole;

@Tag("process")
class FatalErrorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
    private final FatalErrorHandler handler = new FatalErrorHandler(exitStatus::complete);

    @BeforeEach
    void installHandler() {
        Thread.setDefaultUncaughtExceptionHandler(handler);
    }

    @AfterEach
    void restoreHandler() {
        Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }

    @Test
    void repeatsTaskAfterOccasionalOutOfMemoryErrors() {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        try (var _ = startTask(runCount -> {
            if (runCount % 2 == 1) {
                throw new OutOfMemoryError("injected");
            }
            if (runCount == 200) {
                completion.complete(true);
            }
        })) {
            assertThat(completion).succeedsWithin(TIMEOUT);
        }
        assertThat(exitStatus).isNotDone();
    }

    @Test
    void exitsIfTaskAlwaysRunsOutOfMemory() {
        assertExitsOn(new OutOfMemoryError("injected"));
    }

    @Test
    void exitsIfErrorEndsTask() {
        assertExitsOn(new NoClassDefFoundError("injected"));
    }

    @Test
    void exitsOnUncaughtOutOfMemoryErrorButNotOnOtherFailuresOfRequestThreads() {
        handler.uncaughtException(Thread.currentThread(), new StackOverflowError("injected"));
        handler.uncaughtException(Thread.currentThread(), new IllegalStateException("injected"));
        assertThat(exitStatus).isNotDone();
        handler.uncaughtException(Thread.currentThread(), new OutOfMemoryError("injected"));
        assertThat(exitStatus).isCompletedWithValue(FatalErrorHandler.EXIT_STATUS);
    }

    @Test
    void exitsIfErrorEndsZooKeeperThread(@TempDir Path directory) throws IOException {
        try (MetadataMember member = new MetadataMember(
                MemberConfiguration.createLocal(MemberAddress.allocateLocalAddresses(1), 0, directory))) {
            assertThat(Concurrency.waitUntil(member::isServing, TIMEOUT)).isTrue();
            assertThat(Thread.getDefaultUncaughtExceptionHandler()).isSameAs(handler);
            Thread thread = Thread.getAllStackTraces().keySet().stream()
                    .filter(candidate -> candidate.getName().startsWith("NIOServerCxnFactory.AcceptThread"))
                    .findFirst()
                    .orElseThrow();
            new LibraryThreadWatchdog().checkThreads(List.of(thread));
            thread.getUncaughtExceptionHandler().uncaughtException(thread, new IllegalStateException("injected"));
            assertThat(exitStatus).isNotDone();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, new NoClassDefFoundError("injected"));
            assertThat(exitStatus).isCompletedWithValue(FatalErrorHandler.EXIT_STATUS);
        }
        assertThat(JvmOptions.createOptions(NodeRole.METADATA, 1, 1 << 28)).contains("-XX:+ExitOnOutOfMemoryError");
    }

    @Test
    void reportsEndOfEventLoop() throws InterruptedException {
        Semaphore end = new Semaphore(0);
        Thread eventLoop =
                Thread.ofPlatform().name("grpc-default-worker-ELG-1-1").start(end::acquireUninterruptibly);
        LibraryThreadWatchdog watchdog = new LibraryThreadWatchdog();
        watchdog.checkThreads(List.of(eventLoop));
        end.release();
        eventLoop.join();
        assertThatThrownBy(() -> watchdog.checkThreads(List.of())).hasMessageContaining("ELG-1-1 has ended");
    }

    private void assertExitsOn(Error error) {
        try (var _ = startTask(_ -> {
            throw error;
        })) {
            assertThat(exitStatus).succeedsWithin(TIMEOUT).isEqualTo(FatalErrorHandler.EXIT_STATUS);
        }
    }

    private static BackgroundTask startTask(IntConsumer action) {
        AtomicInteger runCount = new AtomicInteger();
        BackgroundTask task =
                new BackgroundTask("test", Duration.ofMillis(1), () -> action.accept(runCount.incrementAndGet()));
        task.startWithRun();
        return task;
    }

    @Test
    void givesTheSmallestHeapOptionsThatTheJvmAccepts() throws Exception {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(JvmOptions.createOptions(NodeRole.METADATA, 1, JvmOptions.computeHeapBytes(128 << 20)));
        command.add("-version");
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }

    @Test
    void reportsAnExitThatCannotBeLogged() {
        OutOfMemoryError failure = new OutOfMemoryError() {
            private static final long serialVersionUID = 1;

            @Override
            public String getMessage() {
                throw new OutOfMemoryError("injected");
            }
        };
        PrintStream previousStream = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        System.setErr(new PrintStream(output, true, UTF_8));
        try {
            handler.uncaughtException(Thread.currentThread(), failure);
        } finally {
            System.setErr(previousStream);
        }
        assertThat(output.toString(UTF_8)).contains("java.lang.OutOfMemoryError");
        assertThat(exitStatus).isCompletedWithValue(FatalErrorHandler.EXIT_STATUS);
    }
}

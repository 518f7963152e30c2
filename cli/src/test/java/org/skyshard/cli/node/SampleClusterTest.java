package org.skyshard.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;

class SampleClusterTest {
    @TempDir
    Path directory;

    @Test
    void roundRunsWithCredentialsAndCloseRemovesFilesAndChildProcess() throws IOException {
        try (SampleCluster cluster = new SampleCluster(NodeRole.COORDINATOR, true, false, directory, () -> false)) {
            assertThat(cluster.runRound()).isGreaterThan(300);
            assertThat(listChildProcesses()).hasSize(1);
        }
        assertThat(directory).isEmptyDirectory();
        assertThat(listChildProcesses()).isEmpty();
    }

    @Test
    void cancellationDuringGenerationEndsNoWatchedEventLoop() {
        LibraryThreadWatchdog watchdog = new LibraryThreadWatchdog();
        BooleanSupplier isGenerating = () -> {
            watchdog.checkThreads(List.copyOf(Thread.getAllStackTraces().keySet()));
            return Stream.of(directory.toFile().listFiles())
                    .anyMatch(root -> Files.exists(root.toPath().resolve("warm-up-worker/files/releases")));
        };
        assertThatThrownBy(() -> new SampleCluster(NodeRole.WORKER, false, false, directory, isGenerating).close())
                .isInstanceOf(CancellationException.class);
        assertThat(listChildProcesses()).isEmpty();
        // gRPC and Netty would end unused event loops after 1 and 2 s.
        Concurrency.sleepFor(Duration.ofSeconds(3));
        assertThatCode(() -> watchdog.checkThreads(List.of())).doesNotThrowAnyException();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void childProcessFitsOnlyIntoUncommittedHeap() {
        long heapBytes = 1 << 30;
        assertThat(SampleCluster.fitsChildProcess(heapBytes, heapBytes / 3)).isTrue();
        assertThat(SampleCluster.fitsChildProcess(heapBytes, heapBytes / 2)).isFalse();
    }

    private static List<ProcessHandle> listChildProcesses() {
        return ProcessHandle.current()
                .children()
                .filter(process -> process.info().commandLine().orElse("").contains("zookeeper.forceSync=no"))
                .toList();
    }
}

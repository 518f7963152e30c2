package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.partial.RetryPolicy;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;

class TaskExecutorTest {

    private TaskExecutor executor;

    @BeforeEach
    void createExecutor(@TempDir Path directory) {
        NodeConfiguration configuration =
                NodeConfiguration.createLocal("worker-0", NodeRole.WORKER, directory, "", new Settings(Map.of()));
        NodeInfo node = new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", 0, "", 2, 0, "");
        executor = new TaskExecutor(
                configuration,
                new WorkerMemory(configuration).tasks,
                node,
                new Counters(),
                null,
                null,
                new LocalFileStore(directory, 0),
                null,
                new NoTables(),
                null);
    }

    @AfterEach
    void closeExecutor() {
        executor.close();
    }

    @ParameterizedTest
    @CsvSource({"2, false, coordinators", "1000, true, workers"})
    void rejectsAPlanOfAnotherFormatVersion(int version, boolean isRetryable, String outdatedNodes) {
        CompletableFuture<TaskEvent> event = new CompletableFuture<>();
        var _ = executor.startTask(
                TaskRequest.newBuilder().setPlanFormatVersion(version).build(), event::complete);
        SkyshardException failure = Failures.toException(event.join().getFailure());
        assertThat(failure).hasMessageContainingAll("format version " + version, "upgrade the " + outdatedNodes);
        assertThat(failure.getCode().isRetryable()).isEqualTo(isRetryable);
    }

    @Test
    void reportsAPartialOfItsPredecessorAsUnreadable() {
        Partial partial = Partial.newBuilder()
                .setName("3k2j-17")
                .setHolderId("worker-0")
                .setPartitionCount(1)
                .setByteCount(1)
                .setRowCount(1)
                .build();
        TaskRequest request = TaskRequest.newBuilder()
                .putInputs(0, PartialList.newBuilder().addPartials(partial).build())
                .build();
        assertThatThrownBy(() -> executor.getFetcher()
                        .openInput(request, 0, 0, new RetryPolicy(0, () -> {}))
                        .readBatch())
                .isInstanceOf(UnreadablePartialException.class);
    }

    private static final class NoTables implements TableProvider {
        @Override
        public TableData getTable(TaskRequest request, String table) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int getIdColumn(TaskRequest request, String table) {
            throw new UnsupportedOperationException();
        }
    }
}

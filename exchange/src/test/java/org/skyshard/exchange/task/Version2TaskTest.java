package org.skyshard.exchange.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.RetryPolicy;
import org.skyshard.exchange.partial.UnreadablePartialException;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.Literal;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Project;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.ValueType;
import org.skyshard.plan.Values;

/** A worker runs the tasks of a 0.1.0 coordinator. The expected values and partition are those of that version's worker. */
class Version2TaskTest {
    private static final int ROW_COUNT = 100;
    private static final int EXPECTED_PARTITION = 57;

    private TaskExecutor executor;

    @BeforeEach
    void createExecutor(@TempDir Path directory) {
        NodeConfiguration configuration =
                NodeConfiguration.createLocal("worker-0", NodeRole.WORKER, directory, "", new Settings(Map.of()));
        NodeInfo node = new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", 0, "", 2, 0, "");
        executor = new TaskExecutor(
                configuration,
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

    @Test
    void producesTheBitsPartitionsAndFramesOfVersion2() {
        List<Expression> expressions = List.of(
                createCall(Function.POWER, 91, -1),
                createCall(Function.DISTANCE, 105, -62, 127, 33),
                createCall(Function.ATAN2, 12, 7),
                createCall(Function.FRAME_LATITUDE, 10, 20));
        PlanNode.Builder root = PlanNode.newBuilder()
                .addAllOutputTypes(Collections.nCopies(expressions.size(), ValueType.DOUBLE))
                .addInputs(PlanNode.newBuilder()
                        .setValues(Values.newBuilder()
                                .addAllRows(Collections.nCopies(ROW_COUNT, Values.Row.getDefaultInstance()))))
                .setProject(Project.newBuilder().addAllExpressions(expressions));
        Stage stage = Stage.newBuilder()
                .setUnitCount(1)
                .setRoot(root)
                .setOutput(StageOutput.newBuilder()
                        .setKind(StageOutput.Kind.HASH)
                        .setPartitionCount(64)
                        .addAllKeyColumns(List.of(0, 1)))
                .build();
        CompletableFuture<TaskEvent> event = new CompletableFuture<>();
        var _ = executor.startTask(
                TaskRequest.newBuilder()
                        .setPlanFormatVersion(2)
                        .setQuery(QueryKey.newBuilder().setId("query"))
                        .setStage(stage.toByteString())
                        .setUnits(UnitSets.encode(RoaringBitmap.bitmapOf(0)))
                        .setInlineByteLimit(1 << 20)
                        .build(),
                received -> {
                    if (received.hasPartial() || received.getLast()) {
                        event.complete(received);
                    }
                });
        assertThat(event.join().getFailure().getMessage()).isEmpty();
        Map<Integer, ByteString> framesByPartition = event.join().getPartial().getInlinePartitionsMap();
        assertThat(framesByPartition).containsOnlyKeys(EXPECTED_PARTITION);
        Batch rows = BatchCodec.decode(
                FrameCodec.unwrapBody(framesByPartition.get(EXPECTED_PARTITION).asReadOnlyByteBuffer()));
        assertThat(rows.rowCount()).isEqualTo(ROW_COUNT);
        assertThat(rows.columns())
                .map(column -> column.getObject(0))
                .containsExactly(0.010989010989010988, 96.65125751773793, 1.042721878368537, -42.79039286460447);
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

    private static Expression createCall(Function function, double... arguments) {
        Call.Builder call = Call.newBuilder().setFunction(function);
        for (double argument : arguments) {
            call.addArgumentsBuilder()
                    .setType(ValueType.DOUBLE)
                    .setLiteral(Literal.newBuilder().setDoubleValue(argument));
        }
        return Expression.newBuilder().setType(ValueType.DOUBLE).setCall(call).build();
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

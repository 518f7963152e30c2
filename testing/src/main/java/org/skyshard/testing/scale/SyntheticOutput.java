package org.skyshard.testing.scale;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.plan.PlanCodec;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageInput;

/**
 * Makes up the output of a chunk stage as if each chunk had one matching row, whose BIGINT columns hold the chunk's ID
 * and whose DOUBLE columns hold 1. A client can therefore check that each chunk contributed once. Thread-safe.
 */
final class SyntheticOutput {
    private final Stage stage;
    /** The aggregates of the load test read no BIGINT column, so their states depend only on the number of rows. */
    private final Map<Integer, ByteString> statesByChunkCount = new ConcurrentHashMap<>();

    SyntheticOutput(ByteString encodedStage) {
        stage = PlanCodec.parseStage(encodedStage);
    }

    long getRowCount(int[] chunks) {
        return stage.getRoot().hasAggregate() ? 1 : chunks.length;
    }

    ByteString createFrames(int[] chunks) {
        return stage.getRoot().hasAggregate()
                ? statesByChunkCount.computeIfAbsent(chunks.length, _ -> aggregateRows(chunks))
                : FrameCodec.encodeFrame(createRows(stage.getRoot(), chunks));
    }

    private static Batch createRows(PlanNode node, int[] chunks) {
        List<DataType> types =
                node.getOutputTypesList().stream().map(PlanTypes::toDataType).toList();
        return Batches.fromRows(
                types,
                Arrays.stream(chunks)
                        .mapToObj(chunk -> types.stream()
                                .map(type -> type == DataType.BIGINT ? (Object) (long) chunk : (Object) 1.0)
                                .toList())
                        .toList());
    }

    /** Runs the stage's real partial aggregation on the rows, so that the coordinator can merge the state. */
    private ByteString aggregateRows(int[] chunks) {
        PlanNode input = stage.getRoot().getInputs(0);
        Stage single = Stage.newBuilder()
                .setOutput(stage.getOutput())
                .setRoot(stage.getRoot().toBuilder()
                        .setInputs(
                                0,
                                PlanNode.newBuilder()
                                        .addAllOutputTypes(input.getOutputTypesList())
                                        .setStageInput(StageInput.getDefaultInstance())))
                .build();
        List<ByteString> frames = new ArrayList<>();
        try (Fragment fragment = Fragments.compile(single, new InputContext(createRows(input, chunks)))) {
            fragment.prepare();
            try (FragmentInstance instance =
                    fragment.createInstance((_, batch) -> frames.add(FrameCodec.encodeFrame(batch)))) {
                instance.executeUnit(0);
                instance.flush();
            }
        }
        return ByteString.copyFrom(frames);
    }

    private record InputContext(Batch rows) implements FragmentContext {
        @Override
        public BatchSource openInput(int stageId, int partition) {
            Iterator<Batch> batches = List.of(rows).iterator();
            return () -> batches.hasNext() ? batches.next() : null;
        }

        @Override
        public boolean isGatherOutput(int stageId) {
            return true;
        }

        @Override
        public MemoryBudget getMemory() {
            return new MemoryBudget(1 << 30, null);
        }

        @Override
        public void checkCancelled() {}

        @Override
        public void reserveDisk(long bytes) {}

        @Override
        public Path createSpillFile() {
            throw new UnsupportedOperationException("a simulated worker has no disk");
        }

        @Override
        public TableData getTable(String table) {
            throw new UnsupportedOperationException("a simulated worker has no table " + table);
        }

        @Override
        public int getIdColumn(String table) {
            throw new UnsupportedOperationException("a simulated worker has no table " + table);
        }
    }
}

package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.coordinator.protocol.Checkpoint;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.exchange.protocol.Partial;

class CheckpointChainTest {
    @Test
    void writesPartialsAgainWhoseFileHasIneligibleHolder() {
        ExecutionSnapshot snapshot = ExecutionSnapshot.newBuilder()
                .addStages(ExecutionSnapshot.StageSnapshot.newBuilder()
                        .addPartials(Partial.newBuilder().setName("x".repeat(100_000))))
                .build();
        FileReferenceMessage file = FileReferenceMessage.newBuilder()
                .addHolderIds("worker-0")
                .addHolderIds("worker-1")
                .build();
        CheckpointChain chain = CheckpointChain.EMPTY.appendFile(
                file, Checkpoint.newBuilder().setSnapshot(snapshot).build());
        assertThat(chain.retainLinks(snapshot, _ -> true).listFiles()).containsExactly(file);

        Checkpoint.Builder checkpoint =
                chain.retainLinks(snapshot, "worker-0"::equals).encodeSnapshot(snapshot);

        assertThat(checkpoint.getSegmentsList()).isEmpty();
        assertThat(checkpoint.getSnapshot()).isEqualTo(snapshot);
    }

    @Test
    void writesPartialsAgainThatANewPlanHasInAnotherStage() {
        ExecutionSnapshot snapshot = ExecutionSnapshot.newBuilder()
                .addStages(ExecutionSnapshot.StageSnapshot.newBuilder()
                        .addPartials(Partial.newBuilder().setName("x".repeat(100_000))))
                .build();
        CheckpointChain chain = CheckpointChain.EMPTY.appendFile(
                FileReferenceMessage.getDefaultInstance(),
                Checkpoint.newBuilder().setSnapshot(snapshot).build());
        ExecutionSnapshot revised = snapshot.toBuilder()
                .addStages(0, ExecutionSnapshot.StageSnapshot.getDefaultInstance())
                .build();

        assertThat(chain.retainLinks(snapshot, _ -> true).listFiles()).hasSize(1);
        assertThat(chain.retainLinks(revised, _ -> true).listFiles()).isEmpty();
    }
}

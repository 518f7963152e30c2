package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;

class OutputKeysTest {
    private final List<StageExecution> stages = IntStream.range(0, 3)
            .mapToObj(id -> new StageExecution(
                    id,
                    Stage.getDefaultInstance(),
                    RoaringBitmap.bitmapOf(0),
                    new InlineBudget(MemoryPool.createStandalone(0)),
                    new FailedLinks()))
            .toList();

    private ByteString computeKey(String jobId, long epoch, long resultLimit, int stageId) {
        QueryPlan.Builder plan = QueryPlan.newBuilder().setResultLimit(resultLimit);
        stages.forEach(stage -> plan.addStages(stage.stage));
        QueryKey key = QueryKey.newBuilder().setId(jobId).setEpoch(epoch).build();
        return OutputKeys.computeKey(
                new QuerySpecification(key, plan.build(), "dr1", "hash", Map.of(), null, false), stages.get(stageId));
    }

    private ByteString computeKeyOfTable(String resultJobId) {
        QueryPlan plan =
                QueryPlan.newBuilder().addStages(stages.getFirst().stage).build();
        StageSource source = new StageSource("dr1", List.of("hash"), List.of(resultJobId), null, null);
        return OutputKeys.computeKey(
                new QuerySpecification(
                        QueryKey.getDefaultInstance(), plan, Map.of(), List.of(source), false, "", "", false),
                stages.getFirst());
    }

    @Test
    void dependsOnTheJobsOfPersonalTables() {
        assertThat(computeKeyOfTable("first"))
                .isEqualTo(computeKeyOfTable("first"))
                .isNotEqualTo(computeKeyOfTable("second"));
    }

    @Test
    void dependsOnJobPlanStageAndUpstreamRowsButNotOnEpoch() {
        stages.get(1).inputs.add(stages.get(0));
        stages.get(2).inputs.add(stages.get(1));
        ByteString key = computeKey("job", 1, 10, 2);
        assertThat(key)
                .isEqualTo(computeKey("job", 2, 10, 2))
                .isNotIn(computeKey("other", 1, 10, 2), computeKey("job", 1, 11, 2), computeKey("job", 1, 10, 1));
        stages.getFirst().consumedChecksum = 1;
        assertThat(computeKey("job", 1, 10, 2)).isNotEqualTo(key);
    }
}

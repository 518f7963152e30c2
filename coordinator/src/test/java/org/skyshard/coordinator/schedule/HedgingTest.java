package org.skyshard.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.coordinator.assignment.ChunkOwners;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.protocol.Failure;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;

/** A lookup of one chunk, on a simulated clock. Its workers never answer, as if they were paused. */
class HedgingTest {
    private static final List<String> WORKER_IDS = List.of("worker-0", "worker-1", "worker-2");

    private final List<Task> tasks = new ArrayList<>();
    private final Set<String> unreachableIds = new HashSet<>();
    private final WorkerLoads loads = new WorkerLoads(new ChunkOwners());
    private final InlineBudget budget = new InlineBudget(MemoryPool.createStandalone(1 << 20));
    private long nanos;
    private final QueryExecution execution = createExecution();

    @Test
    void triesTheThirdReplicaIfTheHedgeFindsADamagedOne() {
        advanceDelays(2);
        assertThat(tasks).extracting(Task::getNodeId).containsExactly("worker-0", "worker-1");
        execution.handleEvent(
                tasks.getLast(),
                TaskEvent.newBuilder()
                        .setFailure(Failure.newBuilder().setCode("CORRUPT_DATA"))
                        .setLast(true)
                        .build());
        advanceDelays(10);
        assertThat(tasks).extracting(Task::getNodeId).containsExactlyElementsOf(WORKER_IDS);
    }

    @Test
    void triesAReplicaThatWasUnreachableForTheFirstHedge() {
        unreachableIds.addAll(List.of("worker-1", "worker-2"));
        advanceDelays(2);
        unreachableIds.remove("worker-2");
        advanceDelays(10);
        assertThat(tasks).extracting(Task::getNodeId).containsExactly("worker-0", "worker-2");
    }

    @Test
    void asksEachSilentReplicaOnce() {
        advanceDelays(45);
        assertThat(tasks).extracting(Task::getNodeId).containsExactlyElementsOf(WORKER_IDS);
    }

    private void advanceDelays(int delayCount) {
        for (int index = 0; index < delayCount; index++) {
            execution.advance();
            nanos += SchedulerSettings.DEFAULT.hedgeDelay().toNanos();
        }
    }

    private QueryExecution createExecution() {
        RoaringBitmap chunks = RoaringBitmap.bitmapOf(0);
        ChunkReplicas replicas = Reflection.newProxy(
                ChunkReplicas.class, (_, method, _) -> method.getName().equals("getWorkers") ? WORKER_IDS : chunks);
        QuerySpecification query = new QuerySpecification(
                QueryKey.newBuilder().setId("lookup").build(),
                QueryPlan.newBuilder()
                        .addStages(Stage.newBuilder().setKind(Stage.Kind.CHUNKS))
                        .build(),
                "dr1",
                "hash",
                Map.of(0, new StageChunks(chunks, Map.of(), 1, 1, true)),
                replicas,
                true);
        SchedulerEnvironment environment =
                Reflection.newProxy(SchedulerEnvironment.class, (_, method, arguments) -> switch (method.getName()) {
                    case "getNanos" -> nanos;
                    case "getLocalNodeId" -> "coordinator-0";
                    case "isReachable" -> !unreachableIds.contains((String) arguments[0]);
                    case "isLost", "isSlow" -> false;
                    case "reportSlowTask", "hasQuorum" -> true;
                    case "getWorkerLoads" -> loads;
                    case "getInlineBudget" -> budget;
                    case "startTask" -> {
                        tasks.add((Task) arguments[0]);
                        yield (Runnable) () -> {};
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return new QueryExecution(
                query, SchedulerSettings.DEFAULT, environment, ExecutionSnapshot.getDefaultInstance());
    }
}

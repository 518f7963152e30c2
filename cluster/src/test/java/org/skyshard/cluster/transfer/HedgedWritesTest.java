package org.skyshard.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;

class HedgedWritesTest {
    private static final FileInfo FILE = new FileInfo("part", 1, 0);
    private static final NodeInfo SLOW_WORKER = createWorker("slow", "c");

    private final HedgedWrites writes = new HedgedWrites();

    @ParameterizedTest
    @ValueSource(strings = {"c", "d"})
    void replacesAndThenAvoidsASlowWorker(String spareDomain) {
        List<NodeInfo> workers = List.of(
                createWorker("a", "a"), createWorker("b", "b"), SLOW_WORKER, createWorker("spare", spareDomain));
        AtomicInteger slowWriteCount = new AtomicInteger();
        for (int round = 0; round < 50; round++) {
            List<NodeInfo> holders = writes.writeReplicas(FILE, null, workers, 3, worker -> {
                if (worker.equals(SLOW_WORKER)) {
                    slowWriteCount.incrementAndGet();
                    Concurrency.sleepFor(Duration.ofMinutes(1));
                }
                return true;
            });
            assertThat(holders).map(NodeInfo::id).containsExactlyInAnyOrder("a", "b", "spare");
        }
        assertThat(slowWriteCount).hasValueBetween(1, 3);
    }

    @Test
    void waitsForTheOnlyWorkerOfAFailureDomain() {
        List<NodeInfo> workers =
                List.of(createWorker("a1", "a"), createWorker("a2", "a"), createWorker("b", "b"), SLOW_WORKER);
        List<NodeInfo> holders = writes.writeReplicas(FILE, null, workers, 3, worker -> {
            Concurrency.sleepFor(Duration.ofMillis(worker.equals(SLOW_WORKER) ? 700 : 0));
            return true;
        });
        assertThat(holders).map(NodeInfo::failureDomain).containsExactlyInAnyOrder("a", "b", "c");
    }

    private static NodeInfo createWorker(String id, String domain) {
        return new NodeInfo(id, NodeRole.WORKER, 1, "127.0.0.1", 0, domain, 2, 0, "");
    }

    @Test
    void copiesTheFilesOfEachWorkerToFewOthersEvenly() {
        List<NodeInfo> cluster = IntStream.range(0, 20)
                .mapToObj(index -> new NodeInfo("w" + index, NodeRole.WORKER, 1, "localhost", 1, "d" + index, 1, 1, ""))
                .toList();
        Set<List<NodeInfo>> pairs = ConcurrentHashMap.newKeySet();
        for (NodeInfo source : cluster) {
            List<NodeInfo> others =
                    cluster.stream().filter(worker -> !worker.equals(source)).toList();
            for (int fileIndex = 0; fileIndex < 10; fileIndex++) {
                new HedgedWrites()
                        .writeReplicas(FILE, source, others, 2, _ -> true)
                        .forEach(target -> pairs.add(List.of(source, target)));
            }
        }
        for (NodeInfo worker : cluster) {
            assertThat(pairs).filteredOn(pair -> pair.getFirst().equals(worker)).hasSizeBetween(2, 4);
            assertThat(pairs).filteredOn(pair -> pair.getLast().equals(worker)).hasSizeLessThanOrEqualTo(4);
        }
    }
}

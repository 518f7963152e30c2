package org.skyshard.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.exchange.protocol.PassSpeed;

/** Seeded clusters in which each worker shares its chunks with 20 others. */
class OwnerBalancerTest {
    private final Random random = new Random(1);
    private final List<List<String>> replicas = new ArrayList<>();
    private final List<Long> rowCounts = new ArrayList<>();
    private final Map<Integer, String> owners = new HashMap<>();
    private final Map<String, Double> nanosPerByte = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"1000, 200, 3, 1.15", "300, 21, 2, 1.25"})
    void balancesUnequalWorkersAndThenMovesNothing(
            int workerCount, int chunksPerWorker, int replicaCount, double maximumRatio) {
        createCluster(workerCount, chunksPerWorker, replicaCount);
        nanosPerByte.replaceAll((_, _) -> random.nextInt(20) == 0 ? 4 : random.nextDouble(0.8, 1.3));
        assertThat(computeImbalance()).isGreaterThan(3);

        balanceOwners();

        assertThat(computeImbalance()).isLessThan(maximumRatio);
        owners.forEach((chunk, workerId) -> assertThat(replicas.get(chunk)).contains(workerId));
    }

    @Test
    void movesNothingForSmallDifferences() {
        createCluster(100, 200, 3);
        nanosPerByte.replaceAll((_, _) -> random.nextDouble(0.97, 1.03));
        assertThat(balanceOwners()).isZero();
    }

    @Test
    void leavesAVerySlowWorkerOneChunkAndReturnsTheOthersOnceItRecovers() {
        createCluster(100, 50, 2);
        nanosPerByte.put("worker-7", 1000.0);
        balanceOwners();
        assertThat(countChunks("worker-7")).isEqualTo(1);

        nanosPerByte.put("worker-7", 1.0);
        balanceOwners();
        assertThat(countChunks("worker-7")).isBetween(46L, 51L);
    }

    @Test
    void movesNoChunkToOrFromAWorkerThatDoesNotAnswer() {
        createCluster(100, 50, 2);
        nanosPerByte.remove("worker-7");
        nanosPerByte.replaceAll((_, _) -> random.nextDouble(0.5, 2));
        assertThat(balanceOwners()).isPositive();
        assertThat(owners.keySet()).noneMatch(chunk -> replicas.get(chunk).contains("worker-7"));
    }

    @Test
    void waitsUntilHalfOfTheWorkersHaveASettledSpeed() {
        PassSpeed settled = PassSpeed.newBuilder().setIsSettled(true).build();
        List<PassSpeed> speeds = List.of(settled, settled, PassSpeed.getDefaultInstance());
        assertThat(OwnerBalancer.isSettled(speeds, 4)).isTrue();
        assertThat(OwnerBalancer.isSettled(speeds, 5)).isFalse();
    }

    private void createCluster(int workerCount, int chunksPerWorker, int replicaCount) {
        for (int worker = 0; worker < workerCount; worker++) {
            nanosPerByte.put("worker-" + worker, 1.0);
            int[] offsets = random.ints(1, workerCount).distinct().limit(20).toArray();
            double[] sizes = random.doubles(chunksPerWorker, 0.4, 1.6).toArray();
            double totalSize = Arrays.stream(sizes).sum();
            for (int index = 0; index < chunksPerWorker; index++) {
                List<String> workerIds = new ArrayList<>(List.of("worker-" + worker));
                for (int replica = 1; replica < replicaCount; replica++) {
                    workerIds.add("worker-" + (worker + offsets[(index + replica) % offsets.length]) % workerCount);
                }
                replicas.add(workerIds);
                rowCounts.add(Math.round(1e9 * sizes[index] / totalSize));
            }
        }
    }

    /** Returns the number of moves until a round has none. */
    private int balanceOwners() {
        var pass = new OwnerBalancer.Pass(replicas.size(), replicas::get, rowCounts::get, owners::get);
        int moveCount = 0;
        for (int round = 0; round < 30; round++) {
            Map<Integer, String> moves = OwnerBalancer.planMoves(pass, nanosPerByte.keySet(), nanosPerByte);
            if (moves.isEmpty()) {
                return moveCount;
            }
            owners.putAll(moves);
            moveCount += moves.size();
        }
        throw new AssertionError("the owners still change after 30 rounds");
    }

    /** Returns the longest time of a pass over the least that these workers could need. */
    private double computeImbalance() {
        Map<String, Double> loads = new HashMap<>();
        for (int chunk = 0; chunk < replicas.size(); chunk++) {
            loads.merge(getOwner(chunk), nanosPerByte.get(getOwner(chunk)) * rowCounts.get(chunk), Double::sum);
        }
        double totalSpeed =
                nanosPerByte.values().stream().mapToDouble(nanos -> 1 / nanos).sum();
        return Collections.max(loads.values())
                * totalSpeed
                / rowCounts.stream().mapToLong(Long::longValue).sum();
    }

    private long countChunks(String workerId) {
        return IntStream.range(0, replicas.size())
                .filter(chunk -> getOwner(chunk).equals(workerId))
                .count();
    }

    private String getOwner(int chunk) {
        return owners.getOrDefault(chunk, replicas.get(chunk).getFirst());
    }
}

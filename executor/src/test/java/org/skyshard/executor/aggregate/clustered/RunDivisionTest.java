package org.skyshard.executor.aggregate.clustered;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;

class RunDivisionTest {
    private static final int CLUSTER_LENGTH = 100;
    private static final int ROW_COUNT = 3 * CLUSTER_LENGTH;

    @Test
    void dividesExactlyTheBatchesWhoseGroupsAreAdjacent() {
        ClusterDivider divider = new ClusterDivider(List.of(DataType.INTEGER, DataType.INTEGER), List.of(0, 1), 0);
        int[] parentIds =
                IntStream.range(0, ROW_COUNT).map(row -> row / CLUSTER_LENGTH).toArray();
        RowBatch.Runs parents = new RowBatch.Runs(new int[] {0, CLUSTER_LENGTH, 2 * CLUSTER_LENGTH, ROW_COUNT}, 3);
        Random random = new Random(1);
        int dividedCount = 0;
        for (int round = 0; round < 500; round++) {
            int runLength = random.nextInt(20, 70);
            int[] runKeys = random.ints(ROW_COUNT, 0, 5).toArray();
            int[] keys = IntStream.range(0, ROW_COUNT)
                    .map(row -> runKeys[row / runLength])
                    .toArray();
            int[] rows = IntStream.range(0, ROW_COUNT)
                    .filter(row -> row == 7 || (keys[row] > 0 && random.nextInt(4) > 0))
                    .toArray();
            int[] groups = Arrays.stream(rows)
                    .map(row -> 5 * parentIds[row] + keys[row])
                    .toArray();
            int[] starts = IntStream.range(0, rows.length)
                    .filter(i -> i == 0 || groups[i] != groups[i - 1])
                    .toArray();
            RowBatch batch = new SubsetRowBatch(
                    new PlainRowBatch(
                            new Batch(ROW_COUNT, List.of(new IntColumn(parentIds, null), new IntColumn(keys, null)))),
                    new RowSelection().setRows(rows, rows.length, ROW_COUNT));
            try (ArrayLease lease = new ArrayLease()) {
                RunDivision division = divider.divideByRuns(
                        batch, Clusters.createFromRuns(parents, batch.getSelection(), ROW_COUNT, lease), lease);
                if (Arrays.stream(groups).distinct().count() < starts.length) {
                    assertThat(division).isNull();
                    continue;
                }
                dividedCount++;
                assertThat(Arrays.copyOf(
                                division.groups().segments().offsets(),
                                division.groups().getCount()))
                        .isEqualTo(starts);
                assertThat(division.groups().segments().getPositionCount()).isEqualTo(rows.length);
                assertThat(division.groups().firstRows())
                        .startsWith(Arrays.stream(starts).map(i -> rows[i]).toArray());
            }
        }
        assertThat(dividedCount).isBetween(100, 450);
    }
}

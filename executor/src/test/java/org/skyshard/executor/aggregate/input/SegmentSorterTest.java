package org.skyshard.executor.aggregate.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.plan.SortKey;

class SegmentSorterTest {
    private record Input(RowBatch batch, SortKey key, Segments segments) {
        static Input generateInput(int seed) {
            Random random = new Random(seed * 7919L);
            int[] offsets = new int[2 + random.nextInt(5)];
            int maximumLength = List.of(3, 60, 400, 3000).get(seed % 4);
            Arrays.setAll(offsets, index -> index == 0 ? 0 : offsets[index - 1] + 1 + random.nextInt(maximumLength));
            double[] values = new double[offsets[offsets.length - 1]];
            int distribution = random.nextInt(6);
            Arrays.setAll(values, row -> switch (distribution) {
                case 0, 1 -> row;
                case 2 -> row % 170 + random.nextDouble();
                case 3 -> random.nextInt(3);
                case 4 -> random.nextInt(50) == 0 ? -1e300 : 1 + random.nextDouble() * 1e-9;
                default -> random.nextInt(10) == 0 ? Double.NaN : random.nextGaussian();
            });
            if (random.nextBoolean()) {
                int row = random.nextInt(values.length);
                values[row] = random.nextBoolean() ? Double.NaN : values[Math.max(0, row - 1)];
            }
            SortKey key = SortKey.newBuilder()
                    .setDescending(random.nextInt(3) == 0)
                    .setNullsFirst(random.nextBoolean())
                    .build();
            return new Input(
                    new PlainRowBatch(new Batch(values.length, List.of(new DoubleColumn(values)))),
                    key,
                    new Segments(offsets, offsets.length - 1));
        }

        int compareRows(int left, int right) {
            return RowComparator.compareKey(key, batch.getColumn(0), left, batch.getColumn(0), right);
        }

        int[] computeExpectedRows(int segment) {
            Comparator<Integer> order = this::compareRows;
            return IntStream.range(segments.offsets()[segment], segments.offsets()[segment + 1])
                    .boxed()
                    .sorted(order)
                    .mapToInt(Integer::intValue)
                    .toArray();
        }
    }

    @Test
    void sortsStablyAndReportsTies() {
        for (int seed = 0; seed < 400; seed++) {
            Input input = Input.generateInput(seed);
            try (ArrayLease lease = new ArrayLease()) {
                SegmentSorter.SortedRows sorted = SegmentSorter.sortSegments(
                        input.batch(),
                        List.of(input.key()),
                        input.batch().getSelection().getRows(),
                        input.segments(),
                        lease);
                for (int segment = 0; segment < input.segments().count(); segment++) {
                    int[] expected = input.computeExpectedRows(segment);
                    assertThat(copySegment(sorted.rows(), input.segments(), segment))
                            .as("seed %d", seed)
                            .isEqualTo(expected);
                    if (IntStream.range(1, expected.length)
                            .anyMatch(i -> input.compareRows(expected[i - 1], expected[i]) == 0)) {
                        assertThat(sorted.mayHaveTies()).as("seed %d", seed).isTrue();
                    }
                }
            }
        }
    }

    @Test
    void findsAPrefixOfTheOrderThatCoversTheMaximumRank() {
        int reducedCount = 0;
        for (int seed = 0; seed < 400; seed++) {
            Input input = Input.generateInput(seed);
            int maximumRank = List.of(1, 3, 16, 17, 128).get(seed % 5);
            try (ArrayLease lease = new ArrayLease()) {
                LeadingRows leading = LeadingRows.findRows(
                        input.batch(),
                        input.key(),
                        maximumRank,
                        input.batch().getSelection().getRows(),
                        input.segments(),
                        lease);
                for (int segment = 0;
                        leading != null && segment < input.segments().count();
                        segment++) {
                    int[] expected = input.computeExpectedRows(segment);
                    int[] actual = copySegment(leading.rows(), leading.segments(), segment);
                    assertThat(actual)
                            .as("seed %d", seed)
                            .hasSizeGreaterThanOrEqualTo(Math.min(maximumRank, expected.length))
                            .isEqualTo(Arrays.stream(expected, 0, actual.length)
                                    .sorted()
                                    .toArray());
                    if (actual.length < expected.length) {
                        assertThat(input.compareRows(expected[actual.length - 1], expected[actual.length]))
                                .isNegative();
                        reducedCount++;
                    }
                }
            }
        }
        assertThat(reducedCount).isGreaterThan(300);
    }

    private static int[] copySegment(int[] rows, Segments segments, int segment) {
        return Arrays.copyOfRange(rows, segments.offsets()[segment], segments.offsets()[segment + 1]);
    }
}

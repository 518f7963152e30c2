package org.skyshard.executor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.Bitmaps;

class CompressKernelsTest {
    @Test
    void copiesScatteredRowsAndRangesInPlace() {
        Random random = new Random(1);
        RowSelection selection = new RowSelection();
        int rangeCopyCount = 0;
        for (int attempt = 0; attempt < 1000; attempt++) {
            int rowCount = random.nextBoolean() ? random.nextInt(1, 2000) : Long.SIZE * random.nextInt(1, 30);
            int[] meanLengths = {2 << random.nextInt(9), 2 << random.nextInt(9)};
            long[] bitmap = Bitmaps.allocate(rowCount);
            for (int row = 0, bit = random.nextInt(2); row < rowCount; row++) {
                bitmap[row >>> 6] |= (long) bit << row;
                bit ^= random.nextInt(meanLengths[bit]) == 0 ? 1 : 0;
            }
            int[] values = IntStream.range(0, rowCount + ArrayLease.PADDING).toArray();

            int count =
                    CompressKernels.compressValues(values, selection.setBitmap(bitmap, rowCount), rowCount, values, 0);

            assertThat(Arrays.copyOf(values, count))
                    .isEqualTo(IntStream.range(0, rowCount)
                            .filter(row -> Bitmaps.isSet(bitmap, row))
                            .toArray());
            rangeCopyCount += selection.findRanges() == null ? 0 : 1;
        }
        assertThat(rangeCopyCount).isBetween(200, 800);
    }
}

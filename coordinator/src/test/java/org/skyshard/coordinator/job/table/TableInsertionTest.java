package org.skyshard.coordinator.job.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.coordinator.protocol.PersonalTableList;

class TableInsertionTest {
    @ParameterizedTest
    @ValueSource(longs = {20, 30_000, 3_000_000})
    void keepsFewSegmentsAndCopiesEachRowAFewTimes(long meanBytes) {
        Random random = new Random(meanBytes);
        List<PersonalTableList.Segment> segments = new ArrayList<>();
        long insertedBytes = 0;
        long copiedBytes = 0;
        int insertCount = 1000;
        for (int index = 0; index < insertCount; index++) {
            long byteCount = 1 + (long) (meanBytes * random.nextExponential());
            List<PersonalTableList.Segment> merged = TableInsertion.selectMergedSegments(segments, byteCount);
            long mergedBytes = merged.stream()
                    .mapToLong(PersonalTableList.Segment::getByteCount)
                    .sum();
            merged.clear();
            segments.add(PersonalTableList.Segment.newBuilder()
                    .setByteCount(byteCount + mergedBytes)
                    .build());
            insertedBytes += byteCount;
            copiedBytes += mergedBytes;

            assertThat(mergedBytes).isLessThanOrEqualTo(64 << 20);
            assertThat((long) segments.size()).isLessThanOrEqualTo(12 + insertedBytes / (16 << 20));
        }
        assertThat(copiedBytes).isLessThan(10 * insertedBytes + insertCount * (64L << 10));
    }
}

package org.skyshard.executor.sort;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedTopNBoundTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 100, 1L << 40})
    void limitsPrefixesToTheNthLeast(long distinctCount) {
        Random random = new Random(distinctCount);
        for (int trial = 0; trial < 300; trial++) {
            int rowLimit = 1 + random.nextInt(1 << random.nextInt(12));
            SharedTopNBound bound = new SharedTopNBound(rowLimit);
            LongArrayList sortedPrefixes = new LongArrayList();
            for (int batch = 0; batch < 5; batch++) {
                long[] prefixes =
                        random.longs(2L * rowLimit, -1, distinctCount - 1).toArray();
                if (random.nextBoolean()) {
                    Arrays.sort(prefixes);
                }
                long previousLimit = bound.getLimitPrefix();
                bound.addPrefixes(prefixes, prefixes.length);
                sortedPrefixes.addElements(0, prefixes);
                sortedPrefixes.sort(null);

                if (batch == 0 || bound.getLimitPrefix() != previousLimit) {
                    assertThat(bound.getLimitPrefix()).isEqualTo(sortedPrefixes.getLong(rowLimit - 1));
                }
            }
        }
    }
}

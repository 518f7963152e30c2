package org.skyshard.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.storage.SampleRelease;
import org.skyshard.storage.scan.ColumnCache.Column;

class ColumnCacheTest {
    private static final int CHUNK_COUNT = 50;

    private long capacityBytes;
    private long nanos;
    private final ColumnCache cache = new ColumnCache(() -> capacityBytes, () -> false, () -> nanos);

    @Test
    void keepsTheColumnOfTheMostScansThroughOtherScansUntilItsUseEnds(@TempDir Path root) {
        List<Column> columns = cache.getColumns(
                new SampleRelease(root, DataType.BIGINT).manifest,
                "star",
                BitSet.valueOf(new long[] {0b110}),
                CHUNK_COUNT);
        Column ra = columns.getFirst();
        Column dec = columns.getLast();
        capacityBytes = Math.round(2 * CHUNK_COUNT * ra.getBytesPerChunk());
        scanColumn(ra, 1, 8);
        assertThat(cache.isComplete()).isTrue();

        for (int round = 0; round < 10; round++) {
            scanColumn(dec, 2, 1);
            assertThat(columns).filteredOn(Column::isAdmitted).containsExactly(ra);
            scanColumn(ra, 1, 8);
        }
        assertThat(cache.isComplete()).isFalse();

        scanColumn(dec, 20, 1);
        assertThat(columns).filteredOn(Column::isAdmitted).containsExactly(dec);
        scanColumn(dec, 50, 1);
        assertThat(cache.isComplete()).isTrue();
    }

    private void scanColumn(Column column, int passCount, int scanCount) {
        for (int visit = 0; visit < passCount * CHUNK_COUNT; visit++) {
            nanos += 100_000_000;
            cache.prepareUse(List.of(column));
            cache.recordUses(List.of(new ColumnCache.Use(column, scanCount, Math.round(column.getBytesPerChunk()), 0)));
        }
    }
}

package org.skyshard.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.DataType;
import org.skyshard.storage.SampleRelease;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ColumnCache.Column;

class ColumnCacheTest {
    private int chunkCount;
    private long capacityBytes;
    private long nanos;
    private final ColumnCache cache = new ColumnCache(() -> capacityBytes, () -> false, () -> nanos);

    @Test
    void keepsTheColumnOfTheMostScansThroughOtherScansUntilItsUseEnds(@TempDir Path root) {
        ReleaseManifest manifest = new SampleRelease(root, DataType.BIGINT).manifest;
        chunkCount = manifest.getChunkCount();
        List<Column> columns = cache.getColumns(
                manifest, "star", BitSet.valueOf(new long[] {0b110}), RoaringBitmap.bitmapOfRange(0, chunkCount));
        Column ra = columns.getFirst();
        Column dec = columns.getLast();
        capacityBytes = Math.round(2 * chunkCount * ra.getBytesPerChunk());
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

    @Test
    void sizesAColumnByTheRowsOfTheScannedChunks(@TempDir Path root) {
        ReleaseManifest manifest = new SampleRelease(root, DataType.BIGINT).manifest;
        var table = manifest.getSchema().getTable("star");
        double rowBytes = (double) table.statistics().get(1).byteCount() / table.rowCount();
        Column column = cache.getColumns(
                        manifest, "star", BitSet.valueOf(new long[] {0b10}), RoaringBitmap.bitmapOf(0, 1))
                .getFirst();
        assertThat(Math.round(2 * column.getBytesPerChunk() / rowBytes))
                .isEqualTo(manifest.getRowCount(0, "star") + manifest.getRowCount(1, "star"))
                .isNotEqualTo(2 * table.rowCount() / manifest.getChunkCount());
    }

    private void scanColumn(Column column, int passCount, int scanCount) {
        for (int chunkRead = 0; chunkRead < passCount * chunkCount; chunkRead++) {
            nanos += 5_000_000_000L / chunkCount;
            cache.prepareUse(List.of(column));
            cache.recordUses(List.of(new ColumnCache.Use(column, scanCount, Math.round(column.getBytesPerChunk()), 0)));
        }
    }
}

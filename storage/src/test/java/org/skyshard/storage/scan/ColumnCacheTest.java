package org.skyshard.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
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
    private final ColumnCache cache = new ColumnCache(() -> capacityBytes, () -> nanos);

    @Test
    void admitsOnlyTheSelectedColumnsWhileNotAllFit(@TempDir Path root) {
        ReleaseManifest manifest = new SampleRelease(root, DataType.BIGINT).manifest;
        chunkCount = manifest.getChunkCount();
        List<Column> columns = cache.getColumns(
                manifest, "star", BitSet.valueOf(new long[] {0b110}), RoaringBitmap.bitmapOfRange(0, chunkCount));
        Column ra = columns.getFirst();
        Column dec = columns.getLast();
        capacityBytes = Math.round(2 * chunkCount * ra.getBytesPerChunk());
        ColumnKey raKey = new ColumnKey(manifest, "star", 1);
        ColumnKey decKey = new ColumnKey(manifest, "star", 2);
        scanColumn(ra, 1);
        assertThat(cache.isComplete()).isTrue();
        assertThat(ra.isAdmitted()).isTrue();

        cache.selectColumns(Map.of(raKey, capacityBytes / 2));
        for (int round = 0; round < 10; round++) {
            scanColumn(dec, 2);
            assertThat(columns).filteredOn(Column::isAdmitted).containsExactly(ra);
            assertThat(columns).extracting(Column::getMissRate).containsExactly(0.0, 1.0);
            scanColumn(ra, 1);
        }
        assertThat(cache.isComplete()).isFalse();

        // A smaller cache than the other workers' must not put a scan in another convoy.
        cache.selectColumns(Map.of(raKey, capacityBytes, decKey, capacityBytes / 2));
        assertThat(columns).filteredOn(Column::isAdmitted).containsExactly(dec);
        assertThat(columns).extracting(Column::getMissRate).containsOnly(0.0);
        scanColumn(dec, 50);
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

    private void scanColumn(Column column, int passCount) {
        for (int chunkRead = 0; chunkRead < passCount * chunkCount; chunkRead++) {
            nanos += 5_000_000_000L / chunkCount;
            cache.prepareUse(List.of(column));
            cache.recordUses(List.of(new ColumnCache.Use(column, Math.round(column.getBytesPerChunk()), 0)));
        }
    }
}

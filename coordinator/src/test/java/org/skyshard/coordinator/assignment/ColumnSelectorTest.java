package org.skyshard.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.skyshard.storage.scan.ColumnKey;

class ColumnSelectorTest {
    private static final ColumnKey RA = new ColumnKey("dr1", "star", 1);
    private static final ColumnKey DEC = new ColumnKey("dr1", "star", 2);

    private final ColumnSelector selector = new ColumnSelector();
    private Set<ColumnKey> selected = Set.of();

    @Test
    void keepsTheColumnOfTheMostScansThroughOtherScansUntilItsUseEnds() {
        scanColumn(RA, 8, 1, 1500);
        for (int round = 0; round < 10; round++) {
            scanColumn(DEC, 2, 1, 1500);
            assertThat(selected).containsExactly(RA);
            scanColumn(RA, 8, 1, 1500);
        }
        scanColumn(DEC, 150, 1, 1500);
        assertThat(selected).containsExactly(DEC);
    }

    @Test
    void keepsTheSelectionBetweenColumnsOfSimilarUseAndAtASlightlySmallerCapacity() {
        scanColumn(RA, 20, 1, 1000);
        scanColumn(DEC, 25, 1, 980);
        assertThat(selected).containsExactly(RA);
        scanColumn(DEC, 1, 1, 900);
        assertThat(selected).isEmpty();
    }

    @Test
    void replacesTheColumnsOfAReplacedReleaseAfterAHundredScans() {
        ColumnKey newRa = new ColumnKey("dr2", "star", 1);
        scanColumn(RA, 1000, 1, 1500);
        scanColumn(newRa, 99, 1, 1500);
        assertThat(selected).containsExactly(RA);
        scanColumn(newRa, 1, 1, 1500);
        assertThat(selected).containsExactly(newRa);
    }

    @Test
    void countsARegionalScanByItsShareOfTheChunks() {
        scanColumn(DEC, 50, 0.02, 1500);
        scanColumn(RA, 2, 1, 1500);
        assertThat(selected).containsExactly(RA);
    }

    private void scanColumn(ColumnKey column, int scanCount, double chunkShare, long capacityBytes) {
        for (int count = 0; count < scanCount; count++) {
            selector.recordScan(Map.of(column, 1000L), chunkShare);
            selected = selector.selectColumns(capacityBytes, selected).keySet();
        }
    }
}

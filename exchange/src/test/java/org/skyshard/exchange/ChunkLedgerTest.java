package org.skyshard.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.roaringbitmap.RoaringBitmap.bitmapOf;

import org.junit.jupiter.api.Test;

class ChunkLedgerTest {
    private final ChunkLedger<String> ledger = new ChunkLedger<>(bitmapOf(1, 2, 3, 4));

    @Test
    void rejectsOverlappingPartialWhole() {
        assertThat(ledger.accept(bitmapOf(1, 2), "first")).isTrue();
        assertThat(ledger.accept(bitmapOf(2, 3), "overlapping")).isFalse();
        assertThat(ledger.getMissingUnits().toArray()).containsExactly(3, 4);
        assertThat(ledger.getPartials()).containsExactly("first");
    }

    @Test
    void rejectsUnplannedAndEmptyUnitSets() {
        assertThat(ledger.accept(bitmapOf(4, 5), "unplanned")).isFalse();
        assertThat(ledger.accept(bitmapOf(), "empty")).isFalse();
        assertThat(ledger.getAcceptedCount()).isZero();
    }

    @Test
    void reopensOnlyRevokedUnits() {
        ledger.accept(bitmapOf(1, 2), "kept");
        ledger.accept(bitmapOf(3, 4), "lost");
        assertThat(ledger.isComplete()).isTrue();
        ledger.remove(bitmapOf(3, 4));
        assertThat(ledger.getMissingUnits().toArray()).containsExactly(3, 4);
        assertThat(ledger.isComplete()).isFalse();
        assertThat(ledger.accept(bitmapOf(3, 4), "retried")).isTrue();
        assertThat(ledger.getPartials()).containsExactly("kept", "retried");
    }
}

package org.skyshard.worker.convoy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.proto.ChunkEntry;

class ChunkNumbersTest {
    @Test
    void givesACellOneNumberBeforeAndAfterTheSplitOfAnEarlierChunk() {
        ChunkNumbers.Lineage lineage = new ChunkNumbers.Lineage();
        RoaringBitmap baseIds = RoaringBitmap.bitmapOfRange(0, 12);
        RoaringBitmap splitIds = RoaringBitmap.bitmapOfRange(0, 15);
        ChunkNumbers base = new ChunkNumbers(
                lineage, id -> ChunkEntry.newBuilder().setId(id).setCell(id).build(), baseIds);
        ChunkNumbers split = new ChunkNumbers(
                lineage,
                id -> ChunkEntry.newBuilder()
                        .setId(id)
                        .setOrder(id < 4 ? 1 : 0)
                        .setCell(id < 4 ? id : id - 3)
                        .build(),
                splitIds);

        assertThat(base.getNumbers(baseIds)).isEqualTo(baseIds);
        assertThat(split.getNumbers(RoaringBitmap.bitmapOf(4, 14))).containsExactly(1, 11);
        assertThat(split.getId(11)).isEqualTo(14);
        assertThat(split.getNumbers(RoaringBitmap.bitmapOfRange(0, 4)))
                .hasSize(4)
                .doesNotContainAnyElementsOf(baseIds);
        assertThat(split.getIds(split.getNumbers(splitIds))).isEqualTo(splitIds);
    }
}

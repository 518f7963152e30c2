package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.storage.release.RowLocation;

class IndexCompactorTest {
    @Test
    void removesDuplicatesAndBoundsTheEntriesOfAChunk() {
        int limit = IndexCompactor.MAXIMUM_ENTRIES_PER_CHUNK;
        List<List<Object>> input = new ArrayList<>(
                List.of(List.of(0L, 0, 5), List.of(0L, 0, 5), List.of(0L, 1, RowLocation.ALL_ROWS), List.of(0L, 1, 3)));
        input.addAll(createEntries(7, 1, limit + 1));
        input.addAll(createEntries(7, 2, limit));
        List<List<Object>> expected = new ArrayList<>(
                List.of(List.of(0L, 0, 5), List.of(0L, 1, RowLocation.ALL_ROWS), List.of(7L, 1, RowLocation.ALL_ROWS)));
        expected.addAll(createEntries(7, 2, limit));

        assertThat(compactEntries(input, 2)).isEqualTo(expected);
    }

    @Test
    void keepsEveryChunkOfAKeyWithTooManyEntries() {
        int exactChunkCount = IndexCompactor.MAXIMUM_ENTRIES_PER_KEY / 1024;
        List<List<Object>> input = IntStream.range(0, exactChunkCount + 2)
                .boxed()
                .flatMap(chunk -> createEntries(7, chunk, 1024).stream())
                .toList();
        List<List<Object>> expected = new ArrayList<>(input.subList(0, IndexCompactor.MAXIMUM_ENTRIES_PER_KEY));
        expected.addAll(List.of(
                List.of(7L, exactChunkCount, RowLocation.ALL_ROWS),
                List.of(7L, exactChunkCount + 1, RowLocation.ALL_ROWS)));

        assertThat(compactEntries(input, 1)).isEqualTo(expected);
    }

    private static List<List<Object>> createEntries(long key, int chunk, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(row -> List.<Object>of(key, chunk, row))
                .toList();
    }

    private static List<List<Object>> compactEntries(List<List<Object>> entries, long expectedKeyCount) {
        IndexCompactor compactor = new IndexCompactor(BatchSource.of(Lists.transform(
                Lists.partition(entries, 999), part -> Batches.fromRows(IndexCompactor.ENTRY_TYPES, part))));
        List<List<Object>> output = Batches.readAll(compactor).stream()
                .flatMap(batch -> Batches.toRows(batch).stream())
                .toList();
        assertThat(compactor.getKeyCount()).isEqualTo(expectedKeyCount);
        return output;
    }
}

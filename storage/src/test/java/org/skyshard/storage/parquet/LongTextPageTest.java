package org.skyshard.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkColumnReader;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;

class LongTextPageTest {
    private static final List<DataType> TYPES = List.of(DataType.VARCHAR);
    private static final int ROW_COUNT = 2000;

    @ParameterizedTest
    @CsvSource({"255, 1024", "4000, 256", "10000, 64"})
    void shortensOnlyPagesOfLongTexts(int textBytes, int expectedPageRowCount, @TempDir Path root) {
        int none = TableSchema.NO_COLUMN;
        List<ColumnSchema> columns = List.of(new ColumnSchema("t", DataType.VARCHAR));
        TableSchema table = new TableSchema("t", TableKind.REPLICATED, "", columns, none, none, none, "", 0, List.of());
        FileEntry entry =
                ReleaseFiles.writeReplicatedTable(root, "load", table, BatchSource.of(List.of(createTexts(textBytes))));

        ReleaseManifest manifest = new ManifestBuilder("dr1", "load", 0, 1, List.of()).build();
        try (ChunkColumnReader reader = new ChunkColumnReader(manifest, root::resolve)) {
            assertThat(reader.openFiles(entry).getDirectory(0).getFirstRow(1)).isEqualTo(expectedPageRowCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"255, 2000", "10000, 105"})
    void limitsOnlyBatchesOfLongTexts(int textBytes, int expectedRowCount) throws IOException {
        assertThat(openSinglePage(createTexts(textBytes)).limitRowCount(0, ROW_COUNT))
                .isEqualTo(expectedRowCount);
    }

    @Test
    void copiesOnlyTheRequestedRowsOfALargePage() throws IOException {
        BytesColumn texts = (BytesColumn) openSinglePage(createTexts(10_000)).read(1000, 3);

        assertThat(texts.dictionary().data().length).isEqualTo(30_000);
    }

    /** Each scan thread holds a page of each column, outside any memory budget. */
    @Test
    @ExpectedToFail(value = "CRASH30", withExceptions = AssertionError.class)
    void allocatesLessThanHalfOfALargePageForThreeRows() throws IOException {
        ColumnReader reader = openSinglePage(createTexts(10_000));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        var _ = reader.read(1000, 3);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(ROW_COUNT * 10_000L / 2);
    }

    @Test
    void readsRangesOfLongTextsAndNullsInAnyOrder() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (int row = 0; row < ROW_COUNT; row++) {
            String text = random.nextInt(3) == 0 ? null : (row + " ").repeat(random.nextInt(500));
            rows.add(Collections.singletonList(text));
        }
        ColumnReader reader = openSinglePage(Batches.fromRows(TYPES, rows));

        for (int trial = 0; trial < 300; trial++) {
            int firstRow = random.nextInt(ROW_COUNT);
            int rowCount = Math.min(ROW_COUNT - firstRow, random.nextInt(1 << random.nextInt(10)));
            ColumnVector texts = reader.read(firstRow, rowCount);
            assertThat(Batches.toRows(new Batch(rowCount, List.of(texts))))
                    .as("firstRow=%s, rowCount=%s", firstRow, rowCount)
                    .isEqualTo(rows.subList(firstRow, firstRow + rowCount));
        }
    }

    /** Stores all rows in one page, as large as those of files whose writer did not count texts. */
    private static ColumnReader openSinglePage(Batch rows) throws IOException {
        IndexedRowGroup rowGroup = IndexedRowGroup.encodeRows(TYPES, List.of(rows));
        return IndexedRowGroup.openTable(rowGroup.bytes().asReadOnlyByteBuffer())
                .openColumn(0);
    }

    private static Batch createTexts(int textBytes) {
        return Batches.fromRows(
                TYPES,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(row -> List.of((1000 + row) + "x".repeat(textBytes - 4)))
                        .toList());
    }
}

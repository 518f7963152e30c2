package org.skyshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.file.LookupBudget;
import org.skyshard.storage.file.StorageOptions;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.LookupPlanner;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;

/** Lookups in a chunk of 1,000 columns, whose row group exceeds the writer's buffer. */
class WideLookupTest {
    private static final int COLUMN_COUNT = 1000;
    private static final int ROW_COUNT = 14_000;

    @TempDir
    static Path root;

    private static Batch rows;
    private static ReleaseManifest manifest;

    @BeforeAll
    static void writeRelease() {
        Random random = new Random(1);
        List<ColumnSchema> columns = new ArrayList<>(List.of(new ColumnSchema("id", DataType.BIGINT)));
        List<ColumnVector> vectors =
                new ArrayList<>(List.of(new LongColumn(random.longs(ROW_COUNT).toArray(), null)));
        while (columns.size() < COLUMN_COUNT) {
            float[] values = new float[ROW_COUNT];
            for (int row = 0; row < ROW_COUNT; row++) {
                values[row] = random.nextFloat(40, 50);
            }
            columns.add(new ColumnSchema("c" + columns.size(), DataType.REAL));
            vectors.add(new FloatColumn(values));
        }
        List<TableSchema> tables =
                List.of(new TableSchema("star", TableKind.PARTITIONED, "", columns, 0, 1, 2, "", 0, List.of()));
        ChunkWriter writer = new ChunkWriter(root, "releases/a", tables, 0, 0, 0);
        rows = new Batch(ROW_COUNT, vectors);
        writer.writeTable("star", BatchSource.of(List.of(rows)));
        ManifestBuilder builder = new ManifestBuilder("dr1", "releases/a", 0.01, 1, tables);
        builder.addChunk(writer.finish());
        builder.addIndexShard(
                "star",
                0,
                ReleaseFiles.writeIndexShard(root, "releases/a", "star", 0, new long[0], new int[0], new int[0], 0));
        manifest = builder.build();
    }

    @Test
    void coldRowCostsItsRecordAndOneRowIndex() {
        assertThat(readSlice(13_001, 1, COLUMN_COUNT)).isLessThan(13_000);
    }

    @Test
    void fewColumnsOfManyRowsCostTheirPages() {
        assertThat(readSlice(2100, 1500, 3)).isLessThan(70_000);
    }

    @Test
    void wholeRowsSpanPages() {
        assertThat(readSlice(2000, 100, COLUMN_COUNT)).isLessThan(440_000);
    }

    /** Verifies the values, and returns the bytes read after the directory's root. */
    private static long readSlice(int firstRow, int rowCount, int columnCount) {
        try (ChunkStore store = new ChunkStore(root, StorageOptions.DEFAULTS);
                ChunkRead chunkRead = store.openLookup(manifest, 0, new LookupBudget())) {
            List<Slice> slices = List.of(new Slice("star", firstRow, firstRow + rowCount, false));
            int[] columns = IntStream.range(0, columnCount).toArray();
            LookupPlanner.chooseLayout(chunkRead, slices, columns);
            LookupPlanner.adviseSlices(chunkRead, slices, "star", columns);
            for (int column : columns) {
                ColumnVector actual =
                        chunkRead.getTable("star").openColumn(column).read(firstRow, rowCount);
                assertThat(IntStream.range(0, rowCount)
                                .mapToObj(actual::getObject)
                                .toList())
                        .isEqualTo(IntStream.range(firstRow, firstRow + rowCount)
                                .mapToObj(rows.getColumn(column)::getObject)
                                .toList());
            }
            return chunkRead.getBytesRead();
        }
    }
}

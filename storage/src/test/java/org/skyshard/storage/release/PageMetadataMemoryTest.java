package org.skyshard.storage.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.storage.parquet.ParquetWriter.Layout;

/** Pages of 64 rows give a small file the page metadata of one with 16 times the rows. */
class PageMetadataMemoryTest {
    private static final int COLUMN_COUNT = 30;
    private static final int BATCH_ROW_COUNT = 1024;
    private static final int BATCH_COUNT = 2000;

    @Test
    void writesAFileWhosePageMetadataExceedsTheHeap(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-Xmx48m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PageMetadataMemoryTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains("row_count=" + BATCH_COUNT * BATCH_ROW_COUNT);
        assertThat(directory.resolve("release").toFile().list()).containsExactly("t.parquet");
    }

    public static void main(String[] arguments) {
        List<ColumnSchema> columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(column -> new ColumnSchema("c" + column, DataType.INTEGER))
                .toList();
        Batch batch = new Batch(
                BATCH_ROW_COUNT, Collections.nCopies(COLUMN_COUNT, new IntColumn(new int[BATCH_ROW_COUNT], null)));
        Iterator<Batch> batches = Collections.nCopies(BATCH_COUNT, batch).iterator();
        long rowCount = ReleaseFiles.writeFile(
                        Path.of(arguments[0]),
                        "release",
                        "t.parquet",
                        columns,
                        new Layout(64, 1 << 20, true),
                        () -> batches.hasNext() ? batches.next() : null,
                        ReleaseFiles.NO_OFFSETS)
                .getRowCount();
        System.out.println("row_count=" + rowCount);
    }
}

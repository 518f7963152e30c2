package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.reader.ParquetFormat;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.reader.page.RepagedInputFile;

class LargeParquetPagesTest {
    private static final int ROW_COUNT = 1_500_000;

    /** {@link ParquetFormat} must patch the library before a test decompresses a page directly. */
    @BeforeAll
    static void patchLibrary() throws IllegalAccessException {
        MethodHandles.lookup().ensureInitialized(ParquetFormat.class);
    }

    /** The first row group has large pages, and the second small ones. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            snappy | i, NULLIF(hash(i) % 1000, 7)::INTEGER, 'constant', NULL::DOUBLE
            zstd | CASE WHEN i % 11 > 0 THEN hash(i) % 3 = 0 END, NULLIF(i, 5)::VARCHAR, CONCAT('v', i % 9)
            gzip | (i / 3)::FLOAT, (i / 7)::DECIMAL(30, 2)
            lz4_raw | CASE WHEN i % 5 > 0 THEN range(i, i + i % 4) END, {'a': NULLIF(i % 3, 0)}
            uncompressed | i / 3
            brotli | NULLIF(i, 5)
            snappy, PARQUET_VERSION v2 | NULLIF(i, 5), hash(i), (hash(i) >> 33)::INTEGER, NULLIF(i, 9) / 3, NULLIF(i, 7)::VARCHAR
            """)
    void readsTheSameRowsFromCopiesWithSmallPages(String codec, String columns, @TempDir Path directory)
            throws IOException, SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute("COPY (SELECT %s FROM range(%d) t(i)) TO '%s' (ROW_GROUP_SIZE 1300000, COMPRESSION %s)"
                    .formatted(columns, ROW_COUNT, path, codec));
        }
        assertCopiesHaveSameRows(path, ROW_COUNT, directory);
    }

    /** The script beside the file has written it with pyarrow. */
    @Test
    void readsTheSameRowsFromCopiesOfVersion2Pages(@TempDir Path directory) throws Exception {
        Path path = Path.of(Resources.getResource("parquet/large_pages.parquet").toURI());
        assertCopiesHaveSameRows(path, 1_200_001, directory);
    }

    private static void assertCopiesHaveSameRows(Path path, int rowCount, Path directory) throws IOException {
        TableFile file = new TableFile(path, "t");
        FileLayout layout = TableFiles.inspect(file);
        FileSplit split = FileSplit.createWholeFile(rowCount);
        AtomicLong expectedHash = new AtomicLong();
        AtomicLong actualHash = new AtomicLong();
        TableFiles.read(file, split, layout.columns(), batch -> addRows(batch, expectedHash));
        try (UnitResources resources = new UnitResources(new MemoryBudget(1, null), new LocalFileStore(directory, 0))) {
            TableFiles.read(file.withSpillContext(resources), split, layout.columns(), batch -> {
                assertThat(resources.getDirectory().toFile().list()).hasSameSizeAs(layout.columns());
                addRows(batch, actualHash);
            });
            assertThat(resources.getDirectory()).isEmptyDirectory();
        }
        assertThat(actualHash).hasValue(expectedHash.get());
    }

    @Test
    void detectsAChangedByteOfACopy(@TempDir Path directory) throws Exception {
        Path path = Path.of(Resources.getResource("parquet/large_pages.parquet").toURI());
        try (UnitResources resources = new UnitResources(new MemoryBudget(1, null), new LocalFileStore(directory, 0));
                RepagedInputFile input = new RepagedInputFile(new TableFile(path, "t"), resources);
                ParquetFileReader reader = ParquetFileReader.open(InputFile.of(path))) {
            long offset = splitFirstChunk(input, reader).chunkStartOffset();
            Path copy = MoreFiles.listFiles(resources.getDirectory()).getFirst();
            byte[] bytes = Files.readAllBytes(copy);
            assertThat(input.readRange(offset + 50, 1).get()).isEqualTo(bytes[50]);
            bytes[50] ^= 1;
            Files.write(copy, bytes);
            assertThatThrownBy(() -> input.readRange(offset + 50, 1)).hasMessageContaining("checksum mismatch");
        }
    }

    /** Fastparquet stores raw blocks under the deprecated codec LZ4. */
    @Test
    void copiesAnLz4ColumnThatHasRawBlocks(@TempDir Path directory) throws IOException, SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute(
                    "COPY (SELECT i FROM range(1200000) t(i)) TO '%s' (ROW_GROUP_SIZE 1300000, COMPRESSION %s)"
                            .formatted(path, "lz4_raw"));
        }
        declareLz4Codec(path);
        try (UnitResources resources = new UnitResources(new MemoryBudget(1, null), new LocalFileStore(directory, 0));
                RepagedInputFile input = new RepagedInputFile(new TableFile(path, "t"), resources);
                ParquetFileReader reader = ParquetFileReader.open(InputFile.of(path))) {
            assertThat(splitFirstChunk(input, reader).metaData().codec()).hasToString("UNCOMPRESSED");
        }
    }

    private static ColumnChunk splitFirstChunk(RepagedInputFile input, ParquetFileReader reader) throws IOException {
        List<RowGroup> rowGroups = reader.getFileMetaData().rowGroups().subList(0, 1);
        input.splitLargePages(rowGroups, List.of(reader.getFileSchema().getColumn(0)));
        return rowGroups.getFirst().columns().getFirst();
    }

    private static void declareLz4Codec(Path path) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        int footerBytes = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        int footerOffset = bytes.length - 8 - footerBytes;
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerOffset, footerBytes));
        metadata.getRow_groups()
                .getFirst()
                .getColumns()
                .getFirst()
                .getMeta_data()
                .setCodec(CompressionCodec.LZ4);
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, footer);
        assertThat(footer.size()).isEqualTo(footerBytes);
        System.arraycopy(footer.toByteArray(), 0, bytes, footerOffset, footerBytes);
        Files.write(path, bytes);
    }

    private static void addRows(Batch batch, AtomicLong hash) {
        for (List<Object> row : Batches.toRows(batch)) {
            hash.set(hash.get() * 1_000_003 + row.hashCode());
        }
    }
}

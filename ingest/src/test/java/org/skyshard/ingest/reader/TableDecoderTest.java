package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.input.DecodingLimits;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.reader.input.UploadResources;

class TableDecoderTest {
    private static final DecodingLimits LIMITS = new DecodingLimits(100_000, 20_000, 100_000);

    @TempDir
    Path directory;

    /** Each file is malformed after the limit, so reaching its end would give another error. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,b~ | 1,2~ | 20001 | max_upload_rows
            a,b~1,2~ | ~ | 2000000 | max_upload_bytes
            a~ | x | 200000 | a line exceeds
            <?xml version='1.0'?><VOTABLE><RESOURCE><DESCRIPTION> | x | 400000 | an XML element exceeds
            """)
    void stopsAtALimit(String prefix, String unit, int count, String expected) {
        TableFile file = wrapText(prefix + unit.repeat(count) + "1,2,3~");
        assertThatThrownBy(() -> new TableDecoder(file.withLimits(LIMITS)).tryReadTable(Long.MAX_VALUE))
                .hasMessageContaining(expected);
    }

    @Test
    void succeedsWithMoreMemory() {
        TableDecoder decoder = new TableDecoder(wrapText("a,b~" + "1,2~".repeat(1000)));
        assertThat(decoder.tryReadTable(100)).isNull();
        assertThat(CsvFormatTest.getRows(Objects.requireNonNull(decoder.tryReadTable(1 << 20))))
                .hasSize(1000);
    }

    @Test
    void stopsWhenInterrupted() {
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> new TableDecoder(wrapText("a~1~")).tryReadTable(Long.MAX_VALUE))
                    .hasMessageContaining("interrupted");
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void refusesALongArrayByTheFooter() throws SQLException {
        TableFile file = writeParquet("SELECT range(2000001) a");
        assertThatThrownBy(() -> TableFiles.readTable(file, Long.MAX_VALUE))
                .hasMessageContaining("has 2000001 elements in 1 rows");
    }

    @Test
    void boundsTheBatchesOfARepeatedDictionaryEntry() throws SQLException {
        TableFile file = writeParquet("SELECT repeat('x', 10000) a FROM range(2000)");
        assertThat(TableFiles.readTable(file, Long.MAX_VALUE).batches()).allMatch(batch -> batch.rowCount() < 500);
    }

    @ParameterizedTest
    @CsvSource({"*", "1048576"})
    void refusesALongBinaryCellByItsCount(String arraysize) {
        TableFile file = wrapText(
                "<?xml version='1.0'?><VOTABLE><RESOURCE><TABLE><FIELD name='a' datatype='int' arraysize='" + arraysize
                        + "'/><DATA><BINARY><STREAM encoding='base64'>ABAAAAAA</STREAM></BINARY></DATA></TABLE></RESOURCE></VOTABLE>");
        assertThatThrownBy(() -> new TableDecoder(file.withLimits(LIMITS)).tryReadTable(Long.MAX_VALUE))
                .hasMessageContaining("declares 4194304 bytes");
    }

    @Test
    void refusesALongArrayAmongShortOnesBeforeDecodingIt() throws SQLException {
        int elementCount = 4_000_000;
        TableFile file = writeParquet("SELECT list_resize([1], CASE range WHEN 0 THEN " + elementCount
                        + " ELSE 1 END, 1) a FROM range(10)")
                .withSpillContext(new UploadResources(directory));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long previousBytes = threads.getTotalThreadAllocatedBytes();
        assertThatThrownBy(() -> TableFiles.readTable(file, Long.MAX_VALUE)).hasMessageContaining("elements");
        assertThat(threads.getTotalThreadAllocatedBytes() - previousBytes)
                .isLessThan((long) elementCount * Integer.BYTES);
    }

    @Test
    void boundsTheBatchesOfAdjacentLongArrays() throws SQLException {
        TableFile file = writeParquet(
                        "SELECT list_resize([1], CASE WHEN range < 50 THEN 900000 ELSE 1 END, 1) a FROM range(100000)")
                .withSpillContext(new UploadResources(directory));
        AtomicInteger batchRowCount = new AtomicInteger();
        FileLayout layout = TableFiles.inspect(file);
        assertThatThrownBy(() -> TableFiles.read(file, layout.splits().getFirst(), layout.columns(), batch -> {
                    batchRowCount.set(batch.rowCount());
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        assertThat(batchRowCount.get()).isLessThan(50);
    }

    @ParameterizedTest
    @CsvSource({"100,16384", "10000,419", "100000,256", "2200000,15", "100000000,1"})
    void sizesTheBatchesOfALongDictionaryEntryByTheHeap(long rowBytes, int expected) {
        assertThat(ParquetFormat.computeTextRowCount(rowBytes, 1 << 30)).isEqualTo(expected);
    }

    @Test
    void refusesTheSumOfAllColumnsByTheFooter() throws SQLException {
        TableFile file = writeParquet("SELECT a, a b, a c FROM (SELECT list_resize([1e0], 60, 1e0) a FROM range(100))");
        assertThatThrownBy(() -> new TableDecoder(file.withLimits(LIMITS)).tryReadTable(Long.MAX_VALUE))
                .hasMessageContaining("max_upload_bytes");
        assertThat(new TableDecoder(file.withLimits(DecodingLimits.createForUpload(150_000, 100)))
                        .tryReadTable(Long.MAX_VALUE))
                .isNotNull();
    }

    @Test
    void splitsPagesThatAreTooLargeOnlyTogether() throws SQLException {
        TableFile file = writeWideLists(24);
        Path spillDirectory = directory.resolve("spill");
        assertThat(spillDirectory.toFile().mkdir()).isTrue();
        TableFile upload = createUpload(file, spillDirectory);
        FileLayout layout = TableFiles.inspect(upload);
        assertThatThrownBy(() -> TableFiles.read(upload, layout.splits().getFirst(), layout.columns(), _ -> {
                    assertThat(spillDirectory.toFile().list()).hasSize(24);
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
    }

    /** A missing directory has no usable space, and no file can be created in a regular file. */
    @ParameterizedTest
    @CsvSource({"missing", "t.parquet"})
    void readsALargePageWithoutADiskOnlyIfItFitsInTheHeap(String spillName) throws SQLException {
        Path spillDirectory = directory.resolve(spillName);
        TableFile smallFile =
                createUpload(writeParquet("SELECT list_resize([1], 128, 1) a FROM range(20000)"), spillDirectory);
        assertThat(TableFiles.readTable(smallFile, Long.MAX_VALUE).batches().stream()
                        .mapToInt(Batch::rowCount)
                        .sum())
                .isEqualTo(20_000);
        TableFile largeFile = createUpload(writeWideLists(60), spillDirectory);
        assertThatThrownBy(() -> TableFiles.readTable(largeFile, Long.MAX_VALUE))
                .isInstanceOfSatisfying(
                        SkyshardException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED))
                .hasMessageNotContaining(directory.toString());
    }

    @Test
    void countsSharedPrefixesBeforeDecodingThem() throws URISyntaxException {
        TableFile file = createUpload(
                new TableFile(
                        Path.of(Resources.getResource("parquet/shared_prefixes.parquet")
                                .toURI()),
                        "t"),
                directory);
        assertThatThrownBy(() -> new TableDecoder(file.withLimits(LIMITS)).tryReadTable(Long.MAX_VALUE))
                .hasMessageContaining("max_upload_bytes");
        List<Batch> batches = TableFiles.readTable(file, Long.MAX_VALUE).batches();
        assertThat(batches).allMatch(batch -> batch.rowCount() < 2500);
        assertThat(Batches.toRows(batches.getLast()).getLast()).containsExactly("x".repeat(2000) + 9);
    }

    @Test
    void boundsTheBatchesOfLongPlainStrings() throws SQLException {
        TableFile file = writeParquet("SELECT repeat('x', 10000) || range a FROM range(2000)");
        assertThat(TableFiles.readTable(file, Long.MAX_VALUE).batches()).allMatch(batch -> batch.rowCount() < 500);
    }

    /** Each column has one page of a million elements. */
    private TableFile writeWideLists(int columnCount) throws SQLException {
        return writeParquet("SELECT "
                + IntStream.range(0, columnCount)
                        .mapToObj(index -> "a c" + index)
                        .collect(Collectors.joining(", "))
                + " FROM (SELECT list_resize([true], 100, true) a FROM range(10000))");
    }

    private static TableFile createUpload(TableFile file, Path spillDirectory) {
        return file.withSpillContext(new UploadResources(spillDirectory))
                .withLimits(DecodingLimits.createForUpload(256 << 20, 5_000_000));
    }

    private static TableFile wrapText(String text) {
        return TableFile.wrapBytes(text.replace('~', '\n').getBytes(StandardCharsets.UTF_8), "t");
    }

    private TableFile writeParquet(String query) throws SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + path + "'");
        }
        return new TableFile(path, "t");
    }
}

package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

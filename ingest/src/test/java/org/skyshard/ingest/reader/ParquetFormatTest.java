package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

class ParquetFormatTest {
    @TempDir
    Path directory;

    /** Each row group exceeds the size of a split. */
    @Test
    void readsRowGroupsInFooterOrder() throws IOException, SQLException {
        TableFile file = writeFile(
                "SELECT i, i || repeat('x', 16400) AS s FROM range(3 * 2048) t(i)",
                ", ROW_GROUP_SIZE 2048, COMPRESSION uncompressed");
        try (RandomAccessFile data = new RandomAccessFile(file.path().toFile(), "rw")) {
            data.seek(data.length() - 8);
            byte[] footerBytes = new byte[Integer.reverseBytes(data.readInt())];
            data.seek(data.length() - 8 - footerBytes.length);
            data.readFully(footerBytes);
            FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(footerBytes));
            List<RowGroup> rowGroups = footer.getRow_groups();
            for (List<Integer> order : List.of(List.of(0, 2, 1), List.of(1, 0, 2), List.of(2, 1, 0))) {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                Util.writeFileMetaData(
                        footer.setRow_groups(order.stream().map(rowGroups::get).toList()), output);
                data.seek(data.length());
                data.write(output.toByteArray());
                data.writeInt(Integer.reverseBytes(output.size()));
                data.writeBytes("PAR1");
                assertThat(readColumn(file, new ColumnSchema("i", DataType.BIGINT)))
                        .isEqualTo(order.stream()
                                .flatMap(index -> LongStream.range(index * 2048L, (index + 1) * 2048L)
                                        .boxed())
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"42::VARIANT", "{'a': 42}::VARIANT"})
    void rejectsAVariantColumn(String value) throws SQLException {
        TableFile file = writeFile("SELECT " + value + " AS v", "");
        assertThatThrownBy(() -> TableFiles.inspect(file))
                .hasMessageContaining("column v has the Parquet type VARIANT");
    }

    @ParameterizedTest
    @CsvSource({
        "infinity,TIMESTAMP",
        "-infinity,TIMESTAMP",
        "infinity,TIMESTAMPTZ",
        "infinity,TIMESTAMP_MS",
        "infinity,TIMESTAMP_NS",
        "-infinity,TIMESTAMP_NS",
        "infinity,DATE",
        "-infinity,DATE"
    })
    void readsAnInfiniteTimestampOnlyAsText(String value, String type) throws SQLException {
        TableFile file = writeFile("SELECT '" + value + "'::" + type + " AS x", "");
        assertThatThrownBy(() -> TableFiles.readTable(file, Long.MAX_VALUE))
                .hasMessage("t, row 1, column x: '" + value + "' is not a valid TIMESTAMP");
        assertThat(readColumn(file, new ColumnSchema("x", DataType.VARCHAR))).containsExactly(value);
    }

    @Test
    void rejectsATruncatedResultOnlyInALoad() throws SQLException {
        TableFile file = writeFile("SELECT 1 AS x", ", KV_METADATA {'skyshard.query_status': 'OVERFLOW'}");
        assertThat(TableFiles.readTable(file, Long.MAX_VALUE).batches()).hasSize(1);
        assertThatThrownBy(() -> TableFiles.inspect(file)).hasMessageContaining("OVERFLOW");
    }

    private static List<Object> readColumn(TableFile file, ColumnSchema column) {
        List<Object> values = new ArrayList<>();
        for (FileSplit split : TableFiles.inspect(file).splits()) {
            TableFiles.read(
                    file, split, List.of(column), batch -> Batches.toRows(batch).forEach(values::addAll));
        }
        return values;
    }

    private TableFile writeFile(String query, String options) throws SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, path, options));
        }
        return new TableFile(path, "t");
    }
}

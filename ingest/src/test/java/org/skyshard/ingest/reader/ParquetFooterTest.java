package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

class ParquetFooterTest {
    private static final int ROW_COUNT = 50;
    /** Thrift's compact encoding of the file's num_rows, and the field header of row_groups. */
    private static final byte[] FILE_ROW_COUNT_FIELD = {0x16, 2 * ROW_COUNT, 0x19};

    @Test
    void refusesAFooterThatEndsBeforeItsRowGroups(@TempDir Path directory) throws Exception {
        byte[] bytes = createFile(directory, ROW_COUNT);
        bytes[Bytes.indexOf(bytes, FILE_ROW_COUNT_FIELD)] = 0;
        assertThatThrownBy(() -> inspectBytes(bytes)).hasMessageContaining("a required field is missing");
    }

    @Test
    void refusesAWrongRowCountOfARowGroup(@TempDir Path directory) throws Exception {
        byte[] bytes = createFile(directory, ROW_COUNT);
        String field = new String(FILE_ROW_COUNT_FIELD, 0, 2, StandardCharsets.ISO_8859_1);
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf(field) + 1] = 0;
        assertThatThrownBy(() -> inspectBytes(bytes)).hasMessageContaining("the row groups have 0 rows");
    }

    @Test
    void acceptsAWrongRowCountOfTheFile(@TempDir Path directory) throws Exception {
        byte[] bytes = createFile(directory, ROW_COUNT);
        FileLayout expected = inspectBytes(bytes);
        bytes[Bytes.indexOf(bytes, FILE_ROW_COUNT_FIELD) + 1] = 2 * (ROW_COUNT + 1);
        assertThat(inspectBytes(bytes)).isEqualTo(expected);
    }

    @Test
    void acceptsAFileWithoutRows(@TempDir Path directory) throws Exception {
        assertThat(inspectBytes(createFile(directory, 0)).columns()).hasSize(1);
    }

    private static FileLayout inspectBytes(byte[] bytes) throws IOException {
        return TableFiles.inspect(TableFile.wrapBytes(bytes, "t"));
    }

    private static byte[] createFile(Path directory, int rowCount) throws IOException, SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (SELECT i FROM range(%d) t(i)) TO '%s'".formatted(rowCount, path));
        }
        return Files.readAllBytes(path);
    }

    @Test
    void refusesConcatenatedFiles(@TempDir Path directory) throws Exception {
        List<byte[]> files = new ArrayList<>();
        for (int rowCount : List.of(0, ROW_COUNT, 100_000)) {
            files.add(createFile(directory, rowCount));
        }
        for (List<byte[]> pair : Lists.cartesianProduct(files, files)) {
            assertThatThrownBy(() -> inspectBytes(Bytes.concat(pair.getFirst(), pair.getLast())))
                    .hasMessageContaining("another Parquet file starts at byte " + pair.getFirst().length);
        }
    }
}

package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.vector.Batch;
import org.skyshard.ingest.reader.input.TableFile;

class ParquetBatchSizeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"'ok'", "NULL"})
    void keepsLargeBatchesBesideARareLongEntry(String otherValue) throws SQLException {
        assertThat(readBatches("CASE WHEN range % 20000 = 0 THEN repeat('x', 500000) ELSE " + otherValue + " END"))
                .hasSizeLessThan(10);
    }

    @Test
    void boundsTheBatchesOfAClusterOfLongEntries() throws SQLException {
        assertThat(readBatches("CASE WHEN range BETWEEN 30000 AND 31000 THEN repeat('x', 20000) ELSE 'ok' END"))
                .allMatch(batch -> batch.rowCount() < 300);
    }

    private List<Batch> readBatches(String expression) throws SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (SELECT range id, " + expression + " note FROM range(50000)) TO '" + path + "'");
        }
        return TableFiles.readTable(new TableFile(path, "t"), Long.MAX_VALUE).batches();
    }
}

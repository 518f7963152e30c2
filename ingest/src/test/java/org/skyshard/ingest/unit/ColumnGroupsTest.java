package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

class ColumnGroupsTest {
    @Test
    void readingInGroupsGivesTheSameRows(@TempDir Path directory) throws IOException, SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "COPY (SELECT i, 'v' || i % 9 s, NULLIF(i % 5, 0) n, i / 3 x, i % 2 = 0 b FROM range(40000) t(i)) TO '"
                            + path + "'");
        }
        TableFile file = new TableFile(path, "t");
        FileLayout layout = TableFiles.inspect(file);
        FileSplit split = layout.splits().getFirst();
        List<List<Object>> expected = new ArrayList<>();
        List<List<Object>> actual = new ArrayList<>();
        TableFiles.read(file, split, layout.columns(), batch -> expected.addAll(Batches.toRows(batch)));
        try (UnitResources resources = new UnitResources(
                new MemoryBudget(split.estimateColumnMemory(), null), new LocalFileStore(directory, 0))) {
            InputSplit described = InputSplits.describeFile(0, file);
            InputSplit input = described.toBuilder()
                    .mergeFrom(InputSplits.inspectFiles(
                                    UnitRequest.newBuilder()
                                            .addSplits(described)
                                            .build(),
                                    List.of(),
                                    false)
                            .getFiles(0)
                            .getSplits(0))
                    .build();
            ColumnGroups.readSplit(input, layout.columns(), resources, batch -> {
                assertThat(resources.getDirectory()).isNotEmptyDirectory();
                actual.addAll(Batches.toRows(batch));
            });
        }
        assertThat(actual).hasSize(40_000).isEqualTo(expected);
    }
}

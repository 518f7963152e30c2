package org.skyshard.storage.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.storage.proto.ChunkEntry;

class ChildOrderTest {
    private static final List<ColumnSchema> COLUMNS = List.of(
            new ColumnSchema("id", DataType.BIGINT),
            new ColumnSchema("band", DataType.VARCHAR),
            new ColumnSchema("mjd", DataType.DOUBLE));
    private static final List<TableSchema> TABLES = List.of(
            new TableSchema("parent", TableKind.PARTITIONED, "", COLUMNS, 0, 2, 2, "", 0, List.of()),
            new TableSchema("child", TableKind.CHILD, "", COLUMNS, 0, -1, -1, "parent", 0, List.of())
                    .withOrderColumns(List.of(1, 2)));

    /** U+FFFD precedes U+1F600 in code point order, but not in UTF-16. */
    private static final List<List<Object>> ASCENDING_ROWS = List.of(
            createRow(1L, "Z", 5.0),
            createRow(1L, "g", -1.0),
            createRow(1L, "g", 2.0),
            createRow(1L, "g", null),
            createRow(1L, "\uFFFD", 1.0),
            createRow(1L, "\uD83D\uDE00", 1.0),
            createRow(1L, null, 0.0));

    @TempDir
    Path directory;

    private int nextChunkId;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rejectsEachSwappedPairWithinAndAcrossBatches(int batchRowCount) {
        assertThat(writeChunk(ASCENDING_ROWS, batchRowCount).getTables(0).getIsOrderVerified())
                .isTrue();
        for (int row = 0; row + 1 < ASCENDING_ROWS.size(); row++) {
            List<List<Object>> swappedRows =
                    ASCENDING_ROWS.subList(row, row + 2).reversed();
            assertThatThrownBy(() -> writeChunk(swappedRows, batchRowCount))
                    .hasMessageStartingWith("row 1 of table child violates order_by");
        }
    }

    @Test
    void acceptsTiesAndRestartsAtEachParentId() {
        List<List<Object>> rows = List.of(
                createRow(1L, "r", 0.0), createRow(1L, "r", -0.0), createRow(2L, "i", 0.0), createRow(null, "g", 0.0));
        assertThat(writeChunk(rows, 3).getTables(0).getOrphanCount()).isEqualTo(4);
    }

    @Test
    void manifestRejectsAChunkWithUnverifiedOrder() {
        ChunkEntry.Builder chunk = writeChunk(ASCENDING_ROWS, 3).toBuilder();
        chunk.getTablesBuilder(0).clearIsOrderVerified();
        assertThatThrownBy(() -> new ManifestBuilder("dr1", "dr1", 0, 1, TABLES).addChunk(chunk.build()))
                .hasMessageContaining("does not support order_by");
    }

    private ChunkEntry writeChunk(List<List<Object>> rows, int batchRowCount) {
        ChunkWriter writer = new ChunkWriter(directory, "dr1", TABLES, nextChunkId++, 0, 0);
        List<DataType> types = COLUMNS.stream().map(ColumnSchema::type).toList();
        writer.writeChildren(
                "child",
                new int[1],
                BatchSource.of(Lists.partition(rows, batchRowCount).stream()
                        .map(batch -> Batches.fromRows(types, batch))
                        .toList()));
        return writer.finish();
    }

    private static List<Object> createRow(Long id, String band, Double mjd) {
        return Arrays.asList(id, band, mjd);
    }
}

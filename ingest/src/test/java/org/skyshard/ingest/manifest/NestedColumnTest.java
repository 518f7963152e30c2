package org.skyshard.ingest.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.unit.InputSplits;

class NestedColumnTest {
    private static final String STRUCT_OF_LISTS = """
            (1, {'t': [1.5::DOUBLE, NULL], 'band': ['g', NULL], 'id': [7, NULL], 'shape': [[1, NULL], NULL]}),
            (2, {'t': [], 'band': [], 'id': [], 'shape': []}),
            (3, NULL),
            (4, {'t': [2.5], 'band': ['r'], 'id': [9], 'shape': [[]]})""";
    private static final String LIST_OF_STRUCTS = """
            (1, [{'t': 1.5::DOUBLE, 'band': 'g', 'id': 7, 'shape': [1, NULL]}, NULL]),
            (2, []),
            (3, NULL),
            (4, [{'t': 2.5, 'band': 'r', 'id': 9, 'shape': []}])""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {STRUCT_OF_LISTS, LIST_OF_STRUCTS})
    void loadsEachElementAsAChildRow(String values) throws IOException, SQLException {
        writeParquet("SELECT lc, id, 0.5::DOUBLE t FROM (VALUES " + values + ") v(id, lc)", "");

        List<TableFile> files = parseFiles("nested_column: LC");

        assertThat(readRows(files.getFirst())).hasToString("[[1, 0.5], [2, 0.5], [3, 0.5], [4, 0.5]]");
        assertThat(TableFiles.inspect(files.getLast()).columns())
                .map(column -> column.name() + " " + column.type())
                .containsExactly("id INTEGER", "t DOUBLE", "band VARCHAR", "lc.id INTEGER", "shape INTEGER[]");
        assertThat(readRows(files.getLast()))
                .hasToString("[[1, 1.5, g, 7, [1, null]], [1, null, null, null, null], [4, 2.5, r, 9, []]]");
    }

    /** Each row group exceeds the size of a split. */
    @Test
    void repeatsARangeIndexAcrossSplitsAndBatches() throws IOException, SQLException {
        writeParquet(
                "SELECT i || repeat('x', 16400) padding, [{'n': 1000 * i + j} FOR j IN range(i % 40)] lc FROM range(4096) t(i)",
                """
                , ROW_GROUP_SIZE 2048, COMPRESSION uncompressed, KV_METADATA {pandas:
                '{"index_columns": [{"kind": "range", "name": "id", "start": 5, "stop": 4101, "step": 1}]}'}""");

        TableFile file = parseFiles("nested_column: lc").getLast();

        assertThat(TableFiles.inspect(file).splits()).hasSize(2);
        assertThat(readRows(file))
                .isEqualTo(LongStream.range(0, 4096)
                        .boxed()
                        .flatMap(row -> LongStream.range(0, row % 40)
                                .mapToObj(element -> List.of(row + 5, 1000 * row + element)))
                        .toList());
    }

    @Test
    void combinesFlatAndNestedFilesAndExcludesColumns() throws IOException, SQLException {
        writeParquet("SELECT 1 id, {'note': ['a'], 't': [2]} lc", "");
        Files.writeString(directory.resolve("late.csv"), "note,id,t\nb,1,3\n");

        List<TableFile> files = parseFiles(
                "parent_id_column: id, exclude_columns: [note], files: [late.csv, {path: ./t.parquet, nested_column: lc}]");

        assertThat(files.stream().map(NestedColumnTest::readRows).toList()).hasToString("[[[1]], [[1, 3]], [[1, 2]]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            nested_column: lc | row 2, column lc.
            nested_column: lc | the list differs in length
            nested_column: id | nested_column 'id' is no struct of lists
            nested_column: curve | its columns are id, lc.t, lc.flux
            nested_column: lc, exclude_columns: [mag] | has no column 'mag'
            nested_column: lc, files: [late.csv] | nested_column applies only to Parquet files
            """)
    void rejectsInvalidInput(String childKeys, String expectedMessage) throws IOException, SQLException {
        writeParquet("FROM (VALUES (1, {'t': [1], 'flux': [1]}), (2, {'t': [1, 2], 'flux': [1]})) v(id, lc)", "");
        Files.writeString(directory.resolve("late.csv"), "id,t\n1,3\n");

        assertThatThrownBy(() -> readRows(parseFiles(childKeys).getLast())).hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsAFieldWhoseListsAreAllEmpty() throws SQLException {
        writeParquet("SELECT 1 id, {'t': range(1000), 'flux': []::INTEGER[]} lc", "");

        assertThatThrownBy(
                        () -> TableFiles.inspect(parseFiles("nested_column: lc").getLast()))
                .hasMessageContaining("differs in length");
    }

    @Test
    void keepsTheAnnotationsOfFields() throws IOException, SQLException {
        writeParquet("SELECT 1 id, [{'lon': 1.5::DOUBLE}] lc", """
                , KV_METADATA {'IVOA.VOTable-Parquet.content': '<?xml version="1.0"?><VOTABLE><RESOURCE><COOSYS ID="s" system="eq_FK4"/><TABLE>
                <FIELD name="lc.lon" datatype="double" arraysize="*" unit="rad" ref="s"/></TABLE></RESOURCE></VOTABLE>'}""");

        ColumnSchema field = TableFiles.inspect(parseFiles("nested_column: lc").getLast())
                .columns()
                .getLast();

        assertThat(field.name() + " " + field.unit() + " "
                        + field.getCoordinate().frame())
                .isEqualTo("lon rad FK4");
    }

    /** pyarrow wrote the files, in which {@code lc} has the types null and list&lt;null&gt;. */
    @ParameterizedTest
    @ValueSource(strings = {"null_column.parquet", "null_list.parquet"})
    void readsAFileWithoutElements(String resource) throws IOException {
        Files.write(
                directory.resolve("t.parquet"),
                Resources.toByteArray(Resources.getResource(NestedColumnTest.class, resource)));
        TableFile child = parseFiles("nested_column: lc").getLast();
        LoadManifest.Table table = ManifestParser.parseManifest(directory.resolve("release.yaml"))
                .tables()
                .getLast();
        List<ColumnSchema> fields = List.of(
                new ColumnSchema("lc.t", DataType.DOUBLE_ARRAY), new ColumnSchema("lc.band", DataType.VARCHAR_ARRAY));
        TableFile parent = child.withSelection(ColumnSelection.ALL);
        List<List<Object>> rows = new ArrayList<>();

        FileLayout layout = UntypedStructs.expandColumns(
                        table, List.of(TableFiles.inspect(child)), List.of(new ColumnSchema("t", DataType.DOUBLE)))
                .getFirst();
        TableFiles.read(
                parent,
                TableFiles.inspect(parent).splits().getFirst(),
                fields,
                batch -> rows.addAll(Batches.toRows(batch)));

        assertThat(layout.columns()).map(ColumnSchema::name).containsExactly("id", "t");
        assertThat(layout.splits()).allMatch(split -> split.rowCount() == 0);
        assertThat(rows).hasSize(1);
        assertThat(rows.getFirst()).hasSize(2).allMatch(value -> (value != null) == resource.contains("list"));
    }

    private void writeParquet(String query, String options) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "COPY (" + query + ") TO '" + directory.resolve("t.parquet") + "' (FORMAT parquet" + options + ")");
        }
    }

    /** Returns the parent's file and then the child's, as a worker receives them. */
    private List<TableFile> parseFiles(String childKeys) throws IOException {
        Path manifest = Files.writeString(directory.resolve("release.yaml"), """
                release: dr1
                tables:
                  - {name: object, kind: partitioned, files: [t.parquet], id_column: id}
                  - {name: detection, kind: child, parent: object, %s}
                """.formatted(childKeys));
        return ManifestParser.parseManifest(manifest).tables().stream()
                .flatMap(table -> table.files().stream())
                .map(file -> InputSplits.getFile(InputSplits.describeFile(0, file)))
                .toList();
    }

    /** Reads arrays as text. */
    private static List<List<Object>> readRows(TableFile file) {
        FileLayout layout = TableFiles.inspect(file);
        List<ColumnSchema> columns = layout.columns().stream()
                .map(column -> column.type().isArray() ? column.withType(DataType.VARCHAR) : column)
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        layout.splits()
                .forEach(split -> TableFiles.read(file, split, columns, batch -> rows.addAll(Batches.toRows(batch))));
        return rows;
    }
}

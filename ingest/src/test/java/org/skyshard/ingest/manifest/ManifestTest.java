package org.skyshard.ingest.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.unit.InputSplits;

class ManifestTest {
    private static final String VALID = """
            release: dr1
            tables:
              - {name: star, kind: partitioned, files: [star.csv], id_column: id, ra_column: ra, dec_column: dec}
              - name: epoch
                kind: child
                files: ["epoch/*.csv"]
                parent: Star
                parent_id_column: star_id
                columns: [{name: FLUX, type: real, unit: nJy}]
            """;

    @TempDir
    Path directory;

    @BeforeEach
    void writeFiles() throws IOException {
        writeFile("star.csv", "ID,RA,Dec\n1,10,20\n");
        writeFile("epoch/a.csv", "star_id,flux,note,x\n,1,,1\n");
        writeFile("epoch/b.csv", "X,note,flux,star_id\n1.5,late,2,1.0\n");
        writeFile("epoch/.hidden.csv", "");
    }

    @Test
    void mergesTheTypesOfFilesAndAppliesOverrides() throws IOException {
        List<TableSchema> tables = resolveSchemas(VALID);
        assertThat(ColumnTypes.getTypes(tables.getFirst().columns()))
                .containsExactly(DataType.BIGINT, DataType.DOUBLE, DataType.DOUBLE);
        assertThat(tables.getLast().parent()).isEqualTo("star");
        assertThat(tables.getLast().columns())
                .containsExactly(
                        new ColumnSchema("star_id", DataType.BIGINT, "", "meta.id.parent", ""),
                        new ColumnSchema("flux", DataType.REAL, "nJy", "", ""),
                        new ColumnSchema("note", DataType.VARCHAR),
                        new ColumnSchema("x", DataType.DOUBLE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "delimiter: \"\\t\", column_names: [id, ra, dec]",
                "delimiter: TAB, column_names: 'id, ra,dec'",
                "delimiter: '\\t', column_names: [id, ra, dec]"
            })
    void passesReadOptionsToTheSplitsOfOneTable(String keys) throws IOException {
        LoadManifest manifest =
                parseWithTableKeys("format: csv, header: no, skip_lines: 2, empty_lines: keep, " + keys);
        TableFile file = manifest.tables().getFirst().files().getFirst();
        assertThat(InputSplits.getFile(InputSplits.describeFile(0, file)).options())
                .isEqualTo(new ReadOptions(
                        ReadOptions.Format.CSV,
                        '\t',
                        false,
                        2,
                        List.of("id", "ra", "dec"),
                        ReadOptions.EmptyLines.KEEP));
        assertThat(manifest.tables().getLast().files())
                .extracting(TableFile::options)
                .containsOnly(ReadOptions.NONE);
    }

    @Test
    void identifiesAStoredLoadByItsReadOptions() throws IOException {
        assertThat(parseWithTableKeys("skip_lines: 1").toString())
                .isNotEqualTo(parseWithTableKeys("skip_lines: 2").toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format: xlsx",
                "delimiter: ab",
                "delimiter: ''",
                "header: 0",
                "header: [true]",
                "skip_lines: -1",
                "column_names: [a, a]"
            })
    void locatesAnInvalidReadOption(String entry) {
        assertThatThrownBy(() -> parseWithTableKeys(entry))
                .hasMessageContainingAll("line 3, column", entry.replaceFirst(":.*", " must be"));
    }

    private LoadManifest parseWithTableKeys(String keys) throws IOException {
        return ManifestParser.parseManifest(
                Files.writeString(directory.resolve("options.yaml"), VALID.replace("dec}", "dec, " + keys + "}")));
    }

    @Test
    void resolvesOrderColumnsFromAListOrOneName() throws IOException {
        assertThat(resolveSchemas(VALID).getLast().orderColumns()).isEmpty();
        assertThat(resolveSchemas(VALID + "    order_by: [X, flux]").getLast().orderColumns())
                .containsExactly(3, 1);
        assertThat(resolveSchemas(VALID + "    order_by: note").getLast().orderColumns())
                .containsExactly(2);
    }

    @Test
    void resolvesArrayTypesExceptInOrderColumns() throws IOException {
        String manifest = VALID.replace("type: real", "type: 'float32[]'");
        assertThat(resolveSchemas(manifest).getLast().columns().get(1).type()).isEqualTo(DataType.REAL_ARRAY);
        assertThatThrownBy(() -> resolveSchemas(manifest + "    order_by: flux"))
                .hasMessageContaining("the order_by column 'flux' is REAL[], but must be scalar");
    }

    @Test
    void resolvesIndexesOtherThanThatOfTheParentId() throws IOException {
        assertThat(resolveSchemas(VALID + "    indexes: [NOTE, star_id, [note, star_id]]")
                        .getLast()
                        .secondaryIndexes())
                .containsExactly(List.of(2), List.of(2, 0));
    }

    @Test
    void rejectsAColumnOfFractionsInOneFileAndTextInAnother() throws IOException {
        writeFile("epoch/c.csv", "x,note,flux,star_id\nunknown,,2,1\n");
        assertThatThrownBy(() -> resolveSchemas(VALID))
                .hasMessageStartingWith("epoch/c.csv: the column x is VARCHAR, but DOUBLE in the files before it");
    }

    @Test
    void requiresADeclaredTypeForTextAmongNumbers() throws IOException {
        writeFile("epoch/b.csv", "X,note,flux,star_id\n1.5,,2,1\n2.5,,2,1\n2..5,,2,1\n");
        assertThatThrownBy(() -> resolveSchemas(VALID))
                .hasMessageStartingWith("epoch/b.csv, row 3, column X: '2..5' is text");
        assertThat(resolveSchemas(VALID.replace("nJy}", "nJy}, {name: x, type: varchar}"))
                        .getLast()
                        .columns())
                .contains(new ColumnSchema("x", DataType.VARCHAR));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "release: dr1 | release: a/b | line 1, column 10: the name 'a/b' must be",
                "release: dr1 | overlap_arcsec: 1 | line 1, column 1: the manifest lacks the required key 'release'",
                "tables: | overlap_arcsec: -1~tables: | line 2, column 17: overlap_arcsec must be a number",
                "[star.csv], | [star.csv, | invalid YAML: expected ',' or ']'",
                "kind: child | kind: children | line 5, column 11: unknown kind 'children'",
                "kind: child | kinds: child | line 5, column 5: unknown key 'kinds'",
                "kind: child | name: again | line 5, column 5: duplicate key 'name'",
                "name: epoch | name: STAR | line 4, column 11: duplicate table name 'STAR'",
                "parent: Star | parent: epoch | line 7, column 13: the parent 'epoch' is not a partitioned table",
                ", dec_column: dec | `` | line 3, column 5: a table lacks the required key 'dec_column'",
                "ra_column: ra | ra_column: alpha | line 3, column 82: star.csv has no column 'alpha'; its columns are ID, RA, Dec",
                "parent: Star | parent: Star~    order_by: [x, time] | line 8, column 19: epoch/a.csv has no column 'time'",
                "parent: Star | parent: Star~    order_by: [x, X] | line 8, column 19: order_by lists the column 'X' twice",
                "parent: Star | parent: Star~    order_by: [[x]] | a column of order_by must be a single value",
                "id_column: id, | id_column: id, order_by: ra, | order_by applies only to a table of kind child",
                "parent: Star | parent: Star~    indexes: [visit] | line 8, column 15: epoch/a.csv has no column 'visit'",
                "parent: Star | parent: Star~    indexes: [[star_id, x]] | line 8, column 25: the indexed column 'x' is DOUBLE",
                "parent: Star | parent: Star~    indexes: [[note, NOTE]] | an index lists the column 'NOTE' twice",
                "parent: Star | parent: Star~    indexes: [note, [note]] | indexes lists the index on [note] twice",
                "parent: Star | parent: Star~    indexes: [[]] | line 8, column 15: the list is empty, but needs a column of an index",
                "type: real | type: 'real[][]' | unknown type 'real[][]'",
                "type: real | type: money | line 9, column 34: unknown type 'money'",
                "*.csv | *.fits | line 6, column 13: no file matches 'epoch/*.fits'",
                "[star.csv] | [star.csv, epoch/../s*.csv] | line 3, column 55: the file star.csv is listed twice",
                "\"epoch/*.csv\" | epoch, star.csv | star.csv: has the column ID, which epoch/a.csv lacks"
            })
    void namesTheCauseAndPosition(String original, String replacement, String message) {
        assertThatThrownBy(() -> resolveSchemas(VALID.replace(original, replacement.replace('~', '\n'))))
                .isInstanceOf(SkyshardException.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"collection", "collection/main", "collection/main/dataset", "collection/main/**/Npix=*.parquet"})
    void findsOnlyTheDataFilesOfAHatsCatalog(String pattern) throws IOException {
        writeFile("collection/collection.properties", "hats_primary_table_url=main\n");
        for (String name : List.of(
                "main/properties",
                "main/dataset/_metadata",
                "main/dataset/data_thumbnail.parquet",
                "main/dataset/Norder=0/Dir=0/Npix=4.parquet",
                "main/dataset/Norder=1/Dir=0/Npix=9.parquet",
                "margin/dataset/Norder=0/Dir=0/Npix=4.parquet")) {
            writeFile("collection/" + name, "");
        }
        assertThat(new FilePatterns(directory).findFiles(List.of(new ManifestValue(pattern, ""))))
                .extracting(TableFile::name)
                .containsExactly(
                        "collection/main/dataset/Norder=0/Dir=0/Npix=4.parquet",
                        "collection/main/dataset/Norder=1/Dir=0/Npix=9.parquet");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rad", "15deg", "hourangle", "mrad", "deg/s", "h:m:s"})
    void rejectsAPositionInAnotherUnitInALaterFile(String unit) throws IOException {
        String manifest = VALID.replace("[star.csv]", "[star.csv, star.tbl]");
        writeFile("star.tbl", formatIpacStar("ra", unit));
        assertThatThrownBy(() -> resolveSchemas(manifest))
                .hasMessageStartingWith("star.tbl: the ")
                .hasMessageContaining("has the unit " + unit + ", but ");
        assertThat(resolveSchemas(manifest.replace("dec}", "dec, columns: [{name: ra, unit: deg}]}")))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deg", "Degrees", "Angle[deg]", "decimal degrees", "deg (J2000)", "---", ""})
    void acceptsSpellingsOfDegrees(String unit) throws IOException {
        writeFile("star.csv", formatIpacStar("ra", unit));
        assertThat(resolveSchemas(VALID)).hasSize(2);
    }

    @Test
    void rejectsAColumnWhoseUnitDiffersBetweenFiles() throws IOException {
        String manifest = "release: dr1\ntables: [{name: t, kind: replicated, files: [a.tbl, b.tbl]}]";
        writeFile("a.tbl", formatIpacStar("pm", "mas / yr"));
        writeFile("b.tbl", formatIpacStar("pm", "mas.yr**-1"));
        assertThat(resolveSchemas(manifest)).hasSize(1);
        writeFile("b.tbl", formatIpacStar("pm", "arcsec/yr"));
        assertThatThrownBy(() -> resolveSchemas(manifest))
                .hasMessageStartingWith("b.tbl: the column pm has the unit arcsec/yr, but mas / yr");
    }

    @Test
    void rejectsFloatingPointParentIdsOfAParentWithTextIds() throws IOException {
        writeFile("star.csv", "ID,RA,Dec\n1,10,20\n1A,10,20\n");
        assertThatThrownBy(() -> resolveSchemas(VALID))
                .hasMessageContaining("the parent ID 'star_id' is DOUBLE, but the parent's ID is VARCHAR");
        writeFile("epoch/b.csv", "X,note,flux,star_id\n1.5,late,2,1\n");
        assertThat(resolveSchemas(VALID).getLast().columns().getFirst().type()).isEqualTo(DataType.VARCHAR);
    }

    /** Each file of a dataset has the range of its whole batch, which fits only a batch that is in one file. */
    @Test
    void omitsARangeIndexThatSomeFilesLack() throws Exception {
        String yaml = "release: dr1\ntables: [{name: t, kind: replicated, files: ['*.parquet']}]";
        writeRangeIndex("a.parquet", 2);
        writeRangeIndex("b.parquet", 2);
        assertThat(resolveSchemas(yaml).getFirst().columns()).hasSize(2);
        writeRangeIndex("c.parquet", 1);
        assertThat(resolveSchemas(yaml).getFirst().columns()).hasSize(1);
    }

    private void writeRangeIndex(String name, int rowCount) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    COPY (FROM range(%d)) TO '%s'
                    (KV_METADATA {pandas: '{"index_columns": [{"kind": "range", "name": "row", "start": 0, "stop": 2, "step": 1}]}'})""".formatted(rowCount, directory.resolve(name)));
        }
    }

    private static String formatIpacStar(String column, String unit) {
        return "|  id|   dec|%16s|\n|long|double|%16s|\n|    |   deg|%16s|\n    2    1.5 %16s\n"
                .formatted(column, "double", unit, "2.5");
    }

    private List<TableSchema> resolveSchemas(String yaml) throws IOException {
        LoadManifest manifest = ManifestParser.parseManifest(writeFile("release.yaml", yaml));
        return SchemaResolver.resolveSchemas(
                manifest,
                manifest.tables().stream()
                        .map(table -> table.files().stream()
                                .map(file -> InputSplits.toLayout(InputSplits.inspectFiles(
                                                UnitRequest.newBuilder()
                                                        .addSplits(InputSplits.describeFile(0, file))
                                                        .build(),
                                                List.of(),
                                                false)
                                        .getFiles(0)
                                        .getColumns()))
                                .toList())
                        .toList(),
                Map.of());
    }

    private Path writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), text);
    }
}

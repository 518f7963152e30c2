package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.ingest.reader.CsvFormatTest.getRows;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.fits.FitsTableWriter;
import uk.ac.starlink.table.ColumnInfo;
import uk.ac.starlink.table.RowListStarTable;

class TableFilesTest {
    private static final String FIELDS =
            "<FIELD name='id' datatype='short' unit='m' ucd='meta.id'><VALUES null='-1'/></FIELD><FIELD name='flag' datatype='bit'/>";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4", "brotli", "zstd, PARQUET_VERSION v2"})
    void readsEveryParquetTypeAndCodec(String options) throws SQLException {
        Path path = writeParquet("""
                SELECT -1::TINYINT a, 4294967295::UINTEGER b, 18446744073709551615::UBIGINT c, 1.25::DECIMAL(9,2) d,
                       1.5::REAL "e.f", true g, 'é' h, DATE '1970-01-02' i, TIMESTAMP_MS '1969-12-31 23:59:59' j,
                       [1, NULL] k, {'x': 2.5::DOUBLE} l
                UNION ALL SELECT NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL""", "COMPRESSION " + options);
        TableFiles.Table table = TableFiles.readTable(path, "t", Long.MAX_VALUE);
        assertThat(String.join(" ", ColumnNames.getNames(table.columns()))).isEqualTo("a b c d e.f g h i j k l.x");
        assertThat(getRows(table).getFirst())
                .containsExactly(
                        -1,
                        4294967295L,
                        new BigInteger("18446744073709551615"),
                        1.25,
                        1.5f,
                        true,
                        "é",
                        86_400_000_000L,
                        -1_000_000L,
                        "[1, null]",
                        2.5);
        assertThat(getRows(table).getLast()).containsOnlyNulls();
    }

    @Test
    void appliesMaskColumnsOnlyInAstropyFiles() throws SQLException {
        String query =
                "SELECT * FROM (VALUES (1, true, 'a', false), (2, false, 'b', true)) t(n, \"n.mask\", s, \"s.mask\")";
        Path path = writeParquet(query, "KV_METADATA {table_meta_yaml: 'datatype: []'}");
        assertThat(getRows(TableFiles.readTable(path, "t", Long.MAX_VALUE)))
                .containsExactly(Arrays.asList(null, "a"), Arrays.asList(2, null));
        assertThat(getRows(TableFiles.readTable(writeParquet(query, "COMPRESSION snappy"), "t", Long.MAX_VALUE))
                        .getFirst())
                .containsExactly(1, true, "a", false);
    }

    /** Metadata that does not fit the rows is stale. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "id" | 1589 | [z, id] [[0, 17], [1, 803]]
            null | 1589 | [z] [[0], [1]]
            "Z" | 1589 | [z] [[0], [1]]
            "id" | 1590 | [z] [[0], [1]]
            "id | 1589 | [z] [[0], [1]]
            """)
    void readsANamedRangeIndexOfPandas(String name, int stop, String expected) throws SQLException {
        TableFiles.Table table = TableFiles.readTable(writeRangeIndex(name, stop), "t", Long.MAX_VALUE);
        assertThat(ColumnNames.getNames(table.columns()) + " " + getRows(table)).isEqualTo(expected);
    }

    @Test
    void readsOnlyTheRangeIndexOfALaterSplitAsAnotherType() throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        TableFiles.read(
                new TableFile(writeRangeIndex("\"id\"", 1589), "t"),
                new FileSplit(1, 1, 0, Long.MAX_VALUE, false, DateOrder.UNKNOWN, 0),
                List.of(new ColumnSchema("ID", DataType.VARCHAR)),
                batch -> rows.addAll(Batches.toRows(batch)));
        assertThat(rows).containsExactly(List.of("803"));
    }

    @Test
    void readsSignExtendedUnsignedValues() throws IOException, SQLException {
        Path path = writeParquet("FROM (VALUES (200::UTINYINT, 50000::USMALLINT), (7, 7))", "COMPRESSION uncompressed");
        String data = Files.readString(path, StandardCharsets.ISO_8859_1);
        String extended = data.replace("\u00c8\0\0\0\7", "\u00c8\u00ff\u00ff\u00ff\7")
                .replace("P\u00c3\0\0\7", "P\u00c3\u00ff\u00ff\7");
        assertThat(extended).isNotEqualTo(data);
        assertThat(getRows(readTable(extended.getBytes(StandardCharsets.ISO_8859_1))))
                .hasToString("[[200, 50000], [7, 7]]");
    }

    private Path writeRangeIndex(String name, int stop) throws SQLException {
        return writeParquet("SELECT z FROM range(2) t(z)", """
                KV_METADATA {pandas: '{"index_columns": [{"kind": "range", "name": %s, "start": 17, "stop": %d, "step": 786}]}'}""".formatted(name, stop));
    }

    /** Pyarrow serialized the schema of a: duration[s], b: duration[ms], c: int64 and d: struct of e: duration[ns]. */
    @Test
    void readsTheResolutionOfArrowDurationsAsTheirUnit() throws SQLException {
        String schema =
                "/////ygBAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAQAAADMAAAAkAAAAFgAAAAEAAAAVP//"
                        + "/wAAAQ0UAAAAGAAAAAQAAAABAAAAEAAAAAEAAABkAAAAgP///3z///8AAAESEAAAABQAAAAEAAAAAAAAAAEAAABlAAAAbv///wAA"
                        + "AwCk////AAABAhAAAAAcAAAABAAAAAAAAAABAAAAYwAAAAgADAAIAAcACAAAAAAAAAFAAAAA2P///wAAARIQAAAAGAAAAAQAAAAA"
                        + "AAAAAQAAAGIAAAAEAAQABAAAABAAFAAIAAYABwAMAAAAEAAQAAAAAAABEhAAAAAYAAAABAAAAAAAAAABAAAAYQAGAAgABgAGAAAA"
                        + "AAAAAA==";
        String query = "SELECT 1::BIGINT a, a AS b, a AS c, {'e': a} d";
        Path path = writeParquet(query, "KV_METADATA {'ARROW:schema': '" + schema + "'}");
        assertThat(TableFiles.inspect(new TableFile(path, "t")).columns())
                .extracting(ColumnSchema::unit)
                .containsExactly("s", "ms", "", "ns");
        path = writeParquet(query, "KV_METADATA {'ARROW:schema': '" + schema.substring(0, 100) + "'}");
        assertThat(TableFiles.inspect(new TableFile(path, "t")).columns())
                .extracting(ColumnSchema::unit)
                .containsOnly("");
    }

    @Test
    void readsIntervalsAndTimesBeyondOneDayAsIsoDurations() throws SQLException {
        Path path = writeParquet(
                "SELECT INTERVAL '14 months 3 days 90.5 seconds' a, TIME '24:00:00' b, TIME '12:30:01' c",
                "COMPRESSION snappy");
        assertThat(getRows(TableFiles.readTable(path, "t", Long.MAX_VALUE)))
                .containsExactly(List.of("P14M3DT1M30.5S", "PT24H", "12:30:01"));
    }

    @Test
    void parquetSplitsHoldEveryRowOnce() throws SQLException {
        TableFile file = new TableFile(
                writeParquet(
                        "SELECT i, hash(i)::DOUBLE x, CASE WHEN i % 7 > 0 THEN i END n FROM range(3000000) t(i)",
                        "COMPRESSION uncompressed"),
                "t");
        FileLayout layout = TableFiles.inspect(file);
        assertThat(layout.splits()).hasSizeGreaterThan(1);
        AtomicLong nextRow = new AtomicLong();
        for (FileSplit split : layout.splits()) {
            assertThat(split.firstRow()).isEqualTo(nextRow.get());
            TableFiles.read(file, split, List.of(new ColumnSchema("N", DataType.BIGINT)), batch -> {
                long firstRow = nextRow.getAndAdd(batch.rowCount());
                assertThat(IntStream.range(0, batch.rowCount())
                                .allMatch(row -> Objects.equals(
                                        batch.getColumn(0).getObject(row),
                                        (firstRow + row) % 7 > 0 ? (Object) (firstRow + row) : null)))
                        .isTrue();
            });
        }
        assertThat(nextRow).hasValue(3_000_000);
        assertThatThrownBy(() -> TableFiles.read(
                        file, layout.splits().getFirst(), List.of(new ColumnSchema("i", DataType.SMALLINT)), _ -> {}))
                .hasMessage("t, row 32769, column i: '32768' is not a valid SMALLINT");
        assertThatThrownBy(() -> TableFiles.readTable(file.path(), "t", 1 << 20))
                .hasMessageContaining("limit of 1048576 decoded bytes");
    }

    @Test
    void readsFits() throws IOException {
        ColumnInfo id = new ColumnInfo("Id", Long.class, "");
        id.setNullable(true);
        RowListStarTable source = new RowListStarTable(
                new ColumnInfo[] {id, new ColumnInfo("v", float[].class, ""), new ColumnInfo("s", String.class, "")});
        source.addRow(new Object[] {(1L << 60) + 1, new float[] {1, 2}, "ab"});
        source.addRow(new Object[] {null, new float[] {3, 4}, ""});
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new FitsTableWriter().writeStarTable(source, bytes);
        assertThat(getRows(readTable(bytes.toByteArray())))
                .containsExactly(List.of((1L << 60) + 1, "[1.0, 2.0]", "ab"), Arrays.asList(null, "[3.0, 4.0]", null));
        assertThatThrownBy(() -> readTable(Arrays.copyOf(bytes.toByteArray(), 2 * 2880 + 20)))
                .hasMessageContaining("truncated");
    }

    @Test
    void readsEcsvInUtf8AndRejectsMalformedValues() throws IOException {
        String text = """
                # %ECSV 1.0
                # ---
                # datatype:
                # - {name: id, datatype: uint64}
                # - {name: x, unit: deg, datatype: float32}
                # - {name: s, datatype: string}
                id x s
                18446744073709551615 0.1 "a é"
                "" "" ""
                """;
        TableFiles.Table table = readTable(text);
        assertThat(table.columns().get(1)).isEqualTo(new ColumnSchema("x", DataType.REAL, "deg", "", ""));
        assertThat(getRows(table))
                .containsExactly(
                        List.of(new BigInteger("18446744073709551615"), 0.1f, "a é"), Arrays.asList(null, null, null));
        assertThatThrownBy(() -> readTable(text.replace("0.1", "0,1")))
                .hasMessage("t, row 1, column x: '0,1' is not a valid REAL");
    }

    @Test
    void readsVoTablesWithAstropysBits() throws IOException {
        List<List<Object>> expected = List.of(List.of(7, true), Arrays.asList(null, false));
        TableFiles.Table table = readTable(
                formatVoTable("<TABLEDATA><TR><TD>7</TD><TD>1</TD></TR><TR><TD>-1</TD><TD>0</TD></TR></TABLEDATA>"));
        assertThat(table.columns().getFirst()).isEqualTo(new ColumnSchema("id", DataType.SMALLINT, "m", "meta.id", ""));
        assertThat(getRows(table)).isEqualTo(expected);
        String stream = Base64.getEncoder().encodeToString(new byte[] {0, 0, 7, 8, (byte) 0x80, 0, 0, 0});
        assertThat(getRows(readTable(
                        formatVoTable("<BINARY2><STREAM encoding='base64'>" + stream + "</STREAM></BINARY2>"))))
                .isEqualTo(expected);
    }

    @Test
    void readsIpacTables() throws IOException {
        String header = """
                \\fixlen = T
                \\ A comment
                |   name|        id|           ra|
                |      c|       int|         real|
                |       |          |          deg|
                |   null|       -99|             |
                """;
        String rows = """
                 NGC 224 4294967296 10.6847083333
                 null           -99
                """;
        TableFiles.Table table = readTable(header + rows);
        assertThat(table.columns().getLast()).isEqualTo(new ColumnSchema("ra", DataType.DOUBLE, "deg", "", ""));
        assertThat(getRows(table))
                .containsExactly(List.of("NGC 224", 4294967296L, 10.6847083333), Arrays.asList(null, null, null));
        assertThatThrownBy(() -> readTable(header + rows.replace("-99", "1.5")))
                .hasMessage("t, row 2, column id: '1.5' is not a valid BIGINT");
        assertThatThrownBy(() -> readTable(header + rows.replace(" 42", "142")))
                .hasMessageContaining("line 7 has a value that crosses");
        for (String text : List.of("|-id|--x|\n   1 2.5", "| id | x |\n| 1 | 2.5 |")) {
            assertThat(getRows(readTable(text)).getFirst()).endsWith(1L, 2.5);
        }
    }

    @Test
    void rejectsAnIpacTableThatEndsInsideARow() throws IOException {
        String text = "|  id|      dec|\n    1 30.123456";
        assertThat(getRows(readTable(text))).containsExactly(List.of(1L, 30.123456));
        assertThat(getRows(readTable(text.replace("3456", "\n")))).containsExactly(List.of(1L, 30.12));
        assertThatThrownBy(() -> readTable(text.replace("3456", "")))
                .hasMessageStartingWith("t: the file is truncated: line 2 has 11 of 15 characters");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "table_meta_yaml: 'datatype: [{name: ra, unit: rad, datatype: float64}]'",
                "'IVOA.VOTable-Parquet.content': '<VOTABLE><RESOURCE><TABLE><FIELD name=\"ra\" datatype=\"double\""
                        + " unit=\"rad\"/></TABLE></RESOURCE></VOTABLE>', table_meta_yaml: '['"
            })
    void readsTheUnitsOfParquetColumns(String metadata) throws SQLException {
        Path path = writeParquet("SELECT 1.5::DOUBLE ra", "KV_METADATA {" + metadata + "}");
        assertThat(TableFiles.inspect(new TableFile(path, "t")).columns())
                .containsExactly(new ColumnSchema("ra", DataType.DOUBLE, "rad", "", ""));
    }

    @Test
    void readsMachineReadableTables() throws IOException {
        String text = """
                Title: Targets
                Table: Magnitudes
                %s
                Byte-by-byte Description of file: table.dat
                %2$s
                   Bytes Format Units Label Explanations
                %2$s
                   1-  7 A7     ---   Name  Designation
                   9- 12 F4.1   mag   Vmag  ? Magnitude
                %2$s
                Notes:
                %2$s
                NGC 224  3.4
                M33        \s
                """.formatted("=".repeat(80), "-".repeat(80));
        assertThat(getRows(readTable(text))).containsExactly(List.of("NGC 224", 3.4), Arrays.asList("M33", null));
        assertThatThrownBy(() -> readTable(text.replace(" 3.4", " 3,4"))).hasMessageContaining("3,4");
    }

    @Test
    void readsMrtRowsInUtf8WithoutTrailingSpaces() throws IOException {
        String text = """
                Title:
                Byte-by-byte Description of file: table.dat
                %1$s
                   Bytes Format Units Label Explanations
                %1$s
                   1-  5 F5.2   mag   x     [-10/9]?=-9 A magnitude, whose description
                                            2 A2 star continues
                   7- 11 F5.2   mag   y     ?=0 Another
                  13- 18 A6     ---   name  Designation
                %1$s
                Note (1): None
                %1$s
                -9.00  0.50 η Car
                -9.50  0.00
                """.formatted("-".repeat(80));
        TableFiles.Table table = readTable(text);
        assertThat(table.columns().getFirst().description())
                .isEqualTo("A magnitude, whose description 2 A2 star continues");
        assertThat(getRows(table)).containsExactly(Arrays.asList(null, 0.5, "η Car"), Arrays.asList(-9.5, null, null));
        assertThat(getRows(readTable(text + "  \n\n"))).hasSize(2);
        assertThatThrownBy(() -> readTable(text.strip())).hasMessageContaining("the file is truncated");
        assertThatThrownBy(() -> readTable(text.replace("-9.50 ", "-9.505"))).hasMessageContaining("at position 6");
    }

    @Test
    void readsGaiasNullInEcsvStringsOnlyIfNumbersHaveIt() throws IOException {
        String text = """
                # %ECSV 1.0
                # ---
                # delimiter: ','
                # datatype: [{name: x, datatype: int32}, {name: s, datatype: string}]
                x,s
                1,null
                null,"null"
                """;
        assertThat(getRows(readTable(text))).containsExactly(Arrays.asList(1, null), Arrays.asList(null, "null"));
        assertThat(getRows(readTable(text.replace("null,", "2,"))).getFirst()).containsExactly(1, "null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"9007199254740992::DOUBLE", "16777216::REAL"})
    void rejectsAFloatingPointValueThatIdentifiesNoInteger(String value) throws SQLException {
        TableFile file = new TableFile(
                writeParquet("SELECT unnest([" + value + " - 1, " + value + "]) id", "COMPRESSION snappy"), "t");
        FileSplit split = TableFiles.inspect(file).splits().getFirst();
        assertThatThrownBy(
                        () -> TableFiles.read(file, split, List.of(new ColumnSchema("id", DataType.BIGINT)), _ -> {}))
                .hasMessageContainingAll("row 2", "too large to identify one BIGINT");
    }

    @Test
    void readsAParquetColumnThatANestedFieldPrecedesOrSpacesSurround() throws SQLException {
        TableFile file =
                new TableFile(writeParquet("SELECT [{'ra': 1}] lc, 2 ra, 3 \" mag\"", "COMPRESSION snappy"), "t");
        List<List<Object>> rows = new ArrayList<>();
        for (String name : List.of("ra", "mag")) {
            TableFiles.read(
                    file,
                    TableFiles.inspect(file).splits().getFirst(),
                    List.of(new ColumnSchema(name, DataType.INTEGER)),
                    batch -> rows.addAll(Batches.toRows(batch)));
        }
        assertThat(rows).containsExactly(List.of(2), List.of(3));
    }

    @Test
    void boundsTheBatchesOfLongParquetLists() throws SQLException {
        Path path = writeParquet("SELECT range(i, i + 1500) x FROM range(1000) t(i)", "COMPRESSION snappy");
        assertThat(TableFiles.readTable(path, "t", Long.MAX_VALUE).batches())
                .allSatisfy(batch -> assertThat(Batches.getByteSize(batch)).isLessThan(4 << 20));
    }

    @Test
    void boundsTheBatchesOfLongTextValues() throws IOException {
        assertThat(readTable("id,x\n" + ("1," + "x".repeat(30_000) + "\n").repeat(500))
                        .batches())
                .allSatisfy(batch -> assertThat(Batches.getByteSize(batch)).isLessThan(8 << 20));
    }

    @Test
    void quotesAmbiguousStringsInArrays() throws SQLException {
        Path path = writeParquet("SELECT [['a', 'b, c', '', 'null', NULL]] x", "COMPRESSION snappy");
        assertThat(getRows(TableFiles.readTable(path, "t", Long.MAX_VALUE)))
                .containsExactly(List.of("[[a, \"b, c\", \"\", \"null\", null]]"));
    }

    @Test
    void rejectsMalformedVoTableCells() {
        assertThatThrownBy(() -> readTable(formatVoTable("<TABLEDATA><TR><TD>70000</TD><TD>1</TD></TR></TABLEDATA>")))
                .hasMessage("t, row 1, column id: '70000' is not a valid SMALLINT");
        assertThatThrownBy(() -> readTable(formatVoTable("<TABLEDATA><TR><TD>7</TD></TR></TABLEDATA>")))
                .hasMessage("t: row 1 has 1 cells, but the table has 2 fields");
    }

    @Test
    void readsNothingOutsideAVoTable() throws IOException {
        String other =
                Files.writeString(directory.resolve("other"), "7").toUri().toString();
        assertThatThrownBy(() -> readTable(formatVoTable("<BINARY><STREAM href='" + other + "'/></BINARY>")))
                .hasMessageContaining("href is not read");
        String rows = formatVoTable("<TABLEDATA><TR><TD>&e;</TD><TD>1</TD></TR></TABLEDATA>");
        assertThatThrownBy(() -> readTable("<!DOCTYPE VOTABLE [<!ENTITY e SYSTEM '" + other + "'>]>" + rows))
                .hasMessageContaining("external XML entities are not read");
        assertThat(getRows(readTable("<!DOCTYPE VOTABLE SYSTEM '" + other + "'>" + rows.replace("&e;", "7"))))
                .containsExactly(List.of(7, true));
    }

    private static String formatVoTable(String data) {
        return "<VOTABLE xmlns='http://www.ivoa.net/xml/VOTable/v1.3'><RESOURCE><TABLE>" + FIELDS + "<DATA>" + data
                + "</DATA></TABLE></RESOURCE></VOTABLE>";
    }

    private TableFiles.Table readTable(String text) throws IOException {
        return readTable(text.getBytes(StandardCharsets.UTF_8));
    }

    private TableFiles.Table readTable(byte[] bytes) throws IOException {
        return TableFiles.readTable(Files.write(directory.resolve("t"), bytes), "t", Long.MAX_VALUE);
    }

    private Path writeParquet(String query, String options) throws SQLException {
        Path path = directory.resolve("t.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + path + "' (" + options + ")");
        }
        return path;
    }
}

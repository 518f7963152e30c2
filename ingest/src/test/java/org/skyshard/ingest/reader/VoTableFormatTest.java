package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.ingest.reader.CsvFormatTest.getRows;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.ingest.reader.input.TableFile;

class VoTableFormatTest {
    private static final String ID_FIELD = "<FIELD name='id' datatype='int'/>";
    private static final String ONE_ROW = "<DATA><TABLEDATA><TR><TD>7</TD></TR></TABLEDATA></DATA>";

    @ParameterizedTest
    @ValueSource(strings = {"BINARY", "BINARY2"})
    void rejectsAStreamThatEndsInsideARow(String encoding) {
        String fields = ID_FIELD + "<FIELD name='s' datatype='unicodeChar' arraysize='9*'/>"
                + "<FIELD name='b' datatype='bit' arraysize='9'/><FIELD name='v' datatype='short' arraysize='1x2'/>"
                + "<FIELD name='c' datatype='char'/>";
        String row =
                (encoding.equals("BINARY2") ? "00" : "") + "00000007" + "000000010061" + "0000" + "00010002" + "67";
        byte[] stream = HexFormat.of().parseHex(row.repeat(2000));
        assertThat(readRows(formatBinaryTable(fields, encoding, stream)))
                .hasSize(2000)
                .allSatisfy(values -> assertThat(values).startsWith(7, "a").endsWith("[1, 2]", "g"));
        for (int missingBytes = 1; missingBytes < row.length() / 2; missingBytes++) {
            String table = formatBinaryTable(fields, encoding, Arrays.copyOf(stream, stream.length - missingBytes));
            assertThatThrownBy(() -> readRows(table)).hasMessageContainingAll("stream is truncated", "row 1999");
        }
    }

    @Test
    void leavesNoThreadIfTheDocumentEndsInsideAStream() {
        String table = formatBinaryTable(ID_FIELD, "BINARY", new byte[400]);
        assertThatThrownBy(() -> readRows(table.substring(0, table.indexOf("</STREAM>"))))
                .hasMessageContaining("invalid XML");
        assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(thread -> thread.getName().equals("Stream reader"));
    }

    @Test
    void rejectsTheResultOfAFailedQuery() {
        String table = "<TABLE>" + ID_FIELD + ONE_ROW + "</TABLE><INFO name='QUERY_STATUS' value='%s'/>";
        assertThat(readRows(table.formatted("OVERFLOW"))).hasSize(1);
        assertThatThrownBy(() -> readRows(table.formatted("ERROR"))).hasMessageContaining("QUERY_STATUS=ERROR");
    }

    @Test
    void readsALaterTableOnlyIfTheFirstDeclaresItsFields() {
        String first = "<TABLE ID='a'>" + ID_FIELD + "</TABLE>";
        assertThat(readRows(first + "<TABLE>" + ID_FIELD.replace("id", "other") + ONE_ROW + "</TABLE>"))
                .isEmpty();
        assertThatThrownBy(() -> readRows(first + "<TABLE>" + ID_FIELD + ONE_ROW + "</TABLE>"))
                .hasMessageStartingWith("t: TABLE 2 has the columns of the first table");
        assertThat(readRows(first + "<TABLE ref='a'>" + ONE_ROW + "</TABLE>")).containsExactly(List.of(7));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            datatype='char' arraysize='1'> | NGC 224 | NGC 224
            datatype='char'> | NGC 224 | NGC 224
            datatype='double'><VALUES null='-99'/> | -99.0 | null
            datatype='double'><VALUES null='-99'/> | -99.5 | -99.5
            datatype='float'><VALUES null='99.99'/> | 99.990 | null
            datatype='float' arraysize='2'><VALUES null='-99'/> | 1.5 -99.0 | [1.5, null]
            datatype='float'> | -Inf | -Infinity
            datatype='int'><VALUES ref='v'/> | -1 | null
            """)
    void readsCell(String field, String text, String expected) {
        assertThat(readRows(formatCell(field, text))).hasToString("[[" + expected + "]]");
    }

    @Test
    void appliesTheNullValueToABinaryDouble() {
        String field = "<FIELD name='x' datatype='double'><VALUES null='-99'/></FIELD>";
        assertThat(readRows(formatBinaryTable(field, "BINARY", HexFormat.of().parseHex("c058c00000000000"))))
                .hasToString("[[null]]");
    }

    @Test
    void rejectsAFloatThatOverflows() {
        assertThatThrownBy(() -> readRows(formatCell("datatype='float'>", "1e50")))
                .hasMessage("t, row 1, column x: '1e50' is not a valid REAL");
        assertThatThrownBy(() -> readRows(formatCell("datatype='float' arraysize='2'>", "1.5 1e50")))
                .hasMessage("t, row 1, column x: '1e50' is not a valid REAL");
    }

    private static String formatCell(String field, String text) {
        return "<PARAM name='p' datatype='int' value='1'><VALUES ID='v' null='-1'/></PARAM><TABLE><FIELD name='x' "
                + field + "</FIELD>" + ONE_ROW.replace("7", text) + "</TABLE>";
    }

    private static String formatBinaryTable(String fields, String encoding, byte[] stream) {
        return "<TABLE>" + fields + "<DATA><" + encoding + "><STREAM encoding='base64'>\n"
                + Base64.getMimeEncoder().encodeToString(stream) + "\n</STREAM></" + encoding + "></DATA></TABLE>";
    }

    private static List<List<Object>> readRows(String resource) {
        String text = "<VOTABLE><RESOURCE>" + resource + (resource.contains("</TABLE>") ? "</RESOURCE></VOTABLE>" : "");
        return getRows(
                TableFiles.readTable(TableFile.wrapBytes(text.getBytes(StandardCharsets.UTF_8), "t"), Long.MAX_VALUE));
    }

    @Test
    void appendsTheTablesWithTheNameAndFieldsOfTheFirst() {
        String text = "<TABLE name='a'>" + ID_FIELD + ONE_ROW + "</TABLE>";
        String empty = "<TABLE name='a'>" + ID_FIELD + "</TABLE>";
        String binary = formatBinaryTable(ID_FIELD, "BINARY", new byte[8]).replace("<TABLE>", "<TABLE name='a'>");
        String other = text.replace("'id'", "'other'");
        assertThat(readRows(empty + text + other + binary + binary + text.replace("/>", "><VALUES null='7'/></FIELD>")))
                .hasToString("[[7], [0], [0], [0], [0], [null]]");
        assertThat(readRows(text + "<TABLE name='b'>" + ID_FIELD + "<DATA><TABLEDATA/></DATA></TABLE>"))
                .hasSize(1);
        assertThatThrownBy(() -> readRows(text + text.replace("'a'", "'b'")))
                .hasMessageContaining("do not share a name");
        assertThatThrownBy(() -> readRows(text + text.replace("'int'", "'int' unit='h'")))
                .hasMessageContaining("other types or units");
        assertThatThrownBy(() -> readRows(text + text.replace("'a'", "'a' nrows='2'")))
                .hasMessage("t: the table declares 2 rows, but holds 1");
    }

    @Test
    void identifiesAFieldWithoutANameByItsId() {
        String table = "<TABLE name='t'><FIELD ID='%s' datatype='int'/>" + ONE_ROW + "</TABLE>";
        assertThat(readRows(table.formatted("id") + table.formatted("flag"))).hasSize(1);
        assertThat(readRows(table.formatted("id") + "<TABLE name='t'>" + ID_FIELD + ONE_ROW + "</TABLE>"))
                .hasSize(2);
    }

    @Test
    void rejectsRowsWhoseTypesDifferFromThoseOfAnEarlierEmptyTable() {
        String start = "<TABLE name='t'>" + ID_FIELD;
        String empty = start.replace("'int'", "'float'") + "<DATA><TABLEDATA/></DATA></TABLE>";
        assertThatThrownBy(() -> readRows(start + "</TABLE>" + empty + start + ONE_ROW + "</TABLE>"))
                .hasMessageContaining("other types or units");
    }

    @Test
    void readsAnyNumberOfEscapesButLimitsDeclaredEntities() {
        assertThat(readRows(formatCell("datatype='char' arraysize='*'>", "&amp;".repeat(200_000))))
                .containsExactly(List.of("&".repeat(200_000)));
        for (String entities : List.of(
                "<!ENTITY b '" + "x".repeat(2000) + "'>", "<!ENTITY a 'x'><!ENTITY b '" + "&a;".repeat(300) + "'>")) {
            String text = "<!DOCTYPE VOTABLE [" + entities + "]><VOTABLE>" + "&b;".repeat(100) + "</VOTABLE>";
            assertThatThrownBy(
                            () -> TableFiles.inspect(TableFile.wrapBytes(text.getBytes(StandardCharsets.UTF_8), "t")))
                    .hasMessageContaining("entity");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "unicodeChar, 00000000 0000000200610020 00000002d83ddd2d 00000003006100000000",
        "char, 00000000 000000026120 00000004f09f94ad 00000003610000"
    })
    void keepsEmptyStringsAndTrailingSpacesOfAResult(String datatype, String cells) {
        String field = "<FIELD name='s' datatype='" + datatype + "' arraysize='*'/>";
        String symbol = Character.toString(0x1f52d);
        String table = formatBinaryTable(
                field, "BINARY2", HexFormat.of().parseHex("00" + cells.replace(" ", "00") + "8000000000"));
        String result = table.replace("<TABLE>", "<TABLE name='result'>");
        assertThat(readRows(result)).map(List::getFirst).containsExactly("", "a ", symbol, "a", null);
        for (String other : List.of(table, "<!-- Produced with astropy.io.votable version 7.1 -->" + result)) {
            assertThat(readRows(other)).map(List::getFirst).containsExactly(null, "a", symbol, "a", null);
        }
        assertThat(readRows(formatBinaryTable(field, "BINARY", HexFormat.of().parseHex(cells.replace(" ", "")))
                        .replace("<TABLE>", "<TABLE name='result'>")))
                .map(List::getFirst)
                .containsExactly(null, "a", symbol, "a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", " a b ", "?", "NaN", "12", "\n a\n"})
    void readsUnicodeCellsOfTabledataAsCharCells(String text) {
        String table = "<TABLE name='result'><FIELD name='c' datatype='char' arraysize='9*'/>"
                + "<FIELD name='u' datatype='unicodeChar' arraysize='*'><VALUES null='x'/></FIELD>" + ID_FIELD
                + "<DATA><TABLEDATA><TR><TD>" + text + "</TD><TD>" + text + "</TD><TD>7</TD></TR></TABLEDATA></DATA>"
                + "</TABLE>";
        List<Object> row = readRows(table).getFirst();
        assertThat(row).containsExactly(row.getFirst(), row.getFirst(), 7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "result"})
    void refusesLatin1InABinaryCell(String tableName) {
        String document = "<?xml version='1.0'?><VOTABLE><RESOURCE><TABLE name='" + tableName
                + "'><FIELD name='x' datatype='char' arraysize='*'/><DATA><BINARY><STREAM encoding='base64'>"
                + Base64.getEncoder().encodeToString(new byte[] {0, 0, 0, 3, 'o', (byte) 0xF6, 't'})
                + "</STREAM></BINARY></DATA></TABLE></RESOURCE></VOTABLE>";
        assertThatThrownBy(() -> TableFiles.readTable(
                        TableFile.wrapBytes(document.getBytes(StandardCharsets.UTF_8), "t"), Long.MAX_VALUE))
                .hasMessageContaining("neither ASCII nor UTF-8");
    }
}

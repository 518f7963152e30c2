package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.vector.Batches;

class CsvFormatTest {
    private static final String CLEAN = "id,ra,dec,name\n1152921504606846977,10.5,-20.25,Alpha\n2,,0.5,Gämma\n";
    private static final List<List<Object>> ROWS =
            List.of(List.of(1152921504606846977L, 10.5, -20.25, "Alpha"), Arrays.asList(2L, null, 0.5, "Gämma"));

    @TempDir
    Path directory;

    static Stream<String> createVariants() {
        return Stream.of(
                CLEAN,
                CLEAN.strip(),
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace('\n', '\r'),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(',', '|'),
                CLEAN.replace(",", " , "),
                CLEAN.replace("\n", ",,\n"),
                CLEAN.replace("\n", "\n\n,,,\n"),
                "sep=;\n" + CLEAN.replace(',', ';').replace('.', ','),
                "Targets, second run\n\n" + CLEAN,
                "# a 5\" aperture, \"quoted\n#\n" + CLEAN + "# end\n",
                "# " + CLEAN,
                "\"" + CLEAN.strip().replace(",", "\",\"").replace("\n", "\"\n\"") + "\"",
                CLEAN.replace(",,", ",NULL,"),
                CLEAN.replace(",,", ",nan,"),
                CLEAN.replace(",,", ",\\N,"),
                CLEAN.replace(",,", ",--,"),
                CLEAN.replace("-20.25", "\u22122.025D+01").replace("10.5", "+1.05e1"),
                CLEAN.replace("977,", "977.0,").replace("\n2,", "\n2.0,"),
                CLEAN.replace("name\n", "name\n,deg,deg,\n"),
                CLEAN.replace("name\n", "name\n ,h2,x,\n---,---,---,---\n").replace(',', '\t'),
                CLEAN.replace("Alpha\n", "Alpha\nid,ra,dec,name\n"));
    }

    @ParameterizedTest
    @MethodSource("createVariants")
    void readsAVariantLikeTheCleanFile(String text) throws IOException {
        TableFiles.Table table = readTable(text.getBytes(StandardCharsets.UTF_8));
        assertThat(ColumnNames.getNames(table.columns())).containsExactly("id", "ra", "dec", "name");
        assertThat(getRows(table)).isEqualTo(ROWS);
    }

    @Test
    void readsUtf16AndGzip() throws IOException {
        assertThat(getRows(readTable(CLEAN.getBytes(StandardCharsets.UTF_16)))).isEqualTo(ROWS);
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(CLEAN.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(getRows(readTable(compressed.toByteArray()))).isEqualTo(ROWS);
        assertThatThrownBy(() -> readTable(Arrays.copyOf(compressed.toByteArray(), 40)))
                .hasMessage("t: the file is truncated");
    }

    @Test
    void infersTypesFromEveryRow() throws IOException {
        String text = "a,b,c,d,e,f\n" + "1,007,true,2020-01-02,1,NA\n".repeat(5000)
                + "1.5,\"7x\",FALSE,1970-01-01 01:00:01+01:00,18446744073709551615,\"NA\"\nx1,,,,,\n"
                        .replace("x1", "inf");
        List<List<Object>> rows = getRows(readTable(text.getBytes(StandardCharsets.UTF_8)));
        assertThat(rows.getFirst()).containsExactly(1.0, "007", true, 1577923200_000_000L, BigInteger.ONE, null);
        assertThat(rows.get(5000))
                .containsExactly(1.5, "7x", false, 1_000_000L, new BigInteger("18446744073709551615"), "NA");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2024/02/03", "3.2.2024", "3 Feb 2024", "03-FEB-2024 00:00", "3 February 2024", "Feb 3, 2024"})
    void readsUnambiguousDates(String date) throws IOException {
        assertThat(getRows(readTable(("id;time\n1;" + date).getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of(1L, 1706918400_000_000L));
    }

    @Test
    void keepsDesignationsAsText() throws IOException {
        assertThat(getRows(readTable("name,note\n61,1.5\n61A,faint\n62,double\n".getBytes(StandardCharsets.UTF_8))))
                .containsExactly(List.of("61", "1.5"), List.of("61A", "faint"), List.of("62", "double"));
    }

    @Test
    void keepsAWordThatMeansNullOnlyAmongNumbers() throws IOException {
        assertThat(getRows(readTable("id,variability\n1,None\n2,None\n".getBytes(StandardCharsets.UTF_8)))
                        .getFirst())
                .containsExactly(1L, "None");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "a,b~1,2~3~4,5 | t: line 3 has 1 fields, but the header at line 1 has 2",
                "1.5,2.5~3.5,4.5 | t: line 1 holds values, but must be a header",
                "a,a~1,2 | t: two columns are named a",
                "a;b~1;1,234 | t, row 1, column b: '1,234' may have a thousands separator",
                "a,b~1,\"1,234.5\"~2,7.5 | t, row 1, column b: '1,234.5' may have a thousands separator",
                "a,b~1,2.5~2,1.2.3~3,4 | t, row 2, column b: '1.2.3' is text, but 2 other values",
                "a;b~1;2,5~2;#DIV/0!~3;4 | t, row 2, column b: '#DIV/0!' is text",
                "a,b~1,(2.5)~2,(1.5)~3,4 | t, row 1, column b: '(2.5)' is text",
                "a,b~1,2~2,3~Total,5 | t, row 3, column a: 'Total' is text",
                "a~1~2~3~4~5~6~7~8~9~1O | t, row 10, column a: '1O' is text",
                "a,b~1,2024-01-15~2,2024-02-30~3,2024-03-01 | t, row 2, column b: '2024-02-30' is text",
                "a,b~1,03/02/2024 | t, row 1, column b: '03/02/2024' does not show the order of day and month",
                "a,b~1,\"open~2,x | t: line 2 has a quote that is never closed",
                "a,b~1,é | t: the text is not valid UTF-8",
                "~~ | t: the file has no header"
            })
    void namesTheCauseOfAnUnreadableFile(String text, String message) {
        assertThatThrownBy(() -> readTable(text.replace('~', '\n').getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageStartingWith(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n"})
    void splitsNeverCutAQuotedLineBreak(String lineEnd) throws IOException {
        SplittableRandom random = new SplittableRandom(3);
        List<List<Object>> expected = new ArrayList<>();
        StringBuilder text = new StringBuilder("\uFEFF# comment" + lineEnd + "id,note" + lineEnd);
        for (long id = 0; id < 3000; id++) {
            String note = "é" + (lineEnd + "7,x\r\ny").repeat(random.nextInt(3));
            expected.add(List.of(id, note));
            text.append(id).append(",\"").append(note).append('"').append(lineEnd.repeat(1 + random.nextInt(2)));
        }
        TableFile file = new TableFile(Files.writeString(directory.resolve("t"), text), "t");
        FileLayout layout = new CsvFormat(100).inspect(file);
        List<List<Object>> rows = new ArrayList<>();
        layout.splits()
                .forEach(split ->
                        TableFiles.read(file, split, layout.columns(), batch -> rows.addAll(Batches.toRows(batch))));
        assertThat(layout.splits()).hasSizeGreaterThan(50);
        assertThat(rows).isEqualTo(expected);
    }

    private TableFiles.Table readTable(byte[] bytes) throws IOException {
        return TableFiles.readTable(Files.write(directory.resolve("t"), bytes), "t", Long.MAX_VALUE);
    }

    static List<List<Object>> getRows(TableFiles.Table table) {
        return table.batches().stream()
                .flatMap(batch -> Batches.toRows(batch).stream())
                .toList();
    }
}

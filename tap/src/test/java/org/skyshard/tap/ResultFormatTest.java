package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.ingest.reader.TableFiles;
import uk.ac.starlink.table.RowSequence;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.StarTableFactory;
import uk.ac.starlink.table.Tables;

/** Reads each format back, VOTable and FITS with STIL, which shares no code with the encoders. */
class ResultFormatTest extends ServerFixture {
    @BeforeEach
    void startServer() throws Exception {
        startServer(null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"votable", "votable/td", "fits", "parquet"})
    void preservesValuesAndNulls(String format) throws Exception {
        for (int rowCount : new int[] {0, 1, 2, 3, 300, format.equals("parquet") ? 200_000 : 40_000}) {
            FakeResult result = SampleResults.createRandom(rowCount, rowCount);
            assertThat(formatRows(readRows(result, format)))
                    .as("rowCount=%d", rowCount)
                    .isEqualTo(formatRows(SampleResults.getRows(result.batches())));
        }
    }

    @Test
    void preservesValuesInCsv() {
        FakeResult result = SampleResults.createRandom(40_000, 5);
        backend.results.put("q", result);
        List<String> expected = formatRows(SampleResults.getRows(result.batches())).stream()
                .map(row -> row.replace("-Infinity", "-Inf").replace("Infinity", "+Inf"))
                .toList();
        assertThat(formatRows(client.fetchRows("q"))).isEqualTo(expected);
    }

    @Test
    void quotesDelimitedTextAndNeverWritesBlankLines() throws Exception {
        backend.results.put("q", SampleResults.createSingleColumn(DataType.VARCHAR, "a,b", null, "a\tb", " a", "µ\""));
        assertThat(sendGet("/tap/sync?QUERY=q&FORMAT=csv").body())
                .isEqualTo("x\n\"a,b\"\n\"\"\n\"a\tb\"\n\" a\"\n\"µ\"\"\"\n");
        assertThat(sendGet("/tap/sync?QUERY=q&FORMAT=tsv").body()).startsWith("x\na,b\n\"\"\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "tsv"})
    void returnsTheStringsOfAnUploadedResultUnchanged(String format) throws Exception {
        backend.results.put(
                "q",
                SampleResults.createSingleColumn(DataType.VARCHAR, "Vega", "NA", "null", "#1", "a\tb\n\\t", "\\nu"));
        String result = sendGet("/tap/sync?QUERY=q&FORMAT=" + format).body();
        assertThat(echoUpload("result." + format, result, format)).isEqualTo(result);
    }

    @Test
    void quotesAListThatResemblesANumberInTsv() throws Exception {
        backend.results.put("q", SampleResults.createSingleColumn(DataType.VARCHAR, "1,2", "1,2,3", "a,b"));
        assertThat(sendGet("/tap/sync?QUERY=q&FORMAT=tsv").body()).isEqualTo("x\n\"1,2\"\n1,2,3\na,b\n");
    }

    @Test
    void readsAnUploadByItsFileName() throws Exception {
        String text = "spectral type\nG2 V\nK0 III\n";
        assertThat(echoUpload("types.csv", text, "csv")).isEqualTo(text);
    }

    private String echoUpload(String fileName, String text, String format) throws Exception {
        Path file = Files.writeString(directory.resolve(fileName), text);
        try (TapResult response = client.executeQuery(new TapQuery("upload", format).withUpload("t", file))) {
            return new String(response.body().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Test
    void escapesTabsAndLineBreaksInTsv() throws Exception {
        backend.results.put("q", SampleResults.createSingleColumn(DataType.VARCHAR, "a\tb\r\n\\t", "\\alpha"));
        assertThat(sendGet("/tap/sync?QUERY=q&FORMAT=tsv").body()).isEqualTo("x\n\"a\\tb\\r\\n\\\\t\"\n\\alpha\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"votable", "votable/td", "parquet"})
    void preservesNonAsciiText(String format) throws Exception {
        assertThat(readRows(SampleResults.createSingleColumn(DataType.VARCHAR, "α Cen", "星🌟", "plain"), format))
                .containsExactly(List.of("α Cen"), List.of("星🌟"), List.of("plain"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"votable", "votable/td", "fits"})
    void convertsDecimalsAndTimestampsExactly(String format) throws Exception {
        BigInteger large = BigInteger.ONE.shiftLeft(63);
        assertThat(readRows(SampleResults.createSingleColumn(DataType.DECIMAL, large.negate(), null), format))
                .containsExactly(List.of(Long.MIN_VALUE), Arrays.asList((Object) null));
        assertThat(readRows(SampleResults.createSingleColumn(DataType.DECIMAL, BigInteger.TEN, large), format))
                .containsExactly(List.of("10"), List.of("9223372036854775808"));
        assertThat(readRows(SampleResults.createSingleColumn(DataType.TIMESTAMP, -1L, 60_000_000L), format))
                .containsExactly(List.of("1969-12-31T23:59:59.999999"), List.of("1970-01-01T00:01:00"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"votable", "votable/td", "fits", "parquet"})
    void namesTheReleaseInsideTheFile(String format) throws Exception {
        assertThat(sendGet("/tap/sync?QUERY=one&FORMAT=" + format).body()).contains("dr1");
    }

    private List<List<Object>> readRows(FakeResult result, String format) throws Exception {
        backend.results.put("q", result);
        Path file = directory.resolve("result" + System.nanoTime());
        try (TapResult response = client.executeQuery(new TapQuery("q", format))) {
            assertThat(response.release()).isEqualTo("dr1");
            Files.copy(response.body(), file);
        }
        if (format.equals("parquet")) {
            return SampleResults.getRows(
                    TableFiles.readTable(file, "result", Long.MAX_VALUE).batches());
        }
        StarTable table = new StarTableFactory(false).makeStarTable(file.toString(), format.replace("/td", ""));
        List<List<Object>> rows = new ArrayList<>();
        try (RowSequence sequence = table.getRowSequence()) {
            while (sequence.next()) {
                rows.add(Arrays.stream(sequence.getRow())
                        .map(value -> Tables.isBlank(value) ? null : value)
                        .toList());
            }
        }
        return rows;
    }

    private static List<String> formatRows(List<? extends List<?>> rows) {
        return rows.stream().map(List::toString).toList();
    }
}

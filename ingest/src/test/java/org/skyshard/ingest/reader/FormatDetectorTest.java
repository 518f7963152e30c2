package org.skyshard.ingest.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;

class FormatDetectorTest {
    private static final String RULE = "-".repeat(80) + "\n";
    private static final String DESCRIPTION = "Byte-by-byte Description of file: t.dat\n" + RULE
            + " Bytes Format Units Label Explanations\n" + RULE
            + "  1- 2 I2 --- id Identifier\n  4- 8 F5.1 mag x [10/20] ?=-99 Magnitude\n" + RULE;
    private static final String ROWS = " 1  10.5\n 2 -99.0\n";

    @ParameterizedTest
    @ValueSource(strings = {"bzip2", "xz"})
    void readsConcatenatedStreamsAndDetectsDamage(String compression) throws IOException {
        byte[] first = compressText(compression, "id,x\n1,2\n");
        byte[] bytes = Bytes.concat(first, compressText(compression, "3,4\n"));
        assertThat(readRows(TableFile.wrapBytes(bytes, "t"))).isEqualTo("[[1, 2], [3, 4]]");
        for (int length = first.length + 1; length < bytes.length; length++) {
            TableFile truncated = TableFile.wrapBytes(Arrays.copyOf(bytes, length), "t");
            assertThatThrownBy(() -> readRows(truncated)).isInstanceOf(SkyshardException.class);
        }
        bytes[first.length] ^= 1;
        assertThatThrownBy(() -> readRows(TableFile.wrapBytes(bytes, "t")))
                .message()
                .containsIgnoringCase(compression);
    }

    @ParameterizedTest
    @CsvSource({
        "0,894844460d0a1a0a,HDF5",
        "512,894844460d0a1a0a,HDF5",
        "0,4152524f57310000,Feather",
        "0,934e554d5059,NumPy",
        "257,757374617200,tar archive",
        "0,28b52ffd,Zstandard",
        "0,d0cf11e0,Excel"
    })
    void namesAnUnsupportedFormat(int offset, String signature, String format) {
        byte[] bytes = Bytes.concat(new byte[offset], HexFormat.of().parseHex(signature), new byte[100]);
        assertThatThrownBy(() -> readRows(TableFile.wrapBytes(bytes, "t"))).hasMessageContaining(format);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BZh1", "ORC", "CDF", "ARROW1", "FEA1", "X"})
    void readsAColumnNameThatResemblesASignature(String name) {
        assertThat(readRows(wrapText(name + "\n1\n"))).isEqualTo("[[1]]");
    }

    @Test
    void readsMrtVariants() {
        for (String header : List.of(
                DESCRIPTION,
                "Authors: A\n" + DESCRIPTION,
                "Title: T\n " + DESCRIPTION,
                DESCRIPTION.replace("by-byte Description", "per-Byte description"),
                DESCRIPTION.replace("Identifier\n", "Identifier\n\n"),
                DESCRIPTION.replace("\n", "\r\n"),
                DESCRIPTION.indent(1),
                DESCRIPTION + "\nNote on x:\n  Vega\n" + RULE,
                "File Summary:\n" + DESCRIPTION + "History:\n(End)\n")) {
            assertThat(readRows(wrapText(header + ROWS))).as(header).isEqualTo("[[1, 10.5], [2, null]]");
        }
        assertThatThrownBy(() -> readRows(wrapText("File Summary:\n" + DESCRIPTION + "(End)\n")))
                .hasMessageContaining("CDS ReadMe without data");
    }

    @ParameterizedTest
    @CsvSource({
        "fits,signature",
        "parquet,signature",
        "mrt,no such header",
        "ipac,no such header",
        "votable,XML",
        "ecsv,ECSV"
    })
    void rejectsAFileWithoutTheDeclaredFormat(String format, String message) {
        TableFile file = wrapText("id\n1\n").withOptions(ReadOptions.NONE.withOption("format", format));
        assertThatThrownBy(() -> readRows(file)).hasMessageContaining(message);
    }

    @Test
    void rejectsAnOptionThatTheFormatCannotUse() {
        ReadOptions options = ReadOptions.NONE.withOption("format", "mrt");
        TableFile file = wrapText(DESCRIPTION + ROWS);
        assertThat(readRows(file.withOptions(options))).isEqualTo("[[1, 10.5], [2, null]]");
        assertThatThrownBy(() -> readRows(file.withOptions(options.withOption("header", "false"))))
                .hasMessageContaining("the option header applies only to delimited text");
    }

    @Test
    void rejectsATruncatedVoTableResultOnlyInALoad() {
        TableFile file = wrapText(
                "<VOTABLE><RESOURCE><TABLE><FIELD name='id' datatype='int'/><DATA><TABLEDATA><TR><TD>1</TD>"
                        + "</TR></TABLEDATA></DATA></TABLE><INFO name='QUERY_STATUS' value='OVERFLOW'/></RESOURCE></VOTABLE>");
        assertThat(readRows(file)).isEqualTo("[[1]]");
        assertThatThrownBy(() -> TableFiles.inspect(file)).hasMessageContaining("OVERFLOW");
    }

    @Test
    void checksTheIpacRowCountThatIrsaWrote() {
        String text = "\\fixlen = T\n\\RowsRetrieved%s\n|  id|\n| int|\n    1\n";
        for (String value : List.of(" =      1", "=2", " = 2")) {
            assertThat(readRows(wrapText(text.formatted(value)))).isEqualTo("[[1]]");
        }
        for (String value : List.of(" =      2", "= 2")) {
            assertThatThrownBy(() -> readRows(wrapText(text.formatted(value)))).hasMessageContaining("declares 2 rows");
        }
    }

    private static byte[] compressText(String compression, String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new CompressorStreamFactory().createCompressorOutputStream(compression, bytes)) {
            output.write(text.getBytes(ISO_8859_1));
        }
        return bytes.toByteArray();
    }

    private static TableFile wrapText(String text) {
        return TableFile.wrapBytes(text.getBytes(ISO_8859_1), "t");
    }

    private static String readRows(TableFile file) {
        return Batches.toRows(
                        TableFiles.readTable(file, Long.MAX_VALUE).batches().getFirst())
                .toString();
    }
}

package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.FileSplit;
import org.skyshard.ingest.reader.input.TableFile;

class FitsFormatTest {
    @TempDir
    Path directory;

    /** Each case is one cell: its column's cards, the row and the heap in hexadecimal, and the expected value. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TFORM1='I' TSCAL1=0.001 TZERO1=2459000.5 | 04d2 | "" | DOUBLE | 2459001.734
            TFORM1='B' TSCAL1=0.25 TZERO1=16777216 | ff | "" | DOUBLE | 1.677727975E7
            TFORM1='E' TZERO1=2459000 | 3d800000 | "" | DOUBLE | 2459000.0625
            TFORM1='I' TSCAL1=1.0D-3 TNULL1=-1 | ffff | "" | DOUBLE | null
            TFORM1='2I' TSCAL1=0.001 TZERO1=2459000.5 TNULL1=7 | 04d20007 | "" | DOUBLE_ARRAY | [2459001.734, null]
            TFORM1='B' TZERO1=-128 | 00 | "" | SMALLINT | -128
            TFORM1='I' TZERO1=32768 | 7fff | "" | INTEGER | 65535
            TFORM1='I' TZERO1=5000000000 | 0001 | "" | BIGINT | 5000000001
            TFORM1='J' TZERO1=9007199254740992 | 00000001 | "" | BIGINT | 9007199254740993
            TFORM1='K' TZERO1=9223372036854775808 | 7fffffffffffffff | "" | DECIMAL | 18446744073709551615
            TFORM1='K' TZERO1=9.223372036854776E18 | 8000000000000001 | "" | DECIMAL | 1
            TFORM1='I' TZERO1=32768 TNULL1=32767 | 7fff | "" | INTEGER | null
            TFORM1='I' TZERO1=32768 TNULL1=65535 | 7fff | "" | INTEGER | null
            TFORM1='J' TZERO1=2147483648 TNULL1=999999 | 800f423f | "" | BIGINT | null
            TFORM1='I' TZERO1=32768 TNULL1=0 | 8005 | "" | INTEGER | 5
            TFORM1='3L' | 544600 | "" | BOOLEAN_ARRAY | [true, false, null]
            TFORM1='3X' | a0 | "" | BOOLEAN_ARRAY | [true, false, true]
            TFORM1='4A' | c3a92000 | "" | VARCHAR | é
            TFORM1='4A' TDIM1='(2,2)' | 61626320 | "" | VARCHAR_ARRAY | [ab, c]
            TFORM1='PE(2)' | 0000000200000001 | 003fc00000c0000000 | REAL_ARRAY | [1.5, -2.0]
            TFORM1='PE()' | 0000000000000000 | "" | REAL_ARRAY | []
            TFORM1='1PA(3)' THEAP=10 | 0000000300000000 | 00004d3331 | VARCHAR | M31
            TFORM1='PC(1)' | 0000000100000000 | 3fc00000c0000000 | REAL_ARRAY | [1.5, -2.0]
            TFORM1='QI(1)' TSCAL1=0.001 TZERO1=2459000.5 | 00000000000000010000000000000000 | 04d2 | DOUBLE_ARRAY | [2459001.734]
            """)
    void readsCell(String cards, String row, String heap, DataType type, String expected) throws IOException {
        byte[] bytes = createFile(
                cards, 1, HexFormat.of().parseHex(row), HexFormat.of().parseHex(heap));
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(bytes);
        }
        for (byte[] contents : List.of(bytes, compressed.toByteArray())) {
            TableFiles.Table table = readTable(contents);
            assertThat(table.columns().getFirst().type()).isEqualTo(type);
            assertThat(String.valueOf(CsvFormatTest.getRows(table).getFirst().getFirst()))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"0000", "8000"})
    void rejectsAValueThatIsNullInOnlyOneConvention(String row) {
        byte[] file =
                createFile("TFORM1='I' TZERO1=32768 TNULL1=0", 1, HexFormat.of().parseHex(row), new byte[0]);
        assertThatThrownBy(() -> readTable(file)).hasMessageContaining("unsigned column x has TNULL = 0");
    }

    @Test
    void splitsHoldEveryRowOnce() throws IOException {
        int rowCount = 5000;
        ByteBuffer rows = ByteBuffer.allocate(rowCount * 8000);
        IntStream.range(0, rowCount).forEach(row -> rows.put(row * 8000, ("r" + row).getBytes(StandardCharsets.UTF_8)));
        TableFiles.Table table = readTable(createFile("TFORM1='8000A'", rowCount, rows.array(), new byte[0]));
        assertThat(TableFiles.inspect(new TableFile(directory.resolve("t"), "t"))
                        .splits())
                .hasSize(2);
        assertThat(table.batches().stream()
                        .flatMap(batch -> Batches.toRows(batch).stream())
                        .toList())
                .isEqualTo(IntStream.range(0, rowCount)
                        .mapToObj(row -> List.of("r" + row))
                        .toList());
    }

    @Test
    void rejectsArraysOutsideTheHeapAndCompressedTables() {
        byte[] descriptor = HexFormat.of().parseHex("0000000200000000");
        assertThatThrownBy(() -> readTable(createFile("TFORM1='PE(2)'", 1, descriptor, new byte[4])))
                .hasMessageContaining("column x has an array of 8 bytes at offset 0, beyond the FITS heap of 4 bytes");
        assertThatThrownBy(() -> readTable(createFile("TFORM1='PB(2)' ZTABLE=T", 1, descriptor, new byte[4])))
                .hasMessageContaining("funpack");
    }

    @Test
    void verifiesTheGzipChecksum() throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(createFile("TFORM1='B'", 1, new byte[1], new byte[1 << 20]));
        }
        byte[] bytes = compressed.toByteArray();
        assertThat(readTable(bytes).batches()).hasSize(1);
        bytes[bytes.length - 8] ^= 1;
        assertThatThrownBy(() -> readTable(bytes)).hasMessageStartingWith("t: the gzip data is damaged");
    }

    @Test
    void rejectsAMalformedNumberInAnAsciiTable() throws IOException {
        String cards = "XTENSION='TABLE' NAXIS1=8 NAXIS2=3 TFIELDS=1 TTYPE1='x' TBCOL1=1 TFORM1='F8.3' TNULL1='*'";
        assertThat(CsvFormatTest.getRows(readTable(createFile(formatExtension(cards, "   1.500       *   2.5e1")))))
                .hasToString("[[1.5], [null], [25.0]]");
        assertThatThrownBy(() -> readTable(createFile(formatExtension(cards, "   1.500           2.5O0"))))
                .hasMessage("t, row 3, column x: '2.5O0' is not a valid DOUBLE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TFORM1='I4' TNULL1='' | "" | INTEGER | null
            TFORM1='I4' TNULL1='' | 0 | INTEGER | 0
            TFORM1='I4' | "" | INTEGER | 0
            TFORM1='I4' TNULL1='-99' | " -99" | INTEGER | null
            TFORM1='I4' TNULL1=-99 | -99 | INTEGER | null
            TFORM1='I4' TZERO1=9007199254740992 | +1 | BIGINT | 9007199254740993
            TFORM1='I4' TSCAL1=0.5 | 3 | DOUBLE | 1.5
            TFORM1='I10' | 9999999999 | BIGINT | 9999999999
            TFORM1='F7.3' | 187.123 | DOUBLE | 187.123
            TFORM1='F7.3' | 187123 | DOUBLE | 187.123
            TFORM1='F7.3' | "" | DOUBLE | null
            TFORM1='F7.3' | NAN | DOUBLE | null
            TFORM1='F4.1' TZERO1=2450000 | 0.1 | DOUBLE | 2450000.1
            TFORM1='E7.1' | 1.2E+45 | DOUBLE | 1.2E45
            TFORM1='E7.1' | 3.4-150 | DOUBLE | 3.4E-150
            TFORM1='D7.1' | -15D2 | DOUBLE | -150.0
            TFORM1='A4' TNULL1='*' | * | VARCHAR | null
            TFORM1='A4' | M31 | VARCHAR | M31
            """)
    void readsAsciiCell(String cards, String cell, DataType type, String expected) throws IOException {
        TableFiles.Table table = readTable(
                createFile(formatExtension("XTENSION='TABLE' NAXIS1=10 NAXIS2=1 TFIELDS=1 TBCOL1=1 " + cards, cell)));
        assertThat(table.columns().getFirst().type()).isEqualTo(type);
        assertThat(Batches.toRows(table.batches().getFirst())).hasToString("[[" + expected + "]]");
    }

    @ParameterizedTest
    @CsvSource({"I4,****,not a valid INTEGER", "E8.1,1.0E+999,not a valid DOUBLE", "I11,1,outside the row"})
    void rejectsAsciiCell(String form, String cell, String message) {
        String cards = "XTENSION='TABLE' NAXIS1=10 NAXIS2=1 TFIELDS=1 TBCOL1=1 TFORM1='" + form + "'";
        assertThatThrownBy(() -> readTable(createFile(formatExtension(cards, cell))))
                .hasMessageContaining(message);
    }

    @Test
    void rejectsATruncatedResultOnlyInALoad() throws IOException {
        byte[] bytes = createFile("TFORM1='B' QSTATUS='OVERFLOW'", 1, new byte[1], new byte[0]);
        assertThat(readTable(bytes).batches()).hasSize(1);
        assertThatThrownBy(() -> TableFiles.inspect(TableFile.wrapBytes(bytes, "t")))
                .hasMessageContaining("OVERFLOW");
    }

    @Test
    void rejectsARowLengthThatContradictsTheColumns() {
        assertThatThrownBy(() -> readTable(createFile("TFORM1='I'", 1, new byte[4], new byte[0])))
                .hasMessageContaining("row length");
    }

    @Test
    void rejectsAColumnOrientedTable() {
        String cards =
                "XTENSION='BINTABLE' NAXIS1=6 NAXIS2=1 TFIELDS=2 TFORM1='2B' TDIM1='(2)' TFORM2='4A' TDIM2='(2,2)'";
        assertThatThrownBy(() -> readTable(createFile(formatExtension(cards, "12abcd"))))
                .hasMessageContaining("column-oriented");
    }

    @Test
    void skipsSourceExtractorsImageHeader() throws IOException {
        String cards = "XTENSION='BINTABLE' NAXIS1=1 NAXIS2=1 TFIELDS=1 TFORM1='A' EXTNAME='LDAC_%s'";
        byte[] bytes = createFile(
                formatExtension(cards.formatted("IMHEAD"), "h"), formatExtension(cards.formatted("OBJECTS"), "o"));
        assertThat(CsvFormatTest.getRows(readTable(bytes))).containsExactly(List.of("o"));
    }

    @ParameterizedTest
    @CsvSource({"BINTABLE,2A", "TABLE,A2"})
    void appendsTheExtensionsWithTheNameAndColumnsOfTheFirst(String type, String form) throws IOException {
        String cards = "XTENSION='" + type + "' NAXIS1=2 NAXIS2=2 TFIELDS=1 TBCOL1=1 TFORM1='" + form
                + "' TTYPE1='%s' EXTNAME='%s'";
        byte[] first = formatExtension(cards.formatted("x", "OBJECTS"), "a1a2");
        byte[] other = formatExtension(cards.formatted("y", "GTI"), "b1b2");
        byte[] bytes = createFile(first, other, formatExtension(cards.formatted("x", "OBJECTS"), "c1c2"));
        assertThat(CsvFormatTest.getRows(readTable(bytes))).hasToString("[[a1], [a2], [c1], [c2]]");
        assertThatThrownBy(() -> readTable(Arrays.copyOf(bytes, bytes.length - 4000)))
                .hasMessageContaining("truncated");
        assertThatThrownBy(() -> readTable(createFile(first, formatExtension(cards.formatted("x", "MODEL"), "c1c2"))))
                .hasMessageStartingWith("t: FITS extension 2 has the columns of the first table, but the two do not");
    }

    @ParameterizedTest
    @CsvSource({
        "TABLE,NAXIS1=4 TFORM1='I4',NAXIS1=12 TFORM1='I12'",
        "TABLE,NAXIS1=12 TFORM1='I12',NAXIS1=4 TFORM1='I4'",
        "TABLE,NAXIS1=4 TFORM1='I4',NAXIS1=4 TFORM1='I4' TZERO1=2450000.5",
        "BINTABLE,NAXIS1=4 TFORM1='E',NAXIS1=4 TFORM1='E' TZERO1=2450000",
        "BINTABLE,NAXIS1=8 TFORM1='2E',NAXIS1=4 TFORM1='E'"
    })
    void rejectsALaterExtensionWhoseColumnHasAnotherType(String type, String firstCards, String laterCards) {
        String cards = "XTENSION='" + type + "' NAXIS2=1 TFIELDS=1 TBCOL1=1 TTYPE1='x' EXTNAME='T' ";
        byte[] bytes = createFile(
                formatExtension(cards + firstCards, "1.234567"), formatExtension(cards + laterCards, "1.234567"));
        assertThatThrownBy(() -> readTable(bytes)).hasMessageContaining("other types or units");
    }

    @Test
    void skipsALaterExtensionWithAnotherNumberOfUnnamedColumns() throws IOException {
        String cards = "XTENSION='BINTABLE' NAXIS2=1 TFORM1='A' ";
        byte[] bytes = createFile(
                formatExtension(cards + "NAXIS1=1 TFIELDS=1", "a"),
                formatExtension(cards + "NAXIS1=2 TFIELDS=2 TFORM2='A'", "bc"));
        assertThat(CsvFormatTest.getRows(readTable(bytes))).hasToString("[[a]]");
    }

    @ParameterizedTest
    @CsvSource({"1440", "1441", "2879", "2880"})
    void readsAnAsciiTableThatEndsAnywhereInABlock(int rowCount) throws IOException {
        String cards = "XTENSION='TABLE' NAXIS1=1 NAXIS2=" + rowCount + " TFIELDS=1 TTYPE1='x' TBCOL1=1 TFORM1='I1'";
        byte[] bytes = createFile(formatExtension(cards, "7".repeat(rowCount)));
        assertThat(CsvFormatTest.getRows(readTable(bytes))).hasSize(rowCount).containsOnly(List.of(7));
        byte[] truncated = Arrays.copyOf(bytes, 2 * 2880 + rowCount - 1);
        assertThatThrownBy(() -> readTable(truncated)).hasMessageContaining("truncated");
    }

    @Test
    void readsASplitThatSpansExtensions() {
        String cards = "XTENSION='BINTABLE' NAXIS1=1 NAXIS2=2 TFIELDS=1 TFORM1='A' TTYPE1='x' EXTNAME='OBJECTS'";
        TableFile file =
                TableFile.wrapBytes(createFile(formatExtension(cards, "ab"), formatExtension(cards, "cd")), "t");
        List<List<Object>> rows = new ArrayList<>();
        TableFiles.read(
                file,
                new FileSplit(1, 2, 0, Long.MAX_VALUE, false, DateOrder.UNKNOWN, 0),
                TableFiles.inspect(file).columns(),
                batch -> rows.addAll(Batches.toRows(batch)));
        assertThat(rows).hasToString("[[b], [c]]");
        assertThat(TableFiles.inspect(file).splits().getLast().startByte())
                .as("beyond the file, for workers of earlier versions")
                .isGreaterThan(file.contents().size());
    }

    @Test
    void readsASplitFromTheMiddleOfALaterExtension() {
        String cards = "XTENSION='BINTABLE' NAXIS1=1 NAXIS2=2 TFIELDS=1 TFORM1='A' TTYPE1='x' EXTNAME='OBJECTS'";
        TableFile file = TableFile.wrapBytes(
                createFile(formatExtension(cards, "ab"), formatExtension(cards, "cd"), formatExtension(cards, "ef")),
                "t");
        FileSplit second = TableFiles.inspect(file).splits().get(1);
        List<List<Object>> rows = new ArrayList<>();
        TableFiles.read(
                file,
                new FileSplit(3, 2, second.startByte() + 1, 0, false, DateOrder.UNKNOWN, 0, second.headerOffset()),
                TableFiles.inspect(file).columns(),
                batch -> rows.addAll(Batches.toRows(batch)));
        assertThat(rows).hasToString("[[d], [e]]");
    }

    /** The random padding keeps gzip from shrinking the file to less than one buffer. */
    @ParameterizedTest
    @CsvSource({"BINTABLE,A,false", "BINTABLE,A,true", "BINTABLE,PA,true", "TABLE,A8,true"})
    void readsManyExtensionsInLinearTime(String extensionType, String form, boolean isCompressed) throws IOException {
        int extensionCount = 400;
        boolean hasHeap = form.equals("PA");
        Random random = new Random(1);
        Path path = directory.resolve("t");
        try (OutputStream output =
                isCompressed ? new GZIPOutputStream(Files.newOutputStream(path)) : Files.newOutputStream(path)) {
            output.write(createFile());
            for (int index = 0; index < extensionCount; index++) {
                byte[] data = new byte[20 * 2880];
                random.nextBytes(data);
                ByteBuffer.wrap(data)
                        .put(hasHeap ? new byte[] {0, 0, 0, 8, 0, 0, 0, 0} : new byte[0])
                        .put("%08d".formatted(index).getBytes(StandardCharsets.US_ASCII));
                output.write(formatHeader(
                        "XTENSION='%s' BITPIX=8 NAXIS=2 NAXIS1=8 NAXIS2=1 PCOUNT=%d GCOUNT=1 TFIELDS=1 TTYPE1='x' TBCOL1=1 TFORM1='%s' EXTNAME='T'"
                                .formatted(extensionType, data.length - 8, form.equals("A") ? "8A" : form)));
                output.write(data);
            }
        }
        long startByteCount = getThreadReadByteCount();
        List<List<Object>> rows = CsvFormatTest.getRows(TableFiles.readTable(path, "t", Long.MAX_VALUE));
        assertThat(getThreadReadByteCount() - startByteCount).isLessThan(20 * Files.size(path));
        assertThat(rows)
                .isEqualTo(IntStream.range(0, extensionCount)
                        .mapToObj(index -> List.of("%08d".formatted(index)))
                        .toList());
    }

    private static long getThreadReadByteCount() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst().replace("rchar: ", ""));
    }

    /** Astropy computed the checksums. */
    @Test
    void verifiesADataSumUnlessTheHeaderHasChangedSince() throws IOException {
        String cards = "TFORM1='J' DATASUM='7' CHECKSUM='1BLA29L91ALA19L9'";
        assertThat(CsvFormatTest.getRows(readTable(createFile(cards, 1, new byte[] {0, 0, 0, 7}, new byte[0]))))
                .hasToString("[[7]]");
        assertThatThrownBy(() -> readTable(createFile(cards, 1, new byte[] {0, 0, 0, 6}, new byte[0])))
                .hasMessageStartingWith("t: the data of FITS extension 1 does not match its DATASUM")
                .hasMessageContainingAll("is damaged", "was edited", "checksum=True");
        assertThat(CsvFormatTest.getRows(readTable(createFile(cards, 2, new byte[8], new byte[0]))))
                .hasSize(2);
    }

    @Test
    void readsAFileWithoutPaddingOrWithTrailingBytes() throws IOException {
        byte[] bytes = createFile("TFORM1='B'", 1, new byte[] {7}, new byte[0]);
        for (int extraByteCount : List.of(-2879, 1, 2880)) {
            assertThat(CsvFormatTest.getRows(readTable(Arrays.copyOf(bytes, bytes.length + extraByteCount))))
                    .hasToString("[[7]]");
        }
    }

    @Test
    void refusesConcatenatedFiles() {
        byte[] bytes = createFile("TFORM1='B'", 1, new byte[] {7}, new byte[0]);
        assertThatThrownBy(() -> readTable(Bytes.concat(bytes, bytes))).hasMessageContaining("another header");
        assertThatThrownBy(() -> readTable(Bytes.concat(bytes, new byte[] {'\n'}, bytes)))
                .hasMessageContaining("another header");
        assertThatThrownBy(() -> readTable(Bytes.concat(bytes, "x\n8\n".getBytes(StandardCharsets.US_ASCII))))
                .hasMessageContaining("data after the last extension");
    }

    private static byte[] formatExtension(String cards, String data) {
        return Bytes.concat(
                formatHeader(cards.replaceFirst(" ", " BITPIX=8 NAXIS=2 PCOUNT=0 GCOUNT=1 ")),
                String.format("%-2880s", data).getBytes(StandardCharsets.US_ASCII));
    }

    private static byte[] createFile(byte[]... extensions) {
        return Bytes.concat(formatHeader("SIMPLE=T BITPIX=8 NAXIS=0"), Bytes.concat(extensions));
    }

    private TableFiles.Table readTable(byte[] bytes) throws IOException {
        return TableFiles.readTable(Files.write(directory.resolve("t"), bytes), "t", Long.MAX_VALUE);
    }

    private static byte[] createFile(String cards, int rowCount, byte[] rows, byte[] heap) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(formatHeader("SIMPLE=T BITPIX=8 NAXIS=0"));
        output.writeBytes(formatHeader("XTENSION='BINTABLE' BITPIX=8 NAXIS=2 NAXIS1=" + rows.length / rowCount
                + " NAXIS2=" + rowCount + " PCOUNT=" + heap.length + " GCOUNT=1 TFIELDS=1 TTYPE1='x' " + cards));
        output.writeBytes(rows);
        output.writeBytes(heap);
        output.writeBytes(new byte[Math.floorMod(-output.size(), 2880)]);
        return output.toByteArray();
    }

    static byte[] formatHeader(String cards) {
        String text = Arrays.stream(cards.split(" "))
                .map(card -> String.format("%-8s= %-70s", (Object[]) card.split("=")))
                .collect(Collectors.joining("", "", "END"));
        return String.format("%-2880s", text).getBytes(StandardCharsets.US_ASCII);
    }
}

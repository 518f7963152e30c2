package org.skyshard.ingest.reader.page;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.google.common.primitives.Bytes;
import dev.hardwood.metadata.FieldPath;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.TableFile;

/** Valid pages that no writer on the class path produces. */
class HardwoodPatchesTest {
    private static final SchemaElement COLUMN =
            new SchemaElement("x").setType(Type.INT32).setRepetition_type(FieldRepetitionType.REQUIRED);

    @Test
    void readsDictionaryIndexesOfEveryBitWidth() throws IOException {
        int[] indexes = {2, 0, 1, 2, 1, 0, 0, 2};
        for (int bitWidth = 2; bitWidth <= Integer.SIZE; bitWidth++) {
            BigInteger bits = BigInteger.ZERO;
            for (int index = 0; index < indexes.length; index++) {
                bits = bits.or(BigInteger.valueOf(indexes[index]).shiftLeft(index * bitWidth));
            }
            byte[] packedRun = new byte[bitWidth];
            for (int index = 0; index < bitWidth; index++) {
                packedRun[index] = bits.shiftRight(Byte.SIZE * index).byteValue();
            }
            byte[] body = Bytes.concat(
                    new byte[] {(byte) bitWidth, 3},
                    packedRun,
                    new byte[] {4},
                    Arrays.copyOf(new byte[] {1}, Math.ceilDiv(bitWidth, Byte.SIZE)));
            ByteArrayOutputStream pages = new ByteArrayOutputStream();
            Util.writePageHeader(
                    new PageHeader(PageType.DICTIONARY_PAGE, 12, 12)
                            .setDictionary_page_header(new DictionaryPageHeader(3, Encoding.PLAIN)),
                    pages);
            pages.write(encodeIntegers(10, 20, 30));
            pages.write(createPage(10, Encoding.RLE_DICTIONARY, body.length, body));
            assertThat(readColumn(List.of(COLUMN), CompressionCodec.UNCOMPRESSED, 10, 10, pages.toByteArray()))
                    .as("%d bits", bitWidth)
                    .containsExactly(30, 10, 20, 30, 20, 10, 10, 30, 20, 20);
        }
    }

    /** A {@code blockBytes} of 0 means one raw block. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 10_000})
    void readsLz4PagesOfEverySize(int blockBytes) throws IOException {
        Random random = new Random(1);
        for (int rowCount = 1; rowCount <= 200; rowCount++) {
            int[] values = random.ints(rowCount, 0, 1 << 1 + random.nextInt(30)).toArray();
            byte[] body = encodeIntegers(values);
            ByteBuffer compressed = ByteBuffer.allocate(2 * body.length + 100);
            if (blockBytes == 0) {
                compressed.put(LZ4Factory.safeInstance().fastCompressor().compress(body));
            } else {
                compressed.putInt(body.length);
                for (int start = 0; start < body.length; start += blockBytes) {
                    byte[] block = LZ4Factory.safeInstance()
                            .fastCompressor()
                            .compress(body, start, Math.min(blockBytes, body.length - start));
                    compressed.putInt(block.length).put(block);
                }
            }
            byte[] page = createPage(
                    rowCount, Encoding.PLAIN, body.length, Arrays.copyOf(compressed.array(), compressed.position()));
            assertThat(readColumn(List.of(COLUMN), CompressionCodec.LZ4, rowCount, rowCount, page))
                    .isEqualTo(IntStream.of(values).boxed().toList());
        }
    }

    /** The writers for Protocol Buffers omit the LIST annotation. */
    @Test
    void readsARepeatedGroupWithAnEmptyList() throws IOException {
        byte[] body = Bytes.concat(
                encodeIntegers(2),
                new byte[] {3, 0b0010},
                encodeIntegers(2),
                new byte[] {3, 0b1011},
                encodeIntegers(1, 2, 3));
        SchemaElement group =
                new SchemaElement("g").setNum_children(1).setRepetition_type(FieldRepetitionType.REPEATED);
        byte[] page = createPage(4, Encoding.PLAIN, body.length, body);
        assertThat(readColumn(List.of(group, COLUMN), CompressionCodec.UNCOMPRESSED, 3, 4, page))
                .containsExactly("[1, 2]", "[]", "[3]");
    }

    /** The 32 levels of this page are also the length 2 of an RLE section, whose bytes would be taken from the only value. */
    @Test
    void refusesBitPackedLevels() throws IOException {
        byte[] page = createPageWithBitPackedLevels(32, encodeIntegers(2, 64));
        SchemaElement column = COLUMN.deepCopy().setRepetition_type(FieldRepetitionType.OPTIONAL);
        assertThatThrownBy(() -> readColumn(List.of(column), CompressionCodec.UNCOMPRESSED, 32, 32, page))
                .hasMessageContaining("column x has levels in the deprecated encoding BIT_PACKED");
    }

    @Test
    void readsARequiredColumnThatDeclaresBitPackedLevels() throws IOException {
        byte[] page = createPageWithBitPackedLevels(2, encodeIntegers(2, 64));
        assertThat(readColumn(List.of(COLUMN), CompressionCodec.UNCOMPRESSED, 2, 2, page))
                .containsExactly(2, 64);
    }

    @Test
    void splitsNoPageWithBitPackedLevels() throws IOException {
        ByteBuffer page = ByteBuffer.wrap(createPageWithBitPackedLevels(32, encodeIntegers(2, 64)));
        PageHeader header = Util.readPageHeader(new ByteBufferBackedInputStream(page));
        ColumnSchema column =
                new ColumnSchema(FieldPath.of("x"), PhysicalType.INT32, RepetitionType.OPTIONAL, null, 0, 1, 0, null);
        assertThatThrownBy(() -> new PageSplitter(column, header, page)).hasMessageContaining("BIT_PACKED");
    }

    /** The timeout only ends the test if the reader hangs. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesAPageThatExceedsItsColumnChunk() throws IOException {
        byte[] page = createPage(2, Encoding.PLAIN, 8, encodeIntegers(1, 2));
        byte[] chunk = Arrays.copyOf(page, page.length - 1);
        assertThatThrownBy(() -> readColumn(List.of(COLUMN), CompressionCodec.UNCOMPRESSED, 2, 2, chunk))
                .hasMessageContaining("a page exceeds the %d bytes that the footer declares", chunk.length);
    }

    private static byte[] createPageWithBitPackedLevels(int valueCount, byte[] body) throws IOException {
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, body.length, body.length)
                        .setData_page_header(new DataPageHeader(
                                valueCount, Encoding.PLAIN, Encoding.BIT_PACKED, Encoding.BIT_PACKED)),
                page);
        page.write(body);
        return page.toByteArray();
    }

    private static byte[] encodeIntegers(int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * values.length).order(LITTLE_ENDIAN);
        bytes.asIntBuffer().put(values);
        return bytes.array();
    }

    private static byte[] createPage(int valueCount, Encoding encoding, int pageBytes, byte[] body) throws IOException {
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, pageBytes, body.length)
                        .setData_page_header(new DataPageHeader(valueCount, encoding, Encoding.RLE, Encoding.RLE)),
                page);
        page.write(body);
        return page.toByteArray();
    }

    private static List<Object> readColumn(
            List<SchemaElement> path, CompressionCodec codec, int rowCount, int valueCount, byte[] pages)
            throws IOException {
        byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
        ColumnChunk chunk = new ColumnChunk(magic.length)
                .setMeta_data(new ColumnMetaData(
                        Type.INT32,
                        List.of(Encoding.PLAIN),
                        path.stream().map(SchemaElement::getName).toList(),
                        codec,
                        valueCount,
                        pages.length,
                        pages.length,
                        magic.length));
        List<SchemaElement> schema = new ArrayList<>(path);
        schema.addFirst(new SchemaElement("schema").setNum_children(1));
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(1, schema, rowCount, List.of(new RowGroup(List.of(chunk), pages.length, rowCount))),
                footer);
        byte[] file = Bytes.concat(magic, pages, footer.toByteArray(), encodeIntegers(footer.size()), magic);
        var table = TableFiles.readTable(TableFile.wrapBytes(file, "t"), Long.MAX_VALUE);
        boolean isArray = path.getFirst().getRepetition_type() == FieldRepetitionType.REPEATED;
        return table.batches().stream()
                .map(batch -> isArray
                        ? new Batch(
                                batch.rowCount(),
                                List.of(ArrayText.formatArrays(
                                        batch.columns().getFirst(), DataType.INTEGER_ARRAY, batch.rowCount())))
                        : batch)
                .flatMap(batch -> Batches.toRows(batch).stream())
                .map(List::getFirst)
                .toList();
    }
}

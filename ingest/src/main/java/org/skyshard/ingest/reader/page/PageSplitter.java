package org.skyshard.ingest.reader.page;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Rewrites one decompressed data page of version 1 as small uncompressed pages that start at rows. */
final class PageSplitter {
    private static final int PAGE_VALUE_COUNT = 32_768;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int INT96_BYTES = 12;

    private final ColumnSchema column;
    private final DataPageHeader header;
    private final ByteBuffer page;
    private final HybridReader repetitionReader;
    private final HybridReader definitionReader;
    private final RunLengthWriter repetitionWriter;
    private final RunLengthWriter definitionWriter;

    /** Reads dictionary indexes or Booleans; null for PLAIN values of other types. */
    private final @Nullable HybridReader codeReader;

    private final RunLengthWriter codeWriter;
    private final int codeBitWidth;
    private final ByteArrayOutputStream plainValues = new ByteArrayOutputStream();
    private final byte[] valueBuffer = new byte[1024];

    /** Requires {@link #isSupported}. */
    PageSplitter(ColumnSchema column, DataPageHeader header, ByteBuffer page) {
        this.column = column;
        this.header = header;
        this.page = page.order(LITTLE_ENDIAN);
        repetitionReader = openLevels(page, column.maxRepetitionLevel());
        definitionReader = openLevels(page, column.maxDefinitionLevel());
        repetitionWriter = new RunLengthWriter(getBitWidth(column.maxRepetitionLevel()));
        definitionWriter = new RunLengthWriter(getBitWidth(column.maxDefinitionLevel()));
        if (header.getEncoding() == Encoding.PLAIN) {
            codeBitWidth = 1;
            codeReader = column.type() == PhysicalType.BOOLEAN ? HybridReader.createBooleanReader(page) : null;
        } else {
            codeBitWidth = page.hasRemaining() ? Objects.checkIndex(page.get(), Integer.SIZE + 1) : 0;
            codeReader = new HybridReader(page, codeBitWidth);
        }
        codeWriter = new RunLengthWriter(codeBitWidth);
    }

    static boolean isSupported(PageHeader header) {
        return header.getType() == PageType.DATA_PAGE
                && switch (header.getData_page_header().getEncoding()) {
                    case PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY -> true;
                    default -> false;
                };
    }

    void writePages(OutputStream output) throws IOException {
        int valueCount = 0;
        for (int index = 0; index < header.getNum_values(); index++, valueCount++) {
            int repetitionLevel = repetitionReader.readValue();
            if (repetitionLevel == 0 && (valueCount >= PAGE_VALUE_COUNT || plainValues.size() >= PAGE_BYTES)) {
                writePage(valueCount, output);
                valueCount = 0;
            }
            int definitionLevel = definitionReader.readValue();
            repetitionWriter.addValue(repetitionLevel);
            definitionWriter.addValue(definitionLevel);
            if (definitionLevel != column.maxDefinitionLevel()) {
                continue;
            }
            if (codeReader == null) {
                copyPlainValue();
            } else {
                codeWriter.addValue(codeReader.readValue());
            }
        }
        writePage(valueCount, output);
    }

    private void copyPlainValue() {
        int byteCount = switch (column.type()) {
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case INT96 -> INT96_BYTES;
            case FIXED_LEN_BYTE_ARRAY -> column.typeLength();
            case BYTE_ARRAY -> Integer.BYTES + page.getInt(page.position());
            case BOOLEAN -> throw new IllegalStateException("Booleans are read as codes");
        };
        Objects.checkFromIndexSize(page.position(), byteCount, page.limit());
        byte[] value = byteCount <= valueBuffer.length ? valueBuffer : new byte[byteCount];
        page.get(value, 0, byteCount);
        plainValues.write(value, 0, byteCount);
    }

    private void writePage(int valueCount, OutputStream output) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        appendRuns(repetitionWriter, column.maxRepetitionLevel() > 0, body);
        appendRuns(definitionWriter, column.maxDefinitionLevel() > 0, body);
        Encoding encoding = header.getEncoding();
        if (codeReader == null) {
            plainValues.writeTo(body);
            plainValues.reset();
        } else if (encoding == Encoding.PLAIN) {
            encoding = Encoding.RLE;
            appendRuns(codeWriter, true, body);
        } else {
            body.write((byte) codeBitWidth);
            body.writeBytes(codeWriter.takeBytes());
        }
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, body.size(), body.size())
                        .setData_page_header(new DataPageHeader(valueCount, encoding, Encoding.RLE, Encoding.RLE)),
                output);
        body.writeTo(output);
    }

    /** Empties the writer, and if {@code isStored} appends its runs after their length. */
    private static void appendRuns(RunLengthWriter writer, boolean isStored, ByteArrayOutputStream body) {
        byte[] runs = writer.takeBytes();
        if (isStored) {
            body.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                    .order(LITTLE_ENDIAN)
                    .putInt(runs.length)
                    .array());
            body.writeBytes(runs);
        }
    }

    private static HybridReader openLevels(ByteBuffer page, int maximumLevel) {
        int byteCount = maximumLevel == 0 ? 0 : page.getInt();
        ByteBuffer levels = page.slice(page.position(), byteCount);
        page.position(page.position() + byteCount);
        return new HybridReader(levels, getBitWidth(maximumLevel));
    }

    private static int getBitWidth(int maximumLevel) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maximumLevel);
    }
}

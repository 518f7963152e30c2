package org.skyshard.ingest.reader.page;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Rewrites one decompressed data page as small uncompressed pages of version 1 that start at rows. */
final class PageSplitter {
    private static final int PAGE_VALUE_COUNT = 32_768;
    private static final int MINIMUM_PAGE_VALUE_COUNT = 256;

    private final ColumnSchema column;
    private final int totalValueCount;
    private final Encoding outputEncoding;
    private final HybridReader repetitionReader;
    private final HybridReader definitionReader;
    private final RunLengthWriter repetitionWriter;
    private final RunLengthWriter definitionWriter;

    /** Reads dictionary indexes or Booleans; null for other values. */
    private final @Nullable HybridReader codeReader;

    private final RunLengthWriter codeWriter;
    private final int codeBitWidth;
    private final ByteArrayOutputStream plainValues = new ByteArrayOutputStream();
    private final @Nullable PlainTranscoder transcoder;

    /** Requires {@link #isSupported}. */
    PageSplitter(ColumnSchema column, PageHeader header, ByteBuffer page) {
        this.column = column;
        totalValueCount = getValueCount(header);
        page.order(LITTLE_ENDIAN);
        DataPageHeaderV2 version2 = header.getData_page_header_v2();
        if (version2 == null) {
            LevelEncodings.checkLevels(
                    column,
                    header.getData_page_header().getRepetition_level_encoding() == Encoding.BIT_PACKED,
                    header.getData_page_header().getDefinition_level_encoding() == Encoding.BIT_PACKED);
        }
        repetitionReader = version2 == null
                ? openLevels(page, column.maxRepetitionLevel())
                : openLevels(page, column.maxRepetitionLevel(), version2.getRepetition_levels_byte_length());
        definitionReader = version2 == null
                ? openLevels(page, column.maxDefinitionLevel())
                : openLevels(page, column.maxDefinitionLevel(), version2.getDefinition_levels_byte_length());
        repetitionWriter = new RunLengthWriter(getBitWidth(column.maxRepetitionLevel()));
        definitionWriter = new RunLengthWriter(getBitWidth(column.maxDefinitionLevel()));
        Encoding encoding = getEncoding(header);
        if (hasDictionaryIndexes(header)) {
            outputEncoding = encoding;
            codeBitWidth = page.hasRemaining() ? Objects.checkIndex(page.get(), Integer.SIZE + 1) : 0;
            codeReader = new HybridReader(page, codeBitWidth);
        } else if (column.type() == PhysicalType.BOOLEAN) {
            outputEncoding = Encoding.RLE;
            codeBitWidth = 1;
            codeReader = encoding == Encoding.RLE && page.hasRemaining()
                    ? openLevels(page, 1)
                    : HybridReader.createBooleanReader(page);
        } else {
            outputEncoding = Encoding.PLAIN;
            codeBitWidth = 1;
            codeReader = null;
        }
        transcoder = codeReader == null ? new PlainTranscoder(column, encoding, page) : null;
        codeWriter = new RunLengthWriter(codeBitWidth);
    }

    /** Returns false for other pages than data pages, and for an encoding that this version does not know. */
    static boolean isSupported(PageHeader header) {
        return (header.getType() == PageType.DATA_PAGE || header.getType() == PageType.DATA_PAGE_V2)
                && switch (getEncoding(header)) {
                    case PLAIN,
                            PLAIN_DICTIONARY,
                            RLE_DICTIONARY,
                            RLE,
                            DELTA_BINARY_PACKED,
                            DELTA_LENGTH_BYTE_ARRAY,
                            DELTA_BYTE_ARRAY,
                            BYTE_STREAM_SPLIT -> true;
                    case null, default -> false;
                };
    }

    static int getValueCount(PageHeader header) {
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : header.getData_page_header().getNum_values();
    }

    private static Encoding getEncoding(PageHeader header) {
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getEncoding()
                : header.getData_page_header().getEncoding();
    }

    /** Requires {@link #hasDictionaryIndexes}. Consumes the page, and reports the start of each row and the index of each value. */
    void scanIndexes(Runnable onRowStart, IntConsumer onIndex) {
        for (int index = 0; index < totalValueCount; index++) {
            if (repetitionReader.readValue() == 0) {
                onRowStart.run();
            }
            if (definitionReader.readValue() == column.maxDefinitionLevel()) {
                onIndex.accept(Objects.requireNonNull(codeReader).readValue());
            }
        }
    }

    /** Consumes the page, adds the decoded bytes of its values to {@code usage}, and returns the bytes of their shared prefixes. */
    long scanPrefixes(DictionaryUsage usage) {
        long totalBytes = 0;
        for (int index = 0; index < totalValueCount; index++) {
            if (repetitionReader.readValue() == 0) {
                usage.startRow();
            }
            int prefixBytes = definitionReader.readValue() == column.maxDefinitionLevel() && transcoder != null
                    ? transcoder.readPrefixLength()
                    : 0;
            usage.addValue(Math.max(RepagedInputFile.DECODED_ELEMENT_BYTES, prefixBytes));
            totalBytes += prefixBytes;
        }
        return totalBytes;
    }

    static boolean hasSharedPrefixes(PageHeader header) {
        return getEncoding(header) == Encoding.DELTA_BYTE_ARRAY;
    }

    static boolean hasDictionaryIndexes(PageHeader header) {
        return getEncoding(header) == Encoding.PLAIN_DICTIONARY || getEncoding(header) == Encoding.RLE_DICTIONARY;
    }

    /**
     * Adds the decoded bytes of each value to {@code usage}, and passes the growing value count of an output page to {@code sizeChecker}. Only a long row makes it
     * far exceed {@link #PAGE_VALUE_COUNT}.
     */
    void writePages(OutputStream output, long pageValueLimit, DictionaryUsage usage, IntConsumer sizeChecker)
            throws IOException {
        int pageValueCount = Math.clamp(pageValueLimit, MINIMUM_PAGE_VALUE_COUNT, PAGE_VALUE_COUNT);
        int valueCount = 0;
        for (int index = 0; index < totalValueCount; index++, valueCount++) {
            int repetitionLevel = repetitionReader.readValue();
            if (repetitionLevel == 0
                    && (valueCount >= pageValueCount || plainValues.size() >= Long.BYTES * pageValueCount)) {
                writePage(valueCount, output);
                valueCount = 0;
            }
            if (repetitionLevel == 0) {
                usage.startRow();
            }
            usage.addValue(RepagedInputFile.DECODED_ELEMENT_BYTES);
            if (valueCount % PAGE_VALUE_COUNT == PAGE_VALUE_COUNT - 1) {
                sizeChecker.accept(valueCount);
            }
            int definitionLevel = definitionReader.readValue();
            repetitionWriter.addValue(repetitionLevel);
            definitionWriter.addValue(definitionLevel);
            if (definitionLevel != column.maxDefinitionLevel()) {
                continue;
            }
            if (codeReader == null) {
                int previousBytes = plainValues.size();
                Objects.requireNonNull(transcoder).copyValue(plainValues);
                usage.addValue(
                        Math.max(0, plainValues.size() - previousBytes - RepagedInputFile.DECODED_ELEMENT_BYTES));
            } else {
                codeWriter.addValue(codeReader.readValue());
            }
        }
        writePage(valueCount, output);
    }

    private void writePage(int valueCount, OutputStream output) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        appendRuns(repetitionWriter, column.maxRepetitionLevel() > 0, body);
        appendRuns(definitionWriter, column.maxDefinitionLevel() > 0, body);
        if (codeReader == null) {
            plainValues.writeTo(body);
            plainValues.reset();
        } else if (outputEncoding == Encoding.RLE) {
            appendRuns(codeWriter, true, body);
        } else {
            body.write((byte) codeBitWidth);
            body.writeBytes(codeWriter.takeBytes());
        }
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, body.size(), body.size())
                        .setData_page_header(
                                new DataPageHeader(valueCount, outputEncoding, Encoding.RLE, Encoding.RLE)),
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
        return openLevels(page, maximumLevel, maximumLevel == 0 ? 0 : page.getInt());
    }

    private static HybridReader openLevels(ByteBuffer page, int maximumLevel, int byteCount) {
        ByteBuffer levels = page.slice(page.position(), byteCount);
        page.position(page.position() + byteCount);
        return new HybridReader(levels, getBitWidth(maximumLevel));
    }

    private static int getBitWidth(int maximumLevel) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maximumLevel);
    }
}

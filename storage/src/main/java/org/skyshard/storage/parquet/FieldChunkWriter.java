package org.skyshard.storage.parquet;

import com.github.luben.zstd.Zstd;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.HybridEncoding;
import org.skyshard.storage.parquet.encoding.LevelRuns;
import org.skyshard.storage.parquet.encoding.WordDictionary;

/** Writes a field of a struct of lists as a column chunk of one data page, with Zstandard. Reusable, by one thread. */
final class FieldChunkWriter {
    /** Definition levels. Those of a field that is an array are {@link #NULL_VALUE} plus the levels of {@link LevelRuns}. */
    private static final int EMPTY_LIST = 2;

    private static final int NULL_VALUE = 3;
    private static final int COMPRESSION_LEVEL = 1;

    private final CountingOutputStream output;
    private final WordDictionary dictionary = new WordDictionary();
    private final ByteSink body = new ByteSink();
    private final ByteSink compressedBody = new ByteSink();
    private long[] words = {};
    private LevelRuns.Writer repetitions = new LevelRuns.Writer();
    private LevelRuns.Writer definitions = new LevelRuns.Writer();
    private int levelCount;

    FieldChunkWriter(CountingOutputStream output) {
        this.output = output;
    }

    /** {@code offsets} has the index in {@code vector} at which each list starts, and then the row count. */
    ColumnChunk writeChunk(String structName, ColumnSchema field, ColumnVector vector, ImmutableIntArray offsets)
            throws IOException {
        int leafCount = offsets.get(offsets.length() - 1);
        ColumnVector leaves = vector;
        ArrayView array = field.type().isArray() ? new ArrayView(field.type()) : null;
        if (array != null) {
            ColumnBuilder elements = ColumnBuilder.create(field.type().getElementType());
            for (int row = 0; row < leafCount; row++) {
                array.selectRow(vector, row);
                array.copyElements(0, array.getElementCount(), elements);
            }
            leafCount = elements.getRowCount();
            leaves = elements.build();
        }
        words = Longs.ensureCapacity(words, leafCount, 0);
        long[] validity = Bitmaps.allocate(leafCount);
        ColumnValues values = new ColumnValues(field.type().getElementType(), leaves);
        values.extractWords(leafCount, words, validity);
        int valueCount = Bitmaps.countBits(validity, leafCount);
        encodeLevels(vector, array, offsets, BitSet.valueOf(validity));
        Statistics statistics = ColumnChunkWriter.createStatistics(
                values,
                Collections.<ColumnValues.@Nullable WordRange>singletonList(
                        valueCount == 0 ? null : values.findRange(words, 0, valueCount)));

        long chunkOffset = output.getCount();
        long savedBytes = 0;
        boolean isCoded = !(leaves instanceof BooleanColumn || leaves instanceof DecimalColumn)
                && dictionary.tryBuild(words, valueCount);
        if (isCoded) {
            values.writePlain(dictionary.getEntries(), 0, dictionary.getSize(), body);
            savedBytes += writePage(new PageHeader()
                    .setType(PageType.DICTIONARY_PAGE)
                    .setDictionary_page_header(new DictionaryPageHeader(dictionary.getSize(), Encoding.PLAIN)));
        }
        repetitions.writeTo(body);
        definitions.writeTo(body);
        if (isCoded) {
            HybridEncoding.encode(dictionary.getCodes(), 0, valueCount, body);
        } else {
            values.writePlain(words, 0, valueCount, body);
        }
        long dataOffset = output.getCount();
        Encoding encoding = isCoded ? Encoding.RLE_DICTIONARY : Encoding.PLAIN;
        savedBytes += writePage(new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(levelCount, encoding, Encoding.RLE, Encoding.RLE)));

        List<String> path = new ArrayList<>(List.of(structName, field.name(), "list"));
        path.addAll(ParquetTypes.getPath(field.withName("element")));
        long size = output.getCount() - chunkOffset;
        ColumnMetaData metadata = new ColumnMetaData(
                ParquetTypes.getPhysicalType(field.type()),
                List.copyOf(EnumSet.of(Encoding.RLE, Encoding.PLAIN, encoding)),
                path,
                CompressionCodec.ZSTD,
                levelCount,
                size + savedBytes,
                size,
                dataOffset);
        metadata.setStatistics(statistics.setNull_count(levelCount - valueCount));
        return new ColumnChunk(0).setMeta_data(isCoded ? metadata.setDictionary_page_offset(chunkOffset) : metadata);
    }

    /** {@code array} is null unless the field is an array. {@code validity} marks the leaf values that are not NULL. */
    private void encodeLevels(
            ColumnVector vector, @Nullable ArrayView array, ImmutableIntArray offsets, BitSet validity) {
        repetitions = new LevelRuns.Writer();
        definitions = new LevelRuns.Writer();
        levelCount = 0;
        int leaf = 0;
        for (int parent = 0; parent + 1 < offsets.length(); parent++) {
            int firstRow = offsets.get(parent);
            int endRow = offsets.get(parent + 1);
            if (firstRow == endRow) {
                appendPlaceholder(0, EMPTY_LIST);
            } else if (array == null) {
                appendLeaves(0, 1, NULL_VALUE, validity.get(firstRow, endRow), endRow - firstRow);
            } else {
                for (int row = firstRow; row < endRow; row++) {
                    boolean isPresent = array.selectRow(vector, row);
                    int count = array.getElementCount();
                    int repetition = row == firstRow ? 0 : 1;
                    if (count == 0) {
                        appendPlaceholder(
                                repetition, NULL_VALUE + (isPresent ? LevelRuns.EMPTY_ARRAY : LevelRuns.NULL_ARRAY));
                    } else {
                        appendLeaves(
                                repetition,
                                2,
                                NULL_VALUE + LevelRuns.NULL_ELEMENT,
                                validity.get(leaf, leaf + count),
                                count);
                    }
                    leaf += count;
                }
            }
        }
    }

    private void appendPlaceholder(int repetition, int definition) {
        repetitions.appendLevels(repetition, 1);
        definitions.appendLevels(definition, 1);
        levelCount++;
    }

    /** Appends the levels of an innermost list of {@code count} elements, which is positive. */
    private void appendLeaves(
            int firstRepetition, int laterRepetition, int nullDefinition, BitSet validity, int count) {
        repetitions.appendLevels(firstRepetition, 1);
        repetitions.appendLevels(laterRepetition, count - 1);
        int start = 0;
        for (int nullIndex = validity.nextClearBit(0); nullIndex < count; nullIndex = validity.nextClearBit(start)) {
            definitions.appendLevels(nullDefinition + 1, nullIndex - start);
            definitions.appendLevels(nullDefinition, 1);
            start = nullIndex + 1;
        }
        definitions.appendLevels(nullDefinition + 1, count - start);
        levelCount += count;
    }

    /** Writes and clears {@link #body}, and returns the bytes that compression saved. */
    private int writePage(PageHeader header) throws IOException {
        compressedBody.reset();
        compressedBody.allocate(Math.toIntExact(Zstd.compressBound(body.size())));
        int size = (int) Zstd.compressByteArray(
                compressedBody.getArray(),
                0,
                compressedBody.size(),
                body.getArray(),
                0,
                body.size(),
                COMPRESSION_LEVEL);
        Util.writePageHeader(
                header.setUncompressed_page_size(body.size())
                        .setCompressed_page_size(size)
                        .setCrc(Checksums.computeCrc32(compressedBody.getArray(), size)),
                output);
        output.write(compressedBody.getArray(), 0, size);
        body.reset();
        return header.getUncompressed_page_size() - size;
    }
}

package org.skyshard.storage.parquet;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.storage.parquet.encoding.DecodeKernels;
import org.skyshard.storage.parquet.encoding.DictionaryKernels;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/** Decodes values of 4 or 8 bytes. It works on their bits, on a little-endian processor, until the final copy. */
final class NumberDecoder extends ColumnDecoder {
    /** Intermediate buffers. One pair for all of a thread's columns stays in the first-level cache. */
    private static final class Scratch {
        private byte[] gathered = new byte[0];
        private byte[] expanded = gathered;
    }

    private static final int VECTOR_ROW_COUNT = SPARE_ROW_COUNT / 2;
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final int width;
    private Object values = new int[0];
    private int[] rangeCodes = new int[0];
    private CodeMasks.@Nullable Builder masks;

    NumberDecoder(DataType type) {
        super(type);
        width = ParquetTypes.getWidth(type);
    }

    static ColumnVector parseValues(DataType type, byte[] plainBytes, int count) {
        NumberDecoder decoder = new NumberDecoder(type);
        decoder.allocate(count + SPARE_ROW_COUNT);
        decoder.copyValues(MemorySegment.ofArray(plainBytes), 0, 0, count);
        return decoder.createVector(count);
    }

    @Override
    public @Nullable DictionaryCodes readCodes(int firstRow, int rowCount) {
        page.checkRange(firstRow, rowCount);
        if (rowCount == 0 || !page.hasOneDictionary(firstRow, rowCount)) {
            return null;
        }
        if (rangeCodes.length < rowCount + SPARE_ROW_COUNT) {
            rangeCodes = new int[rowCount + (rowCount >> 3) + SPARE_ROW_COUNT];
        }
        for (int row = 0; row < rowCount; ) {
            int count = page.seekSpan(firstRow + row, rowCount - row);
            if (page.isUndecodedPage()) {
                page.decodeCodes(0, rangeCodes, row);
            } else {
                System.arraycopy(page.getCodes(), page.getFirstValue(), rangeCodes, row, count);
            }
            row += count;
        }
        return new DictionaryCodes(
                rangeCodes, page.getEntryVector(), page.getDictionaryEntry().valueCount());
    }

    @Override
    public @Nullable CodeMasks readCodeMasks(int firstRow, int rowCount) {
        page.checkRange(firstRow, rowCount);
        if (rowCount == 0 || !page.hasCodeBitmaps(firstRow) || !page.hasOneDictionary(firstRow, rowCount)) {
            return null;
        }
        if (masks == null) {
            masks = new CodeMasks.Builder();
        }
        masks.clearMasks();
        for (int row = 0; row < rowCount; ) {
            row += page.seekSpan(firstRow + row, rowCount - row);
            if (!page.tryAddMasks(masks)) {
                return null;
            }
        }
        return masks.buildMasks(page.getEntryVector(), page.getDictionaryEntry().valueCount());
    }

    @Override
    void allocate(int rowCapacity) {
        values = switch (type) {
            case REAL -> new float[rowCapacity];
            case DOUBLE -> new double[rowCapacity];
            default -> width == Integer.BYTES ? new int[rowCapacity] : new long[rowCapacity];
        };
    }

    /** Codes of more than a byte each are scattered over a dictionary that the other columns have evicted. */
    @Override
    void beginRead(int rowCount) {
        if (page.isCoded()
                && page.getEntry().length() > page.getEntry().valueCount()
                && !page.getDictionaryEntry().hasRange()) {
            Prefetch.loadArray((byte[]) page.getDictionary(), rowCount);
        }
    }

    @Override
    void decodeSpan(int targetRow, int rowCount) {
        if (page.isCoded() && page.getValueCount() == rowCount) {
            decodeCodes(targetRow, rowCount);
            return;
        }
        boolean isPlain = !page.isCoded() && !page.isSplit() && !page.hasDeltas();
        if (!isPlain && page.getValueCount() == rowCount) {
            decodeValues(targetRow);
            return;
        }
        byte[] source = isPlain ? page.getPlainBytes() : gatherPlainValues(targetRow);
        int offset = isPlain ? page.getPlainOffset() + page.getFirstValue() * width : 0;
        if (page.getValueCount() < rowCount && values instanceof float[] floats) {
            DecodeKernels.expandFloats(source, offset, page.getValidity(), floats, targetRow, rowCount);
            return;
        }
        if (page.getValueCount() < rowCount) {
            Scratch scratch = SCRATCH.get();
            byte[] expanded = LittleEndian.ensureCapacity(scratch.expanded, rowCount * width);
            scratch.expanded = expanded;
            DecodeKernels.expandValues(source, offset, width, page.getValidity(), rowCount, expanded);
            source = expanded;
            offset = 0;
            if (type != DataType.DOUBLE) {
                recordNulls(targetRow, rowCount);
            }
        }
        copyValues(MemorySegment.ofArray(source), offset, targetRow, rowCount);
    }

    /** Stores the non-NULL values of a span of planes or deltas from {@code targetRow} on. */
    private void decodeValues(int targetRow) {
        if (page.hasDeltas()) {
            page.decodeDeltas((long[]) values, targetRow);
        } else if (values instanceof float[] floats) {
            page.getPlanes().decodeFloats(page.getFirstValue(), page.getValueCount(), floats, targetRow);
        } else {
            page.getPlanes().decodeDoubles(page.getFirstValue(), page.getValueCount(), (double[]) values, targetRow);
        }
    }

    /** Returns the non-NULL values of a span of another encoding in PLAIN form. It may overwrite the span's target rows. */
    private byte[] gatherPlainValues(int targetRow) {
        int count = page.getValueCount();
        Scratch scratch = SCRATCH.get();
        byte[] gathered = LittleEndian.ensureCapacity(scratch.gathered, count * width);
        scratch.gathered = gathered;
        if (page.isCoded()) {
            DictionaryKernels.gatherBytes(
                    (byte[]) page.getDictionary(), width, page.getCodes(), page.getFirstValue(), count, gathered);
        } else if (type == DataType.REAL) {
            page.getPlanes().decodePlainFloats(page.getFirstValue(), count, gathered);
        } else {
            decodeValues(targetRow);
            ValueLayout layout = page.isSplit() ? ValueLayout.JAVA_DOUBLE_UNALIGNED : ValueLayout.JAVA_LONG_UNALIGNED;
            MemorySegment.copy(values, targetRow, MemorySegment.ofArray(gathered), layout, 0, count);
        }
        return gathered;
    }

    /** Skips the pages without a listed row, and decodes only the listed rows of a span that has no NULL. */
    @Override
    public ColumnVector readRows(int firstRow, int rowCount, int[] rows, int count) {
        prepareRange(firstRow, rowCount);
        for (int index = 0; index < count; ) {
            int spanStart = rows[index];
            int spanRowCount = page.seekSpan(firstRow + spanStart, rowCount - spanStart);
            int end = index + 1;
            while (end < count && rows[end] < spanStart + spanRowCount) {
                end++;
            }
            if (page.getValueCount() < spanRowCount
                    || page.isCoded() && page.getDictionaryEntry().hasRange()) {
                // An earlier call may have decoded the rows that vector stores overwrite after the span.
                int spareOffset = rowCount + VECTOR_ROW_COUNT;
                System.arraycopy(values, spanStart + spanRowCount, values, spareOffset, VECTOR_ROW_COUNT);
                decodeSpan(spanStart, spanRowCount);
                System.arraycopy(values, spareOffset, values, spanStart + spanRowCount, VECTOR_ROW_COUNT);
            } else if (page.isSplit() || page.hasDeltas()) {
                decodeSplitOrDeltaRows(rows, index, end);
            } else {
                decodeRows(rows, index, end);
            }
            index = end;
        }
        return createVector(rowCount);
    }

    /** Decodes {@code rows[from, to)}, of which the first starts the span. */
    private void decodeRows(int[] rows, int from, int to) {
        boolean isCoded = page.isCoded();
        byte[] source = isCoded ? (byte[]) page.getDictionary() : page.getPlainBytes();
        int sourceOffset = isCoded ? 0 : page.getPlainOffset();
        int valueShift = page.getFirstValue() - rows[from];
        for (int index = from; index < to; index++) {
            int row = rows[index];
            int offset = sourceOffset + width * (isCoded ? page.getCodes()[row + valueShift] : row + valueShift);
            if (values instanceof float[] array) {
                array[row] = Float.intBitsToFloat(LittleEndian.getInt(source, offset));
            } else if (values instanceof double[] array) {
                array[row] = Double.longBitsToDouble(LittleEndian.getLong(source, offset));
            } else if (values instanceof int[] array) {
                array[row] = LittleEndian.getInt(source, offset);
            } else {
                ((long[]) values)[row] = LittleEndian.getLong(source, offset);
            }
        }
    }

    private void decodeSplitOrDeltaRows(int[] rows, int from, int to) {
        int valueShift = page.getFirstValue() - rows[from];
        for (int index = from; index < to; index++) {
            int row = rows[index];
            if (values instanceof float[] floats) {
                floats[row] = page.getPlanes().getFloat(row + valueShift);
            } else if (values instanceof long[] longs) {
                longs[row] = page.getDeltaValues()[row + valueShift];
            } else {
                ((double[]) values)[row] = page.getPlanes().getDouble(row + valueShift);
            }
        }
    }

    /** Decodes a span that has no NULL row. */
    private void decodeCodes(int targetRow, int rowCount) {
        if (page.getDictionaryEntry().hasRange() && page.isUndecodedPage()) {
            page.decodeCodes((int) page.getDictionaryEntry().minimum(), (int[]) values, targetRow);
            return;
        }
        int[] codes = page.getCodes();
        int first = page.getFirstValue();
        if (page.getDictionaryEntry().hasRange()) {
            DecodeKernels.addBase(
                    (int) page.getDictionaryEntry().minimum(), codes, first, (int[]) values, targetRow, rowCount);
            return;
        }
        byte[] dictionary = (byte[]) page.getDictionary();
        switch (values) {
            case float[] array -> DictionaryKernels.gatherValues(dictionary, codes, first, array, targetRow, rowCount);
            case double[] array -> DictionaryKernels.gatherValues(dictionary, codes, first, array, targetRow, rowCount);
            case int[] array -> DictionaryKernels.gatherValues(dictionary, codes, first, array, targetRow, rowCount);
            default -> DictionaryKernels.gatherValues(dictionary, codes, first, (long[]) values, targetRow, rowCount);
        }
    }

    private void copyValues(MemorySegment source, int offset, int targetRow, int count) {
        switch (values) {
            case float[] array ->
                MemorySegment.copy(source, ValueLayout.JAVA_FLOAT_UNALIGNED, offset, array, targetRow, count);
            case double[] array ->
                MemorySegment.copy(source, ValueLayout.JAVA_DOUBLE_UNALIGNED, offset, array, targetRow, count);
            case int[] array ->
                MemorySegment.copy(source, ValueLayout.JAVA_INT_UNALIGNED, offset, array, targetRow, count);
            default -> MemorySegment.copy(source, ValueLayout.JAVA_LONG_UNALIGNED, offset, values, targetRow, count);
        }
    }

    @Override
    ColumnVector createVector(int rowCount) {
        return switch (values) {
            case float[] array -> new FloatColumn(array);
            case double[] array -> new DoubleColumn(array);
            case int[] array -> new IntColumn(array, getNulls());
            default -> new LongColumn((long[]) values, getNulls());
        };
    }
}

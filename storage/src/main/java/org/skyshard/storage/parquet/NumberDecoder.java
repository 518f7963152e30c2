package org.skyshard.storage.parquet;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.skyshard.common.DataType;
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

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final int width;
    private Object values = new int[0];

    NumberDecoder(DataType type) {
        super(type);
        width = ParquetTypes.getWidth(type);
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
        byte[] source = page.getPlainBytes();
        int offset = page.getPlainOffset() + page.getFirstValue() * width;
        if (page.isCoded()) {
            Scratch scratch = SCRATCH.get();
            byte[] gathered = LittleEndian.ensureCapacity(scratch.gathered, rowCount * width);
            scratch.gathered = gathered;
            DictionaryKernels.gatherBytes(
                    (byte[]) page.getDictionary(),
                    width,
                    page.getCodes(),
                    page.getFirstValue(),
                    page.getValueCount(),
                    gathered);
            source = gathered;
            offset = 0;
        }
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
                decodeSpan(spanStart, spanRowCount);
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

    /** Decodes a span that has no NULL row. */
    private void decodeCodes(int targetRow, int rowCount) {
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

package org.skyshard.storage.parquet;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/** Decodes values of 4 or 8 bytes. It works on their bits, on a little-endian processor, until the final copy. */
final class NumberDecoder extends ColumnDecoder {
    /** Intermediate buffers. One pair for all of a thread's columns stays in the first-level cache. */
    private static final class Scratch {
        private byte[] gathered = new byte[0];
        private byte[] expanded = gathered;
    }

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final DataType type;
    private final int width;
    private Object values = new int[0];

    NumberDecoder(PageCursor page, DataType type) {
        super(page);
        this.type = type;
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

    @Override
    void decodeSpan(int targetRow, int rowCount) {
        if (page.isCoded() && page.getValueCount() == rowCount) {
            PageEntry dictionary = page.getDictionaryEntry();
            if (dictionary.minimum() <= dictionary.maximum()) {
                DecodeKernels.addBase(
                        (int) dictionary.minimum(),
                        page.getCodes(),
                        page.getFirstValue(),
                        (int[]) values,
                        targetRow,
                        rowCount);
                return;
            }
        }
        byte[] source = page.getPlainBytes();
        int offset = page.getPlainOffset() + page.getFirstValue() * width;
        if (page.isCoded()) {
            Scratch scratch = SCRATCH.get();
            byte[] gathered = LittleEndian.ensureCapacity(scratch.gathered, rowCount * width);
            scratch.gathered = gathered;
            DecodeKernels.gatherValues(
                    (byte[]) page.getDictionary(),
                    width,
                    page.getCodes(),
                    page.getFirstValue(),
                    page.getValueCount(),
                    gathered);
            source = gathered;
            offset = 0;
        }
        if (page.getValueCount() < rowCount) {
            Scratch scratch = SCRATCH.get();
            byte[] expanded = LittleEndian.ensureCapacity(scratch.expanded, rowCount * width);
            scratch.expanded = expanded;
            DecodeKernels.expandValues(source, offset, width, page.getValidity(), rowCount, expanded);
            source = expanded;
            offset = 0;
            if (type != DataType.REAL && type != DataType.DOUBLE) {
                recordNulls(targetRow, rowCount);
            }
        }
        copyValues(MemorySegment.ofArray(source), offset, targetRow, rowCount);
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

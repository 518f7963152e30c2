package org.skyshard.executor.expression.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.BlendKernels;
import org.skyshard.executor.operator.Selection;

/**
 * Builds one vector from disjoint row sets of several others. A vector from an earlier assembly in the same batch stays
 * valid at its rows, provided that they receive the same values.
 */
final class VectorAssembler {
    /** Blending whole vectors is faster than copying row by row from one row in this many. */
    private static final int BLEND_FACTOR = 12;

    private static final long[] NO_LONGS = {};
    private static final int[] NO_CODES = {};

    private final DataType type;
    private final VectorBuffer buffer;
    private final DictionaryUnion dictionaries;
    private int rowCount;
    private boolean isEmpty;
    private long @Nullable [] nulls;
    private long[] decimalHigh = NO_LONGS;
    private int[] codes = NO_CODES;

    /** @param sourceCount the usual number of source vectors in one assembly */
    VectorAssembler(DataType type, VectorBuffer buffer, int sourceCount) {
        this.type = type;
        this.buffer = buffer;
        dictionaries = new DictionaryUnion(sourceCount);
    }

    /** In the first assembly of a batch, INTEGER rows start as -1, which is a valid argument to a row lookup. */
    void begin(int batchRowCount, boolean isFirst) {
        rowCount = batchRowCount;
        isEmpty = isFirst;
        nulls = null;
        if (type.isBytes()) {
            codes = buffer.getInts(rowCount);
            Arrays.fill(codes, 0, rowCount, BytesColumn.NULL_CODE);
            dictionaries.beginAssembly();
        } else if (type == DataType.DECIMAL) {
            decimalHigh = new long[rowCount];
        } else if (type == DataType.INTEGER && isFirst) {
            Arrays.fill(buffer.getInts(rowCount), 0, rowCount, -1);
        }
    }

    /** Copies each of the rows from the same row of the source. */
    void copyRows(ColumnVector source, Selection rows) {
        if (rows.getCount() * BLEND_FACTOR < rowCount) {
            moveRows(source, rows.getRows(), rows);
            return;
        }
        long[] mask = rows.getBitmap();
        boolean copiesAllRows = isEmpty;
        isEmpty = false;
        switch (source) {
            case DoubleColumn(double[] values)
            when copiesAllRows -> System.arraycopy(values, 0, buffer.getDoubles(rowCount), 0, rowCount);
            case FloatColumn(float[] values)
            when copiesAllRows -> System.arraycopy(values, 0, buffer.getFloats(rowCount), 0, rowCount);
            case LongColumn(long[] values, long[] sourceNulls)
            when copiesAllRows -> {
                System.arraycopy(values, 0, buffer.getLongs(rowCount), 0, rowCount);
                moveNulls(sourceNulls, false, rows);
            }
            case DoubleColumn(double[] values) ->
                BlendKernels.blendRows(values, mask, rowCount, buffer.getDoubles(rowCount));
            case FloatColumn(float[] values) ->
                BlendKernels.blendRows(values, mask, rowCount, buffer.getFloats(rowCount));
            case IntColumn(int[] values, long[] sourceNulls) -> {
                BlendKernels.blendRows(values, mask, rowCount, buffer.getInts(rowCount));
                moveNulls(sourceNulls, false, rows);
            }
            case LongColumn(long[] values, long[] sourceNulls) -> {
                BlendKernels.blendRows(values, mask, rowCount, buffer.getLongs(rowCount));
                moveNulls(sourceNulls, false, rows);
            }
            case BytesColumn(int[] sourceCodes, BytesDictionary dictionary) -> {
                try (ArrayLease lease = new ArrayLease()) {
                    int[] shiftedCodes = lease.takeInts(rowCount);
                    shiftCodes(sourceCodes, dictionaries.addDictionary(dictionary), rowCount, shiftedCodes);
                    BlendKernels.blendRows(shiftedCodes, mask, rowCount, codes);
                }
            }
            case BooleanColumn _, DecimalColumn _ -> moveRows(source, rows.getRows(), rows);
        }
    }

    /** Copies the source's leading rows to the rows, in order. */
    void scatterRows(ColumnVector source, Selection rows) {
        moveRows(source, null, rows);
    }

    ColumnVector finish() {
        return switch (type) {
            case BOOLEAN -> new BooleanColumn(buffer.getBitmap(rowCount), nulls);
            case SMALLINT, INTEGER -> new IntColumn(buffer.getInts(rowCount), nulls);
            case BIGINT, TIMESTAMP -> new LongColumn(buffer.getLongs(rowCount), nulls);
            case REAL -> new FloatColumn(buffer.getFloats(rowCount));
            case DOUBLE -> new DoubleColumn(buffer.getDoubles(rowCount));
            case DECIMAL -> new DecimalColumn(decimalHigh, buffer.getLongs(rowCount), nulls);
            default -> new BytesColumn(codes, dictionaries.getDictionary());
        };
    }

    private void moveRows(ColumnVector source, int @Nullable [] sourceRows, Selection rows) {
        isEmpty = false;
        int[] targetRows = rows.getRows();
        int count = rows.getCount();
        boolean isCompact = sourceRows == null;
        switch (source) {
            case DoubleColumn(double[] values) -> {
                double[] target = buffer.getDoubles(rowCount);
                for (int index = 0; index < count; index++) {
                    target[targetRows[index]] = values[getRow(sourceRows, index)];
                }
            }
            case FloatColumn(float[] values) -> {
                float[] target = buffer.getFloats(rowCount);
                for (int index = 0; index < count; index++) {
                    target[targetRows[index]] = values[getRow(sourceRows, index)];
                }
            }
            case IntColumn(int[] values, long[] sourceNulls) -> {
                int[] target = buffer.getInts(rowCount);
                for (int index = 0; index < count; index++) {
                    target[targetRows[index]] = values[getRow(sourceRows, index)];
                }
                moveNulls(sourceNulls, isCompact, rows);
            }
            case LongColumn(long[] values, long[] sourceNulls) -> {
                moveLongs(values, sourceRows, buffer.getLongs(rowCount), rows);
                moveNulls(sourceNulls, isCompact, rows);
            }
            case DecimalColumn(long[] high, long[] low, long[] sourceNulls) -> {
                moveLongs(high, sourceRows, decimalHigh, rows);
                moveLongs(low, sourceRows, buffer.getLongs(rowCount), rows);
                moveNulls(sourceNulls, isCompact, rows);
            }
            case BooleanColumn(long[] values, long[] sourceNulls) -> {
                moveBits(values, isCompact, buffer.getBitmap(rowCount), rows);
                moveNulls(sourceNulls, isCompact, rows);
            }
            case BytesColumn column -> {
                int[] sourceCodes = column.codes();
                int firstCode = dictionaries.addDictionary(column.dictionary());
                for (int index = 0; index < count; index++) {
                    int code = sourceCodes[getRow(sourceRows, index)];
                    codes[targetRows[index]] = code + firstCode | code >> 31;
                }
            }
        }
    }

    private static void shiftCodes(int[] source, int firstCode, int count, int[] target) {
        for (int row = 0; row < count; row++) {
            target[row] = source[row] + firstCode | source[row] >> 31;
        }
    }

    private void moveNulls(long @Nullable [] source, boolean isCompact, Selection rows) {
        if (source != null) {
            if (nulls == null) {
                nulls = Bitmaps.allocate(rowCount);
            }
            moveBits(source, isCompact, nulls, rows);
        }
    }

    private void moveBits(long[] source, boolean isCompact, long[] target, Selection rows) {
        long[] mask = rows.getBitmap();
        if (isCompact) {
            Bitmaps.depositBits(source, mask, rowCount, target);
            return;
        }
        for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
            target[word] = target[word] & ~mask[word] | source[word] & mask[word];
        }
    }

    private static void moveLongs(long[] source, int @Nullable [] sourceRows, long[] target, Selection rows) {
        int[] targetRows = rows.getRows();
        int count = rows.getCount();
        for (int index = 0; index < count; index++) {
            target[targetRows[index]] = source[getRow(sourceRows, index)];
        }
    }

    private static int getRow(int @Nullable [] rows, int index) {
        return rows == null ? index : rows[index];
    }
}

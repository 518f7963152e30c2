package org.skyshard.executor.fused;

import java.util.Arrays;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.executor.loop.VectorBlocks;
import org.skyshard.executor.operator.RowSelection;

/** The temporary arrays that all summaries of one table and thread use in turn, so that they stay in the first-level cache. */
final class Workspace {
    static final int MAXIMUM_PIECE_LENGTH = Math.max(SummaryLayout.MAXIMUM_RUN_ROW_COUNT, CellTable.PIECE_LENGTH);

    final VectorBlocks blocks = new VectorBlocks(MAXIMUM_PIECE_LENGTH);
    final RowSelection rows = new RowSelection();

    private double[] lanes = {};
    private long[][] buffers = {};
    private long[] bitmap = {};

    double[] getLanes(int accumulatorCount) {
        if (lanes.length < accumulatorCount * VectorBlocks.LANE_COUNT) {
            lanes = new double[accumulatorCount * VectorBlocks.LANE_COUNT];
        }
        return lanes;
    }

    /** Returns the same array for an index each time. */
    long[] getBuffer(int index) {
        while (buffers.length <= index) {
            buffers = Arrays.copyOf(buffers, buffers.length + 1);
            buffers[buffers.length - 1] = new long[CellTable.BUFFER_LENGTH];
        }
        return buffers[index];
    }

    /** Returns a bitmap without set bits, which is valid until the next call. */
    long[] takeEmptyBitmap(int rowCount) {
        int wordCount = Bitmaps.getWordCount(rowCount);
        if (bitmap.length < wordCount) {
            bitmap = new long[2 * wordCount];
        }
        Arrays.fill(bitmap, 0, wordCount, 0);
        return bitmap;
    }
}

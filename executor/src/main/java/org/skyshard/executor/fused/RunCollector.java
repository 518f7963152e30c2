package org.skyshard.executor.fused;

import org.skyshard.executor.loop.VectorBlocks;

/** Aggregates each piece of a run in vector registers, and makes it one result. */
final class RunCollector implements ResultCollector {
    private static final long[][] NO_BUFFERS = {};

    private final PartialResults results;
    private final BoundLoop[] loops;
    private final Word[] words;

    /** The sum of the bits of each word's lanes before any row. */
    private final long[] initialBits;

    private final long[] values;
    private final VectorBlocks blocks;
    private final double[] lanes;

    RunCollector(SummaryLayout layout, Workspace workspace) {
        results = new PartialResults(layout, null);
        loops = layout.loops.toArray(BoundLoop[]::new);
        words = layout.words.toArray(Word[]::new);
        initialBits = layout.words.stream()
                .mapToLong(word -> VectorBlocks.LANE_COUNT * Double.doubleToRawLongBits(word.getOffset()))
                .toArray();
        values = new long[words.length];
        blocks = workspace.blocks;
        lanes = workspace.getLanes(words.length + 1);
    }

    @Override
    public int getPieceLength() {
        return SummaryLayout.MAXIMUM_RUN_ROW_COUNT;
    }

    @Override
    public boolean addBlocks(int parent, int runGroup, int rowCount) {
        for (BoundLoop loop : loops) {
            loop.bindParent(parent);
            loop.executeBlocks(blocks, lanes, NO_BUFFERS, 0);
            if (!VectorBlocks.areLanesZero(lanes, 0)) {
                return false;
            }
            for (int accumulator = 1; accumulator < loop.accumulatorIds.length; accumulator++) {
                int index = loop.accumulatorIds[accumulator];
                Word.Kind kind = words[index].kind();
                if (kind == Word.Kind.MINIMUM) {
                    reduceExtrema(index, accumulator++);
                } else {
                    long sum = VectorBlocks.sumLaneBits(lanes, accumulator) - initialBits[index];
                    values[index] = kind == Word.Kind.COUNT ? sum << Word.COUNT_SHIFT : sum;
                }
            }
        }
        values[results.layout.rowCountWord] = (long) rowCount << Word.COUNT_SHIFT;
        results.appendResult(parent, runGroup, 0, values);
        return true;
    }

    @Override
    public PartialResults finishResults() {
        return results;
    }

    /** The maximum has the next word and accumulator. */
    private void reduceExtrema(int minimumWord, int accumulator) {
        double minimum = Double.POSITIVE_INFINITY;
        double maximum = Double.NEGATIVE_INFINITY;
        for (int lane = 0; lane < VectorBlocks.LANE_COUNT; lane++) {
            minimum = Math.min(minimum, lanes[accumulator * VectorBlocks.LANE_COUNT + lane]);
            maximum = Math.max(maximum, lanes[(accumulator + 1) * VectorBlocks.LANE_COUNT + lane]);
        }
        values[minimumWord] = minimum <= maximum ? Word.encodeExtremum(-minimum) : 0;
        values[minimumWord + 1] = minimum <= maximum ? Word.encodeExtremum(maximum) : 0;
    }
}

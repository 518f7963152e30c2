package org.skyshard.executor.model.kernel;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.skyshard.common.Preemption;

/**
 * Sums the leaves of trees, as floats in the order of the trees. Each tree runs over the whole block, so that it stays in the cache. Its
 * top is evaluated for vectors of rows, and the rest, if any, one level at a time. No branch depends on the data.
 */
public record TreeEnsemble(SplitKeys keys, List<Tree> trees, Tensor output) implements Step {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** Four of the longest vectors. */
    public static final int MINIMUM_STRIDE = 64;

    /** Up to this size, testing every split of a tree is faster than following each row's path. */
    public static final int MAXIMUM_TOP_SPLIT_COUNT = 8 * INTS.length();

    /** The levels in the top of a larger tree. */
    public static final int TOP_DEPTH = Integer.numberOfTrailingZeros(INTS.length()) + 1;

    /** The low bits of a node, which hold its key column. */
    public static final int COLUMN_BITS = 11;

    private static final int COLUMN_MASK = (1 << COLUMN_BITS) - 1;

    private static final int LEVELS_PER_ROUND = 3;

    /** Keeps the columns of keys in different sets of the cache. */
    private static final int KEY_PADDING = 16;

    /** A leaf's number times {@code targetCount} is the index of its first value, which is for the output column {@code firstTarget}. */
    public record Leaves(float[] values, int firstTarget, int targetCount) {}

    /**
     * @param splits the top. For each split in preorder: its key column, its threshold, and the numbers of the first exits of its left and right
     *     subtrees. A row's state is the first exit that it can still reach, so it is at a split if its state is that split's first exit.
     * @param exits the node at each exit of the top; empty if the exits are the leaves
     * @param nodes each has its threshold in the high half, then the index of its left child, which the right one follows, and its key column. A
     *     leaf has its number as the threshold, its own index, and column 0, whose keys are not above that.
     */
    public record Tree(int[] splits, long[] exits, long[] nodes, Leaves leaves) {}

    private record Scratch(int[] keys, int[] leaves, int[] rows, long[] nodes) {}

    @Override
    public void computeBlock(Workspace workspace) {
        int stride = workspace.stride;
        int keyStride = stride + KEY_PADDING;
        int rowCount = workspace.rowCount;
        Scratch scratch = workspace.getScratch(
                this,
                Scratch.class,
                () -> new Scratch(
                        new int[keys.getColumnCount() * keyStride],
                        new int[stride],
                        new int[stride],
                        new long[stride]));
        keys.computeKeys(workspace, scratch.keys(), keyStride);
        float[] sums = workspace.getFloats(output);
        Arrays.fill(sums, 0);
        for (Tree tree : trees) {
            for (int row = 0; row < rowCount; row += 4 * INTS.length()) {
                testAllSplits(tree.splits(), scratch.keys(), keyStride, row, scratch.leaves());
            }
            if (tree.exits().length > 0) {
                followPaths(tree, scratch, keyStride, rowCount);
            }
            Leaves leaves = tree.leaves();
            for (int target = 0; target < leaves.targetCount(); target++) {
                addLeaves(leaves, target, scratch.leaves(), sums, (leaves.firstTarget() + target) * stride, rowCount);
            }
            Preemption.countSteps((long) rowCount * (1 + leaves.targetCount()));
        }
    }

    private static void testAllSplits(int[] splits, int[] keys, int stride, int row, int[] exits) {
        int length = INTS.length();
        IntVector first = IntVector.zero(INTS);
        IntVector second = first;
        IntVector third = first;
        IntVector fourth = first;
        for (int split = 0; split < splits.length; split += 4) {
            int index = splits[split] * stride + row;
            IntVector threshold = IntVector.broadcast(INTS, splits[split + 1]);
            IntVector left = IntVector.broadcast(INTS, splits[split + 2]);
            IntVector right = IntVector.broadcast(INTS, splits[split + 3]);
            first = first.blend(right, first.eq(left).and(threshold.lt(IntVector.fromArray(INTS, keys, index))));
            second = second.blend(
                    right, second.eq(left).and(threshold.lt(IntVector.fromArray(INTS, keys, index + length))));
            third = third.blend(
                    right, third.eq(left).and(threshold.lt(IntVector.fromArray(INTS, keys, index + 2 * length))));
            fourth = fourth.blend(
                    right, fourth.eq(left).and(threshold.lt(IntVector.fromArray(INTS, keys, index + 3 * length))));
        }
        first.intoArray(exits, row);
        second.intoArray(exits, row + length);
        third.intoArray(exits, row + 2 * length);
        fourth.intoArray(exits, row + 3 * length);
    }

    /** Replaces each row's exit by its leaf. All rows advance together, so that their cache misses overlap. */
    private static void followPaths(Tree tree, Scratch scratch, int stride, int rowCount) {
        long[] exits = tree.exits();
        for (int row = 0; row < rowCount; row++) {
            scratch.rows()[row] = row;
            scratch.nodes()[row] = exits[scratch.leaves()[row]];
        }
        // The first round ends at the depth of a balanced tree, before which few rows finish.
        int levelCount = Integer.SIZE - Integer.numberOfLeadingZeros(tree.nodes().length / 2) - TOP_DEPTH;
        for (int activeCount = rowCount; activeCount > 0; levelCount = LEVELS_PER_ROUND) {
            Preemption.countSteps(activeCount);
            for (int level = 0; level < levelCount; level++) {
                descendLevel(tree.nodes(), scratch.keys(), stride, scratch.rows(), scratch.nodes(), activeCount);
            }
            activeCount = removeFinishedRows(scratch, activeCount);
        }
    }

    private static void descendLevel(long[] tree, int[] keys, int stride, int[] rows, long[] nodes, int activeCount) {
        for (int index = 0; index < activeCount; index++) {
            long node = nodes[index];
            int key = keys[((int) node & COLUMN_MASK) * stride + rows[index]];
            nodes[index] = tree[((int) node >>> COLUMN_BITS) + (int) (((node >> 32) - key) >>> 63)];
        }
    }

    /** Stores the leaves of the rows that have reached one, and returns the number of the others. */
    private static int removeFinishedRows(Scratch scratch, int activeCount) {
        int[] rows = scratch.rows();
        long[] nodes = scratch.nodes();
        int[] leaves = scratch.leaves();
        int count = 0;
        for (int index = 0; index < activeCount; index++) {
            int row = rows[index];
            long node = nodes[index];
            leaves[row] = (int) (node >> 32);
            rows[count] = row;
            nodes[count] = node;
            count += -((int) node & COLUMN_MASK) >>> 31;
        }
        return count;
    }

    private static void addLeaves(Leaves leaves, int target, int[] leafNumbers, float[] sums, int start, int rowCount) {
        float[] values = leaves.values();
        int targetCount = leaves.targetCount();
        for (int row = 0; row < rowCount; row++) {
            sums[start + row] += values[leafNumbers[row] * targetCount + target];
        }
    }
}

package org.skyshard.executor.model;

import com.google.common.math.IntMath;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.Preemption;
import org.skyshard.executor.model.kernel.SplitKeys;
import org.skyshard.executor.model.kernel.Tensor;
import org.skyshard.executor.model.kernel.TreeEnsemble;
import org.skyshard.executor.model.onnx.ElementType;
import org.skyshard.executor.model.onnx.InvalidModelException;
import org.skyshard.executor.model.onnx.OnnxNode;
import org.skyshard.executor.model.onnx.OnnxTensor;

/** Compiles the node lists of TreeEnsembleRegressor and TreeEnsembleClassifier. The nodes of a tree are adjacent, and its root is the first. */
final class TreeCompiler {
    private enum Mode {
        LEAF,
        BRANCH_LEQ,
        BRANCH_LT,
        BRANCH_GT,
        BRANCH_GTE,
        BRANCH_EQ,
        BRANCH_NEQ
    }

    private static final Mode[] MODES = Mode.values();
    private static final int MAXIMUM_SPLIT_COUNT = (1 << (Integer.SIZE - TreeEnsemble.COLUMN_BITS - 1)) - 1;
    private static final int HASH_ENTRY_BYTES = 48;
    private static final int TREE_OVERHEAD_BYTES = 128;
    private static final int SMALL_TREE_BLOCK_ROW_COUNT = 512;
    private static final int LARGE_TREE_BLOCK_ROW_COUNT = 4096;

    private record Split(int column, int threshold, int left, int right) {}

    private final GraphBuilder graph;
    private final Tensor input;
    private final int[] treeIds;
    private final int[] nodeIds;
    private final int[] features;
    private final int[] trueIds;
    private final int[] falseIds;
    private final int[] missingIsTrue;
    private final byte[] modes;
    private final OnnxTensor thresholds;
    private final int[] targets;
    private final OnnxTensor weights;
    private final SplitKeys keys;

    /** The index of each tree's root. Only the nodes that are not at that index plus their ID are in {@link #displacedNodes}. */
    private final Int2IntOpenHashMap rootsByTree = new Int2IntOpenHashMap();

    private final Long2IntOpenHashMap displacedNodes = new Long2IntOpenHashMap();

    /** The weights of each node as a linked list, with indexes from 1. */
    private final int[] firstWeights;

    private final int[] nextWeights;

    /** @param prefix of the attributes that describe the leaves */
    TreeCompiler(GraphBuilder graph, OnnxNode node, Tensor input, String prefix) {
        this.graph = graph;
        this.input = input;
        treeIds = node.getIndexes("nodes_treeids");
        int count = treeIds.length;
        nodeIds = readIndexes(node, "nodes_nodeids", count);
        features = readIndexes(node, "nodes_featureids", count);
        trueIds = readIndexes(node, "nodes_truenodeids", count);
        falseIds = readIndexes(node, "nodes_falsenodeids", count);
        missingIsTrue = node.getIndexes("nodes_missing_value_tracks_true");
        modes = node.getKeywords(
                "nodes_modes", count, Arrays.stream(MODES).map(Mode::name).toList());
        thresholds = node.getFloats("nodes_values");
        weights = node.getFloats(prefix + "_weights");
        targets = readIndexes(node, prefix + "_ids", weights.getSize());
        GraphBuilder.checkModel(
                count > 0 && thresholds.getSize() == count, "nodes_values must have a value for each node");
        indexNodes();
        graph.memory.addTemporaryBytes(4L * (count + targets.length));
        firstWeights = new int[count];
        nextWeights = new int[targets.length];
        int[] weightTrees = readIndexes(node, prefix + "_treeids", targets.length);
        int[] weightNodes = readIndexes(node, prefix + "_nodeids", targets.length);
        for (int weight = targets.length - 1; weight >= 0; weight--) {
            int index = findNode(weightTrees[weight], weightNodes[weight]);
            nextWeights[weight] = firstWeights[index];
            firstWeights[index] = weight + 1;
        }
        keys = new SplitKeys(
                input, input.isFloat() && thresholds.type() == ElementType.FLOAT ? null : sortThresholds());
    }

    int getTreeCount() {
        return rootsByTree.size();
    }

    boolean hasOneTarget() {
        return Arrays.stream(targets).allMatch(target -> target == targets[0]);
    }

    boolean hasNegativeWeight() {
        return IntStream.range(0, targets.length).anyMatch(index -> weights.getValue(index) < 0);
    }

    /** Returns the sums of the leaves. If {@code width} is 1 and all weights have one target, its number does not matter. */
    Tensor addEnsemble(int width) {
        if (width == 1 && hasOneTarget()) {
            Arrays.fill(targets, 0);
        }
        GraphBuilder.checkModel(
                Arrays.stream(targets).allMatch(target -> target >= 0 && target < width),
                "a leaf has an unknown target");
        Tensor output = graph.createTensor(ElementType.FLOAT, width, Tensor.Shape.MATRIX);
        List<TreeEnsemble.Tree> trees = new ArrayList<>();
        int[] roots = rootsByTree.values().intStream().sorted().toArray();
        for (int tree = 0; tree < roots.length; tree++) {
            Preemption.checkInterrupt();
            trees.add(compileTree(roots[tree], tree + 1 < roots.length ? roots[tree + 1] : treeIds.length));
        }
        graph.reserveColumns(keys.getColumnCount() + 7);
        graph.addStep(new TreeEnsemble(keys, trees, output), keys.getColumnCount());
        return output;
    }

    private static int[] readIndexes(OnnxNode node, String name, int count) {
        int[] indexes = node.getIndexes(name);
        GraphBuilder.checkModel(
                indexes.length == count, name + " has " + indexes.length + " values, expected " + count);
        return indexes;
    }

    private void indexNodes() {
        for (int index = 0, root = 0; index < treeIds.length; index++) {
            if (index == 0 || treeIds[index] != treeIds[root]) {
                root = index;
                GraphBuilder.checkModel(
                        !rootsByTree.containsKey(treeIds[root]), "the nodes of a tree are not adjacent");
                graph.memory.addRetainedBytes(TREE_OVERHEAD_BYTES);
                rootsByTree.put(treeIds[root], root);
            }
            if (nodeIds[index] != index - root) {
                graph.memory.addTemporaryBytes(HASH_ENTRY_BYTES);
                displacedNodes.put(combineIds(treeIds[index], nodeIds[index]), index);
            }
            GraphBuilder.checkModel(
                    isLeaf(index)
                            || (features[index] >= 0
                                    && features[index] < input.width()
                                    && !Double.isNaN(thresholds.getValue(index))),
                    "a split has an unknown feature or no threshold");
        }
    }

    private static long combineIds(int treeId, int nodeId) {
        return (long) treeId << Integer.SIZE | Integer.toUnsignedLong(nodeId);
    }

    private int findNode(int treeId, int nodeId) {
        int index = rootsByTree.get(treeId) + nodeId;
        if (index < 0 || index >= nodeIds.length || nodeIds[index] != nodeId || treeIds[index] != treeId) {
            index = displacedNodes.getOrDefault(combineIds(treeId, nodeId), -1);
        }
        if (index < 0) {
            throw new InvalidModelException("tree " + treeId + " has no node " + nodeId);
        }
        return index;
    }

    private boolean isLeaf(int index) {
        return MODES[modes[index]] == Mode.LEAF;
    }

    private double[][] sortThresholds() {
        graph.memory.addTemporaryBytes(12L * modes.length);
        graph.memory.addRetainedBytes(4L * modes.length);
        List<DoubleArrayList> lists =
                Stream.generate(DoubleArrayList::new).limit(input.width()).toList();
        IntStream.range(0, modes.length)
                .filter(index -> !isLeaf(index))
                .forEach(index -> lists.get(features[index]).add(thresholds.getValue(index) + 0.0));
        // Duplicates are harmless: a search finds the same one for a threshold and for an equal value.
        return lists.stream()
                .map(list -> list.doubleStream().sorted().toArray())
                .toArray(double[][]::new);
    }

    private Split describeSplit(int index) {
        Mode mode = MODES[modes[index]];
        boolean isTrueRight = mode == Mode.BRANCH_GT || mode == Mode.BRANCH_GTE || mode == Mode.BRANCH_EQ;
        boolean isMissingTrue = mode == Mode.BRANCH_NEQ || (index < missingIsTrue.length && missingIsTrue[index] != 0);
        boolean isCategory = mode == Mode.BRANCH_EQ || mode == Mode.BRANCH_NEQ;
        double value = thresholds.getValue(index);
        int column = keys.addColumn(new SplitKeys.KeyColumn(
                features[index], isMissingTrue == isTrueRight, isCategory ? value : Double.NaN));
        GraphBuilder.checkModel(
                column < 1 << TreeEnsemble.COLUMN_BITS, "the trees test too many features and categories");
        int threshold = isCategory
                ? 0
                : keys.computeKey(features[index], value) - (mode == Mode.BRANCH_LT || mode == Mode.BRANCH_GTE ? 1 : 0);
        int trueChild = findNode(treeIds[index], trueIds[index]);
        int falseChild = findNode(treeIds[index], falseIds[index]);
        return new Split(column, threshold, isTrueRight ? falseChild : trueChild, isTrueRight ? trueChild : falseChild);
    }

    private TreeEnsemble.Tree compileTree(int root, int end) {
        graph.memory.ensureHeadroom(72L * (end - root));
        Split[] splits = new Split[end - root];
        int[] parentCounts = new int[end - root];
        int splitCount = 0;
        for (int index = root; index < end; index++) {
            if (!isLeaf(index)) {
                Split split = describeSplit(index);
                splits[index - root] = split;
                parentCounts[split.left() - root]++;
                parentCounts[split.right() - root]++;
                splitCount++;
            }
        }
        GraphBuilder.checkModel(
                splitCount <= MAXIMUM_SPLIT_COUNT, "a tree has more than " + MAXIMUM_SPLIT_COUNT + " splits");
        // A split on several categories shares a subtree between its nodes.
        boolean sharesNodes = Arrays.stream(parentCounts).anyMatch(count -> count > 1);
        IntArrayList order = sortTopologically(splits, parentCounts, root);
        IntArrayList program = new IntArrayList();
        IntArrayList exits = new IntArrayList();
        boolean isSmall = isLeaf(root) || (splitCount <= TreeEnsemble.MAXIMUM_TOP_SPLIT_COUNT && !sharesNodes);
        addSubtree(splits, root, root, isSmall ? splitCount : TreeEnsemble.TOP_DEPTH, program, exits);
        graph.memory.addRetainedBytes(24L * exits.size());
        graph.addCost(0.5 + 0.05 * exits.size(), SMALL_TREE_BLOCK_ROW_COUNT);
        if (isSmall) {
            return new TreeEnsemble.Tree(program.toIntArray(), new long[0], new long[0], collectLeaves(exits));
        }
        graph.memory.addRetainedBytes(16L * (splitCount + 1));
        graph.addCost(2.0 * IntMath.log2(splitCount, RoundingMode.UP), LARGE_TREE_BLOCK_ROW_COUNT);
        IntArrayList leaves = new IntArrayList();
        long[] encoded = new long[splits.length];
        long[] copies = new long[splits.length];
        long[] nodes = new long[2 * splitCount];
        int childIndex = nodes.length;
        for (int position = order.size() - 1; position >= 0; position--) {
            int node = order.getInt(position);
            Split split = splits[node];
            if (split == null) {
                encoded[node] = (long) leaves.size() << Integer.SIZE;
                leaves.add(root + node);
                continue;
            }
            for (int child : new int[] {split.right() - root, split.left() - root}) {
                childIndex--;
                nodes[childIndex] =
                        encoded[child] | (splits[child] == null ? (long) childIndex << TreeEnsemble.COLUMN_BITS : 0);
                // An exit at this leaf needs any one of its copies.
                copies[child] = nodes[childIndex];
            }
            encoded[node] = (long) split.threshold() << Integer.SIZE
                    | (long) childIndex << TreeEnsemble.COLUMN_BITS
                    | split.column();
        }
        return new TreeEnsemble.Tree(
                program.toIntArray(),
                exits.intStream().mapToLong(index -> copies[index - root]).toArray(),
                nodes,
                collectLeaves(leaves));
    }

    /** Returns the nodes, relative to {@code root}, level by level and each after all its parents. */
    private static IntArrayList sortTopologically(Split[] splits, int[] parentCounts, int root) {
        IntArrayList order =
                IntArrayList.toList(IntStream.range(0, splits.length).filter(node -> parentCounts[node] == 0));
        for (int position = 0; position < order.size(); position++) {
            Split split = splits[order.getInt(position)];
            for (int child : split == null ? new int[0] : new int[] {split.left() - root, split.right() - root}) {
                if (--parentCounts[child] == 0) {
                    order.add(child);
                }
            }
        }
        GraphBuilder.checkModel(order.size() == splits.length, "a tree has a cycle");
        return order;
    }

    /** Appends the splits of up to {@code depth} levels to {@code program}, and the nodes below them to {@code exits}. */
    private static void addSubtree(
            Split[] splits, int root, int index, int depth, IntArrayList program, IntArrayList exits) {
        Split split = splits[index - root];
        if (split == null || depth == 0) {
            exits.add(index);
            return;
        }
        program.addAll(IntArrayList.of(split.column(), split.threshold(), exits.size(), 0));
        int rightPosition = program.size() - 1;
        addSubtree(splits, root, split.left(), depth - 1, program, exits);
        program.set(rightPosition, exits.size());
        addSubtree(splits, root, split.right(), depth - 1, program, exits);
    }

    private TreeEnsemble.Leaves collectLeaves(IntArrayList leaves) {
        IntSummaryStatistics range = new IntSummaryStatistics();
        for (int leaf = 0; leaf < leaves.size(); leaf++) {
            for (int link = firstWeights[leaves.getInt(leaf)]; link != 0; link = nextWeights[link - 1]) {
                range.accept(targets[link - 1]);
            }
        }
        int targetCount = range.getCount() == 0 ? 0 : range.getMax() - range.getMin() + 1;
        graph.memory.addRetainedBytes(4L * leaves.size() * targetCount);
        float[] values = new float[Math.multiplyExact(leaves.size(), targetCount)];
        for (int leaf = 0; leaf < leaves.size(); leaf++) {
            for (int link = firstWeights[leaves.getInt(leaf)]; link != 0; link = nextWeights[link - 1]) {
                values[leaf * targetCount + targets[link - 1] - range.getMin()] += (float) weights.getValue(link - 1);
            }
        }
        return new TreeEnsemble.Leaves(values, range.getMin(), targetCount);
    }
}

package org.skyshard.executor.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.VectorBuffer;

/** Tests what the converters' files in test_models.py do not reach: every kind of split, boundary values, and damaged or oversized files. */
class ModelTest {
    private static final int FEATURE_COUNT = 3;
    private static final List<String> MODES =
            List.of("BRANCH_LEQ", "BRANCH_LT", "BRANCH_GT", "BRANCH_GTE", "BRANCH_EQ", "BRANCH_NEQ");
    private static final float[] SPECIAL_VALUES = {
        0,
        -0f,
        Float.MIN_VALUE,
        -Float.MIN_VALUE,
        1,
        Math.nextUp(1f),
        -2,
        Float.MAX_VALUE,
        Float.POSITIVE_INFINITY,
        Float.NEGATIVE_INFINITY
    };

    private final SplittableRandom random = new SplittableRandom(1);

    private record Node(
            int tree, int id, String mode, int feature, float value, int trueId, int falseId, boolean isMissingTrue) {
        boolean testValue(double input) {
            return (isMissingTrue && Double.isNaN(input))
                    || switch (mode) {
                        case "BRANCH_LEQ" -> input <= value;
                        case "BRANCH_LT" -> input < value;
                        case "BRANCH_GT" -> input > value;
                        case "BRANCH_GTE" -> input >= value;
                        case "BRANCH_EQ" -> input == value;
                        default -> input != value;
                    };
        }
    }

    private float chooseValue() {
        return random.nextBoolean()
                ? SPECIAL_VALUES[random.nextInt(SPECIAL_VALUES.length)]
                : random.nextInt(-8, 8) / 4f;
    }

    /** Node i has the children 2i + 1 and 2i + 2, or else any two later nodes. */
    private List<Node> createTree(int tree, int splitCount, boolean sharesNodes) {
        return IntStream.rangeClosed(0, 2 * splitCount)
                .mapToObj(id -> id >= splitCount
                        ? new Node(tree, id, "LEAF", 0, random.nextFloat(), 0, 0, false)
                        : new Node(
                                tree,
                                id,
                                MODES.get(random.nextInt(MODES.size())),
                                random.nextInt(FEATURE_COUNT),
                                chooseValue(),
                                sharesNodes ? random.nextInt(id + 1, 2 * splitCount + 1) : 2 * id + 1,
                                2 * id + 2,
                                random.nextBoolean()))
                .toList();
    }

    private static byte[] encodeTrees(List<Node> nodes, boolean isDouble) {
        List<Node> leaves =
                nodes.stream().filter(node -> node.mode().equals("LEAF")).toList();
        Map<String, Object> attributes = new HashMap<>(Map.of(
                "nodes_treeids", Lists.transform(nodes, Node::tree),
                "nodes_nodeids", Lists.transform(nodes, Node::id),
                "nodes_modes", Lists.transform(nodes, Node::mode),
                "nodes_featureids", Lists.transform(nodes, Node::feature),
                "nodes_values", Lists.transform(nodes, Node::value),
                "nodes_truenodeids", Lists.transform(nodes, Node::trueId),
                "nodes_falsenodeids", Lists.transform(nodes, Node::falseId),
                "nodes_missing_value_tracks_true", Lists.transform(nodes, node -> node.isMissingTrue() ? 1 : 0)));
        attributes.putAll(Map.of(
                "target_treeids", Lists.transform(leaves, Node::tree),
                "target_nodeids", Lists.transform(leaves, Node::id),
                "target_ids", Lists.transform(leaves, _ -> 0),
                "target_weights", Lists.transform(leaves, Node::value)));
        return new OnnxWriter(FEATURE_COUNT, isDouble)
                .addNode("TreeEnsembleRegressor", List.of("x"), "y", attributes)
                .encodeFile();
    }

    private byte[] encodeNetwork() {
        List<Float> weights =
                Stream.generate(() -> random.nextFloat(-1, 1)).limit(15).toList();
        return new OnnxWriter(FEATURE_COUNT, false)
                .addConstant("w", List.of(5, 3), weights)
                .addConstant("b", List.of(5), weights.subList(0, 5))
                .addNode("Gemm", List.of("x", "w", "b"), "h", Map.of("transB", 1))
                .addNode(
                        "Slice",
                        List.of("h"),
                        "s",
                        Map.of("starts", List.of(1), "ends", List.of(4), "axes", List.of(1)))
                .addNode("Concat", List.of("s", "x"), "c", Map.of("axis", 1))
                .addNode("Softmax", List.of("c"), "y", Map.of())
                .encodeFile();
    }

    private static Model compileFile(byte[] file) {
        return Model.compileFile(file, _ -> {});
    }

    private static double[] predictRows(Model model, double[][] features) {
        ColumnVector[] columns = Arrays.stream(features).map(DoubleColumn::new).toArray(ColumnVector[]::new);
        return ((DoubleColumn) model.predictValues(columns, features[0].length, new VectorBuffer(new BufferPool())))
                .values();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsEveryKindOfSplitAtItsBoundary(boolean isDouble) {
        List<List<Node>> trees = new ArrayList<>();
        List<Node> storedNodes = new ArrayList<>();
        for (int splitCount : new int[] {0, 1, 7, 31, 31, 64, 65, 256, 257, 1500, 1500}) {
            List<Node> tree = createTree(trees.size(), splitCount, trees.size() % 3 == 1);
            trees.add(tree);
            storedNodes.add(tree.getFirst());
            storedNodes.addAll(
                    trees.size() % 2 == 0 ? tree.subList(1, tree.size()).reversed() : tree.subList(1, tree.size()));
        }
        double[][] features = new double[FEATURE_COUNT][5001];
        for (double[] feature : features) {
            Arrays.setAll(
                    feature,
                    _ -> random.nextInt(8) == 0
                            ? Double.NaN
                            : isDouble && random.nextInt(4) == 0 ? Math.nextUp((double) chooseValue()) : chooseValue());
        }
        double[] actual = predictRows(compileFile(encodeTrees(storedNodes, isDouble)), features);
        for (int row = 0; row < features[0].length; row++) {
            float expected = 0;
            for (List<Node> tree : trees) {
                Node node = tree.getFirst();
                while (!node.mode().equals("LEAF")) {
                    node = tree.get(node.testValue(features[node.feature()][row]) ? node.trueId() : node.falseId());
                }
                expected += node.value();
            }
            assertThat(actual[row]).as("row %d", row).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Sigmoid", "Tanh", "Erf", "Softplus", "Elu", "Gelu", "Mish"})
    void computesAnActivationOfFloatsAsOfDoubles(String operator) {
        double[][] features = {
            DoubleStream.concat(
                            DoubleStream.of(0, 1e-30, 88, -88, 3e38, -3e38, Double.NaN), random.doubles(3000, -12, 12))
                    .map(value -> (float) value)
                    .toArray()
        };
        List<double[]> results = Stream.of(false, true)
                .map(isDouble -> predictRows(
                        compileFile(new OnnxWriter(1, isDouble)
                                .addNode(operator, List.of("x"), "y", Map.of())
                                .encodeFile()),
                        features))
                .toList();
        for (int row = 0; row < features[0].length; row++) {
            double expected = results.getLast()[row];
            double input = features[0][row];
            assertThat(results.getFirst()[row])
                    .as("at %s", input)
                    .isCloseTo(expected, within(Double.isNaN(expected) ? 0 : 6e-7 * Math.max(1, Math.abs(input))));
        }
    }

    @Test
    void refusesOrRunsEveryDamagedFile() {
        int refusalCount = 0;
        for (byte[] original : List.of(encodeNetwork(), encodeTrees(createTree(0, 5, true), false))) {
            for (int length = 0; length < original.length; length++) {
                byte[] truncated = Arrays.copyOf(original, length);
                assertThatThrownBy(() -> compileFile(truncated)).hasMessageContaining("truncated");
            }
            for (int trial = 0; trial < 10_000; trial++) {
                byte[] file = original.clone();
                file[random.nextInt(file.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(8) : random.nextInt(256));
                try {
                    Model model = compileFile(file);
                    ColumnVector[] features =
                            new ColumnVector[model.getSignature().inputCount()];
                    Arrays.fill(features, new DoubleColumn(new double[3]));
                    model.predictValues(features, 3, new VectorBuffer(new BufferPool()));
                    model.predictArrays(features, 3, new VectorBuffer(new BufferPool()));
                } catch (SkyshardException e) {
                    assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
                    refusalCount++;
                }
            }
        }
        assertThat(refusalCount).isBetween(5000, 19_000);
    }

    @Test
    void refusesWhatCouldLoopReadAFileOrMixRows() {
        Node leaf = new Node(0, 1, "LEAF", 0, 1, 0, 0, false);
        assertThatThrownBy(() ->
                        compileFile(encodeTrees(List.of(new Node(0, 0, "BRANCH_LT", 0, 1, 0, 1, false), leaf), false)))
                .hasMessageContaining("a tree has a cycle");
        assertThatThrownBy(() -> compileFile(
                        new OnnxWriter(1, false).addExternalConstant("w").encodeFile()))
                .hasMessageContaining("the tensor w is stored in another file");
        assertThatThrownBy(() -> compileFile(new OnnxWriter(2, false)
                        .addNode("ReduceSum", List.of("x"), "y", Map.of())
                        .encodeFile()))
                .hasMessageContaining("operator ReduceSum: the axes [] would combine different rows");
        assertThatThrownBy(() -> compileFile(new OnnxWriter(2, false)
                        .addNode("Loop", List.of("x"), "y", Map.of())
                        .encodeFile()))
                .hasMessageContaining("operator Loop: it is not supported");
    }

    @Test
    void refusesAGraphThatDoublesItsWidth() {
        OnnxWriter writer = new OnnxWriter(1, false);
        IntStream.range(0, 40).forEach(_ -> writer.addNode("Concat", List.of("x", "x"), "x", Map.of("axis", 1)));
        assertThatThrownBy(() -> compileFile(writer.encodeFile()))
                .hasMessageContaining("more than 65536 values for each row");
    }

    @Test
    void reservesItsMemoryAndStopsWhenCancelled() {
        byte[] file = encodeTrees(createTree(0, 100_000, false), false);
        AtomicLong reservedBytes = new AtomicLong();
        Model model = Model.compileFile(file, reservedBytes::set);
        assertThat(model.getRetainedBytes()).isBetween(2_000_000L, 2_100_000L);
        assertThat(reservedBytes.get()).isGreaterThan(file.length + model.getRetainedBytes());

        Runnable cancellation = () -> {
            throw new SkyshardException(ErrorCode.CANCELLED, "cancelled");
        };
        assertThatThrownBy(() -> Preemption.runCancellable(
                        cancellation, 1000, () -> predictRows(model, new double[FEATURE_COUNT][500])))
                .hasMessage("cancelled");
    }
}

package org.skyshard.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.numeric.ArithmeticProgram;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.plan.Function;

class ArithmeticFusionTest {
    private static final int ROW_COUNT = 9000;
    private static final double[] SPECIAL_VALUES = {
        0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, Double.MAX_VALUE
    };
    private static final List<Function> FUNCTIONS = Arrays.stream(Function.values())
            .filter(ArithmeticProgram::supportsFunction)
            .toList();

    private record Term(Node node, double[] values) {}

    @Test
    void keepsBitsOfSharedExpressionsBeforeAndAfterFusion() {
        Random random = new Random(1);
        int fusedCount = 0;
        for (int round = 0; round < 12; round++) {
            ExpressionGraph graph = new ExpressionGraph(new BufferPool());
            double[] doubles = computeValues(_ -> createValue(random));
            float[] floats = new float[ROW_COUNT];
            double[] widened = computeValues(row -> floats[row] = (float) createValue(random));
            List<Term> terms = new ArrayList<>(List.of(
                    new Term(graph.getInputNode(0, DataType.DOUBLE), doubles),
                    new Term(Conversions.widen(graph.getInputNode(1, DataType.REAL)), widened)));
            while (terms.size() < 24) {
                terms.add(createTerm(terms, random));
            }
            List<Term> roots = terms.subList(18, 24);
            List<RowView> views = roots.stream()
                    .map(term -> new RowView(graph.getConstant(DataType.BOOLEAN, true), List.of(term.node())))
                    .toList();
            ReleaseSchedule schedule = new ReleaseSchedule(views);
            for (int batch = 0; batch < 10; batch++) {
                graph.beginBatch(new PlainRowBatch(
                        new Batch(ROW_COUNT, List.of(new DoubleColumn(doubles), new FloatColumn(floats)))));
                for (int view = 0; view < views.size(); view++) {
                    int step = random.nextBoolean() ? 1 : 50 + view;
                    int[] rows = IntStream.range(0, ROW_COUNT)
                            .filter(row -> row % step == 0)
                            .toArray();
                    views.get(view).selectRows();
                    double[] actual = ((DoubleColumn) views.get(view)
                                    .getColumn(0, new RowSelection().setRows(rows, rows.length, ROW_COUNT)))
                            .values();
                    double[] expected = roots.get(view).values();
                    assertThat(Arrays.stream(rows).filter(row -> Double.compare(actual[row], expected[row]) != 0))
                            .isEmpty();
                    schedule.releaseAfter(view);
                }
            }
            fusedCount += (int) roots.stream()
                    .filter(term -> !Arrays.equals(term.node().inputs, term.node().arguments))
                    .count();
        }
        assertThat(fusedCount).isGreaterThan(20);
    }

    @Test
    void needsFewVectorsForAWideExpression() {
        ExpressionGraph graph = new ExpressionGraph(new BufferPool());
        List<Node> terms = new ArrayList<>();
        for (int factor = 2; factor < 2 + 4096; factor++) {
            terms.add(Arithmetic.create(
                    Function.MULTIPLY,
                    graph.getInputNode(0, DataType.DOUBLE),
                    graph.getConstant(DataType.DOUBLE, (double) factor)));
        }
        while (terms.size() > 1) {
            terms.add(Arithmetic.create(Function.ADD, terms.removeFirst(), terms.removeFirst()));
        }
        RowView view = new RowView(graph.getConstant(DataType.BOOLEAN, true), terms);

        assertThat(new ReleaseSchedule(List.of(view)).getVectorCount(graph)).isLessThan(100);
    }

    private static Term createTerm(List<Term> terms, Random random) {
        Term[] operands = {terms.get(random.nextInt(terms.size())), terms.get(random.nextInt(terms.size()))};
        Function function = FUNCTIONS.get(random.nextInt(FUNCTIONS.size()));
        boolean isBinary = function.compareTo(Function.DIVIDE) <= 0;
        if (isBinary && random.nextInt(3) == 0) {
            double constant = random.nextInt(-2, 4) / 3.0;
            operands[random.nextInt(2)] = new Term(
                    operands[0].node().graph.getConstant(DataType.DOUBLE, constant), computeValues(_ -> constant));
        }
        return new Term(
                isBinary
                        ? Arithmetic.create(function, operands[0].node(), operands[1].node())
                        : Arithmetic.create(function, operands[0].node()),
                computeValues(row -> applyFunction(
                        function, operands[0].values()[row], operands[1].values()[row])));
    }

    private static double applyFunction(Function function, double left, double right) {
        return switch (function) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> right == 0 ? Double.NaN : left / right;
            case NEGATE -> -left;
            case ABS -> Math.abs(left);
            case FLOOR -> Math.floor(left);
            case CEILING -> Math.ceil(left);
            default -> Math.sqrt(left);
        };
    }

    private static double createValue(Random random) {
        return random.nextInt(4) == 0
                ? SPECIAL_VALUES[random.nextInt(SPECIAL_VALUES.length)]
                : random.nextGaussian() * 10;
    }

    private static double[] computeValues(IntToDoubleFunction function) {
        return IntStream.range(0, ROW_COUNT).mapToDouble(function).toArray();
    }
}
